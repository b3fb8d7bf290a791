package io.tierlog.storage;

import static io.tierlog.common.config.ConfigChecks.checkBlocks;
import static io.tierlog.common.config.ConfigChecks.checkMinimum;

import java.time.Duration;

/**
 * How one shard writes and reads its segment files.
 *
 * @param ioBufferBytes the largest single read or write; a multiple of {@link Disk#BLOCK_SIZE}
 * @param indexIntervalBytes the distance between entries of a segment's sparse index
 * @param maxOpenFiles the number of segment files that stay open for writing
 * @param flushDelay the time, or at most twice that (on a follower: two to three times), after which cached batches are written even if the tail cache has space
 */
public record SegmentFileConfig(int ioBufferBytes, int indexIntervalBytes, int maxOpenFiles, Duration flushDelay) {
    public SegmentFileConfig {
        checkBlocks("ioBufferBytes", ioBufferBytes, 2);
        checkMinimum("indexIntervalBytes", indexIntervalBytes, 1);
        checkMinimum("maxOpenFiles", maxOpenFiles, 1);
    }
}
