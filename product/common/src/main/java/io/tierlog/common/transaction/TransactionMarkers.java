package io.tierlog.common.transaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.RecordBatches;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Kafka's commit and abort markers. The WAL keeps only the header of a large write's batches, so a marker repeats its outcome
 * in the header's base sequence. Clients ignore every negative value there.
 */
public final class TransactionMarkers {
    private static final int COMMIT_SEQUENCE = -1;
    private static final int ABORT_SEQUENCE = -2;

    private TransactionMarkers() {}

    /** Returns a control batch without an offset and a leader epoch. */
    public static ByteBuf createMarker(
            long producerId, short producerEpoch, boolean committed, int coordinatorEpoch, long timestampMs) {
        EndTransactionMarker marker = new EndTransactionMarker(
                committed ? ControlRecordType.COMMIT : ControlRecordType.ABORT, coordinatorEpoch);
        ByteBuf batch = Unpooled.wrappedBuffer(
                MemoryRecords.withEndTransactionMarker(timestampMs, producerId, producerEpoch, marker)
                        .buffer());
        batch.setInt(RecordBatches.BASE_SEQUENCE_INDEX, selectSequence(committed));
        int coveredBytes = batch.readableBytes() - RecordBatches.ATTRIBUTES_INDEX;
        return batch.setInt(
                RecordBatches.CRC_INDEX,
                Checksums.computeCrc32c(batch.nioBuffer(RecordBatches.ATTRIBUTES_INDEX, coveredBytes)));
    }

    /** Returns the base sequence of a marker. */
    public static int selectSequence(boolean committed) {
        return committed ? COMMIT_SEQUENCE : ABORT_SEQUENCE;
    }

    /** Returns whether the control batch at {@code index} aborts its transaction. It reads only the header. */
    public static boolean isAbortMarker(ByteBuf buffer, int index) {
        return RecordBatches.getBaseSequence(buffer, index) == ABORT_SEQUENCE;
    }
}
