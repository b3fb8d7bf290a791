package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.partition.ClientEpochs;
import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.replication.leader.Leadership;
import io.tierlog.storage.TailRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a read session: it decides what a fetch returns for it. Owned by the partition's shard. */
final class PartitionFetcher implements ServedPartition.Watcher, OffsetReader {
    /** A consumer's position in one partition. */
    record Position(long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes) {}

    private static final long NO_FETCH = -1;

    private final SessionPartitionSet partitionSet;
    private final PartitionLookup partitions;
    private final EventLoop loop;
    private final ResponseBuffers buffers;
    private final PendingColdReads coldReads;
    private final PartitionId partitionId;
    private Position position;
    private @Nullable ServedPartition partition;
    private int watcherIndex;
    private long reportedHighWatermark = Long.MIN_VALUE;
    private long reportedLogStartOffset;
    /** Proves, once complete, that this node was current after the consumer requested an offset outside its log. */
    private @Nullable CompletableFuture<?> confirmation;

    /** The result of a cold read at the position, on the heap, if it reached the read limit without a record. */
    private @Nullable ByteBuf emptyBatches;

    /** The fetch whose rounds have used the {@link #confirmation}, or {@link #NO_FETCH}. */
    private long confirmedFetchIndex = NO_FETCH;

    private int confirmedEpoch;
    private boolean queued;
    private boolean closed;

    PartitionFetcher(
            SessionPartitionSet partitionSet,
            PartitionLookup partitions,
            EventLoop loop,
            ResponseBuffers buffers,
            PendingColdReads coldReads,
            PartitionId partitionId,
            Position position) {
        this.partitionSet = partitionSet;
        this.partitions = partitions;
        this.loop = loop;
        this.buffers = buffers;
        this.coldReads = coldReads;
        this.partitionId = partitionId;
        this.position = position;
    }

    void setPosition(Position newPosition) {
        position = newPosition;
        emptyBatches = null;
        cancelConfirmation();
        markChanged();
    }

    @Override
    public void markChanged() {
        if (!closed) {
            if (!queued) {
                queued = true;
                partitionSet.queueFetcher(this);
            }
            partitionSet.notifySession();
        }
    }

