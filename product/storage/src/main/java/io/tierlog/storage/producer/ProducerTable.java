package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.producer.BatchEntries.Batch;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition: an append-only list of batch headers, and a hash index of each producer's last
 * entry. A full list is replaced by a copy of its {@link RetainedEntries}, and so is one that is truncated, expired or
 * shrunk. Owned by the shard's event loop.
 */
public final class ProducerTable {
    /** The cluster time before the broker has learned it. */
    public static final long UNKNOWN_TIME = Long.MIN_VALUE;

    /** Bounds the time of one copy. Three quarters of it, 250,000, are available for the last batches of distinct producers. */
    public static final int MAX_BATCH_COUNT = 333_333;

    private static final int MIN_FREE_COUNT = 8;
    private static final int MAX_DOUBLED_COUNT = 1024;
    private static final int[] NO_SLOTS = {};

    private BatchEntries entries = BatchEntries.EMPTY;
    private int entryCount;

    /** Open addressing by producer id. A slot holds an entry plus 1, or 0 if it is free. */
    private int[] slots = NO_SLOTS;

    private AppendTimes appendTimes;
    private DroppedBatches dropped;
    private long lastLogAppendTimeMs;

    public ProducerTable() {
        this(new SnapshotHeader(DroppedBatches.NONE, RecordBatches.NO_TIMESTAMP, List.of()), 0);
    }

    /** Returns an empty table for a log whose earlier batches are unknown, so that any producer may continue its sequence. */
    public static ProducerTable createWithLostState() {
        return new ProducerTable(new SnapshotHeader(DroppedBatches.UNKNOWN, RecordBatches.NO_TIMESTAMP, List.of()), 0);
    }

    ProducerTable(SnapshotHeader header, int capacity) {
        dropped = header.dropped();
        lastLogAppendTimeMs = header.lastLogAppendTimeMs();
        appendTimes = AppendTimes.fromRanges(header.appendTimes());
        allocateEntries(capacity);
    }

    /**
     * Returns the state below {@code endOffset}. It omits only batches whose retries need no offset; appending the log from
     * {@code endOffset} on gives the current state.
     */
    public ProducerSnapshot takeSnapshot(long endOffset, long highWatermark) {
        return new ProducerSnapshot(
                entries,
                entryCount,
                endOffset,
                highWatermark,
                new SnapshotHeader(dropped, lastLogAppendTimeMs, appendTimes.listRanges(0, endOffset)),
                List.of());
    }

    /** Returns the highest log append time that a batch of this partition has had, or -1. A truncation does not lower it. */
    public long getLastLogAppendTimeMs() {
        return lastLogAppendTimeMs;
    }

    /** Returns up to {@code maxCount} producers, the one with the latest batch first. */
    public List<Map.Entry<Long, Short>> listProducers(int maxCount) {
        return IntStream.iterate(entryCount - 1, entry -> entry >= 0, entry -> entry - 1)
                .filter(entry -> findLastBatch(entries.getProducerId(entry)) == entry)
                .limit(maxCount)
                .mapToObj(entry -> Map.entry(entries.getProducerId(entry), (short) entries.getEpoch(entry)))
                .toList();
    }

    /** Returns the number of entries below {@code endOffset} that may have been appended after {@code timeMs}. */
    int countBatchesSince(long timeMs, long endOffset) {
        int endEntry = entries.countEntriesBelow(endOffset, entryCount);
        return endEntry - entries.countEntriesBelow(appendTimes.findEndOffset(timeMs), endEntry);
    }

    long getSizeBytes() {
        return (long) entries.getCapacity() * BatchEntries.ENTRY_BYTES + (long) slots.length * Integer.BYTES;
    }

    DroppedBatches getDroppedBatches() {
        return dropped;
    }

    /** Returns whether the last batch of {@code producerId} has at most {@code epoch} and is below {@code offset}. */
    boolean isLastBatchBelow(long producerId, int epoch, long offset) {
        int last = findLastBatch(producerId);
        return last != BatchEntries.NO_ENTRY && entries.getEpoch(last) <= epoch && entries.getBaseOffset(last) < offset;
    }

    boolean containsProducer(long producerId) {
        return findLastBatch(producerId) != BatchEntries.NO_ENTRY;
    }

    /** See {@link LocalLog#checkSequence}. The batch has a producer id, and a producer without state must start at 0. */
    @Nullable
    AppendedBatch checkSequence(ByteBuf batch, int index, long highWatermark) {
        long producerId = RecordBatches.getProducerId(batch, index);
        short epoch = RecordBatches.getProducerEpoch(batch, index);
        int sequence = RecordBatches.getBaseSequence(batch, index);
        int last = findLastBatch(producerId);
        int currentEpoch = last == BatchEntries.NO_ENTRY ? -1 : entries.getEpoch(last);
        if (epoch < currentEpoch) {
            throw new RequestException(
                    Errors.INVALID_PRODUCER_EPOCH,
                    "producerId=%d sent producerEpoch=%d, below its current epoch of %d"
                            .formatted(producerId, epoch, currentEpoch));
        }
        int expectedSequence = epoch > currentEpoch ? 0 : entries.getNextSequence(last);
        if (sequence == expectedSequence) {
            return null;
        }
        AppendedBatch original = epoch > currentEpoch
                ? null
                : findOriginal(last, sequence, RecordBatches.getLastOffsetDelta(batch, index) + 1, highWatermark);
        if (original != null) {
            return original;
        }
        throw new RequestException(
                Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                "producerId=%d with producerEpoch=%d sent sequence=%d, expected %d"
                        .formatted(producerId, epoch, sequence, expectedSequence));
    }

