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
 * @param bypassBytes the amount of one log's batches in one WAL write from which they go only to the segment file
 * @param ioBufferBytes the largest single read or write of a segment file
 * @param indexIntervalBytes the distance between entries of a segment's sparse index
 * @param maxOpenFiles the number of segment files that stay open for writing
 * @param minSpareFileBytes the size from which the file of a deleted segment is kept for reuse
 * @param maxSpareBytes the limit of those files and of their parts that are not yet overwritten, for all shards together
 * @param flushDelay the time, or at most twice that, after which cached batches are written to segment files even if the cache has space
 * @param checkpointInterval the time after which a WAL with any change is checkpointed
 * @param spareExpiration the time after which a spare file that no segment has reused is deleted
 * @param producerExpiration the cluster time after which an idle producer's state is removed
 * @param maxProducers the number of producers per partition above which the longest idle ones expire early
 */
public record StorageConfig(
        Path directory,
        int shardCount,
        int tailCacheBytes,
        int walFileBytes,
        long checkpointBytes,
        int bypassBytes,
        int ioBufferBytes,
        int indexIntervalBytes,
        int maxOpenFiles,
        long minSpareFileBytes,
        long maxSpareBytes,
        Duration flushDelay,
        Duration checkpointInterval,
        Duration spareExpiration,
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
        checkMinimum("bypassBytes", bypassBytes, 1);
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
                Math.max(128L * MIB, 256L * MIB / shardCount),
                128 * KIB,
                2 * MIB,
                128 * KIB,
                Math.max(64, 2048 / shardCount),
                4 * MIB,
                Long.MAX_VALUE,
                Duration.ofSeconds(5),
                Duration.ofSeconds(10),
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
                2 * KIB,
                8 * KIB,
                512,
                4,
                KIB,
                256 * KIB,
                Duration.ofSeconds(2),
                Duration.ofSeconds(10),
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

    /** Returns the amount of all logs' unflushed batches above which the oldest are written to their segment files. */
    public long getMaxUnflushedBytes() {
        return Math.min(tailCacheBytes / 4, checkpointBytes / 2);
    }

    /** Returns the amount of WAL since the last completed checkpoint at which appends wait. */
    public long getMaxWalBytes() {
        return MAX_WAL_CHECKPOINTS * checkpointBytes;
    }

    /**
     * Returns this configuration with smaller WALs if they could otherwise take more than about a sixth of {@code
     * capacityBytes}. Checkpoints then become more frequent, down to one per MiB. Spare files get a sixteenth of it.
     */
    public StorageConfig limitToCapacity(long capacityBytes) {
        long limitBytes = Math.max(MIB, capacityBytes / 6 / shardCount / MAX_WAL_CHECKPOINTS);
        boolean isLimited = limitBytes < checkpointBytes;
        return withSizes(
                shardCount,
                tailCacheBytes,
                isLimited ? (int) Math.min(walFileBytes, Long.highestOneBit(limitBytes / 4)) : walFileBytes,
                Math.min(limitBytes, checkpointBytes),
                Math.min(maxSpareBytes, capacityBytes / 16));
    }

    public StorageConfig withWalSizes(int shardCount, int tailCacheBytes, int walFileBytes, long checkpointBytes) {
        return withSizes(shardCount, tailCacheBytes, walFileBytes, checkpointBytes, maxSpareBytes);
    }

    private StorageConfig withSizes(
            int shardCount, int tailCacheBytes, int walFileBytes, long checkpointBytes, long maxSpareBytes) {
        return new StorageConfig(
                directory,
                shardCount,
                tailCacheBytes,
                walFileBytes,
                checkpointBytes,
                bypassBytes,
                ioBufferBytes,
                indexIntervalBytes,
                maxOpenFiles,
                minSpareFileBytes,
                maxSpareBytes,
                flushDelay,
                checkpointInterval,
                spareExpiration,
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
