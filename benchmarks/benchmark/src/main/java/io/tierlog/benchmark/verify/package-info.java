@NullMarked
package io.tierlog.benchmark.verify;

import org.jspecify.annotations.NullMarked;
