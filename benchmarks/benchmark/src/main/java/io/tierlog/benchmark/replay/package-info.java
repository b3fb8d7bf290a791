@NullMarked
package io.tierlog.benchmark.replay;

import org.jspecify.annotations.NullMarked;
