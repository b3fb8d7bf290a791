package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.storage.batch.GzipMembers;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.limit.FairBudget;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cold reads of one replica. Owned by the shard's event loop. Each attempt chooses its tier from the current log and
 * metadata, so a read that races with eviction, repair or the replacement of a page succeeds in its next attempt.
 */
public final class ReplicaReader implements HistoryReader {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReader.class);

    /** How far a result may exceed its reservation. It covers the default {@code max.message.bytes}. */
    private static final int MAX_UNRESERVED_BYTES = 2 << 20;

    private final RetryPolicy retryPolicy;
    private final ColdReads coldReads;
    private final PeerFallback peerFallback;
    private final ReadInputs replica;
    private final Map<Long, CompletableFuture<?>> pendingReads = new LinkedHashMap<>();
    private long nextReadId;

    public ReplicaReader(
            RetryPolicy retryPolicy, StoreHealth health, ColdReads coldReads, PeerReader peers, ReadInputs replica) {
        this.peerFallback = new PeerFallback(health, peers, replica);
        this.retryPolicy = retryPolicy;
        this.coldReads = coldReads;
        this.replica = replica;
    }

    @Override
    public CompletableFuture<ColdReadResult> readBatches(ColdReadRequest request) {
        CompletableFuture<ColdReadResult> result = new CompletableFuture<>();
        readUntilRecords(request.limitBytes(coldReads.getMaxReadBytes()), result);
        return result;
    }

    /** Skips empty batches unless they reach the limit offset, because KafkaJS never advances past a response without records. */
    private void readUntilRecords(ColdReadRequest request, CompletableFuture<ColdReadResult> result) {
        long limitOffset = request.limitOffset();
        CompletableFuture<ColdReadResult> read =
                retryRead(isAbandoned -> attemptRead(request, isAbandoned), ColdReadResult::discardBatches);
        result.whenComplete((_, _) -> read.cancel(false));
        // A read succeeds on the event loop.
        read.whenComplete((batches, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
                return;
            }
            int emptyBytes = RecordBatches.findEmptyPrefixBytes(batches.getBatches());
            boolean hasRecords = emptyBytes < batches.getBatches().readableBytes();
            if (hasRecords) {
                batches.getBatches().skipBytes(emptyBytes);
            }
            long nextOffset = hasRecords ? limitOffset : replica.getRemoteLog().skipGaps(batches.getEndOffset());
            if (nextOffset < limitOffset) {
                batches.discardBatches();
                readUntilRecords(request.withOffset(nextOffset), result);
            } else if (!result.complete(batches)) {
                batches.discardBatches();
            }
        });
    }

    /** Reads from one segment, within one reservation that passes to the result. */
    private CompletableFuture<ColdReadResult> attemptRead(ColdReadRequest request, BooleanSupplier isAbandoned) {
        BatchSource source = BatchSource.selectSource(replica, peerFallback, request.offset());
        return source.reserveResult(coldReads, request.clientKey(), computeReservationBytes(request.maxBytes()))
                .thenCompose(permit -> Futures.startOn(
                                replica.getEventLoop(), () -> readSource(source, request, permit, isAbandoned))
                        .whenComplete((_, error) -> {
                            if (error != null) {
                                permit.release();
                            }
                        }));
    }

    private CompletableFuture<ColdReadResult> readSource(
            BatchSource source, ColdReadRequest request, FairBudget.Permit permit, BooleanSupplier isAbandoned) {
        if (isAbandoned.getAsBoolean()
                || !source.equals(BatchSource.selectSource(replica, peerFallback, request.offset()))) {
            return CompletableFuture.failedFuture(
                    new CancellationException("The read was abandoned, or its source has changed"));
        }
        return createResult(
                source.readBatches(coldReads, request, isAbandoned)
                        .thenCompose(batches -> mergeGzipMembers(batches, request.clientKey())),
                request.readCommitted()
                        ? new AbortedTransactionLookup(
                                coldReads, peerFallback, replica, request.offset(), request.clientKey(), isAbandoned)
                        : null,
                permit);
    }

    private CompletableFuture<ByteBuf> mergeGzipMembers(ByteBuf batches, String clientKey) {
        return GzipMembers.hasGzipBatch(batches)
                ? Futures.completeOn(
                                replica.getEventLoop(),
                                coldReads.runLocalTask(clientKey, () -> GzipMembers.mergeMembers(batches)))
                        .whenComplete((_, _) -> batches.release())
                : CompletableFuture.completedFuture(batches);
    }

    /** A read returns its first batch even if that exceeds {@code maxBytes}. */
    private int computeReservationBytes(int maxBytes) {
        Topic topic = replica.getImage().getTopic(replica.getPartitionId().topicId());
        return topic == null ? maxBytes : Math.max(maxBytes, topic.config().maxMessageBytes() - MAX_UNRESERVED_BYTES);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(
            long timestamp, long startOffset, long limitOffset) {
        return retryRead(
                isAbandoned -> new TimestampLookup(coldReads, replica, startOffset, limitOffset, isAbandoned)
                        .findTimestamp(timestamp),
                _ -> {});
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset) {
        return retryRead(
                isAbandoned -> new TimestampLookup(
                                coldReads, replica, replica.getRemoteLog().logStartOffset(), limitOffset, isAbandoned)
                        .findMaxTimestamp(),
                _ -> {});
    }

    /** Implements {@code PartitionTiering.readRemoteProducerSnapshot}. */
    public CompletableFuture<byte[]> readRemoteProducerSnapshot() {
        return retryRead(
                _ -> {
                    RemoteLog remoteLog = replica.getRemoteLog();
                    long endOffset = remoteLog.findLastSegmentEndOffset();
                    if (endOffset == 0) {
                        return SavedProducerCodec.decodeProducers(remoteLog);
                    }
                    // An operator may have given up the last objects.
                    long offset = remoteLog.findOffsetBefore(endOffset);
                    return offset < remoteLog.getRetainedStartOffset()
                            ? CompletableFuture.completedFuture(new byte[0])
                            : coldReads.readProducerSnapshot(replica.getChain(), offset);
                },
                _ -> {});
    }

    /** Fails the pending reads, after the replica has been closed. */
    public void failPendingReads() {
        List.copyOf(pendingReads.values()).forEach(read -> read.completeExceptionally(createClosedException()));
    }

    private static CompletableFuture<ColdReadResult> createResult(
            CompletableFuture<ByteBuf> read, @Nullable AbortedTransactionLookup lookup, FairBudget.Permit permit) {
        return read.thenCompose(batches -> lookup == null
                ? CompletableFuture.completedFuture(new ColdReadResult(batches, List.of(), permit))
                : lookup.findTransactions(batches)
                        .whenComplete((_, error) -> {
                            if (error != null) {
                                batches.release();
                            }
                        })
                        .thenApply(aborted -> new ColdReadResult(batches, aborted, permit)));
    }

    /** A local copy of a compacted offset may hold a value whose tombstone is no longer in the chain. */
    static boolean isCompacted(RemoteLog remoteLog, long offset) {
        return offset < remoteLog.getCompaction().compactedEndOffset();
    }

    static boolean isInChain(RemoteLog remoteLog, long offset) {
        return remoteLog.logStartOffset() <= offset && offset < remoteLog.endOffset();
    }

    private <T> CompletableFuture<T> retryRead(
            Function<BooleanSupplier, CompletableFuture<T>> attempt, Consumer<T> discardResult) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long readId = nextReadId++;
        pendingReads.put(readId, result);
        EventLoop loop = replica.getEventLoop();
        loop.handleCompletion(
                Futures.retryOperation(
                        loop,
                        retryPolicy.createBackoff(),
                        () -> result.isDone() || replica.isClosed()
                                ? CompletableFuture.<T>failedFuture(createClosedException())
                                : attempt.apply(result::isDone),
                        error -> !result.isDone() && isRetriable(error)),
                value -> {
                    pendingReads.remove(readId);
                    if (!result.complete(value)) {
                        discardResult.accept(value);
                    }
                },
                error -> {
                    pendingReads.remove(readId);
                    result.completeExceptionally(error);
                });
        return result;
    }

    private boolean isRetriable(Throwable error) {
        if (error instanceof RequestException) {
            return false;
        }
        if (error instanceof IOException) {
            retryPolicy.recordFailure("A cold read", replica.getPartitionId(), error);
        } else if (!(error instanceof CancellationException)) {
            LOG.warn(
                    "A cold read of partition={} failed unexpectedly and will be retried",
                    replica.getPartitionId(),
                    error);
        }
        return true;
    }

    private RequestException createClosedException() {
        return new RequestException(
                Errors.NOT_LEADER_OR_FOLLOWER,
                "The replica of partition=%s is closed".formatted(replica.getPartitionId()));
    }
}
