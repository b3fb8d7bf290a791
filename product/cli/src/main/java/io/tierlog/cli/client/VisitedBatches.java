package io.tierlog.cli.client;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A set of the batches of one partition, which their epochs and offsets identify. Consecutive batches take one entry. */
public final class VisitedBatches {
    /** For each leader epoch, the exclusive end offset of each range by its start offset. */
    private final Map<Integer, NavigableMap<Long, Long>> rangesByEpoch = new HashMap<>();

    /** Returns false if the set already has {@code batch}. */
    public boolean addBatch(RecordBatch batch) {
        return addRange(batch.partitionLeaderEpoch(), batch.baseOffset(), batch.nextOffset());
    }

    /** Like {@link #addBatch}, for one record of a history without divergence. */
    public boolean addOffset(long offset) {
        return addRange(0, offset, offset + 1);
    }

    private boolean addRange(int leaderEpoch, long baseOffset, long endOffset) {
        NavigableMap<Long, Long> ranges = rangesByEpoch.computeIfAbsent(leaderEpoch, _ -> new TreeMap<>());
        Map.Entry<Long, Long> previous = ranges.floorEntry(baseOffset);
        if (previous != null && previous.getValue() > baseOffset) {
            return false;
        }
        long startOffset = previous != null && previous.getValue() == baseOffset ? previous.getKey() : baseOffset;
        ranges.put(startOffset, endOffset);
        return true;
    }
}
