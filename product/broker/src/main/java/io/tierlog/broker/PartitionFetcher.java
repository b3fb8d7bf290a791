package io.tierlog.broker;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.TailRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a read session: it decides what a fetch returns for it. Owned by the partition's shard. */
final class PartitionFetcher {
    /** A consumer's position in one partition. */
    record Position(long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes) {}

    private static final int MIN_COLD_READ_BYTES = 64 << 10;

    private final SessionPartitionSet part;
    private final Shard shard;
    private final PartitionId partitionId;
    private Position position;
    private @Nullable Replica replica;
    private int watchIndex;
    private long reportedHighWatermark = Long.MIN_VALUE;
    private long reportedLogStartOffset;
    /** Proves, once complete, that this leader was current after the consumer asked for an offset above its log. */
    private @Nullable CompletableFuture<Void> confirmation;

    private int confirmedEpoch;
    private boolean queued;
    private boolean closed;

    PartitionFetcher(SessionPartitionSet part, Shard shard, PartitionId partitionId, Position position) {
        this.part = part;
        this.shard = shard;
        this.partitionId = partitionId;
        this.position = position;
    }

    void setPosition(Position newPosition) {
        position = newPosition;
        cancelConfirmation();
        markChanged();
    }

    /** Queues this partition for the session's next round. */
    void markChanged() {
        if (!closed) {
            if (!queued) {
                queued = true;
                part.queueWatch(this);
            }
            part.notifySession();
        }
    }

    void closeWatch() {
        closed = true;
        cancelConfirmation();
        if (replica != null) {
            replica.removeWatch(this);
            replica = null;
        }
    }

    boolean isClosed() {
        return closed;
    }

    boolean isReadingAt(long offset) {
        return !closed && replica != null && replica.getRemoteLog().skipGaps(position.fetchOffset()) == offset;
    }

    int getWatchIndex() {
        return watchIndex;
    }

    void setWatchIndex(int index) {
        watchIndex = index;
    }

    /** Adds this partition's result to {@code round}, and returns whether the next round must examine it again. */
    boolean evaluatePartition(ShardFetchResult round) {
        try {
            queued = !closed && evaluateReplica(resolveReplica(), round);
        } catch (RequestException e) {
            round.requireImmediateResponse();
            addError(round, e.getError());
            queued = true;
        }
        return queued;
    }

    private Replica resolveReplica() {
        if (replica == null || replica.isDeleted()) {
            Replica current = shard.getReplica(partitionId);
            current.addWatch(this);
            replica = current;
        }
        return replica;
    }

    private boolean evaluateReplica(Replica current, ShardFetchResult round) {
        ReadSession.FetchOptions options = round.getOptions();
        boolean hasRack = options.allowFollower() && !options.clientRack().isEmpty();
        if (hasRack && current.isReadableFollower()) {
            current.checkLeaderEpoch(position.leaderEpoch());
        } else {
            current.checkLeader(position.leaderEpoch());
        }
        PartitionWriter writer = current.getWriter();
        if (writer != null
                && !writer.getLeader().isEpochMarkerCommitted()
                && writer.getLeader().hasMinimumIsr()) {
            // The high watermark may be lower than the previous leader's until the epoch marker commits, within
            // milliseconds.
            addError(round, Errors.NOT_LEADER_OR_FOLLOWER);
            return true;
        }
        if (position.fetchOffset() < current.getRemoteLog().logStartOffset()) {
            return addImmediateResult(round, current, Errors.OFFSET_OUT_OF_RANGE, null, -1);
        }
        if (writer != null
                && position.lastFetchedEpoch() >= 0
                && position.lastFetchedEpoch() < current.getState().leaderEpoch()) {
            LogPosition epochEnd = ClientEpochs.findEpochEnd(current, position.lastFetchedEpoch());
            if (epochEnd.endOffset() < position.fetchOffset()) {
                if (!writer.getLeader().isEpochMarkerCommitted()) {
                    // A successor with a longer log may have committed these records.
                    addError(round, Errors.NOT_LEADER_OR_FOLLOWER);
                    return true;
                }
                return addImmediateResult(round, current, Errors.NONE, epochEnd, -1);
            }
        }
        long offset = current.getRemoteLog().skipGaps(position.fetchOffset());
        if (current.isReadOnlyLeader()
                ? offset > current.getHighWatermark()
                : offset > current.getLog().getEndOffset()) {
            return evaluateOffsetAboveLog(current, round);
        }
        int preferredReplicaId = writer != null && hasRack ? findPreferredReplica(current, options.clientRack()) : -1;
        if (preferredReplicaId >= 0) {
            return addImmediateResult(round, current, Errors.NONE, null, preferredReplicaId);
        }
        if (offset >= current.getHighWatermark()) {
            addRecords(round, current, Unpooled.EMPTY_BUFFER);
            return false;
        }
        readRecords(current, offset, round);
        return true;
    }

