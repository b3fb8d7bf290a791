package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.OffsetQuery;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the clients have learned about one partition, and when. */
final class PartitionHistory {
    final Event.Partition partition;
    final long creationNanos;

    /** The high watermark, from acks=all responses, reads and every answer that names a committed offset. */
    final LowerBound committedEnd = new LowerBound();

    /** The end of what {@code read_committed} returns, from acks=all responses and from such reads and answers. */
    final LowerBound stableEnd = new LowerBound();

    final LowerBound logStart = new LowerBound();
    final LowerBound remoteEnd = new LowerBound();

    /** Only for counting remote reads: a new leader may hold more local records than its predecessor. */
    final LowerBound localStart = new LowerBound();

    final List<OffsetQuery> answeredQueries = new ArrayList<>();
    final List<Event.DeleteRecords> deletions = new ArrayList<>();
    final List<Event.OutOfRange> outOfRangeErrors = new ArrayList<>();
    final List<Event.Gap> gaps = new ArrayList<>();
    final NavigableMap<Long, int[]> isrChanges = new TreeMap<>();

    /** Empty until {@link SkipCheck} has run. */
    final List<SkipCheck.Skip> skips = new ArrayList<>();

    /** The offsets whose records {@code read_committed} or a reader has returned. */
    final BitSet stableReadOffsets = new BitSet();

    final BitSet finalReadOffsets = new BitSet();
    final List<Event.StoredObject> storedObjects = new ArrayList<>();
    final List<Event.StoredTail> storedTails = new ArrayList<>();
    final List<Event.StoredRecords> storedRecords = new ArrayList<>();
    long remoteAckStartNanos = Long.MAX_VALUE;

    /** The committed record at each offset, or null where no client has learned it. */
    final List<@Nullable Send> log = new ArrayList<>();

    private final Map<QueryKind, NavigableMap<Long, OffsetQuery>> answersByStartTime = new EnumMap<>(QueryKind.class);

    private final List<Long> restoreTimesNanos = new ArrayList<>();

    PartitionHistory(Event.Partition partition, long creationNanos) {
        this.partition = partition;
        this.creationNanos = creationNanos;
    }

    /** One recovery may report several gaps, in any order. */
    void addGap(Event.Gap gap) {
        gaps.add(gap);
        gaps.sort(Comparator.comparingLong(Event.Gap::startOffset));
    }

    void addRestore(long timeNanos) {
        restoreTimesNanos.add(timeNanos);
        logStart.resetValue(timeNanos);
    }

    /** Returns the lowest earliest offset that may be in force during {@code query}. */
    long getMinStartOffset(OffsetQuery query) {
        return hasRestoreBetween(query.startNanos(), query.endNanos())
                ? 0
                : logStart.getValueBefore(query.startNanos());
    }

    /** Returns an upper bound on the earliest offset from {@code startNanos} to {@code endNanos}. */
    long findMaxStartOffset(long startNanos, long endNanos) {
        return hasRestoreBetween(startNanos, endNanos)
                ? Long.MAX_VALUE
                : findAnswerAfter(QueryKind.EARLIEST, endNanos).orElse(Long.MAX_VALUE);
    }

    private boolean hasRestoreBetween(long startNanos, long endNanos) {
        return restoreTimesNanos.stream().anyMatch(timeNanos -> startNanos < timeNanos && timeNanos < endNanos);
    }

    boolean isInGap(long offset) {
        return skipGaps(offset) != offset;
    }

    /** Returns the first offset at or after {@code offset} that is in no gap. */
    long skipGaps(long offset) {
        long nextOffset = offset;
        for (Event.Gap gap : gaps) {
            nextOffset = gap.startOffset() <= nextOffset ? Math.max(nextOffset, gap.endOffset()) : nextOffset;
        }
        return nextOffset;
    }

    SkipCheck.@Nullable Skip findSkip(long offset) {
        for (SkipCheck.Skip skip : skips) {
            if (skip.startOffset() <= offset && offset < skip.endOffset()) {
                return skip;
            }
        }
        return null;
    }

    boolean isInGapOrSkip(long offset) {
        return findNextUsableOffset(offset) != offset;
    }

    /** Returns the first offset at or after {@code offset} that is in no gap and in no skip. */
    long findNextUsableOffset(long offset) {
        long nextOffset = skipGaps(offset);
        SkipCheck.Skip skip = findSkip(nextOffset);
        return skip == null ? nextOffset : findNextUsableOffset(skip.endOffset());
    }

    /** Returns whether the bucket or a disk had {@code send} at {@code offset} after the disk loss at {@code lossNanos}. */
    boolean hasCopy(long lossNanos, long offset, Send send) {
        return storedObjects.stream()
                        .anyMatch(object -> object.timeNanos() == lossNanos
                                && object.startOffset() <= offset
                                && offset < object.endOffset())
                || storedTails.stream()
                        .anyMatch(section -> section.timeNanos() == lossNanos
                                && section.startOffset() <= offset
                                && offset < section.endOffset())
                || storedRecords.stream()
                        .anyMatch(stored -> stored.timeNanos() == lossNanos
                                && offset >= stored.firstOffset()
                                && offset - stored.firstOffset() < stored.recordIds().length
                                && stored.recordIds()[(int) (offset - stored.firstOffset())] == send.recordId());
    }

    void addStableEnd(long timeNanos, long endOffset) {
        committedEnd.addObservation(timeNanos, endOffset);
        stableEnd.addObservation(timeNanos, endOffset);
    }

    void addAnswer(OffsetQuery query) {
        answeredQueries.add(query);
        answersByStartTime.computeIfAbsent(query.kind(), _ -> new TreeMap<>()).put(query.startNanos(), query);
        committedEnd.addObservation(query.endNanos(), getImpliedEndOffset(query));
        switch (query.kind()) {
            case EARLIEST -> logStart.addObservation(query.endNanos(), query.offset());
            case LATEST_TIERED -> {
                remoteEnd.addObservation(query.endNanos(), query.offset() + 1);
                stableEnd.addObservation(query.endNanos(), query.offset() + 1);
            }
            case LATEST_STABLE -> stableEnd.addObservation(query.endNanos(), query.offset());
            case EARLIEST_LOCAL -> localStart.addObservation(query.endNanos(), query.offset());
            case LATEST, MAX_TIMESTAMP, TIMESTAMP -> {}
        }
    }

    /** Returns the offset below which {@code query} shows all records to be committed. */
    static long getImpliedEndOffset(OffsetQuery query) {
        return switch (query.kind()) {
            case EARLIEST, LATEST, LATEST_STABLE, EARLIEST_LOCAL -> query.offset();
            case LATEST_TIERED, MAX_TIMESTAMP, TIMESTAMP -> query.offset() + 1;
        };
    }

    /** Returns the answer to the first query that started after {@code timeNanos}: an upper bound at that time. */
    OptionalLong findAnswerAfter(QueryKind kind, long timeNanos) {
        var entry = answersByStartTime
                .getOrDefault(kind, Collections.emptyNavigableMap())
                .higherEntry(timeNanos);
        if (entry == null
                || (kind == QueryKind.EARLIEST
                        && hasRestoreBetween(timeNanos, entry.getValue().endNanos()))) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(entry.getValue().offset());
    }

    @Nullable
    Send findRecord(long offset) {
        return offset >= 0 && offset < log.size() ? log.get((int) offset) : null;
    }
}
