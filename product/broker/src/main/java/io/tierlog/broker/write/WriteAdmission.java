package io.tierlog.broker.write;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.TopicLink;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.SegmentSizes;
import io.tierlog.tiering.PartitionTiering;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;

/**
 * Decides whether the leader of one partition accepts a batch now. Every refusal but that of a link is retriable. Owned by the shard's event
 * loop.
 */
final class WriteAdmission {
    /** A full stop repeats its request within this time, so an abandoned one blocks writes and markers only briefly. */
    private static final Duration WRITE_STOP_DURATION = Duration.ofSeconds(15);

    private final Clock clock;
    private final ServedPartition partition;
    private final LocalLog log;
    private final PartitionTiering tiering;
    private final PartitionLeader leader;
    private final DiskBudget diskBudget;
    private final AppendQueue appendQueue;
    private final OffsetReserver offsetReserver;

    /** This partition's part of {@link AppendQueue#changeUncommittedBytes}. */
    private long uncommittedBytes;

    private boolean writesStopped;
    private long writeStopEndNanos;
    private boolean draining;

    WriteAdmission(
            Clock clock,
            ServedPartition partition,
            LocalLog log,
            PartitionTiering tiering,
            PartitionLeader leader,
            AppendQueue appendQueue) {
        this.clock = clock;
        this.partition = partition;
        this.log = log;
        this.tiering = tiering;
        this.leader = leader;
        this.diskBudget = appendQueue.getDiskBudget();
        this.appendQueue = appendQueue;
        this.offsetReserver =
                new OffsetReserver(clock, partition::getRemoteLog, leader::reserveOffsets, log.getEndOffset());
    }

    /** Throws unless the ISR can acknowledge an {@code acks=all} write. */
    void requireMinimumIsr() {
        if (!leader.hasMinimumIsr()) {
            throw createSmallIsrException(Errors.NOT_ENOUGH_REPLICAS);
        }
    }

    /** Throws if the topic's link excludes the writes of clients. Their open transactions may still end after a reversal. */
    void requireWritableTopic(boolean isMarker) {
        TopicLink link = partition.getTopic().link();
        if (link == null || link.acceptsWrites()) {
            return;
        }
        if (partition.getTopic().followsSource()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "%1$s is read-only while the link '%2$s' copies it; see 'tierlog link promote --name %2$s'"
                            .formatted(partition, link.linkName()));
        }
        if (!isMarker) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "%s is read-only, because the link '%s' is reversed; write to its source"
                            .formatted(partition, link.linkName()));
        }
    }

    /** Returns how long to throttle the producer of a new batch, or throws if the batch must not be appended. */
    int admitBatch(int sizeBytes, long offsetCount) {
        checkNotStopped();
        if (draining) {
            throw partition.createNotLeaderException();
        }
        boolean hasSpace = diskBudget.checkSpace(sizeBytes);
        int delayMs = tiering.getWriteDelayMs(leader.getDiskPressure(), sizeBytes);
        if (!hasSpace) {
            leader.resignForFullDisk();
            throw createStorageException("its leader's disk is full");
        }
        if (delayMs == PartitionTiering.REFUSE_WRITE) {
            throw createStorageException(
                    "its upload backlog is too large (backlogBytes=%d)".formatted(tiering.getBacklogBytes()));
        }
        reserveOffsets(offsetCount);
        reserveUncommittedBytes(sizeBytes);
        return delayMs;
    }

    /** Like {@link #admitBatch}, but disk pressure does not apply: an open transaction would block readers of committed records. */
    int admitMarker() {
        checkNotStopped();
        reserveOffsets(1);
        return 0;
    }

    private void checkNotStopped() {
        writesStopped = writesStopped && clock.getMonotonicNanos() - writeStopEndNanos < 0;
        if (writesStopped) {
            throw createStorageException("the cluster is stopping");
        }
    }

    private void reserveOffsets(long offsetCount) {
        if (!offsetReserver.admitOffsets(log.getEndOffset() + offsetCount)) {
            throw createStorageException("the controllers have not yet reserved further offsets");
        }
    }
    /** Refuses writes for a while, so that a full stop finds everything uploaded. */
    void stopWrites() {
        writesStopped = true;
        writeStopEndNanos = clock.getMonotonicNanos() + WRITE_STOP_DURATION.toNanos();
    }

    /** Sets whether new batches are referred to the next leader. */
    void setDraining(boolean isDraining) {
        draining = isDraining;
    }

    /** Called when the high watermark advances or the leadership ends. */
    void releaseUncommittedBytes() {
        if (uncommittedBytes > 0) {
            appendQueue.changeUncommittedBytes(-uncommittedBytes);
            uncommittedBytes = 0;
        }
    }

    RequestException createSmallIsrException(Errors error) {
        PartitionState state = partition.getState();
        return new RequestException(
                error,
                "%s has isr=%s, fewer than min.insync.replicas=%d"
                        .formatted(partition, state.isr(), state.minIsrSize()));
    }

    /**
     * Uncommitted batches can be neither uploaded nor evicted, and a follower must copy all of them before it can commit a
     * new epoch, so they get only a small part of the disk. One batch of any size is allowed for the shard, and for each
     * partition that commits.
     */
    private void reserveUncommittedBytes(int sizeBytes) {
        long measuredBytes = Math.max(SegmentSizes.estimateBytesFrom(log, log.getHighWatermark()), uncommittedBytes);
        long shardBytes = appendQueue.changeUncommittedBytes(measuredBytes - uncommittedBytes);
        uncommittedBytes = measuredBytes;
        boolean isStalled = leader.isCommitStalled();
        if ((isStalled ? shardBytes : measuredBytes) > 0
                && shardBytes + sizeBytes > diskBudget.getUncommittedLimitBytes(isStalled)) {
            throw new RequestException(
                    isStalled ? Errors.NOT_ENOUGH_REPLICAS : Errors.KAFKA_STORAGE_ERROR,
                    "%s awaits a commit with isr=%s, and its broker holds the limit of uncommitted data (uncommittedBytes=%d)"
                            .formatted(partition, partition.getState().isr(), shardBytes));
        }
        appendQueue.changeUncommittedBytes(sizeBytes);
        uncommittedBytes += sizeBytes;
    }

    private RequestException createStorageException(String reason) {
        return new RequestException(
                Errors.KAFKA_STORAGE_ERROR, "%s accepts no writes, because %s".formatted(partition, reason));
    }
}
