package io.tierlog.storage;

import static io.tierlog.common.config.ConfigChecks.checkBlocks;
import static io.tierlog.common.config.ConfigChecks.checkMinimum;

import io.tierlog.common.io.Disk;
import java.time.Duration;

/**
 * The sizes and intervals of one shard's WAL.
 *
 * @param tailCacheBytes the off-heap ring that holds recent batches and buffers WAL writes; a multiple of {@link Disk#BLOCK_SIZE}
 * @param fileBytes the size of one WAL file; a multiple of {@link Disk#BLOCK_SIZE}
 * @param checkpointBytes the amount of WAL after which a checkpoint starts; appends wait at {@link #getMaxBytes}
 * @param checkpointInterval the time after which a WAL with any change is checkpointed
 * @param bypassBytes the amount of one log's batches in one WAL write from which they go only to the segment file
 */
public record WalConfig(
        int tailCacheBytes, int fileBytes, long checkpointBytes, Duration checkpointInterval, int bypassBytes) {
    private static final int MAX_CHECKPOINT_COUNT = 3;
    private static final long MIN_LIMITED_CHECKPOINT_BYTES = 1 << 20;

    public WalConfig {
        checkBlocks("tailCacheBytes", tailCacheBytes, 8);
        checkBlocks("fileBytes", fileBytes, 4);
        checkMinimum("checkpointBytes", checkpointBytes, Disk.BLOCK_SIZE);
        checkMinimum("bypassBytes", bypassBytes, 1);
    }

    /** Returns the amount of WAL since the last completed checkpoint at which appends wait. */
    public long getMaxBytes() {
        return MAX_CHECKPOINT_COUNT * checkpointBytes;
    }

    /** Returns the most that the WAL's files take: {@link #getMaxBytes}, a partly used file at each end, and the next one. */
    public long getMaxFileBytes() {
        return getMaxBytes() + 3L * fileBytes;
    }

    /** Lowers {@link #getMaxBytes} to {@code maxBytes} with more frequent checkpoints, down to one per MiB or per largest batch. */
    WalConfig limitSize(long maxBytes) {
        long limitBytes =
                Math.max(Math.min(MIN_LIMITED_CHECKPOINT_BYTES, tailCacheBytes / 4), maxBytes / MAX_CHECKPOINT_COUNT);
        if (limitBytes >= checkpointBytes) {
            return this;
        }
        int limitedFileBytes = (int) Math.clamp(Long.highestOneBit(limitBytes / 4), 4 * Disk.BLOCK_SIZE, fileBytes);
        return new WalConfig(tailCacheBytes, limitedFileBytes, limitBytes, checkpointInterval, bypassBytes);
    }

    WalConfig withSizes(int tailCacheBytes, int fileBytes) {
        return new WalConfig(tailCacheBytes, fileBytes, checkpointBytes, checkpointInterval, bypassBytes);
    }
}
