package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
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
import java.util.function.LongFunction;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cold reads of one replica. Owned by the shard's event loop. Each attempt chooses its tier from the current log and
 * metadata, so a read that races with eviction, repair or the replacement of a page succeeds in its next attempt.
 */
public final class ReplicaReader {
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

    /** Implements {@code PartitionTiering.readBatches} and, with {@code stable}, {@code readStableBatches}. */
    public CompletableFuture<ColdReadResult> readBatches(
            long offset, long limitOffset, int maxBytes, boolean remoteOnly, boolean stable, String clientKey) {
        CompletableFuture<ColdReadResult> result = new CompletableFuture<>();
        readUntilRecords(
                offset,
                limitOffset,
                nextOffset -> readOneSegment(nextOffset, limitOffset, maxBytes, remoteOnly, stable, clientKey),
                result);
        return result;
    }

    /** Skips empty batches unless they reach {@code limitOffset}, because KafkaJS never advances past a response without records. */
    private void readUntilRecords(
            long offset,
            long limitOffset,
            LongFunction<CompletableFuture<ColdReadResult>> startRead,
            CompletableFuture<ColdReadResult> result) {
        CompletableFuture<ColdReadResult> read = startRead.apply(offset);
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
            long nextOffset = hasRecords
                    ? limitOffset
                    : replica.getRemoteLog().skipGaps(RecordBatches.findEndOffset(batches.getBatches()));
            if (nextOffset < limitOffset) {
                batches.discardBatches();
                readUntilRecords(nextOffset, limitOffset, startRead, result);
            } else if (!result.complete(batches)) {
                batches.discardBatches();
            }
        });
    }

    private CompletableFuture<ColdReadResult> readOneSegment(
            long offset, long limitOffset, int maxBytes, boolean remoteOnly, boolean stable, String clientKey) {
        int boundedMaxBytes = Math.min(maxBytes, coldReads.getMaxReadBytes());
        return retryRead(
                isAbandoned -> {
                    boolean local = findLocalSegment(offset, remoteOnly) != null;
                    return coldReads
                            .reserveResult(clientKey, local, computeReservationBytes(boundedMaxBytes))
                            .thenCompose(permit -> Futures.startOn(
                                            replica.getEventLoop(),
                                            () -> isAbandoned.getAsBoolean()
                                                            || local != (findLocalSegment(offset, remoteOnly) != null)
                                                    ? CompletableFuture.<ColdReadResult>failedFuture(
                                                            new CancellationException(
                                                                    "The read was abandoned, or its tier has changed"))
                                                    : createResult(
                                                            attemptRead(
                                                                            offset,
                                                                            limitOffset,
                                                                            boundedMaxBytes,
                                                                            remoteOnly,
                                                                            clientKey,
                                                                            isAbandoned)
                                                                    .thenCompose(batches ->
                                                                            mergeGzipMembers(batches, clientKey)),
                                                            stable
                                                                    ? new AbortedTransactionLookup(
                                                                            coldReads,
                                                                            peerFallback,
                                                                            replica,
                                                                            offset,
                                                                            remoteOnly,
                                                                            clientKey,
                                                                            isAbandoned)
                                                                    : null,
                                                            permit))
                                    .whenComplete((_, error) -> {
                                        if (error != null) {
                                            permit.release();
                                        }
                                    }));
                },
                ColdReadResult::discardBatches);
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

    /** Implements {@code PartitionTiering.findTimestamp}. */
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(
            long timestamp, long startOffset, long limitOffset, boolean remoteOnly) {
        return retryRead(
                isAbandoned -> new TimestampLookup(
                                coldReads, replica, startOffset, limitOffset, remoteOnly, isAbandoned)
                        .findTimestamp(timestamp),
                _ -> {});
    }

    /** Implements {@code PartitionTiering.findMaxTimestamp}. */
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset, boolean remoteOnly) {
        return retryRead(
                isAbandoned -> new TimestampLookup(
                                coldReads,
                                replica,
                                replica.getRemoteLog().logStartOffset(),
                                limitOffset,
                                remoteOnly,
                                isAbandoned)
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

    private CompletableFuture<ByteBuf> attemptRead(
            long offset,
            long limitOffset,
            int maxBytes,
            boolean remoteOnly,
            String clientKey,
            BooleanSupplier isAbandoned) {
        LocalLog log = replica.getLog();
        RemoteLog remoteLog = replica.getRemoteLog();
        LocalSegment segment = findLocalSegment(offset, remoteOnly);
        if (log != null && segment != null) {
            return log.openSegment(segment, offset + 1)
                    .thenCompose(reader -> coldReads.readLocalBatches(
                            clientKey, maxBytes, () -> reader.readBatches(offset, limitOffset, maxBytes)));
        }
        if (offset < remoteLog.logStartOffset()) {
            return CompletableFuture.failedFuture(new RequestException(
                    Errors.OFFSET_OUT_OF_RANGE,
                    "offset=%d of partition=%s is below logStartOffset=%d"
                            .formatted(offset, replica.getPartitionId(), remoteLog.logStartOffset())));
        }
        long readAheadLimitOffset = remoteOnly || log == null || offset >= log.getStartOffset()
                ? limitOffset
                : Math.min(limitOffset, log.getStartOffset());
        RemoteReadRequest read = new RemoteReadRequest(
                replica.getChain(), offset, limitOffset, maxBytes, readAheadLimitOffset, clientKey, isAbandoned);
        return peerFallback.readWithFallback(
                () -> coldReads.readRemoteBatches(read),
                () -> peerFallback.readBatches(read.chain(), offset, limitOffset, maxBytes, isAbandoned));
    }

    /** A damaged file is still tried while it is the only copy, because most of its batches may be intact. */
    private @Nullable LocalSegment findLocalSegment(long offset, boolean remoteOnly) {
        LocalLog log = replica.getLog();
        LocalSegment segment =
                remoteOnly || log == null || replica.isClosed() || isCompacted(replica.getRemoteLog(), offset)
                        ? null
                        : log.findSegment(offset);
        return segment == null || (segment.isDamaged() && isInChain(replica.getRemoteLog(), offset)) ? null : segment;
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