    /** Records a batch with its final offsets, and returns whether its producer had no entry. */
    boolean addBatch(ByteBuf batch, int index, long highWatermark, long clusterTimeMs, long timePrecisionMs) {
        if (RecordBatches.hasLogAppendTime(batch, index)) {
            lastLogAppendTimeMs = Math.max(lastLogAppendTimeMs, RecordBatches.getMaxTimestamp(batch, index));
        }
        long producerId = RecordBatches.getProducerId(batch, index);
        if (producerId < 0 || RecordBatches.isImported(batch, index)) {
            return false;
        }
        if (entryCount == entries.getCapacity()) {
            copyEntries(0, entryCount, highWatermark, MAX_BATCH_COUNT, true);
        }
        int slot = findSlot(producerId);
        int previous = slots[slot] - 1;
        int epoch = RecordBatches.getProducerEpoch(batch, index);
        int sequence = RecordBatches.getBaseSequence(batch, index);
        long baseOffset = RecordBatches.getBaseOffset(batch, index);
        appendEntry(
                slot,
                new Batch(
                        producerId,
                        epoch,
                        sequence,
                        RecordBatches.getLastOffsetDelta(batch, index) + 1,
                        countPrecedingSequences(previous, epoch, sequence),
                        baseOffset,
                        RecordBatches.getMaxTimestamp(batch, index)));
        appendTimes.recordTime(baseOffset + 1, clusterTimeMs, timePrecisionMs);
        return previous == BatchEntries.NO_ENTRY || entries.isPlaceholder(previous);
    }

    /** Removes the batches from {@code endOffset} on. */
    public void truncateAt(long endOffset, long highWatermark) {
        int endEntry = entries.countEntriesBelow(endOffset, entryCount);
        if (endEntry < entryCount) {
            copyEntries(0, endEntry, highWatermark, MAX_BATCH_COUNT, false);
        }
        appendTimes = AppendTimes.fromRanges(appendTimes.listRanges(0, endOffset));
    }

    /** Removes the committed batches that are {@code expirationMs} old, and returns the number of entries that this visited. */
    int expireBatches(long clusterTimeMs, long expirationMs, long highWatermark) {
        if (entryCount == 0) {
            return 0;
        }
        // Batches from before the cluster time was known count as appended now.
        appendTimes.recordTime(Math.max(1, entries.getBaseOffset(entryCount - 1) + 1), clusterTimeMs, 0);
        long expiredOffset = Math.min(highWatermark, appendTimes.findEndOffset(clusterTimeMs - expirationMs));
        int startEntry = entries.countEntriesBelow(expiredOffset, entryCount);
        int visitedCount = startEntry == 0 ? 0 : entryCount;
        if (startEntry > 0) {
            copyEntries(startEntry, entryCount, highWatermark, MAX_BATCH_COUNT, false);
        }
        // The ranges that a copy has left without entries would otherwise accumulate.
        appendTimes = AppendTimes.fromRanges(
                appendTimes.listRanges(entryCount == 0 ? Long.MAX_VALUE : entries.getBaseOffset(0), Long.MAX_VALUE));
        return visitedCount;
    }

    /** Frees at least an eighth of the memory, by dropping the oldest ones. */
    void shrinkTable(long highWatermark) {
        copyEntries(0, entryCount, highWatermark, entries.getCapacity() * 11 / 16, false);
    }

    /** See {@link ProducerCodec#removePlaceholders}. Every batch must be committed. */
    void removePlaceholders() {
        DroppedBatches previouslyDropped = dropped;
        copyEntries(entries.countEntriesBelow(0, entryCount), entryCount, Long.MAX_VALUE, MAX_BATCH_COUNT, false);
        // Their producers get a sequence error, like any other whose batches are lost.
        dropped = previouslyDropped;
    }

    /** Appends an entry, for which there is capacity. */
    void appendEntry(Batch batch) {
        appendEntry(findSlot(batch.producerId()), batch);
    }

    private void appendEntry(int slot, Batch batch) {
        entries.setEntry(entryCount, batch, slots[slot] - 1);
        slots[slot] = ++entryCount;
    }

    /** A leader that had no state accepts a gap, which this replica must not count as written. */
    private int countPrecedingSequences(int previous, int epoch, int sequence) {
        if (previous == BatchEntries.NO_ENTRY || entries.getEpoch(previous) != epoch) {
            return 0;
        }
        int distance = (sequence - entries.getSequence(previous)) & Integer.MAX_VALUE;
        boolean isContiguous = entries.isPlaceholder(previous)
                ? distance <= BatchEntries.MAX_PRECEDING_COUNT
                : distance == entries.getRecordCount(previous);
        return isContiguous
                ? (int) Math.min(
                        (long) entries.getPrecedingCount(previous) + distance, BatchEntries.MAX_PRECEDING_COUNT)
                : 0;
    }

