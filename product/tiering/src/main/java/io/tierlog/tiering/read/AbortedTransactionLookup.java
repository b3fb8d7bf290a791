package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Futures;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.context.RemoteChain;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the aborted transactions of one attempt of a cold read. Markers in the local log come from its index, and earlier ones
 * from the chain that the attempt reads, because a compaction may replace objects meanwhile. Created on the shard's event loop.
 */
final class AbortedTransactionLookup {
    private final ColdReads coldReads;
    private final PeerFallback peerFallback;
    private final ReadInputs replica;
    private final RemoteChain chain;
    private final long startOffset;
    private final @Nullable LocalLog log;
    private final String clientKey;
    private final BooleanSupplier isAbandoned;

    AbortedTransactionLookup(
            ColdReads coldReads,
            PeerFallback peerFallback,
            ReadInputs replica,
            long startOffset,
            String clientKey,
            BooleanSupplier isAbandoned) {
        this.peerFallback = peerFallback;
        this.isAbandoned = isAbandoned;
        this.coldReads = coldReads;
        this.replica = replica;
        this.chain = replica.getChain();
        this.startOffset = startOffset;
        this.log = replica.getLog();
        this.clientKey = clientKey;
    }

    /** Returns the transactions that overlap {@code batches}. Called on any thread. */
    CompletableFuture<List<AbortedTransaction>> findTransactions(ByteBuf batches) {
        if (!hasTransactionalBatch(batches)) {
            return CompletableFuture.completedFuture(List.of());
        }
        OffsetRange range = new OffsetRange(startOffset, RecordBatches.findEndOffset(batches));
        LocalLog localLog = log;
        return localLog == null
                ? coldReads.findAbortedTransactions(chain, range, Long.MAX_VALUE, clientKey)
                : Futures.startOn(replica.getEventLoop(), () -> searchBothTiers(localLog, range));
    }

    private CompletableFuture<List<AbortedTransaction>> searchBothTiers(LocalLog log, OffsetRange range) {
        long localStartOffset = log.getStartOffset();
        if (replica.isClosed()
                || range.endOffset() > log.getTransactions().getLastStableOffset()
                || localStartOffset > Math.max(startOffset, chain.remoteLog().endOffset())) {
            return CompletableFuture.failedFuture(
                    new CancellationException("The log was evicted or cut during the read"));
        }
        List<AbortedTransaction> local = log.getTransactions().listAbortedTransactions(range);
        return localStartOffset <= startOffset
                ? CompletableFuture.completedFuture(local)
                : peerFallback
                        .readWithFallback(
                                () -> coldReads.findAbortedTransactions(chain, range, localStartOffset, clientKey),
                                () -> peerFallback.findAbortedTransactions(chain, range, localStartOffset, isAbandoned))
                        .thenApply(remote ->
                                Stream.concat(remote.stream(), local.stream()).toList());
    }

    private static boolean hasTransactionalBatch(ByteBuf batches) {
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            if (RecordBatches.isTransactional(batches, index)) {
                return true;
            }
        }
        return false;
    }
}
