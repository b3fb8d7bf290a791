@NullMarked
package io.tierlog.benchmark.load;

import org.jspecify.annotations.NullMarked;
