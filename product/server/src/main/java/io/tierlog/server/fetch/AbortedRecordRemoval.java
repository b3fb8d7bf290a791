package io.tierlog.server.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * KafkaJS takes a record whose key is four zero bytes for an abort marker, and delivers it and the rest of its aborted transaction. It
 * advances only by records, so each aborted batch is replaced by one with a single record without a key or a value.
 */
final class AbortedRecordRemoval {
    /** The header and one record without a key or a value. */
    private static final int REPLACEMENT_CAPACITY_BYTES = RecordBatches.HEADER_BYTES + 16;

    /** Netty copies a heap buffer or one of more than 1,024 components before a write, which would bypass the limit of the fetch memory. */
    static final int MAX_REPLACEMENT_COUNT = 500;

    private AbortedRecordRemoval() {}

    /**
     * Takes over {@code batches}, and returns them without the keys, values and headers of {@code transactions}. The result ends
     * after {@link #MAX_REPLACEMENT_COUNT} replaced batches.
     */
    static ByteBuf replaceAbortedBatches(List<AbortedTransaction> transactions, ByteBuf batches) {
        if (transactions.isEmpty()) {
            return batches;
        }
        AbortedTransactionIndex aborted = new AbortedTransactionIndex(transactions);
        CompositeByteBuf result = batches.alloc().compositeDirectBuffer(Integer.MAX_VALUE);
        int keptIndex = batches.readerIndex();
        int index = keptIndex;
        for (int replacementCount = 0;
                index < batches.writerIndex() && replacementCount < MAX_REPLACEMENT_COUNT;
                index += RecordBatches.getSizeBytes(batches, index)) {
            if (RecordBatches.isTransactional(batches, index)
                    && !RecordBatches.isControlBatch(batches, index)
                    && aborted.findTransaction(batches, index) != null) {
                result.addComponent(true, batches.retainedSlice(keptIndex, index - keptIndex));
                result.addComponent(true, createReplacement(batches, index));
                keptIndex = index + RecordBatches.getSizeBytes(batches, index);
                replacementCount++;
            }
        }
        return result.addComponent(true, batches.slice(keptIndex, index - keptIndex));
    }

    /** Returns a batch with the offsets of the one at {@code index}, as compaction leaves it if only its last record survives. */
    private static ByteBuf createReplacement(ByteBuf batches, int index) {
        try (MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(REPLACEMENT_CAPACITY_BYTES),
                RecordBatches.MAGIC,
                Compression.NONE,
                TimestampType.CREATE_TIME,
                RecordBatches.getBaseOffset(batches, index),
                RecordBatches.NO_TIMESTAMP,
                RecordBatches.getProducerId(batches, index),
                RecordBatches.getProducerEpoch(batches, index),
                RecordBatches.getBaseSequence(batches, index),
                /* isTransactional= */ true,
                RecordBatches.getLeaderEpoch(batches, index))) {
            builder.appendWithOffset(
                    RecordBatches.getEndOffset(batches, index) - 1, new SimpleRecord((ByteBuffer) null));
            return batches.alloc()
                    .directBuffer(REPLACEMENT_CAPACITY_BYTES)
                    .writeBytes(builder.build().buffer());
        }
    }
}
