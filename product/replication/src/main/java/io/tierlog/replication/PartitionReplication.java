package io.tierlog.replication;

import io.tierlog.common.LogPosition;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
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
public final class PartitionReplication implements LocalLog.Listener {
    /** Receives the events of one replica. */
    public interface Listener {
        /** Reports that the epoch marker of a new epoch is appended and writes may begin. */
        void onLeadershipStarted(PartitionLeader leader);

        void onLeadershipEnded();

        /** Reports a higher high watermark, or that the leader's epoch marker is committed. */
        void onCommitted();

        /** Reports a completed sync of the leader's log. */
        void onLeaderSynced();

        /** Reports that a segment was closed or found damaged. */
        void onSegmentsChanged();

        /** Returns the producer state at the remote end offset, for a leader that starts there. */
        CompletableFuture<byte[]> readRemoteProducerSnapshot();
    }

    private static final Logger LOG = LoggerFactory.getLogger(PartitionReplication.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    private final ShardReplication shard;
    private final ReplicationContext context;
    private final LocalLog log;
    private final Listener listener;
    private Topic topic;
    private Partition partition;
    private Role role = new Role.Idle();
    private @Nullable SegmentRepairer repairer;

    PartitionReplication(ShardReplication shard, LocalLog log, Topic topic, Partition partition, Listener listener) {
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
        if (role instanceof Role.Leader(PartitionLeader leader)) {
            leader.onMetadataChanged();
        }
        startRole();
    }

    /** Returns whether this replica follows the current leader and is known to hold a prefix of its log. */
    public boolean isFollowing() {
        return role instanceof Role.Follower(PartitionFollower follower) && follower.isAccepted();
    }

    /** Stops replication, before the log is deleted. */
    public void close() {
        replaceRole(new Role.Closed());
        if (repairer != null) {
            repairer.stopRepair();
        }
        shard.removeLog(log.getPartitionId());
    }

    @Override
    public void onSynced() {
        if (role instanceof Role.Leader(PartitionLeader leader)) {
            leader.advanceHighWatermark();
            listener.onLeaderSynced();
        } else if (role instanceof Role.Follower(PartitionFollower follower)) {
            follower.onSynced();
        } else {
            startRole();
        }
    }

    @Override
    public void onSegmentDamaged(LocalSegment segment) {
        if (role instanceof Role.Closed) {
            return;
        }
        // Only a closed segment can be repaired, and only the leader decides where a segment ends.
        if (role instanceof Role.Leader && !segment.isClosed()) {
            log.closeSegment();
        } else if (role instanceof Role.Follower && !segment.isClosed()) {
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

    LocalLog getLog() {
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
        return role instanceof Role.Leader(PartitionLeader leader) ? leader : null;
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
        awaitLogChange(log.reset(position, producerSnapshot), this::startRole, this::failFatally);
    }

    /** As {@link #resetLog}, for a truncation. */
    void truncateLog(LogPosition position) {
        int leaderEpoch = getState().leaderEpoch();
        stopRole();
        awaitLogChange(log.truncate(position), this::startRole, failure -> {
            if (failure instanceof IOException) {
                discardDamagedSegment(position.endOffset() - 1, leaderEpoch);
            } else if (failure instanceof IllegalArgumentException) {
                // The leader named an offset inside a batch. The log is unchanged.
                LOG.error("Keeping the log of partition={}: {}", log.getPartitionId(), failure.getMessage());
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
        LOG.warn(
                "Discarding partition={} from offset={} on, to copy a damaged segment from the leader",
                log.getPartitionId(),
                segment.getStartOffset());
        LogPosition segmentStart = new LogPosition(segment.getEpoch(), segment.getStartOffset());
        awaitLogChange(
                context.controller()
                        .sendRequest(new ControllerRequest.WithdrawReplica(
                                log.getPartitionId(), leaderEpoch, context.brokerId())),
                () -> {
                    if (segmentStart.endOffset() < log.getStartOffset()) {
                        startRole();
                    } else {
                        awaitLogChange(log.truncate(segmentStart), this::startRole, this::failFatally);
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
        if (role instanceof Role.Idle) {
            scheduleRetry();
        }
    }

    /** Returns whether the disk is full although no leader throttles its producers on behalf of this replica. */
    boolean isDiskFullOutsideIsr() {
        return context.diskPressure().getAsDouble() >= 1
                && !topic.isInternal()
                && !getState().isr().contains(context.brokerId());
    }

    private void awaitLogChange(CompletableFuture<?> change, Runnable nextStep, Consumer<Throwable> onFailure) {
        role = new Role.ChangingLog();
        context.loop()
                .handleCompletion(
                        change,
                        ignored -> {
                            if (role instanceof Role.ChangingLog) {
                                role = new Role.Idle();
                                listener.onSegmentsChanged();
                                nextStep.run();
                            }
                        },
                        failure -> {
                            if (role instanceof Role.ChangingLog) {
                                role = new Role.Idle();
                                onFailure.accept(failure);
                            }
                        });
    }

    private void startRole() {
        if (!(role instanceof Role.Idle)) {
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
            PartitionFollower follower =
                    new PartitionFollower(this, shard.getFollowerStream(registration, log.getPartitionId()));
            role = new Role.Follower(follower);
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
        role = new Role.AwaitingRetry(context.loop().schedule(RETRY_INTERVAL, () -> {
            role = new Role.Idle();
            startRole();
        }));
    }

    private boolean continuesRemoteChain() {
        LogPosition remoteEnd = partition.remoteLog().getEndPosition();
        return log.getLastEpoch() >= Math.max(partition.state().resetEpoch(), remoteEnd.epoch())
                && log.getEndOffset() >= remoteEnd.endOffset();
    }

    private void resumeFromRemoteChain() {
        Role.ReadingSnapshot reading =
                new Role.ReadingSnapshot(partition.state().leaderEpoch(), listener.readRemoteProducerSnapshot());
        role = reading;
        context.loop()
                .handleCompletion(
                        reading.read(),
                        snapshot -> {
                            if (role.equals(reading)) {
                                role = new Role.Idle();
                                resetToRemoteEnd(reading.leaderEpoch(), snapshot);
                            }
                        },
                        failure -> {
                            if (role.equals(reading)) {
                                LOG.warn(
                                        "Cannot read the producer state of partition={}: {}",
                                        log.getPartitionId(),
                                        failure.toString());
                                restartRoleLater();
                            }
                        });
    }

    private void resetToRemoteEnd(int leaderEpoch, byte[] producerSnapshot) {
        LogPosition position = partition.remoteLog().getEndPosition();
        LOG.info(
                "Resuming partition={} from the remote tier at {} (leaderEpoch={})",
                log.getPartitionId(),
                position,
                leaderEpoch);
        awaitLogChange(
                log.reset(position, producerSnapshot),
                () -> {
                    if (partition.state().leaderEpoch() == leaderEpoch) {
                        startLeader();
                    } else {
                        startRole();
                    }
                },
                this::failFatally);
    }

    private void startLeader() {
        PartitionLeader newLeader = new PartitionLeader(shard, this);
        role = new Role.Leader(newLeader);
        newLeader.startEpoch();
        listener.onLeadershipStarted(newLeader);
        shard.attachSubscriptions(newLeader);
    }

    /** Ends the current role. A change of the log cannot be interrupted, and starts the next role when it completes. */
    private void stopRole() {
        if (!(role instanceof Role.ChangingLog || role instanceof Role.Closed)) {
            replaceRole(new Role.Idle());
        }
    }

    private void replaceRole(Role nextRole) {
        Role previousRole = role;
        switch (previousRole) {
            case Role.Leader(PartitionLeader leader) -> leader.stopLeading();
            case Role.Follower(PartitionFollower follower) -> follower.stopFollowing();
            case Role.ReadingSnapshot reading -> reading.read().cancel(false);
            case Role.AwaitingRetry(Timer timer) -> timer.cancel();
            case Role.Idle _, Role.ChangingLog _, Role.Closed _ -> {}
        }
        role = nextRole;
        if (previousRole instanceof Role.Leader) {
            listener.onLeadershipEnded();
        }
    }
}
