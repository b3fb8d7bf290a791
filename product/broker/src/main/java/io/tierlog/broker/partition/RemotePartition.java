package io.tierlog.broker.partition;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.PartitionState;
import io.tierlog.storage.TailRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition that is read only from its remote chain, never from a local log or the tail cache. */
public interface RemotePartition extends ReadablePartition {

    @Override
    default long getLocalStartOffset() {
        return getHighWatermark();
    }

    @Override
    default List<AbortedTransaction> listAbortedTransactions(OffsetRange tailRange) {
        return List.of();
    }

    @Override
    default List<EpochStart> getEpochs() {
        return getRemoteLog().epochs();
    }

    @Override
    default long getLastEpochEndOffset() {
        // The end of the lost tail is unknown. With the offset ceiling, no client detects a truncation.
        return getRemoteLog().endOffset() + PartitionState.OFFSET_CEILING_DISTANCE;
    }

    @Override
    default @Nullable TailRange findTailRange(long offset, int maxBytes, boolean readCommitted) {
        return null;
    }
}
