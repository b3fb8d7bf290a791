package io.tierlog.broker.partition;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.TailRange;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of a writable leader or a follower: the remote chain, and the local log that continues it. */
public record TieredPartition(LocalLog log, PartitionTiering tiering, RemoteLog remoteLog)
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
    public long getReadLimitOffset(boolean readCommitted) {
        long limitOffset =
                readCommitted ? Math.min(log.getStableEndOffset(), getLastStableOffset()) : log.getVisibleEndOffset();
        return Math.max(limitOffset, Math.min(remoteLog.logStartOffset(), getHighWatermark()));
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
        TailRange range = offset
                        < Math.max(
                                log.getStartOffset(), remoteLog.getCompaction().compactedEndOffset())
                ? null
                : log.findTailRange(offset, getReadLimitOffset(readCommitted), maxBytes);
        // A cold read passes empty batches, which some clients cannot handle.
        return range == null || range.startsWithEmptyBatch() ? null : range;
    }

    @Override
    public HistoryReader getHistoryReader() {
        return tiering;
    }
}
