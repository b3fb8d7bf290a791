package io.tierlog.cli.client;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A set of the batches of one partition, which their epochs and offsets identify. Consecutive batches take one entry. */
final class VisitedBatches {
    /** For each leader epoch, the exclusive end offset of each range by its start offset. */
    private final Map<Integer, NavigableMap<Long, Long>> rangesByEpoch = new HashMap<>();

    /** Returns false if the set already has {@code batch}. */
    boolean addBatch(RecordBatch batch) {
        NavigableMap<Long, Long> ranges =
                rangesByEpoch.computeIfAbsent(batch.partitionLeaderEpoch(), _ -> new TreeMap<>());
        Map.Entry<Long, Long> previous = ranges.floorEntry(batch.baseOffset());
        if (previous != null && previous.getValue() > batch.baseOffset()) {
            return false;
        }
        long startOffset =
                previous != null && previous.getValue() == batch.baseOffset() ? previous.getKey() : batch.baseOffset();
        ranges.put(startOffset, batch.nextOffset());
        return true;
    }
}
