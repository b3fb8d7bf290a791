package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.transaction.AbortedTransaction;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a read session: it carries out the {@link FetchPlan} of each round. Owned by the partition's shard. */
final class PartitionFetcher implements ServedPartition.Watcher, OffsetReader {
    private static final long NOT_REPORTED = Long.MIN_VALUE;

    private final SessionPartitionSet partitionSet;
    private final PartitionLookup partitions;
    private final EventLoop loop;
    private final ResponseBuffers buffers;
    private final PendingColdReads coldReads;
    private final PartitionId partitionId;
    private FetchPosition position;
    private @Nullable ServedPartition partition;
    private int watcherIndex;
    private long reportedHighWatermark = NOT_REPORTED;
    private long reportedLogStartOffset;
    private @Nullable OutOfRangeProof proof;

    /** The result of a cold read at the position, on the heap, if it reached the read limit without a record. */
    private @Nullable ByteBuf emptyBatches;

    private boolean queued;
    private boolean closed;

    PartitionFetcher(
            SessionPartitionSet partitionSet,
            PartitionLookup partitions,
            EventLoop loop,
            ResponseBuffers buffers,
            PendingColdReads coldReads,
            PartitionId partitionId,
            FetchPosition position) {
        this.partitionSet = partitionSet;
        this.partitions = partitions;
        this.loop = loop;
        this.buffers = buffers;
        this.coldReads = coldReads;
        this.partitionId = partitionId;
        this.position = position;
    }

    void setPosition(FetchPosition newPosition) {
        position = newPosition;
        emptyBatches = null;
        cancelProof();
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
        cancelProof();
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
        if (closed) {
            return false;
        }
        ServedPartition current;
        try {
            current = resolvePartition();
        } catch (RequestException e) {
            addError(result, e.getError(), RoundOutcome.ACTION_REQUIRED);
            return true;
        }
        int maxBytes = Math.min(position.maxBytes(), result.getRemainingBytes());
        FetchPlan plan = FetchPlanner.planFetch(
                current,
                partitions.getImage(),
                position,
                result.getOptions(),
                offset -> buffers.limitReadBytes(current, offset, maxBytes, result.getRecordBytes()));
        switch (plan) {
            case FetchPlan.TailRead read -> readTailRecords(current, read, result);
            case FetchPlan.ColdRead read -> readColdRecords(current, read, maxBytes, result);
            case FetchPlan.AwaitRecords() -> addRecords(result, current, Unpooled.EMPTY_BUFFER, List.of());
            case FetchPlan.SkipGap(long endOffset) -> addEmptyBatches(result, current, createGapEndBatch(endOffset));
            case FetchPlan.AwaitLeadership() -> addError(result, Errors.NOT_LEADER_OR_FOLLOWER, RoundOutcome.CAUGHT_UP);
            case FetchPlan.ProveOutOfRange(var evidence) -> proveOutOfRange(current, evidence, result);
            case FetchPlan.OutOfRange() -> addInstruction(result, current, Errors.OFFSET_OUT_OF_RANGE, null, -1);
            case FetchPlan.Diverged(LogPosition epochEnd) -> addInstruction(result, current, Errors.NONE, epochEnd, -1);
            case FetchPlan.Redirect(int replicaId) -> addInstruction(result, current, Errors.NONE, null, replicaId);
            case FetchPlan.Refuse(Errors error) -> addError(result, error, RoundOutcome.ACTION_REQUIRED);
        }
        queued = !(plan instanceof FetchPlan.AwaitRecords);
        return queued;
    }

