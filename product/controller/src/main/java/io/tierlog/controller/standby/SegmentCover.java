package io.tierlog.controller.standby;

import io.tierlog.metadata.RemoteSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects, among overlapping objects of one partition, those that cover the most offsets.  Only committed records are uploaded, so they all agree. */
final class SegmentCover {
    /** A selection whose last object is {@code segment}. */
    private record Cover(
            long offsetCount,
            long penalty,
            @Nullable RemoteSegment segment,
            @Nullable Cover previous) {}

    private static final Comparator<Cover> BY_QUALITY =
            Comparator.comparingLong(Cover::offsetCount).thenComparingLong(cover -> -cover.penalty());

    /** A compaction that the metadata lacks may have removed records whose successors are lost, so its object is the last choice. */
    private static final long COMPACTED_SUBSTITUTE_PENALTY = 1L << 32;

    private SegmentCover() {}

    /**
     * Returns objects without overlap, in offset order. Compaction removes abort markers, so no transaction is open where a segment precedes
     * a compacted object.
     */
    static List<RemoteSegment> selectSegments(List<RemoteSegment> committed, List<RemoteSegment> substitutes) {
        List<RemoteSegment> largest = selectLargestCover(committed, substitutes);
        List<RemoteSegment> stable = removeUnstableSegments(largest);
        if (substitutes.isEmpty() || stable.size() == largest.size()) {
            return largest;
        }
        long compactedEndOffset = largest.stream()
                .filter(segment -> !segment.isCompacted())
                .findFirst()
                .orElseThrow()
                .startOffset();
        Predicate<RemoteSegment> isInOrder =
                segment -> segment.isCompacted() == (segment.startOffset() < compactedEndOffset)
                        && (!segment.isCompacted() || segment.endOffset() <= compactedEndOffset);
        List<RemoteSegment> ordered = selectLargestCover(
                committed.stream().filter(isInOrder).toList(),
                substitutes.stream().filter(isInOrder).toList());
        return countOffsets(ordered) > countOffsets(stable) ? ordered : stable;
    }

    private static List<RemoteSegment> removeUnstableSegments(List<RemoteSegment> segments) {
        List<RemoteSegment> kept = new ArrayList<>();
        for (RemoteSegment segment : segments) {
            while (segment.isCompacted()
                    && !kept.isEmpty()
                    && !kept.getLast().isCompacted()
                    && kept.getLast().unstableOffsetCount() > 0) {
                kept.removeLast();
            }
            kept.add(segment);
        }
        return kept;
    }

    private static long countOffsets(List<RemoteSegment> segments) {
        return segments.stream()
                .mapToLong(segment -> segment.endOffset() - segment.startOffset())
                .sum();
    }

    /** Among equal selections it takes the one with the fewest {@code substitutes}. */
    private static List<RemoteSegment> selectLargestCover(
            List<RemoteSegment> committed, List<RemoteSegment> substitutes) {
        Set<RemoteSegment> substituteSet = Set.copyOf(substitutes);
        Cover best = new Cover(0, 0, null, null);
        NavigableMap<Long, Cover> bestByEndOffset = new TreeMap<>(Map.of(Long.MIN_VALUE, best));
        for (RemoteSegment segment : Stream.concat(committed.stream(), substitutes.stream())
                .sorted(Comparator.comparingLong(RemoteSegment::endOffset).thenComparing(RemoteSegment::segmentId))
                .toList()) {
            Cover previous = Objects.requireNonNull(bestByEndOffset.floorEntry(segment.startOffset()))
                    .getValue();
            long substitutePenalty = segment.isCompacted() ? COMPACTED_SUBSTITUTE_PENALTY : 1;
            Cover extended = new Cover(
                    previous.offsetCount() + segment.endOffset() - segment.startOffset(),
                    previous.penalty() + (substituteSet.contains(segment) ? substitutePenalty : 0),
                    segment,
                    previous);
            if (BY_QUALITY.compare(extended, best) > 0) {
                best = extended;
                bestByEndOffset.put(segment.endOffset(), best);
            }
        }
        return Stream.iterate(best, Objects::nonNull, Cover::previous)
                .flatMap(cover -> Stream.ofNullable(cover.segment()))
                .toList()
                .reversed();
    }
}