    /** Searches the retry window that ends at {@code last}, and throws for a batch that was written before that window. */
    private @Nullable AppendedBatch findOriginal(int last, int sequence, int recordCount, long highWatermark) {
        int entry = last;
        for (int committedCount = 0; ; ) {
            if (entries.getSequence(entry) == sequence && entries.getRecordCount(entry) == recordCount) {
                Batch original = entries.getBatch(entry);
                return new AppendedBatch(
                        original.baseOffset(), original.baseOffset() + recordCount, original.maxTimestamp());
            }
            committedCount += entries.getBaseOffset(entry) < highWatermark ? 1 : 0;
            int previous = entries.getPreviousEntry(entry);
            if (committedCount == RetainedEntries.RETRY_WINDOW
                    || entries.getPrecedingCount(entry) == 0
                    || previous == BatchEntries.NO_ENTRY
                    || entries.isPlaceholder(previous)) {
                break;
            }
            entry = previous;
        }
        int distance = (entries.getSequence(entry) - sequence) & Integer.MAX_VALUE;
        if (distance < recordCount || distance > entries.getPrecedingCount(entry)) {
            return null;
        }
        // A client sends later batches to a new leader while this one still waits on the old leader's connection. It
        // takes
        // DUPLICATE_SEQUENCE_NUMBER as a success without an offset, but would retry OUT_OF_ORDER_SEQUENCE_NUMBER
        // forever.
        boolean isCommitted = entries.getBaseOffset(entry) <= highWatermark;
        throw new RequestException(
                isCommitted ? Errors.DUPLICATE_SEQUENCE_NUMBER : Errors.REQUEST_TIMED_OUT,
                "producerId=%d with producerEpoch=%d sent sequence=%d again; it is %s, and the next is %d"
                        .formatted(
                                entries.getProducerId(last),
                                entries.getEpoch(last),
                                sequence,
                                isCommitted ? "committed" : "not known to be committed",
                                entries.getNextSequence(last)));
    }

    private int findLastBatch(long producerId) {
        int entry = entryCount == 0 ? BatchEntries.NO_ENTRY : slots[findSlot(producerId)] - 1;
        return entry == BatchEntries.NO_ENTRY || entries.isPlaceholder(entry) ? BatchEntries.NO_ENTRY : entry;
    }

    /** Returns the slot of {@code producerId}, or the free one that it would get. */
    private int findSlot(long producerId) {
        int slot = computeFirstSlot(producerId);
        while (slots[slot] != 0 && entries.getProducerId(slots[slot] - 1) != producerId) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        return slot;
    }

    private int computeFirstSlot(long producerId) {
        return (int) (((HashCommon.murmurHash3(producerId) >>> 32) * slots.length) >>> 32);
    }

    /** The free capacity makes the cost of copies constant per append; a small table that {@code isGrowing} gets more. */
    private void copyEntries(int startEntry, int endEntry, long highWatermark, int maxCount, boolean isGrowing) {
        BatchEntries source = entries;
        RetainedEntries retained = RetainedEntries.select(source, startEntry, endEntry, highWatermark, maxCount);
        dropped = dropped.mergeBounds(retained.dropped());
        int count = retained.entries().cardinality();
        allocateEntries(count
                + (isGrowing ? Math.max(count / 4, Math.min(count + MIN_FREE_COUNT, MAX_DOUBLED_COUNT)) : count / 4));
        // Indexed by the source entry plus 1, and holds the new entry plus 1, so that NO_ENTRY and dropped entries give
        // NO_ENTRY.
        int[] newEntries = new int[endEntry + 1];
        boolean[] hasSuccessor = new boolean[count + 1];
        for (int entry = retained.entries().nextSetBit(0);
                entry >= 0;
                entry = retained.entries().nextSetBit(entry + 1)) {
            int previous = newEntries[source.getPreviousEntry(entry) + 1] - 1;
            hasSuccessor[previous + 1] = true;
            entries.copyEntry(entryCount, source, entry, previous);
            newEntries[entry + 1] = ++entryCount;
        }
        for (int entry = 0; entry < count; entry++) {
            if (!hasSuccessor[entry + 1]) {
                indexNewProducer(entry);
            }
        }
    }

    /** Compares no ids, which would be a cache miss for each occupied slot. */
    private void indexNewProducer(int entry) {
        int slot = computeFirstSlot(entries.getProducerId(entry));
        while (slots[slot] != 0) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        slots[slot] = entry + 1;
    }

    private void allocateEntries(int capacity) {
        entries = capacity == 0 ? BatchEntries.EMPTY : new BatchEntries(capacity);
        slots = capacity == 0 ? NO_SLOTS : new int[capacity + capacity / 2 + 1];
        entryCount = 0;
    }
}