    private ServedPartition resolvePartition() {
        if (partition == null || partition.isDeleted()) {
            ServedPartition current = partitions.getPartition(partitionId);
            current.addWatcher(this);
            partition = current;
        }
        return partition;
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

    private void readTailRecords(ServedPartition current, FetchPlan.TailRead read, ShardFetchResult result) {
        if (read.hasRemainder()) {
            result.addOutcome(RoundOutcome.BACKLOGGED);
        }
        ByteBuf records = collectRecords(
                result,
                read.range().getSizeBytes(),
                () -> buffers.copyRange(current, read.offset(), read.range(), result.getRecordBytes(), this));
        addRecords(
                result,
                current,
                records,
                result.getOptions().readCommitted() && records.isReadable()
                        ? current.getRecords()
                                .listAbortedTransactions(new OffsetRange(
                                        read.offset(), read.range().getEndOffset()))
                        : List.of());
    }

    private void readColdRecords(
            ServedPartition current, FetchPlan.ColdRead plan, int maxBytes, ShardFetchResult result) {
        if (emptyBatches != null
                && current.getRemoteLog().skipGaps(RecordBatches.findEndOffset(emptyBatches)) >= plan.limitOffset()) {
            addEmptyBatches(result, current, emptyBatches);
            return;
        }
        ColdReadRound round = result.getColdReadRound();
        PendingColdReads.Read read = coldReads.getRead(
                partitionSet.getClient(),
                this,
                current,
                plan.offset(),
                position.maxBytes(),
                result.getOptions().readCommitted(),
                round);
        if (read.hasOnlyEmptyBatches()) {
            ByteBuf batches = read.takeBatches(read.getSizeBytes(Integer.MAX_VALUE), position.maxBytes(), round);
            emptyBatches = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches));
            batches.release();
            readColdRecords(current, plan, maxBytes, result);
            return;
        }
        round.countColdPartition();
        int sizeBytes = read.getSizeBytes(maxBytes);
        if (sizeBytes == 0) {
            read.addFetcher(this);
            result.addOutcome(read.isRepeated() ? RoundOutcome.REPEATING_READ : RoundOutcome.LOADING);
            addRecords(result, current, Unpooled.EMPTY_BUFFER, List.of());
            return;
        }
        result.addOutcome(read.holdsContendedMemory() ? RoundOutcome.HOLDING_MEMORY : RoundOutcome.BACKLOGGED);
        List<AbortedTransaction> aborted = read.getAbortedTransactions();
        // The whole result stays allocated, even if the response has only its first batches.
        ByteBuf records = collectRecords(
                result,
                sizeBytes,
                () -> buffers.takeBatches(
                        current,
                        plan.offset(),
                        read.getSizeBytes(Integer.MAX_VALUE),
                        result.getRecordBytes(),
                        this,
                        () -> read.takeBatches(sizeBytes, position.maxBytes(), round)));
        addRecords(result, current, records, records.isReadable() ? aborted : List.of());
    }

    /** Counts {@code sizeBytes} if the round accepts them, and returns them unless it only measures or has no memory. */
    private ByteBuf collectRecords(ShardFetchResult result, int sizeBytes, Supplier<@Nullable ByteBuf> source) {
        if (!result.acceptsRecords(sizeBytes, position.maxBytes())) {
            result.addOutcome(RoundOutcome.BACKLOGGED);
            return Unpooled.EMPTY_BUFFER;
        }
        ByteBuf records = result.takesRecords() ? source.get() : Unpooled.EMPTY_BUFFER;
        if (records == null) {
            result.addOutcome(RoundOutcome.LOADING);
            return Unpooled.EMPTY_BUFFER;
        }
        result.countRecords(sizeBytes);
        return records;
    }

    private void proveOutOfRange(ServedPartition current, OutOfRangeProof.Evidence evidence, ShardFetchResult result) {
        OutOfRangeProof.Status status = proof == null
                ? OutOfRangeProof.Status.INVALID
                : proof.claimProof(current.getState().leaderEpoch(), result.getFetchIndex());
        if (status == OutOfRangeProof.Status.PROVEN) {
            addInstruction(result, current, Errors.OFFSET_OUT_OF_RANGE, null, -1);
            return;
        }
        if (status == OutOfRangeProof.Status.INVALID) {
            proof = evidence == OutOfRangeProof.Evidence.NONE
                    ? null
                    : new OutOfRangeProof(evidence, current, partitions, loop, this::markChanged);
        }
        addError(result, Errors.NOT_LEADER_OR_FOLLOWER, proof == null ? RoundOutcome.CAUGHT_UP : RoundOutcome.PROVING);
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

    /** Adds a result that makes the consumer change its position or its replica. */
    private void addInstruction(
            ShardFetchResult result,
            ServedPartition current,
            Errors error,
            @Nullable LogPosition divergingPosition,
            int preferredReplicaId) {
        reportedHighWatermark = NOT_REPORTED;
        result.addOutcome(RoundOutcome.ACTION_REQUIRED);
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
    }

    private void addError(ShardFetchResult result, Errors error, RoundOutcome outcome) {
        reportedHighWatermark = NOT_REPORTED;
        result.addOutcome(outcome);
        result.addEntry(
                new ReadSession.PartitionRead(
                        partitionId, error, -1, -1, Unpooled.EMPTY_BUFFER, null, -1, -1, List.of()),
                0);
    }

    private void cancelProof() {
        if (proof != null) {
            proof.cancelProof();
            proof = null;
        }
    }
}
