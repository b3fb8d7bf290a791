package io.tierlog.metadata;

import io.tierlog.common.format.AddedField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one partition's compaction.
 *
 * @param replacementCount the number of compacted objects that have been committed. A request that was computed from the
 *     chain's entries carries it, and is refused if an entry has been replaced since
 * @param compactedEndOffset the highest end offset of a compacted object. Offsets below it are served only from the chain
 * @param cleanEndOffset below it, no two records have the same key
 * @param tombstoneRanges the clean offsets that hold tombstones, in ascending order
 * @param progress what an unfinished pass has done, from which another leader continues
 */
public record CompactionState(
        long replacementCount,
        long compactedEndOffset,
        long cleanEndOffset,
        List<TombstoneRange> tombstoneRanges,
        @AddedField @Nullable PassProgress progress) {
    public static final CompactionState NONE = new CompactionState(0, 0, 0, List.of(), null);

    private static final int MAX_TOMBSTONE_RANGE_COUNT = 16;

    /** The tombstones below {@code endOffset} have been the only records of their keys there since {@code cleanTimeMs}. */
    public record TombstoneRange(long endOffset, long cleanTimeMs) {}

    /**
     * Below {@code comparedEndOffset}, no record has the key of a committed record between the clean end offset and {@code
     * windowEndOffset}, and no tombstone lies below {@code expiredEndOffset}.
     */
    public record PassProgress(long comparedEndOffset, long windowEndOffset, long expiredEndOffset) {}

    /** Returns the offset below which tombstones may be removed at {@code clusterTimeMs}. */
    public long findExpiredEndOffset(long clusterTimeMs, long deleteRetentionMs) {
        return tombstoneRanges.stream()
                .takeWhile(range -> clusterTimeMs - range.cleanTimeMs() >= deleteRetentionMs)
                .mapToLong(TombstoneRange::endOffset)
                .max()
                .orElse(0);
    }

    CompactionState withReplacement(RemoteSegment segment) {
        return new CompactionState(
                replacementCount + 1,
                Math.max(compactedEndOffset, segment.endOffset()),
                cleanEndOffset,
                tombstoneRanges,
                progress);
    }

    CompactionState withProgress(PassProgress newProgress) {
        return new CompactionState(replacementCount, compactedEndOffset, cleanEndOffset, tombstoneRanges, newProgress);
    }

    CompactionState withCompletedPass(MetadataRecord.CompactionCompleted pass) {
        List<TombstoneRange> ranges = new ArrayList<>(tombstoneRanges);
        ranges.removeIf(range -> range.endOffset() <= pass.expiredEndOffset());
        if (pass.hasNewTombstones()) {
            ranges.add(new TombstoneRange(pass.cleanEndOffset(), pass.timeMs()));
        }
        if (ranges.size() > MAX_TOMBSTONE_RANGE_COUNT) {
            // A range that joins its successor expires later, never earlier. The first one stays, so expiry always
            // advances.
            int mergedIndex = IntStream.range(1, ranges.size() - 1)
                    .boxed()
                    .min(Comparator.comparingLong(index -> ranges.get(index + 1).cleanTimeMs()
                            - ranges.get(index - 1).cleanTimeMs()))
                    .orElseThrow();
            ranges.remove(mergedIndex);
        }
        return new CompactionState(
                replacementCount, compactedEndOffset, pass.cleanEndOffset(), List.copyOf(ranges), null);
    }
}
