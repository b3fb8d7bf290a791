package io.tierlog.broker.partition;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.ColdReadResult;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The records of a read-only leader: only the remote chain, because its local log may be stale. */
public record RemoteOnlyPartition(PartitionTiering tiering, RemoteLog remoteLog) implements ReadablePartition {
    @Override
    public RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public long getLocalStartOffset() {
        return remoteLog.endOffset();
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
    public List<AbortedTransaction> listAbortedTransactions(OffsetRange tailRange) {
        return List.of();
    }

    @Override
    public long getEndOffset() {
        return remoteLog.endOffset();
    }

    @Override
    public List<EpochStart> getEpochs() {
        return remoteLog.epochs();
    }

    @Override
    public long getLastEpochEndOffset() {
        // The end of the lost tail is unknown. With the offset ceiling, no client detects a truncation.
        return remoteLog.endOffset() + PartitionState.OFFSET_CEILING_DISTANCE;
    }

    @Override
    public @Nullable TailRange findTailRange(long offset, int maxBytes, boolean readCommitted) {
        return null;
    }

    @Override
    public CompletableFuture<ColdReadResult> readBatches(
            long offset, int maxBytes, boolean readCommitted, String clientKey) {
        return readCommitted
                ? tiering.readStableBatches(offset, getLastStableOffset(), maxBytes, true, clientKey)
                : tiering.readBatches(offset, getHighWatermark(), maxBytes, true, clientKey);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp) {
        return tiering.findTimestamp(timestamp, getHighWatermark(), true);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp() {
        return tiering.findMaxTimestamp(getHighWatermark(), true);
    }
}
