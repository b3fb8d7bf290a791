package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.ProducerIds;

/** Upper bounds for the batches of the producers whose state a partition has dropped. */
record DroppedBatches(long highestProducerId, long maxTimestamp) {
    static final DroppedBatches NONE = new DroppedBatches(RecordBatches.NO_PRODUCER_ID, RecordBatches.NO_TIMESTAMP);

    /** The state of all producers is lost. */
    static final DroppedBatches UNKNOWN = new DroppedBatches(Long.MAX_VALUE, RecordBatches.NO_TIMESTAMP);

    /** Before version 3, snapshots store no timestamp, so each batch of a producer up to {@code highestProducerId} may be a retry. */
    static DroppedBatches fromStoredId(long highestProducerId) {
        boolean hasDroppedProducers =
                highestProducerId != NONE.highestProducerId && highestProducerId != UNKNOWN.highestProducerId;
        return new DroppedBatches(highestProducerId, hasDroppedProducers ? Long.MAX_VALUE : RecordBatches.NO_TIMESTAMP);
    }

    DroppedBatches mergeBounds(DroppedBatches other) {
        return new DroppedBatches(
                Math.max(highestProducerId, other.highestProducerId), Math.max(maxTimestamp, other.maxTimestamp));
    }

    /** Returns whether the batch may be the retry of a dropped one. A retry has the timestamps of its original, unless the broker sets them. */
    boolean mayContainBatch(ByteBuf batch, int index) {
        if (highestProducerId == UNKNOWN.highestProducerId && RecordBatches.getBaseSequence(batch, index) != 0) {
            // No timestamp is known. Sequence 0 is excluded, because every later producer starts with it.
            return true;
        }
        return ProducerIds.getAllocatedId(RecordBatches.getProducerId(batch, index)) <= highestProducerId
                && (RecordBatches.hasLogAppendTime(batch, index)
                        || RecordBatches.getMaxTimestamp(batch, index) <= maxTimestamp);
    }
}
