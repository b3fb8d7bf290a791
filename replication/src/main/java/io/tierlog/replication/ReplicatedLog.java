package io.tierlog.replication;

import io.tierlog.common.LogPosition;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.ReplicaLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica in the role that the metadata gives it: leader, follower, or, while there is no writable leader, a source
 * of log reports. Owned by the shard's event loop.
 */
public final class ReplicatedLog implements ReplicaLog.Listener {
    /** Receives the events of one replica. */
    public interface Listener {
        /** Reports that the marker of a new epoch is appended and writes may begin. */
        void onLeadershipStarted(PartitionLeader leader);

        void onLeadershipEnded();

        /** Reports a higher high watermark, or that the leader's marker is committed. */
        void onCommitted();

        /** Reports a completed sync of the leader's log. */
        void onLeaderSynced();

        /** Reports that a segment was closed or found damaged. */
        void onSegmentsChanged();

        /** Returns the producer state at the remote end offset, for a leader that starts there. */
        CompletableFuture<byte[]> readRemoteProducerSnapshot();
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedLog.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    private final ShardReplication shard;
    private final ReplicationContext context;
    private final ReplicaLog log;
    private final Listener listener;
    private Topic topic;
    private Partition partition;
    private @Nullable PartitionLeader leader;
    private @Nullable PartitionFollower follower;
    private @Nullable SegmentRepairer repairer;
    private @Nullable CompletableFuture<byte[]> remoteSnapshotRead;
    private @Nullable Timer retryTimer;
    /** Whether a truncation or reset is in progress, during which the log accepts no other change. */
    private boolean rewinding;

    private boolean closed;

    ReplicatedLog(ShardReplication shard, ReplicaLog log, Topic topic, Partition partition, Listener listener) {
        this.shard = shard;
        this.context = shard.getContext();
        this.log = log;
        this.topic = topic;
        this.partition = partition;
        this.listener = listener;
    }

    /** Applies the current metadata, whenever the topic's settings or the partition have changed. */
    public void updateMetadata(Topic newTopic, Partition newPartition) {
        boolean epochChanged =
                newPartition.state().leaderEpoch() != partition.state().leaderEpoch();
        topic = newTopic;
        partition = newPartition;
        if (epochChanged) {
            stopRole();
        }
        if (leader != null) {
            leader.onMetadataChanged();
        }
        startRole();
    }

    /** Returns whether this replica follows the current leader and is known to hold a prefix of its log. */
    public boolean isFollowing() {
        return follower != null && follower.isAccepted();
    }

    /** Stops replication, before the log is deleted. */
    public void close() {
        closed = true;
        stopRole();
        if (repairer != null) {
            repairer.stopRepair();
        }
        shard.removeLog(log.getPartitionId());
    }

    @Override
    public void onSynced() {
        if (leader != null) {
            leader.advanceHighWatermark();
            listener.onLeaderSynced();
        } else if (follower != null) {
            follower.onSynced();
        } else {
            startRole();
        }
    }

    @Override
    public void onSegmentDamaged(LocalSegment segment) {
        if (closed) {
            return;
        }
        // Only a closed segment can be repaired, and only the leader decides where a segment ends.
        if (leader != null && !segment.isClosed()) {
            log.closeSegment();
        } else if (follower != null && !segment.isClosed()) {
            stopRole();
            discardDamagedSegment(segment.getStartOffset(), getState().leaderEpoch());
            return;
        }
        if (repairer == null) {
            repairer = new SegmentRepairer(shard, this);
        }
        repairer.startRepair();
        listener.onSegmentsChanged();
    }

    ReplicaLog getLog() {
        return log;
    }

    Listener getListener() {
        return listener;
    }

    Topic getTopic() {
        return topic;
    }

    PartitionState getState() {
        return partition.state();
    }

    long getRemoteEndOffset() {
        return partition.remoteLog().endOffset();
    }

    @Nullable
    PartitionLeader getLeader() {
        return leader;
    }

    /** Returns the first damaged segment that the store cannot replace. */
    Optional<LocalSegment> findUnuploadedDamage() {
        return log.getSegments().stream()
                .filter(segment -> segment.isDamaged() && segment.getEndOffset() > getRemoteEndOffset())
                .findFirst();
    }

    LogPosition getEndPosition() {
        return new LogPosition(log.getLastEpoch(), log.getEndOffset());
    }

    /** Ends the follower's subscription for a reset, and resumes the role of that time when the reset is durable. */
    void resetLog(LogPosition position, byte[] producerSnapshot) {
        stopRole();
        rewindLog(log.reset(position, producerSnapshot), this::startRole, this::failFatally);
    }

    /** As {@link #resetLog}, for a truncation. */
    void truncateLog(LogPosition position) {
        int leaderEpoch = getState().leaderEpoch();
        stopRole();
        rewindLog(log.truncate(position), this::startRole, failure -> {
            if (failure instanceof IOException) {
                discardDamagedSegment(position.endOffset() - 1, leaderEpoch);
            } else if (failure instanceof IllegalArgumentException) {
                // The leader named an offset inside a batch. The log is unchanged.
                LOGGER.error("Keeping the log of partition={}: {}", log.getPartitionId(), failure.getMessage());
                restartRoleLater();
            } else {
                failFatally(failure);
            }
        });
    }

