@NullMarked
package io.tierlog.benchmark.group;

import org.jspecify.annotations.NullMarked;