    void closeFetcher() {
        closed = true;
        cancelConfirmation();
        if (partition != null) {
            partition.removeWatcher(this);
            partition = null;
        }
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public boolean isReadingAt(long offset) {
        return !closed && partition != null && partition.getRemoteLog().skipGaps(position.fetchOffset()) == offset;
    }

    @Override
    public int getWatcherIndex() {
        return watcherIndex;
    }

    @Override
    public void setWatcherIndex(int index) {
        watcherIndex = index;
    }

    /** Adds this partition's entry to {@code result}, and returns whether the next round must examine it again. */
    boolean evaluatePartition(ShardFetchResult result) {
        try {
            queued = !closed && evaluatePosition(resolvePartition(), result);
        } catch (RequestException e) {
            result.requireImmediateResponse();
            addError(result, e.getError());
            queued = true;
        }
        return queued;
    }

    private ServedPartition resolvePartition() {
        if (partition == null || partition.isDeleted()) {
            ServedPartition current = partitions.getPartition(partitionId);
            current.addWatcher(this);
            partition = current;
        }
        if (partition.getTopic().isDeleted()) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION, "The topic of %s is deleted".formatted(partition));
        }
        return partition;
    }

    private boolean evaluatePosition(ServedPartition current, ShardFetchResult result) {
        ReadSession.FetchOptions options = result.getOptions();
        boolean hasRack = options.allowFollower() && !options.clientRack().isEmpty();
        if (hasRack && current.isReadableFollower()) {
            current.checkLeaderEpoch(position.leaderEpoch());
        } else {
            current.checkLeader(position.leaderEpoch());
        }
        Leadership leadership = current.getLeadership();
        if (leadership != null && !leadership.isEpochMarkerCommitted() && leadership.hasMinimumIsr()) {
            // The high watermark may be lower than the previous leader's until the epoch marker commits.
            addError(result, Errors.NOT_LEADER_OR_FOLLOWER);
            return true;
        }
        if (current.getRemoteLog().skipPredecessors(position.fetchOffset())
                < current.getRemoteLog().logStartOffset()) {
            return evaluateOffsetBelowLog(current, result);
        }
        if (leadership != null
                && position.lastFetchedEpoch() >= 0
                && position.lastFetchedEpoch() < current.getState().leaderEpoch()) {
            LogPosition epochEnd = ClientEpochs.findEpochEnd(
                    current.getRecords(), current.getState().leaderEpoch(), position.lastFetchedEpoch());
            if (epochEnd.endOffset() < position.fetchOffset()) {
                if (!leadership.isEpochMarkerCommitted()) {
                    // A successor with a longer log may have committed these records.
                    addError(result, Errors.NOT_LEADER_OR_FOLLOWER);
                    return true;
                }
                return addImmediateResult(result, current, Errors.NONE, epochEnd, -1);
            }
        }
        long offset = current.getRemoteLog().skipGaps(position.fetchOffset());
        long limitOffset = current.getRecords().getReadLimitOffset(options.readCommitted());
        if (offset >= limitOffset) {
            // The committed records stay readable, but only another leader can have later ones.
            current.checkNotIsolated();
        }
        if (offset > current.getRecords().getEndOffset()) {
            return proveOutOfRange(current, result, false);
        }
        int preferredReplicaId = leadership != null && hasRack && options.allowRedirect()
                ? findPreferredReplica(current, options.clientRack())
                : -1;
        if (preferredReplicaId >= 0) {
            return addImmediateResult(result, current, Errors.NONE, null, preferredReplicaId);
        }
        if (offset > position.fetchOffset()
                && offset == limitOffset
                && !partitions.getImage().unpublishedGaps().containsKey(partitionId)) {
            addEmptyBatches(result, current, createGapEndBatch(offset));
            return true;
        }
        if (offset >= limitOffset) {
            addRecords(result, current, Unpooled.EMPTY_BUFFER, List.of());
            return false;
        }
        readRecords(current, offset, result);
        return true;
    }

    /**
     * Returns an empty batch at the last offset of a gap. A consumer advances only past batches, so without it one that
     * is inside the gap would not reach the end offset before the next write. Compaction leaves such batches in Kafka.
     */
    private static ByteBuf createGapEndBatch(long gapEndOffset) {
        return RecordBatches.createEmptyBatch(gapEndOffset - 1, 1);
    }

    /** The batches do not count as available bytes, because a client that cannot advance past them would never wait. */
    private void addEmptyBatches(ShardFetchResult result, ServedPartition current, ByteBuf unpooledBatches) {
        boolean isIncluded = result.takesRecords() && result.getOptions().allowEmptyBatches();
        addRecords(
                result, current, isIncluded ? unpooledBatches.retainedDuplicate() : Unpooled.EMPTY_BUFFER, List.of());
    }

    private void readRecords(ServedPartition current, long offset, ShardFetchResult result) {
        int maxBytes = Math.min(position.maxBytes(), result.getRemainingBytes());
        int tailBytes = buffers.limitReadBytes(current, offset, maxBytes, result.getRecordBytes());
        TailRange range = current.getRecords()
                .findTailRange(offset, tailBytes, result.getOptions().readCommitted());
        if (range == null) {
            readColdRecords(current, offset, maxBytes, result);
        } else {
            readTailRecords(current, offset, range, result);
        }
    }

    private void readTailRecords(ServedPartition current, long offset, TailRange range, ShardFetchResult result) {
        boolean readCommitted = result.getOptions().readCommitted();
        long endOffset = range.getEndOffset();
        if (endOffset < current.getRecords().getReadLimitOffset(readCommitted)) {
            result.markBacklogged();
        }
        ByteBuf records = collectRecords(
                result,
                range.getSizeBytes(),
                () -> buffers.copyRange(current, offset, range, result.getRecordBytes(), this));
        addRecords(
                result,
                current,
                records,
                readCommitted && records.isReadable()
                        ? current.getRecords().listAbortedTransactions(new OffsetRange(offset, endOffset))
                        : List.of());
    }

    private void readColdRecords(ServedPartition current, long offset, int maxBytes, ShardFetchResult result) {
        if (emptyBatches != null
                && current.getRemoteLog().skipGaps(RecordBatches.findEndOffset(emptyBatches))
                        >= current.getRecords()
                                .getReadLimitOffset(result.getOptions().readCommitted())) {
            addEmptyBatches(result, current, emptyBatches);
            return;
        }
        ColdReadRound round = result.getColdReadRound();
        PendingColdReads.Read read = coldReads.getRead(
                partitionSet.getClient(),
                this,
                current,
                offset,
                position.maxBytes(),
                result.getOptions().readCommitted(),
                round);
        if (read.hasOnlyEmptyBatches()) {
            ByteBuf batches = read.takeBatches(read.getSizeBytes(Integer.MAX_VALUE), position.maxBytes(), round);
            emptyBatches = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches));
            batches.release();
            readColdRecords(current, offset, maxBytes, result);
            return;
        }
        round.countColdPartition();
        result.markBacklogged();
        int sizeBytes = read.getSizeBytes(maxBytes);
        if (sizeBytes == 0) {
            read.addFetcher(this);
            if (read.isRepeated()) {
                result.markAwaitingConfirmation();
            }
            result.markAwaitingRecords();
            addRecords(result, current, Unpooled.EMPTY_BUFFER, List.of());
            return;
        }
        List<AbortedTransaction> aborted = read.getAbortedTransactions();
        // The whole result stays allocated, even if the response has only its first batches.
        ByteBuf records = collectRecords(
                result,
                sizeBytes,
                () -> buffers.takeBatches(
                        current,
                        offset,
                        read.getSizeBytes(Integer.MAX_VALUE),
                        result.getRecordBytes(),
                        this,
                        () -> read.takeBatches(sizeBytes, position.maxBytes(), round)));
        addRecords(result, current, records, records.isReadable() ? aborted : List.of());
    }

    /** Counts {@code sizeBytes} if the round accepts them, and returns them unless it only measures or has no memory. */
    private ByteBuf collectRecords(ShardFetchResult result, int sizeBytes, Supplier<@Nullable ByteBuf> source) {
        if (!result.acceptsRecords(sizeBytes, position.maxBytes())) {
            result.markBacklogged();
            return Unpooled.EMPTY_BUFFER;
        }
        ByteBuf records = result.takesRecords() ? source.get() : Unpooled.EMPTY_BUFFER;
        if (records == null) {
            result.markBacklogged();
            result.markAwaitingRecords();
            return Unpooled.EMPTY_BUFFER;
        }
        result.countRecords(sizeBytes);
        return records;
    }

    /** A removed offset is out of range for good. A hidden one may have been undeleted since this replica left the ISR. */
    private boolean evaluateOffsetBelowLog(ServedPartition current, ShardFetchResult result) {
        if (current.getRemoteLog().skipPredecessors(position.fetchOffset())
                >= current.getRemoteLog().getRetainedStartOffset()) {
            current.checkNotIsolated();
            return proveOutOfRange(current, result, true);
        }
        return addImmediateResult(result, current, Errors.OFFSET_OUT_OF_RANGE, null, -1);
    }

    /** Reports an offset as out of range only with proof, because the consumer reacts by skipping records. */
    private boolean proveOutOfRange(ServedPartition current, ShardFetchResult result, boolean isHidden) {
        Leadership leadership = current.getLeadership();
        if (confirmation != null && confirmation.isDone()) {
            boolean proven = !confirmation.isCompletedExceptionally()
                    && confirmedEpoch == current.getState().leaderEpoch();
            // The fetch may continue for another partition, so the proof holds for all of its rounds.
            if (proven && (confirmedFetchIndex == NO_FETCH || confirmedFetchIndex == result.getFetchIndex())) {
                confirmedFetchIndex = result.getFetchIndex();
                return addImmediateResult(result, current, Errors.OFFSET_OUT_OF_RANGE, null, -1);
            }
            confirmation = null;
        }
        if (confirmation == null && (isHidden || (leadership != null && leadership.hasMinimumIsr()))) {
            confirmedEpoch = current.getState().leaderEpoch();
            confirmedFetchIndex = NO_FETCH;
            confirmation = leadership != null && leadership.hasMinimumIsr()
                    ? leadership.confirmLeadership()
                    : Futures.completeOn(loop, partitions.confirmImage());
            loop.handleCompletion(confirmation, ignored -> markChanged(), failure -> markChanged());
        }
        if (confirmation != null) {
            result.markAwaitingConfirmation();
        }
        addError(result, Errors.NOT_LEADER_OR_FOLLOWER);
        return true;
    }

    /** Returns an in-sync follower in the client's rack, unless the leader is there, or -1. */
    private int findPreferredReplica(ServedPartition current, String clientRack) {
        List<Integer> brokersInRack = current.getState().isr().stream()
                .filter(brokerId -> {
                    BrokerRegistration broker = partitions.getImage().getBroker(brokerId);
                    return broker != null
                            && broker.status() == BrokerRegistration.Status.ACTIVE
                            && clientRack.equals(broker.rack());
                })
                .toList();
        return brokersInRack.isEmpty()
                        || brokersInRack.contains(current.getState().leaderId())
                ? -1
                : brokersInRack.getFirst();
    }

    private void addRecords(
            ShardFetchResult result, ServedPartition current, ByteBuf records, List<AbortedTransaction> aborted) {
        long highWatermark = current.getRecords().getHighWatermark();
        long logStartOffset = current.getRemoteLog().logStartOffset();
        if (records.isReadable()
                || highWatermark != reportedHighWatermark
                || logStartOffset != reportedLogStartOffset) {
            reportedHighWatermark = highWatermark;
            reportedLogStartOffset = logStartOffset;
            current.countFetchedBytes(records.readableBytes());
            result.addEntry(
                    new ReadSession.PartitionRead(
                            partitionId,
                            Errors.NONE,
                            highWatermark,
                            logStartOffset,
                            records,
                            null,
                            -1,
                            current.getRecords().getReportedStableOffset(),
                            aborted),
                    position.maxBytes());
        }
    }

    private boolean addImmediateResult(
            ShardFetchResult result,
            ServedPartition current,
            Errors error,
            @Nullable LogPosition divergingPosition,
            int preferredReplicaId) {
        reportedHighWatermark = Long.MIN_VALUE;
        result.requireImmediateResponse();
        result.addEntry(
                new ReadSession.PartitionRead(
                        partitionId,
                        error,
                        current.getRecords().getHighWatermark(),
                        current.getRemoteLog().logStartOffset(),
                        Unpooled.EMPTY_BUFFER,
                        divergingPosition,
                        preferredReplicaId,
                        current.getRecords().getReportedStableOffset(),
                        List.of()),
                0);
        return true;
    }

    /** Adds an error. The fetch keeps waiting unless the result requires an immediate response. */
    private void addError(ShardFetchResult result, Errors error) {
        reportedHighWatermark = Long.MIN_VALUE;
        result.addEntry(
                new ReadSession.PartitionRead(
                        partitionId, error, -1, -1, Unpooled.EMPTY_BUFFER, null, -1, -1, List.of()),
                0);
    }

    private void cancelConfirmation() {
        if (confirmation != null) {
            confirmation.cancel(false);
            confirmation = null;
        }
    }
}
