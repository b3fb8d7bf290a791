package io.tierlog.benchmark.load;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;

/** A log for one consumer set, with Kafka's sequence check and its memory of five batches per producer. Thread-safe. */
final class FakePartition {
    private static final int RETAINED_BATCH_COUNT = 5;

    private record AppendedBatch(int baseSequence, int endSequence, long baseOffset) {}

    private final Map<Long, Deque<AppendedBatch>> batchesByProducerId = new HashMap<>();
    private final NavigableMap<Long, MemoryRecords> unreadBatches = new TreeMap<>();
    private long endOffset;

    /** Returns the batch's base offset, or nothing if its sequence number is out of order. */
    synchronized OptionalLong appendBatch(MemoryRecords records) {
        MutableRecordBatch batch = records.batches().iterator().next();
        Deque<AppendedBatch> recentBatches =
                batchesByProducerId.computeIfAbsent(batch.producerId(), _ -> new ArrayDeque<>());
        for (AppendedBatch recent : recentBatches) {
            if (recent.baseSequence() == batch.baseSequence()) {
                return OptionalLong.of(recent.baseOffset());
            }
        }
        if (batch.baseSequence()
                != (recentBatches.isEmpty() ? 0 : recentBatches.getLast().endSequence())) {
            return OptionalLong.empty();
        }
        long baseOffset = endOffset;
        endOffset += batch.countOrNull();
        batch.setLastOffset(endOffset - 1);
        unreadBatches.put(baseOffset, records);
        recentBatches.addLast(new AppendedBatch(batch.baseSequence(), batch.lastSequence() + 1, baseOffset));
        if (recentBatches.size() > RETAINED_BATCH_COUNT) {
            recentBatches.removeFirst();
        }
        return OptionalLong.of(baseOffset);
    }

    /** Discards the batches below {@code offset}, and returns the others. */
    MemoryRecords readBatches(long offset) {
        List<MemoryRecords> batches;
        synchronized (this) {
            unreadBatches.headMap(offset).clear();
            batches = List.copyOf(unreadBatches.values());
        }
        ByteBuffer buffer = ByteBuffer.allocate(
                batches.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
        batches.forEach(batch -> buffer.put(batch.buffer()));
        return MemoryRecords.readableRecords(buffer.flip());
    }
}
