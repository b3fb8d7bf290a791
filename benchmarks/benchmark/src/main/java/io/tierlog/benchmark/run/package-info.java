@NullMarked
package io.tierlog.benchmark.run;

import org.jspecify.annotations.NullMarked;
