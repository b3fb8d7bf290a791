package io.tierlog.storage;

import io.tierlog.common.io.Disk;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The sizes and intervals of local storage. Sizes are per shard, and those of the tail cache, a WAL file and the I/O
 * buffer are multiples of {@link Disk#BLOCK_SIZE}.
 *
 * @param directory the data directory, as an absolute path
 * @param tailCacheBytes the off-heap ring that holds recent batches and buffers WAL writes
 * @param walFileBytes the size of one WAL file
 * @param checkpointBytes the amount of WAL after which a checkpoint starts; appends wait at {@link #getMaxWalBytes}
 * @param ioBufferBytes the largest single read or write of a segment file
 * @param indexIntervalBytes the distance between entries of a segment's sparse index
 * @param maxOpenFiles the number of segment files that stay open for writing
 * @param flushDelay the time after which cached batches are written to segment files even if the cache has space
 * @param checkpointInterval the time after which a WAL with any change is checkpointed
 * @param producerExpiration the cluster time after which an idle producer's state is removed
 * @param maxProducers the number of producers per partition above which the longest idle ones expire early
 */
public record StorageConfig(
        Path directory,
        int shardCount,
        int tailCacheBytes,
        int walFileBytes,
        long checkpointBytes,
        int ioBufferBytes,
        int indexIntervalBytes,
        int maxOpenFiles,
        Duration flushDelay,
        Duration checkpointInterval,
        Duration producerExpiration,
        int maxProducers) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final int MAX_WAL_CHECKPOINTS = 3;

    public StorageConfig {
        checkMinimum("shardCount", shardCount, 1);
        checkBlocks("tailCacheBytes", tailCacheBytes, 8);
        checkBlocks("walFileBytes", walFileBytes, 4);
        checkBlocks("ioBufferBytes", ioBufferBytes, 2);
        checkMinimum("checkpointBytes", checkpointBytes, Disk.BLOCK_SIZE);
        checkMinimum("indexIntervalBytes", indexIntervalBytes, 1);
        checkMinimum("maxOpenFiles", maxOpenFiles, 1);
        checkMinimum("maxProducers", maxProducers, 1);
    }

    /** Returns the production defaults; the tail caches of all shards take an eighth of {@code directMemoryBytes}. */
    public static StorageConfig createDefault(
            Path directory, int shardCount, Duration producerExpiration, long directMemoryBytes) {
        int tailCacheMib = Math.clamp(directMemoryBytes / 8 / shardCount / MIB, 64, 512);
        return new StorageConfig(
                directory,
                shardCount,
                tailCacheMib * MIB,
                32 * MIB,
                Math.max(128L * MIB, 768L * MIB / shardCount),
                2 * MIB,
                128 * KIB,
                Math.max(64, 2048 / shardCount),
                Duration.ofSeconds(5),
                Duration.ofSeconds(60),
                producerExpiration,
                250_000);
    }

    /** Returns tiny sizes, with which a simulation reaches every limit after a few small batches. */
    public static StorageConfig createTiny(Path directory, int shardCount, Duration producerExpiration) {
        return new StorageConfig(
                directory,
                shardCount,
                64 * KIB,
                32 * KIB,
                128 * KIB,
                8 * KIB,
                512,
                4,
                Duration.ofSeconds(2),
                Duration.ofSeconds(10),
                producerExpiration,
                250_000);
    }

    /**
     * Returns the largest batch that the tail cache accepts: 16 MiB or more with the production defaults.
     */
    public int getMaxAppendBytes() {
        return tailCacheBytes / 4;
    }

    /** Returns the amount of one log's unflushed batches at which they are written to the segment file at once. */
    public long getFlushBytes() {
        return 2L * ioBufferBytes;
    }

    /** Returns the amount of WAL since the last completed checkpoint at which appends wait. */
    public long getMaxWalBytes() {
        return MAX_WAL_CHECKPOINTS * checkpointBytes;
    }

    /**
     * Returns this configuration with smaller WALs if they could otherwise take more than about a sixth of {@code
     * capacityBytes}. Checkpoints then become more frequent, down to one per MiB.
     */
    public StorageConfig limitToCapacity(long capacityBytes) {
        long limitBytes = Math.max(MIB, capacityBytes / 6 / shardCount / MAX_WAL_CHECKPOINTS);
        if (limitBytes >= checkpointBytes) {
            return this;
        }
        int fileBytes = (int) Math.min(walFileBytes, Long.highestOneBit(limitBytes / 4));
        return withWalSizes(shardCount, tailCacheBytes, fileBytes, limitBytes);
    }

    public StorageConfig withWalSizes(int shardCount, int tailCacheBytes, int walFileBytes, long checkpointBytes) {
        return new StorageConfig(
                directory,
                shardCount,
                tailCacheBytes,
                walFileBytes,
                checkpointBytes,
                ioBufferBytes,
                indexIntervalBytes,
                maxOpenFiles,
                flushDelay,
                checkpointInterval,
                producerExpiration,
                maxProducers);
    }

    private static void checkBlocks(String name, int value, int minimumBlockCount) {
        checkMinimum(name, value, (long) minimumBlockCount * Disk.BLOCK_SIZE);
        if (value % Disk.BLOCK_SIZE != 0) {
            throw new IllegalArgumentException("%s=%d is not a multiple of %d".formatted(name, value, Disk.BLOCK_SIZE));
        }
    }

    private static void checkMinimum(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException("%s=%d is below the minimum of %d".formatted(name, value, minimum));
        }
    }
}
