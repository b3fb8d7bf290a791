package io.tierlog.tiering;

import static io.tierlog.common.config.ConfigChecks.checkMinimum;

import io.tierlog.common.config.ProcessBudget;
import io.tierlog.tiering.compaction.CompactorConfig;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.scrub.ScrubConfig;
import io.tierlog.tiering.upload.UploadConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * The sizes and limits of one broker's tiering.
 *
 * @param localCapacityBytes the most that the data directory may hold; the file system's free space limits it too
 * @param chunkBytes the uncompressed size of the unit of compression, verification and caching
 */
public record TieringConfig(
        Path dataDirectory,
        OptionalLong localCapacityBytes,
        int chunkBytes,
        UploadConfig uploads,
        ColdReadConfig coldReads,
        ScrubConfig scrub,
        CompactorConfig compactor) {
    static final int DEFAULT_CHUNK_BYTES = 256 << 10;

    private static final int MIB = 1 << 20;

    public TieringConfig {
        checkMinimum("localCapacityBytes", localCapacityBytes.orElse(1), 1);
        checkMinimum("chunkBytes", chunkBytes, 1);
        checkMinimum("maxRangeBytes", coldReads.maxRangeBytes(), chunkBytes);
    }

    /** Returns the production settings within the shares of {@code budget}. */
    public static TieringConfig createDefault(
            Path dataDirectory, OptionalLong localCapacityBytes, ProcessBudget budget, ScrubConfig scrub) {
        long memoryBytes = budget.direct().tieringBytes();
        // Footers and pages have one cache each, and the inputs of repairs half as much.
        long indexCacheBytes = budget.heap().indexCacheBytes() * 2 / 5;
        long uploadMemoryBytes = Math.clamp(memoryBytes * 3 / 16, 16L * MIB, 512L * MIB);
        long downloadMemoryBytes = Math.clamp(memoryBytes / 8, 8L * MIB, 512L * MIB);
        // Tail objects take up to half as much as the segment uploads.
        // The remaining sixteenth is for hedged requests and for the buffers of the encoders.
        long chunkCacheBytes =
                Math.max(16L * MIB, memoryBytes * 15 / 16 - uploadMemoryBytes * 3 / 2 - downloadMemoryBytes);
        return new TieringConfig(
                dataDirectory,
                localCapacityBytes,
                DEFAULT_CHUNK_BYTES,
                new UploadConfig(
                        /* partBytes= */ 8 * MIB,
                        /* memoryBytes= */ uploadMemoryBytes,
                        /* recentEntryCount= */ 16,
                        /* pageEntryCount= */ 2048),
                new ColdReadConfig(
                        /* maxRangeBytes= */ 4 * MIB,
                        /* resultMemoryBytes= */ Math.max(
                                8L * MIB, budget.direct().coldResultBytes()),
                        downloadMemoryBytes,
                        chunkCacheBytes,
                        indexCacheBytes,
                        /* maxReadAheadBytes= */ 96 * MIB),
                scrub,
                new CompactorConfig(budget.heap().compactionBytes(), /* passInterval= */ Duration.ofSeconds(5)));
    }
}
