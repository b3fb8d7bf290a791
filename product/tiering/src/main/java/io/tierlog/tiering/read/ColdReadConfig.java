package io.tierlog.tiering.read;

import static io.tierlog.common.config.ConfigChecks.checkMinimum;

import io.tierlog.common.config.ProcessBudget;

/**
 * The sizes of one broker's cold reads.
 *
 * @param maxRangeBytes the most bytes of one GET and of one read, unless a single chunk is larger
 * @param resultMemoryBytes the consumers' reads that are in progress or await a fetch
 * @param downloadMemoryBytes the GET responses that may be in flight
 * @param chunkCacheBytes the off-heap cache of downloaded chunks
 * @param indexCacheBytes the size of each of the on-heap caches of footers and of manifest pages
 * @param maxReadAheadBytes the read-ahead limit of one sequential reader
 */
public record ColdReadConfig(
        int maxRangeBytes,
        long resultMemoryBytes,
        long downloadMemoryBytes,
        long chunkCacheBytes,
        long indexCacheBytes,
        long maxReadAheadBytes) {
    public ColdReadConfig {
        checkMinimum("resultMemoryBytes", resultMemoryBytes, 2L * maxRangeBytes);
        checkMinimum("downloadMemoryBytes", downloadMemoryBytes, maxRangeBytes);
        checkMinimum("chunkCacheBytes", chunkCacheBytes, maxRangeBytes);
        checkMinimum("indexCacheBytes", indexCacheBytes, 1);
        checkMinimum("maxReadAheadBytes", maxReadAheadBytes, 0);
    }

    /** Returns the production settings of a reader, whose shares of {@code budget} serve no upload. */
    public static ColdReadConfig createForReader(ProcessBudget budget) {
        long memoryBytes = budget.direct().tieringBytes();
        // The remaining sixteenth is for hedged requests.
        return new ColdReadConfig(
                /* maxRangeBytes= */ 4 << 20,
                /* resultMemoryBytes= */ budget.direct().coldResultBytes(),
                /* downloadMemoryBytes= */ memoryBytes * 3 / 16,
                /* chunkCacheBytes= */ memoryBytes * 3 / 4,
                /* indexCacheBytes= */ budget.heap().indexCacheBytes() / 2,
                /* maxReadAheadBytes= */ 96 << 20);
    }
}
