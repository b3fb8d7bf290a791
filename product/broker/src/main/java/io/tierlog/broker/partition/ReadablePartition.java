package io.tierlog.broker.partition;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.read.ColdReadResult;
import io.tierlog.tiering.read.HistoryReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The records and epochs that clients can read from one replica, under one version of its metadata. Used on its shard. */
public interface ReadablePartition {
    /** Returns the committed remote chain, with the log start offset and the gaps. */
    RemoteLog getRemoteLog();

    /** Returns the offset below which reads use the remote tier. */
    long getLocalStartOffset();

    /** Returns the exclusive end of the committed records. */
    long getHighWatermark();
    /** Returns the exclusive end of the committed records that precede every open transaction. */
    long getLastStableOffset();

    /** Returns the last stable offset that a response reports: never one inside the deleted records. */
    default long getReportedStableOffset() {
        return Math.max(getLastStableOffset(), Math.min(getRemoteLog().logStartOffset(), getHighWatermark()));
    }

    /** Returns the exclusive end of the records that a consumer may read; never inside the deleted records. */
    default long getReadLimitOffset(boolean readCommitted) {
        return readCommitted ? getReportedStableOffset() : getHighWatermark();
    }

    /** Returns the aborted transactions that overlap a stable result of {@link #findTailRange}. */
    List<AbortedTransaction> listAbortedTransactions(OffsetRange tailRange);

    /** Returns the exclusive end of the records, committed or not. */
    long getEndOffset();

    /** Returns the epochs that have records, in either tier, and the current one, in ascending order. */
    List<EpochStart> getEpochs();

    /** Returns the end offset that clients are given for the last of {@link #getEpochs}. */
    long getLastEpochEndOffset();

    /** Returns the committed batches at {@code offset} in the tail cache, or null if they need {@link #readBatches}. */
    @Nullable
    TailRange findTailRange(long offset, int maxBytes, boolean readCommitted);

    HistoryReader getHistoryReader();

    /** Reads committed batches from the disk or the store: at least one, and otherwise at most {@code maxBytes}. */
    default CompletableFuture<ColdReadResult> readBatches(
            long offset, int maxBytes, boolean readCommitted, String clientKey) {
        return getHistoryReader()
                .readBatches(new ColdReadRequest(
                        offset, getReadLimitOffset(readCommitted), maxBytes, readCommitted, clientKey));
    }

    /** Returns the first committed record from {@code startOffset} on at or after {@code timestamp}, even a hidden one. */
    default CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp, long startOffset) {
        return getHistoryReader().findTimestamp(timestamp, startOffset, getReadLimitOffset(false));
    }

    /** Returns the first record with the highest timestamp below {@code limitOffset}, which is a read limit. */
    default CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset) {
        return getHistoryReader().findMaxTimestamp(limitOffset);
    }
}
