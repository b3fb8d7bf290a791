package io.tierlog.cli.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Matches the transactional batches of retained segments with their markers. */
public final class TransactionOutcomes {
    /** Logs that have diverged have different epochs at the same offset. */
    private record BatchId(long baseOffset, int leaderEpoch) {
        static BatchId fromBatch(RecordBatch batch) {
            return new BatchId(batch.baseOffset(), batch.partitionLeaderEpoch());
        }
    }

    private final Map<BatchId, ControlRecordType> markersByBatch = new HashMap<>();
    private final Map<Long, List<BatchId>> openBatchesByProducerId = new HashMap<>();
    private long nextOffset;
    private int lastLeaderEpoch;

    /** A marker applies only to the batches that were added before it without a hole, because a hole can contain another marker. */
    public void addBatch(RecordBatch batch) {
        if (batch.baseOffset() != nextOffset || batch.partitionLeaderEpoch() < lastLeaderEpoch) {
            openBatchesByProducerId.clear();
        }
        nextOffset = batch.nextOffset();
        lastLeaderEpoch = batch.partitionLeaderEpoch();
        if (batch.isControlBatch()) {
            List<BatchId> endedBatches =
                    Objects.requireNonNullElse(openBatchesByProducerId.remove(batch.producerId()), List.of());
            for (Record marker : batch) {
                ControlRecordType type = ControlRecordType.parse(marker.key());
                endedBatches.forEach(id -> markersByBatch.put(id, type));
            }
        } else if (batch.isTransactional()) {
            openBatchesByProducerId
                    .computeIfAbsent(batch.producerId(), _ -> new ArrayList<>())
                    .add(BatchId.fromBatch(batch));
        }
    }

    /** Returns the type of the marker that ends the transaction of {@code batch}, or null if none was added. */
    @Nullable
    ControlRecordType findMarker(RecordBatch batch) {
        return markersByBatch.get(BatchId.fromBatch(batch));
    }
}
