package io.tierlog.storage;

import static io.tierlog.common.config.ConfigChecks.checkMinimum;

import io.tierlog.common.config.ProcessBudget;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The sizes and intervals of local storage.
 *
 * @param directory the data directory, as an absolute path
 * @param producerExpiration the cluster time after which an idle producer's state is removed
 * @param producerStateBytes the heap for the producer state of all shards, above which the longest idle producers expire early
 */
public record StorageConfig(
        Path directory,
        int shardCount,
        WalConfig wal,
        SegmentFileConfig segmentFiles,
        SpareFileConfig spareFiles,
        Duration producerExpiration,
        long producerStateBytes) {
    /** The subdirectory with the copies of segments that a recovery has skipped. They count toward the capacity. */
    public static final String RETAINED_DIRECTORY_NAME = "retained";

    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;

    public StorageConfig {
        checkMinimum("shardCount", shardCount, 1);
        checkMinimum("producerStateBytes", producerStateBytes, 1);
    }

    /** Returns the production defaults within the shares of {@code budget}. */
    public static StorageConfig createDefault(Path directory, Duration producerExpiration, ProcessBudget budget) {
        int shardCount = budget.shardCount();
        return new StorageConfig(
                directory,
                shardCount,
                new WalConfig(
                        /* tailCacheBytes= */ budget.tailCacheBytes(),
                        /* fileBytes= */ 32 * MIB,
                        /* checkpointBytes= */ Math.max(128L * MIB, 256L * MIB / shardCount),
                        /* checkpointInterval= */ Duration.ofSeconds(10),
                        /* bypassBytes= */ 128 * KIB),
                new SegmentFileConfig(
                        /* ioBufferBytes= */ 2 * MIB,
                        /* indexIntervalBytes= */ 128 * KIB,
                        /* maxOpenFiles= */ Math.max(1, budget.descriptors().segmentFiles() / shardCount),
                        /* flushDelay= */ Duration.ofSeconds(5)),
                new SpareFileConfig(
                        /* minFileBytes= */ MIB,
                        /* maxBytes= */ Long.MAX_VALUE,
                        /* expiration= */ Duration.ofSeconds(60)),
                producerExpiration,
                budget.heap().producerStateBytes());
    }

    /** Returns the largest batch that the tail cache accepts: 16 MiB or more with the production defaults. */
    public int getMaxAppendBytes() {
        return wal.tailCacheBytes() / 4;
    }

    /** Returns the amount of one log's unflushed batches at which they are written to the segment file at once. */
    public long getFlushBytes() {
        return 2L * segmentFiles.ioBufferBytes();
    }

    /** Returns the amount of all logs' unflushed batches above which the oldest are written to their segment files. */
    public long getMaxUnflushedBytes() {
        return Math.min(wal.tailCacheBytes() / 4, wal.checkpointBytes() / 2);
    }

    /** Returns this configuration with the WALs limited to about a sixth of {@code capacityBytes}, and spare files to a sixteenth. */
    public StorageConfig limitToCapacity(long capacityBytes) {
        return new StorageConfig(
                directory,
                shardCount,
                wal.limitSize(capacityBytes / 6 / shardCount),
                segmentFiles,
                spareFiles.limitSize(capacityBytes / 16),
                producerExpiration,
                producerStateBytes);
    }

    /** Returns this configuration with the layout of an existing WAL. */
    public StorageConfig withWalLayout(int shardCount, int tailCacheBytes, int walFileBytes) {
        return new StorageConfig(
                directory,
                shardCount,
                wal.withSizes(tailCacheBytes, walFileBytes),
                segmentFiles,
                spareFiles,
                producerExpiration,
                producerStateBytes);
    }
}
