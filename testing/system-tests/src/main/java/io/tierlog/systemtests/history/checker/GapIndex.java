package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import java.util.ArrayList;
import java.util.List;

/**
 * The gaps of a history. A gap begins with the offsets that clients saw before they were lost. Its unused rest is cut out
 * of every event, so that the checks can index their arrays by offset.
 */
final class GapIndex {
    /** One gap, whose offsets {@code [gap.startOffset(), usedEndOffset)} clients have seen. */
    private static final class Entry {
        private final Event.Gap gap;
        private long usedEndOffset;

        Entry(Event.Gap gap) {
            this.gap = gap;
            this.usedEndOffset = gap.startOffset();
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    /** Takes the events of the first pass over a history. */
    void addGap(Event event) {
        if (event instanceof Event.Gap gap) {
            entries.add(new Entry(gap));
        }
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Takes the events of the second pass. */
    void addUsedOffsets(Event event) {
        switch (event) {
            case Event.Send send -> addUsedOffset(send.partition(), send.offset());
            case Event.Read read -> addUsedOffset(read.partition(), read.getEndOffset() - 1);
            case Event.StoredRecords stored ->
                addUsedOffset(stored.partition(), stored.firstOffset() + stored.recordIds().length - 1);
            case Event.OffsetQuery query
            when query.failure() == null && query.kind() != QueryKind.EARLIEST ->
                addUsedEndOffset(query.partition(), PartitionHistory.getImpliedEndOffset(query));
            default -> {}
        }
    }

    /** Returns {@code event} without the unused offsets. Committed group offsets are only compared, and stay as they are. */
    Event removeUnusedOffsets(Event event) {
        return switch (event) {
            case Event.Send send ->
                new Event.Send(
                        send.client(),
                        send.partition(),
                        send.startNanos(),
                        send.endNanos(),
                        send.recordId(),
                        send.checksum(),
                        send.timestamp(),
                        mapOffset(send.partition(), send.offset()),
                        send.failure());
            case Event.Read read ->
                new Event.Read(
                        read.client(),
                        read.partition(),
                        read.startNanos(),
                        read.endNanos(),
                        mapOffset(read.partition(), read.position()),
                        mapOffset(read.partition(), read.firstOffset()),
                        read.leaderEpoch(),
                        read.fromFollower(),
                        read.recordIds(),
                        read.checksum());
            case Event.OutOfRange error ->
                new Event.OutOfRange(
                        error.client(),
                        error.partition(),
                        error.startNanos(),
                        error.endNanos(),
                        mapLastOffset(error.partition(), error.offset()),
                        error.truncated());
            case Event.OffsetQuery query ->
                new Event.OffsetQuery(
                        query.kind(),
                        query.partition(),
                        query.startNanos(),
                        query.endNanos(),
                        query.targetTimestamp(),
                        query.kind() == QueryKind.LATEST_TIERED
                                ? mapLastOffset(query.partition(), query.offset())
                                : mapOffset(query.partition(), query.offset()),
                        query.timestamp(),
                        query.failure());
            case Event.DeleteRecords deletion ->
                new Event.DeleteRecords(
                        deletion.partition(),
                        deletion.startNanos(),
                        deletion.endNanos(),
                        mapOffset(deletion.partition(), deletion.beforeOffset()),
                        mapOffset(deletion.partition(), deletion.lowWatermark()),
                        deletion.failure());
            case Event.Gap gap ->
                new Event.Gap(
                        gap.partition(),
                        gap.timeNanos(),
                        mapOffset(gap.partition(), gap.startOffset()),
                        mapOffset(gap.partition(), gap.endOffset()));
            case Event.StoredObject object ->
                new Event.StoredObject(
                        object.partition(),
                        object.timeNanos(),
                        mapOffset(object.partition(), object.startOffset()),
                        mapOffset(object.partition(), object.endOffset()));
            case Event.StoredTail section ->
                new Event.StoredTail(
                        section.partition(),
                        section.timeNanos(),
                        mapOffset(section.partition(), section.startOffset()),
                        mapOffset(section.partition(), section.endOffset()));
            case Event.StoredRecords stored ->
                new Event.StoredRecords(
                        stored.partition(),
                        stored.timeNanos(),
                        mapOffset(stored.partition(), stored.firstOffset()),
                        stored.recordIds());
            default -> event;
        };
    }

    private void addUsedOffset(int partition, long offset) {
        for (Entry entry : entries) {
            if (entry.gap.partition() == partition && offset < entry.gap.endOffset()) {
                entry.usedEndOffset = Math.max(entry.usedEndOffset, offset + 1);
            }
        }
    }

    /** An answer after the recovery may name the end of the gap, which shows no record. */
    private void addUsedEndOffset(int partition, long endOffset) {
        if (entries.stream()
                .noneMatch(entry -> entry.gap.partition() == partition && entry.gap.endOffset() == endOffset)) {
            addUsedOffset(partition, endOffset - 1);
        }
    }

    /** Maps an unused offset to the one before the end of its gap, while {@link #mapOffset} maps it to that end. */
    private long mapLastOffset(int partition, long offset) {
        return mapOffset(partition, offset + 1) - 1;
    }

    private long mapOffset(int partition, long offset) {
        long unusedCount = 0;
        for (Entry entry : entries) {
            if (entry.gap.partition() == partition) {
                unusedCount += Math.clamp(offset, entry.usedEndOffset, entry.gap.endOffset()) - entry.usedEndOffset;
            }
        }
        return offset - unusedCount;
    }
}
