@NullMarked
package io.tierlog.tiering.compaction;

import org.jspecify.annotations.NullMarked;
