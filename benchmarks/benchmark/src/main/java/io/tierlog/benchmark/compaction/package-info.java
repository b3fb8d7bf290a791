@NullMarked
package io.tierlog.benchmark.compaction;

import org.jspecify.annotations.NullMarked;
