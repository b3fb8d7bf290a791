package io.tierlog.tiering;

import io.tierlog.tiering.scrub.ScrubConfig;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * The sizes and limits of one broker's tiering.
 *
 * @param localCapacityBytes the most that the data directory may hold; the file system's free space limits it too
 * @param chunkBytes the uncompressed size of the unit of compression, verification and caching
 * @param partBytes the size of an upload's parts; the store has a minimum
 * @param uploadMemoryBytes the parts that may be in flight
 * @param maxRangeBytes the most uncompressed bytes that one GET covers, unless a single chunk is larger
 * @param downloadMemoryBytes the GET responses that may be in flight
 * @param chunkCacheBytes the off-heap cache of downloaded chunks
 * @param indexCacheBytes the size of each of the on-heap caches of footers and of manifest pages
 * @param maxReadAheadBytes the read-ahead limit of one sequential reader
 * @param recentEntryCount the entries that stay in the metadata image; three times as many trigger a manifest page
 * @param pageEntryCount the most entries of a manifest page
 * @param scrub from the node's settings, through {@link #withScrub}
 */
public record TieringConfig(
        Path dataDirectory,
        OptionalLong localCapacityBytes,
        int chunkBytes,
        int partBytes,
        long uploadMemoryBytes,
        int maxRangeBytes,
        long downloadMemoryBytes,
        long chunkCacheBytes,
        long indexCacheBytes,
        long maxReadAheadBytes,
        int recentEntryCount,
        int pageEntryCount,
        ScrubConfig scrub) {
    private static final int MIB = 1 << 20;

    public TieringConfig {
        checkMinimum("localCapacityBytes", localCapacityBytes.orElse(1), 1);
        checkMinimum("chunkBytes", chunkBytes, 1);
        checkMinimum("partBytes", partBytes, 1);
        checkMinimum("uploadMemoryBytes", uploadMemoryBytes, 2L * partBytes);
        checkMinimum("maxRangeBytes", maxRangeBytes, chunkBytes);
        checkMinimum("downloadMemoryBytes", downloadMemoryBytes, maxRangeBytes);
        checkMinimum("chunkCacheBytes", chunkCacheBytes, maxRangeBytes);
        checkMinimum("indexCacheBytes", indexCacheBytes, 1);
        checkMinimum("maxReadAheadBytes", maxReadAheadBytes, 0);
        checkMinimum("recentEntryCount", recentEntryCount, 1);
        checkMinimum("pageEntryCount", pageEntryCount, 1);
    }

    /** Returns the production settings, which use about 40% of the process's {@code directMemoryBytes}. */
    public static TieringConfig createDefault(
            Path dataDirectory, OptionalLong localCapacityBytes, long directMemoryBytes) {
        long memoryBytes = directMemoryBytes * 2 / 5;
        long uploadMemoryBytes = Math.clamp(memoryBytes * 3 / 16, 16L * MIB, 512L * MIB);
        long downloadMemoryBytes = Math.clamp(memoryBytes / 8, 8L * MIB, 512L * MIB);
        // The remaining sixteenth is for hedged requests and for the buffers of the encoders.
        long chunkCacheBytes = Math.max(16L * MIB, memoryBytes * 15 / 16 - uploadMemoryBytes - downloadMemoryBytes);
        return new TieringConfig(
                dataDirectory,
                localCapacityBytes,
                256 << 10,
                8 * MIB,
                uploadMemoryBytes,
                4 * MIB,
                downloadMemoryBytes,
                chunkCacheBytes,
                48 * MIB,
                96 * MIB,
                16,
                2048,
                ScrubConfig.DISABLED);
    }

    /**
     * Returns sizes of a few KiB, with which short simulations reach every limit. The store must accept parts of {@link
     * #partBytes}.
     */
    public static TieringConfig createTiny(Path dataDirectory, OptionalLong localCapacityBytes) {
        return new TieringConfig(
                dataDirectory,
                localCapacityBytes,
                512,
                2048,
                16 << 10,
                2048,
                16 << 10,
                32 << 10,
                8 << 10,
                8 << 10,
                2,
                12,
                ScrubConfig.DISABLED);
    }

    public TieringConfig withScrub(ScrubConfig newScrub) {
        return new TieringConfig(
                dataDirectory,
                localCapacityBytes,
                chunkBytes,
                partBytes,
                uploadMemoryBytes,
                maxRangeBytes,
                downloadMemoryBytes,
                chunkCacheBytes,
                indexCacheBytes,
                maxReadAheadBytes,
                recentEntryCount,
                pageEntryCount,
                newScrub);
    }

    private static void checkMinimum(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException("%s=%d is below the minimum of %d".formatted(name, value, minimum));
        }
    }
}
