package io.tierlog.broker.partition;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.replication.protocol.EpochHistory;
import java.util.List;

/** Queries on the leader epoch history that a leader gives to clients. */
public final class ClientEpochs {
    private static final LogPosition UNDEFINED = new LogPosition(-1, -1);

    private ClientEpochs() {}

    /** Returns the highest epoch up to {@code requestedEpoch}, with its end offset. */
    public static LogPosition findEpochEnd(ReadablePartition records, int leaderEpoch, int requestedEpoch) {
        if (requestedEpoch < 0 || requestedEpoch > leaderEpoch) {
            return UNDEFINED;
        }
        long endOffset = records.getLastEpochEndOffset();
        List<EpochStart> history = records.getEpochs();
        LogPosition epochEnd = EpochHistory.findEpochEnd(history, endOffset, requestedEpoch);
        return epochEnd != null
                ? epochEnd
                : new LogPosition(
                        requestedEpoch,
                        history.isEmpty() ? endOffset : history.getFirst().startOffset());
    }

    /** Returns the epoch of the record at {@code offset}, or -1 if it is unknown. */
    public static int findEpochOfOffset(ReadablePartition records, long offset) {
        for (EpochStart entry : records.getEpochs().reversed()) {
            if (entry.startOffset() <= offset) {
                return entry.epoch();
            }
        }
        return -1;
    }
}
