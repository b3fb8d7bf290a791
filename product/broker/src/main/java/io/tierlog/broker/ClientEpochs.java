package io.tierlog.broker;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.replication.EpochHistory;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader epoch history that clients see: the epochs that have records, in either tier, and the current one. Leaving
 * out the empty epochs makes every leader give the same answers, including one that was rebuilt from the remote end.
 */
final class ClientEpochs {
    private static final LogPosition UNDEFINED = new LogPosition(-1, -1);

    private ClientEpochs() {}

    /** Returns the highest epoch up to {@code requestedEpoch}, with its end offset. {@code replica} leads. */
    static LogPosition findEpochEnd(Replica replica, int requestedEpoch) {
        if (requestedEpoch < 0 || requestedEpoch > replica.getState().leaderEpoch()) {
            return UNDEFINED;
        }
        // A read-only leader does not know where the lost tail ends. Its ceiling never makes a client see a truncation.
        long endOffset = replica.isReadOnlyLeader()
                ? replica.getRemoteLog().endOffset() + PartitionState.OFFSET_CEILING_DISTANCE
                : replica.getLog().getEndOffset();
        List<EpochStart> history = getHistory(replica);
        LogPosition epochEnd = EpochHistory.findEpochEnd(history, endOffset, requestedEpoch);
        return epochEnd != null
                ? epochEnd
                : new LogPosition(
                        requestedEpoch,
                        history.isEmpty() ? endOffset : history.getFirst().startOffset());
    }

    /** Returns the epoch of the record at {@code offset}, or -1 if it is unknown. {@code replica} leads. */
    static int findEpochOfOffset(Replica replica, long offset) {
        for (EpochStart entry : getHistory(replica).reversed()) {
            if (entry.startOffset() <= offset) {
                return entry.epoch();
            }
        }
        return -1;
    }

    private static List<EpochStart> getHistory(Replica replica) {
        RemoteLog remoteLog = replica.getRemoteLog();
        List<EpochStart> history = new ArrayList<>(remoteLog.epochs());
        if (replica.isReadOnlyLeader()) {
            return history;
        }
        int lastRemoteEpoch = remoteLog.getEndPosition().epoch();
        List<EpochStart> epochMarkers = replica.getLog().getEpochs();
        for (int index = 0; index < epochMarkers.size(); index++) {
            EpochStart epochMarker = epochMarkers.get(index);
            boolean empty = index + 1 < epochMarkers.size()
                    && epochMarkers.get(index + 1).startOffset() == epochMarker.startOffset();
            if (epochMarker.epoch() > lastRemoteEpoch && !empty) {
                history.add(epochMarker);
            }
        }
        return history;
    }
}
