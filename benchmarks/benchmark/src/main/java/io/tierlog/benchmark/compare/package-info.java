@NullMarked
package io.tierlog.benchmark.compare;

import org.jspecify.annotations.NullMarked;
