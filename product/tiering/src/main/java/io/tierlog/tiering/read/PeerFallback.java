package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.SortedLists;
import io.tierlog.common.io.Futures;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.health.StoreHealth;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Reads from the disks of other replicas what the store does not deliver. Owned by the shard's event loop. */
final class PeerFallback {
    private static final int SCAN_READ_BYTES = 1 << 20;

    private final StoreHealth health;
    private final PeerReader peers;
    private final ReadInputs replica;

    PeerFallback(StoreHealth health, PeerReader peers, ReadInputs replica) {
        this.health = health;
        this.peers = peers;
        this.replica = replica;
    }

    /** Returns the first success, or the failure of {@code storeRead}. {@code peerRead} starts on the event loop. */
    <T> CompletableFuture<T> readWithFallback(
            Supplier<CompletableFuture<T>> storeRead, Supplier<CompletableFuture<T>> peerRead) {
        // A store that hangs fails each call only after its timeout, so the peers go first while it is failing.
        StoreHealth.Failure failure = health.getLastFailure();
        if (failure != null && failure.current()) {
            return peerRead.get().exceptionallyCompose(_ -> storeRead.get());
        }
        return storeRead
                .get()
                .exceptionallyCompose(error -> Futures.startOn(replica.getEventLoop(), peerRead)
                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(error)));
    }

    /** An epoch and an offset identify a record, so the chain's epoch at the offset proves that a peer's batches are the committed ones. */
    CompletableFuture<ByteBuf> readBatches(
            RemoteChain chain, long offset, long limitOffset, int maxBytes, BooleanSupplier isAbandoned) {
        RemoteLog remoteLog = chain.remoteLog();
        List<EpochStart> epochs = remoteLog.epochs();
        int nextIndex = SortedLists.findFirstAbove(epochs, EpochStart::startOffset, offset);
        if (nextIndex == 0
                || ReplicaReader.isCompacted(remoteLog, offset)
                || !ReplicaReader.isInChain(remoteLog, offset)
                || isAbandoned.getAsBoolean()) {
            return CompletableFuture.failedFuture(
                    new CancellationException("The offset is not in the chain, or the read was abandoned"));
        }
        long epochEndOffset = nextIndex < epochs.size() ? epochs.get(nextIndex).startOffset() : remoteLog.endOffset();
        return peers.readBatches(
                replica.getPartitionId(),
                epochs.get(nextIndex - 1).epoch(),
                offset,
                Math.min(limitOffset, epochEndOffset),
                maxBytes);
    }

    /** Like {@link ColdReads#findAbortedTransactions}. It fails at a gap, whose lost markers only the footers show. */
    CompletableFuture<List<AbortedTransaction>> findAbortedTransactions(
            RemoteChain chain, OffsetRange range, long markerEndOffset, BooleanSupplier isAbandoned) {
        if (chain.remoteLog().gaps().stream()
                .anyMatch(gap -> gap.startOffset() < markerEndOffset && gap.endOffset() > range.startOffset())) {
            return CompletableFuture.failedFuture(new CancellationException("A marker may be lost in a gap"));
        }
        return new AbortedTransactionScan(
                        range,
                        markerEndOffset,
                        offset -> readBatches(chain, offset, markerEndOffset, SCAN_READ_BYTES, isAbandoned))
                .findTransactions();
    }
}
