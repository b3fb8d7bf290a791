package io.tierlog.coordinator.participant;

import io.tierlog.metadata.RemoteLog;

/** What the recoveries of a partition may have removed above some offset. */
public enum Loss {
    NONE,
    /** Only records that were not in the bucket. */
    TAIL,
    /** Also records that were in the bucket. */
    UPLOADED_RECORDS;

    /** {@code offset} is that of a record, or an earlier result of {@link RemoteLog#findLostEndOffset}. */
    public static Loss findLossAbove(RemoteLog remoteLog, long offset) {
        if (offset < remoteLog.lostUploadEndOffset()) {
            return UPLOADED_RECORDS;
        }
        return offset < remoteLog.findLostEndOffset() ? TAIL : NONE;
    }

    /** Returns whether an acknowledged record may be lost; {@code remoteAck} says whether its acknowledgement waited for the bucket. */
    public boolean includesAcknowledgedRecords(boolean remoteAck) {
        return this == UPLOADED_RECORDS || (this == TAIL && !remoteAck);
    }
}
