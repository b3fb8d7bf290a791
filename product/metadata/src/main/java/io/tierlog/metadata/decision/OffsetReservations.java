package io.tierlog.metadata.decision;

import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;

/** The offsets that the leaders of a partition may assign. A recovery resumes above them, so that none is used twice. */
final class OffsetReservations {
    private OffsetReservations() {}

    static void reserveOffsets(PendingEntry entry, ControllerRequest.ReserveOffsets request) {
        RemoteLog log = entry.requireWritableLeader(request.partitionId(), request.leaderEpoch())
                .remoteLog();
        // A restore loses the reservation, and relies on this distance.
        long endOffset = Math.min(request.endOffset(), log.endOffset() + PartitionState.OFFSET_CEILING_DISTANCE);
        if (endOffset > Math.max(log.reservedEndOffset(), log.endOffset())) {
            entry.addRecord(new MetadataRecord.OffsetsReserved(request.partitionId(), endOffset));
        }
    }

    /** Returns the gap from {@code startOffset} to an offset that no leader of {@code log} has assigned. */
    static OffsetRange planGap(RemoteLog log, long startOffset) {
        long minCount = log.reservedEndOffset() == RemoteLog.NO_RESERVATION
                ? PartitionState.OFFSET_CEILING_DISTANCE
                : RemoteLog.MIN_RESERVED_OFFSET_COUNT;
        return new OffsetRange(startOffset, Math.max(log.reservedEndOffset(), Math.addExact(startOffset, minCount)));
    }
}