    private void readRecords(Replica current, long offset, ShardFetchResult round) {
        LocalLog log = current.getLog();
        int maxBytes = Math.min(position.maxBytes(), round.getRemainingBytes());
        TailRange range = current.findTailRange(offset, maxBytes);
        ByteBuf records = Unpooled.EMPTY_BUFFER;
        if (range == null) {
            // An equal share of the response lets every cold partition of a wide fetch advance.
            int shareBytes = Math.max(
                    round.getMaxBytes() / part.getRoundWatchCount(),
                    Math.min(MIN_COLD_READ_BYTES, round.getMaxBytes()));
            int readBytes = Math.max(Math.min(position.maxBytes(), shareBytes), 1);
            PendingColdReads.Read read = shard.getColdReads().getRead(part.getClientKey(), current, offset, readBytes);
            round.markBacklogged();
            int sizeBytes = read.getSizeBytes(maxBytes);
            if (sizeBytes == 0) {
                read.addWatch(this);
                round.markAwaitingColdRead();
            } else if (round.reserveRecords(sizeBytes, position.maxBytes()) && round.takesRecords()) {
                records = read.takeBatches(sizeBytes, readBytes);
            }
        } else if (round.reserveRecords(range.getSizeBytes(), position.maxBytes())) {
            if (range.getEndOffset() < log.getHighWatermark()) {
                round.markBacklogged();
            }
            if (round.takesRecords()) {
                records = shard.getContext().environment().allocator().ioBuffer(range.getSizeBytes());
                range.copyTo(records);
            }
        }
        addRecords(round, current, records);
    }

    /** Reports an offset as out of range only with proof, because the consumer reacts by skipping records. */
    private boolean evaluateOffsetAboveLog(Replica current, ShardFetchResult round) {
        PartitionWriter writer = current.getWriter();
        if (confirmation != null && confirmation.isDone()) {
            boolean proven = !confirmation.isCompletedExceptionally()
                    && confirmedEpoch == current.getState().leaderEpoch();
            confirmation = null;
            if (proven) {
                return addImmediateResult(round, current, Errors.OFFSET_OUT_OF_RANGE, null, -1);
            }
        }
        if (confirmation == null && writer != null && writer.getLeader().hasMinimumIsr()) {
            confirmedEpoch = current.getState().leaderEpoch();
            confirmation = writer.getLeader().confirmLeadership();
            shard.getLoop().handleCompletion(confirmation, ignored -> markChanged(), failure -> markChanged());
        }
        if (confirmation != null) {
            round.markAwaitingConfirmation();
        }
        addError(round, Errors.NOT_LEADER_OR_FOLLOWER);
        return true;
    }

    /** Returns an in-sync follower in the client's rack, unless the leader is there, or -1. */
    private int findPreferredReplica(Replica current, String clientRack) {
        List<Integer> brokersInRack = current.getState().isr().stream()
                .filter(brokerId -> {
                    BrokerRegistration broker = shard.getImage().getBroker(brokerId);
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

    private void addRecords(ShardFetchResult round, Replica current, ByteBuf records) {
        long highWatermark = current.getHighWatermark();
        long logStartOffset = current.getRemoteLog().logStartOffset();
        if (records.isReadable()
                || highWatermark != reportedHighWatermark
                || logStartOffset != reportedLogStartOffset) {
            reportedHighWatermark = highWatermark;
            reportedLogStartOffset = logStartOffset;
            round.addEntry(
                    new ReadSession.PartitionRead(
                            partitionId, Errors.NONE, highWatermark, logStartOffset, records, null, -1),
                    position.maxBytes());
        }
    }

    private boolean addImmediateResult(
            ShardFetchResult round,
            Replica current,
            Errors error,
            @Nullable LogPosition divergingPosition,
            int preferredReplicaId) {
        reportedHighWatermark = Long.MIN_VALUE;
        round.requireImmediateResponse();
        round.addEntry(
                new ReadSession.PartitionRead(
                        partitionId,
                        error,
                        current.getHighWatermark(),
                        current.getRemoteLog().logStartOffset(),
                        Unpooled.EMPTY_BUFFER,
                        divergingPosition,
                        preferredReplicaId),
                0);
        return true;
    }

    /** Adds an error. The fetch keeps waiting unless the result requires an immediate response. */
    private void addError(ShardFetchResult round, Errors error) {
        reportedHighWatermark = Long.MIN_VALUE;
        round.addEntry(new ReadSession.PartitionRead(partitionId, error, -1, -1, Unpooled.EMPTY_BUFFER, null, -1), 0);
    }

    private void cancelConfirmation() {
        if (confirmation != null) {
            confirmation.cancel(false);
            confirmation = null;
        }
    }
}
