package io.tierlog.broker.partition;

import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.HistoryReader;

/** The records of a read-only leader: only the remote chain, because its local log may be stale. */
public record RemoteOnlyPartition(PartitionTiering tiering, RemoteLog remoteLog) implements RemotePartition {
    @Override
    public RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public long getHighWatermark() {
        return remoteLog.endOffset();
    }

    @Override
    public long getLastStableOffset() {
        return StableOffsets.findLastStableOffset(remoteLog);
    }

    @Override
    public long getEndOffset() {
        return remoteLog.endOffset();
    }

    @Override
    public HistoryReader getHistoryReader() {
        return tiering.getRemoteReader();
    }
}
