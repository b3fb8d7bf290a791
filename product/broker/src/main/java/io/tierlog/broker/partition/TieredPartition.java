package io.tierlog.broker.partition;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.ColdReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The records of a writable leader or a follower: the remote chain, and the local log that continues it.
 *
 * @param requiresWitness whether fetches end at {@link LocalLog#getWitnessedEndOffset}, so that no offset that was read is used again
 */
public record TieredPartition(LocalLog log, PartitionTiering tiering, RemoteLog remoteLog, boolean requiresWitness)
        implements ReadablePartition {
    @Override
    public RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public long getLocalStartOffset() {
        return log.getStartOffset();
    }

    @Override
    public long getHighWatermark() {
        return log.getHighWatermark();
    }

    @Override
    public long getLastStableOffset() {
        return log.getTransactions().getLastStableOffset();
    }

    @Override
    public long getFetchLimitOffset(boolean readCommitted) {
        return limitToWitnessed(getReadLimitOffset(readCommitted));
    }

    @Override
    public List<AbortedTransaction> listAbortedTransactions(OffsetRange tailRange) {
        return log.getTransactions().listAbortedTransactions(tailRange);
    }

    @Override
    public long getEndOffset() {
        return log.getEndOffset();
    }

    @Override
    public List<EpochStart> getEpochs() {
        // Without the empty epochs every leader gives the same answers, including one that was rebuilt from the remote
        // end.
        List<EpochStart> history = new ArrayList<>(remoteLog.epochs());
        int lastRemoteEpoch = remoteLog.getEndPosition().epoch();
        List<EpochStart> epochMarkers = log.getEpochs();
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

    @Override
    public long getLastEpochEndOffset() {
        return log.getEndOffset();
    }

    @Override
    public @Nullable TailRange findTailRange(long offset, int maxBytes, boolean readCommitted) {
        return offset < Math.max(log.getStartOffset(), remoteLog.getCompaction().compactedEndOffset())
                ? null
                : log.findTailRange(offset, getFetchLimitOffset(readCommitted), maxBytes);
    }

    @Override
    public CompletableFuture<ColdReadResult> readBatches(
            long offset, int maxBytes, boolean readCommitted, String clientKey) {
        return readCommitted
                ? tiering.readStableBatches(offset, limitToWitnessed(getLastStableOffset()), maxBytes, false, clientKey)
                : tiering.readBatches(offset, limitToWitnessed(getHighWatermark()), maxBytes, false, clientKey);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp, long startOffset) {
        return tiering.findTimestamp(timestamp, startOffset, getHighWatermark(), false);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp() {
        return tiering.findMaxTimestamp(getHighWatermark(), false);
    }

    private long limitToWitnessed(long offset) {
        return requiresWitness
                ? Math.min(offset, Math.max(log.getWitnessedEndOffset(), remoteLog.endOffset()))
                : offset;
    }
}