    /**
     * Makes a follower copy a damaged segment again that cannot be repaired, because it is open or must be cut. It may hold
     * committed records, so the controller must first stop counting on this replica.
     */
    private void discardDamagedSegment(long offset, int leaderEpoch) {
        LocalSegment segment = log.findSegment(offset);
        if (segment == null) {
            startRole();
            return;
        }
        LOGGER.warn(
                "Discarding partition={} from offset={} on, to copy a damaged segment from the leader",
                log.getPartitionId(),
                segment.getStartOffset());
        LogPosition segmentStart = new LogPosition(segment.getEpoch(), segment.getStartOffset());
        rewindLog(
                context.controller()
                        .sendRequest(new ControllerRequest.WithdrawReplica(
                                log.getPartitionId(), leaderEpoch, context.brokerId())),
                () -> {
                    if (segmentStart.endOffset() < log.getStartOffset()) {
                        startRole();
                    } else {
                        rewindLog(log.truncate(segmentStart), this::startRole, this::failFatally);
                    }
                },
                failure -> restartRoleLater());
    }

    private void failFatally(Throwable failure) {
        context.environment().fatalErrorHandler().accept(failure);
    }

    /** Ends the follower's subscription, and subscribes again after a delay. */
    void restartRoleLater() {
        stopRole();
        scheduleRetry();
    }

    /** Returns whether the disk is full although no leader throttles its producers on behalf of this replica. */
    boolean isOverfilled() {
        return context.diskPressure().getAsDouble() >= 1
                && !topic.isInternal()
                && !getState().isr().contains(context.brokerId());
    }

    private void rewindLog(CompletableFuture<?> change, Runnable nextStep, Consumer<Throwable> onFailure) {
        rewinding = true;
        context.loop()
                .handleCompletion(
                        change,
                        ignored -> {
                            rewinding = false;
                            if (!closed) {
                                listener.onSegmentsChanged();
                                nextStep.run();
                            }
                        },
                        failure -> {
                            rewinding = false;
                            if (!closed) {
                                onFailure.accept(failure);
                            }
                        });
    }

    private void startRole() {
        if (closed
                || rewinding
                || leader != null
                || follower != null
                || remoteSnapshotRead != null
                || retryTimer != null) {
            return;
        }
        PartitionState state = partition.state();
        if (state.hasWritableLeader() && state.leaderId() == context.brokerId()) {
            if (continuesRemoteChain()) {
                startLeader();
            } else {
                resumeFromRemoteChain();
            }
        } else if (!log.getSyncedPosition().equals(getEndPosition())) {
            // A subscription and a report state the durable end of the log; onSynced calls this method again.
            return;
        } else if (state.hasWritableLeader()) {
            BrokerRegistration registration =
                    Objects.requireNonNull(shard.getImage().getBroker(state.leaderId()));
            follower = new PartitionFollower(this, shard.getFollowerStream(registration, log.getPartitionId()));
            follower.startFollowing();
        } else {
            sendReport(state);
            scheduleRetry();
        }
    }

    /** Reports the log's end. The outcome is irrelevant, since the report is repeated until the epoch changes. */
    private void sendReport(PartitionState state) {
        // A withdrawn replica must not win the next election with the damaged batches that it cannot replicate.
        if (state.eligibleReplicas().contains(context.brokerId())
                || findUnuploadedDamage().isEmpty()) {
            context.controller()
                    .sendRequest(new ControllerRequest.ReportLog(
                            log.getPartitionId(),
                            state.leaderEpoch(),
                            context.brokerId(),
                            shard.getBrokerEpoch(),
                            getEndPosition()));
        }
    }

    private void scheduleRetry() {
        retryTimer = context.loop().schedule(RETRY_INTERVAL, () -> {
            retryTimer = null;
            startRole();
        });
    }

    private boolean continuesRemoteChain() {
        LogPosition remoteEnd = partition.remoteLog().getEndPosition();
        return log.getLastEpoch() >= Math.max(partition.state().resetEpoch(), remoteEnd.epoch())
                && log.getEndOffset() >= remoteEnd.endOffset();
    }

    private void resumeFromRemoteChain() {
        int leaderEpoch = partition.state().leaderEpoch();
        CompletableFuture<byte[]> read = listener.readRemoteProducerSnapshot();
        remoteSnapshotRead = read;
        context.loop()
                .handleCompletion(
                        read,
                        snapshot -> {
                            if (closed || partition.state().leaderEpoch() != leaderEpoch) {
                                return;
                            }
                            remoteSnapshotRead = null;
                            LogPosition position = partition.remoteLog().getEndPosition();
                            LOGGER.info(
                                    "Resuming partition={} from the remote tier at {} (leaderEpoch={})",
                                    log.getPartitionId(),
                                    position,
                                    leaderEpoch);
                            rewindLog(
                                    log.reset(position, snapshot),
                                    () -> {
                                        if (partition.state().leaderEpoch() == leaderEpoch) {
                                            startLeader();
                                        } else {
                                            startRole();
                                        }
                                    },
                                    this::failFatally);
                        },
                        failure -> {
                            if (!closed && partition.state().leaderEpoch() == leaderEpoch) {
                                LOGGER.warn(
                                        "Cannot read the producer state of partition={}: {}",
                                        log.getPartitionId(),
                                        failure.toString());
                                restartRoleLater();
                            }
                        });
    }

    private void startLeader() {
        PartitionLeader newLeader = new PartitionLeader(shard, this);
        leader = newLeader;
        newLeader.startEpoch();
        listener.onLeadershipStarted(newLeader);
        shard.attachSubscriptions(newLeader);
    }

    private void stopRole() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
        if (remoteSnapshotRead != null) {
            remoteSnapshotRead.cancel(false);
            remoteSnapshotRead = null;
        }
        if (follower != null) {
            follower.stopFollowing();
            follower = null;
        }
        if (leader != null) {
            leader.stopLeading();
            leader = null;
            listener.onLeadershipEnded();
        }
    }
}
