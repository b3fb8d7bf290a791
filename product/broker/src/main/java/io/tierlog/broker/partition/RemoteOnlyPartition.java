package io.tierlog.broker.partition;

import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.ColdReadResult;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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
    public CompletableFuture<ColdReadResult> readBatches(
            long offset, int maxBytes, boolean readCommitted, String clientKey) {
        return readCommitted
                ? tiering.readStableBatches(offset, getLastStableOffset(), maxBytes, true, clientKey)
                : tiering.readBatches(offset, getHighWatermark(), maxBytes, true, clientKey);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp, long startOffset) {
        return tiering.findTimestamp(timestamp, startOffset, getHighWatermark(), true);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset) {
        return tiering.findMaxTimestamp(limitOffset, true);
    }
}
