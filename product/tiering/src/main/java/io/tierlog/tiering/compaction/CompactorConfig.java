package io.tierlog.tiering.compaction;

import io.tierlog.common.config.ConfigChecks;
import java.time.Duration;

/**
 * The limits of one broker's compaction.
 *
 * @param memoryBytes the heap for the key tables, removal marks and buffers of all passes
 * @param passInterval the shortest pause between two passes of one partition
 */
public record CompactorConfig(long memoryBytes, Duration passInterval) {
    public CompactorConfig {
        ConfigChecks.checkMinimum("memoryBytes", memoryBytes, 1);
    }
}
