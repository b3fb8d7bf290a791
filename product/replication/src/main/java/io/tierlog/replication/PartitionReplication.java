package io.tierlog.replication;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.copies.LogComparison;
import io.tierlog.replication.copies.UnassignedLogs;
import io.tierlog.replication.follower.PartitionFollower;
import io.tierlog.replication.follower.ShardFollowers;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.replication.leader.ShardLeaders;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.replication.repair.PeerReads;
import io.tierlog.replication.repair.SegmentRepairer;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.producer.ProducerCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica in the role that the metadata gives it: leader, follower, or, while there is no writable leader, a source
 * of log reports. Owned by the shard's event loop.
 */
public final class PartitionReplication implements LocalLog.Listener, PartitionFollower.Owner {
    /** Receives the events of one replica. */
    public interface Listener {
        /** Reports that the epoch marker of a new epoch is appended and writes may begin. */
        void onLeadershipStarted(PartitionLeader leader);

        void onLeadershipEnded();

        /** Reports that this read-only leader must upload its closed segments up to the high watermark, for a recovery. */
        void onRecoveryUploadStarted(int leaderEpoch);

        void onRecoveryUploadEnded();

        /** Reports a higher high watermark, or that the leader's epoch marker is committed. */
        void onCommitted();

        /** Reports a completed sync of the leader's log. */
        void onLeaderSynced();

        /** Requires the open segment to be closed at once, because only a closed one can be repaired or uploaded. */
        void onSegmentCloseRequired();

        /** Reports that a segment was closed or found damaged. */
        void onSegmentsChanged();

        /** Returns the producer state at the remote end offset, for a leader that starts there. */
        CompletableFuture<byte[]> readRemoteProducerSnapshot();

        /** Appends the records of tail objects below {@code endOffset}, until the result is cancelled, and returns the log's end offset. */
        CompletableFuture<Long> replayTail(MetadataImage image, long endOffset, Runnable diskFullListener);
    }

    private static final Logger LOG = LoggerFactory.getLogger(PartitionReplication.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final ControllerClient controller;
    private final DiskBudget diskBudget;
    private final ShardLeaders leaders;
    private final ShardFollowers followers;
    private final PeerReads peerReads;
    private final RangeReader rangeReader;
    private final RetainedCopies retainedCopies;
    private final UnassignedLogs unassignedLogs;
    private final Runnable closeListener;
    private final LocalLog log;
    private final Listener listener;
    private Topic topic;
    private Partition partition;
    private Role role = new Role.Idle();
    private @Nullable SegmentRepairer repairer;
    private CompletableFuture<?> lastLogChange = CompletableFuture.completedFuture(null);
    private boolean uploadingForRecovery;
    private boolean hasRecoveryUploader;

    /** A leader has set {@link PartitionState#fullyUploaded} while this replica ran, so the full stop is still in progress. */
    private boolean fullStopPending;

    /** The leader epoch in which the log's irreplaceable segments were last retained. */
    private int retainedCopyEpoch = LogPosition.NO_EPOCH;

    PartitionReplication(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            ControllerClient controller,
            DiskBudget diskBudget,
            ShardLeaders leaders,
            ShardFollowers followers,
            PeerReads peerReads,
            RangeReader rangeReader,
            RetainedCopies retainedCopies,
            UnassignedLogs unassignedLogs,
            Runnable closeListener,
            LocalLog log,
            Topic topic,
            Partition partition,
            Listener listener) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.controller = controller;
        this.diskBudget = diskBudget;
        this.leaders = leaders;
        this.followers = followers;
        this.peerReads = peerReads;
        this.rangeReader = rangeReader;
        this.retainedCopies = retainedCopies;
        this.unassignedLogs = unassignedLogs;
        this.closeListener = closeListener;
        this.log = log;
        this.topic = topic;
        this.partition = partition;
        this.listener = listener;
    }

    /** Applies the current metadata, whenever the topic's settings or the partition have changed. */
    public void updateMetadata(Topic newTopic, Partition newPartition) {
        boolean epochChanged =
                newPartition.state().leaderEpoch() != partition.state().leaderEpoch();
        fullStopPending = newPartition.state().fullyUploaded()
                && (fullStopPending
                        || (getState().hasWritableLeader() && !getState().fullyUploaded()));
        topic = newTopic;
        partition = newPartition;
        if (epochChanged) {
            stopRecoveryUpload();
            stopRole();
        }
        if (role instanceof Role.Leader(PartitionLeader leader)) {
            leader.updateMetadata(topic, partition);
        }
        resubscribeAfterRepair();
        startRole();
    }

    /** Returns whether this replica follows the current leader and is known to hold a prefix of its log. */
    public boolean isFollowing() {
        return role instanceof Role.Follower(PartitionFollower follower) && follower.isAccepted();
    }

    /** Returns whether this replica follows its leader, or leads and receives frames from every follower that commits wait for. */
    public boolean reachesIsr() {
        return role instanceof Role.Leader(PartitionLeader leader) ? leader.reachesIsr() : isFollowing();
    }

    /** Stops replication, before {@link #discardLog}. */
    public void close() {
        stopRecoveryUpload();
        replaceRole(new Role.Closed());
        if (repairer != null) {
            repairer.stopRepair();
        }
        closeListener.run();
    }

    /** Deletes the log as soon as it cannot be the last copy of a record. */
    public void discardLog() {
        unassignedLogs.addRemovedLog(log, lastLogChange);
    }

    /** Delays the first role until an earlier replica's truncation, reset or copy of this log has ended, and its files are checked. */
    void takeOverLog() {
        CompletableFuture<?> operation = unassignedLogs.releaseLog(log.getPartitionId());
        if (!operation.isDone()) {
            awaitLogChange(operation, this::startRole, _ -> startRole());
        } else if (log.getEndOffset()
                > Math.max(log.getStartOffset(), partition.remoteLog().endOffset())) {
            awaitLogChange(
                    rangeReader.checkSegmentEnds(log, partition.remoteLog().endOffset()),
                    this::startRole,
                    _ -> startRole());
        }
    }

    private boolean needsRepair() {
        return SegmentRepairer.findUnuploadedDamage(log, partition).isPresent();
    }

    private void resubscribeAfterRepair() {
        if (role instanceof Role.Follower(PartitionFollower follower) && follower.needsRepair() && !needsRepair()) {
            stopRole();
            startRole();
        }
    }

    /** Nobody can copy or upload past the damage, so the last ISR member gives way to another eligible replica, or to a recovery. */
    private void withdrawUnrepairableLeader() {
        PartitionState state = getState();
        if (role instanceof Role.Leader && state.isr().size() == 1) {
            LOG.error(
                    "Giving up the leadership of partition={}: no replica can repair its damaged segment",
                    log.getPartitionId());
            controller.sendRequest(new ControllerRequest.WithdrawReplica(
                    log.getPartitionId(), state.leaderEpoch(), cluster.getBrokerId()));
        }
    }

    @Override
    public void onSynced() {
        if (role instanceof Role.Leader(PartitionLeader leader)) {
            leader.onSynced();
            listener.onLeaderSynced();
        } else if (role instanceof Role.Follower(PartitionFollower follower)) {
            follower.onSynced();
        } else {
            startRole();
        }
    }

    @Override
    public void onBlockEncoded(SharedBlock block) {
        if (role instanceof Role.Leader(PartitionLeader leader)) {
            leader.offerBlock(block);
        }
    }

    @Override
    public void onSegmentDamaged(LocalSegment segment) {
        if (role instanceof Role.Closed) {
            return;
        }
        // Only a closed segment can be repaired, and only the leader decides where a segment ends.
        if (role instanceof Role.Leader && !segment.isClosed()) {
            listener.onSegmentCloseRequired();
        }
        if (repairer == null) {
            repairer = new SegmentRepairer(
                    environment,
                    loop,
                    cluster,
                    log,
                    diskBudget,
                    () -> partition,
                    rangeReader,
                    () -> {
                        listener.onSegmentsChanged();
                        resubscribeAfterRepair();
                    },
                    this::withdrawUnrepairableLeader,
                    this::replaceOpenSegment);
        }
        repairer.startRepair();
        listener.onSegmentsChanged();
    }

    LocalLog getLog() {
        return log;
    }

    @Override
    public void onCommitted() {
        listener.onCommitted();
    }

    @Override
    public void onSegmentsChanged() {
        listener.onSegmentsChanged();
    }

    private PartitionState getState() {
        return partition.state();
    }

    @Nullable
    PartitionLeader getLeader() {
        return role instanceof Role.Leader(PartitionLeader leader) ? leader : null;
    }

    private LogPosition getEndPosition() {
        return new LogPosition(log.getLastEpoch(), log.getEndOffset());
    }

    /** Ends the follower's subscription for a reset, and resumes the role of that time when the reset is durable. */
    @Override
    public void resetLog(LogPosition position, byte[] producerSnapshot) {
        stopRole();
        if (retainIrreplaceableSegments()) {
            awaitLogChange(log.reset(position, producerSnapshot), this::startRole, this::failFatally);
        }
    }

    /** As {@link #resetLog}, for a truncation. */
    @Override
    public void truncateLog(LogPosition position) {
        int leaderEpoch = getState().leaderEpoch();
        stopRole();
        awaitLogChange(log.truncate(position), this::startRole, failure -> {
            if (failure instanceof IOException) {
                replaceTruncatedSegment(position.endOffset(), leaderEpoch);
            } else if (failure instanceof IllegalArgumentException) {
                // The leader named an offset inside a batch. The log is unchanged.
                LOG.error("Keeping the log of partition={}: {}", log.getPartitionId(), failure.getMessage());
                restartRoleLater();
            } else {
                failFatally(failure);
            }
        });
    }

    /** The replica follows, and serves its intact batches to repairs, until the leader has an intact copy. */
    private CompletableFuture<?> replaceOpenSegment(LocalSegment segment) {
        if (!isFollowing()) {
            return CompletableFuture.allOf();
        }
        Role followerRole = role;
        return verifyLeaderCopy(segment, segment.getEndOffset()).thenRun(() -> {
            if (role.equals(followerRole) && !segment.isClosed()) {
                stopRole();
                discardDamagedSegment(segment.getStartOffset(), getState().leaderEpoch());
            }
        });
    }

    /** Replaces the segment whose damage prevents its truncation at {@code endOffset}, once the leader has an intact copy. */
    private void replaceTruncatedSegment(long endOffset, int leaderEpoch) {
        LocalSegment segment = log.findSegment(endOffset - 1);
        if (segment == null) {
            startRole();
        } else {
            awaitLogChange(
                    verifyLeaderCopy(segment, endOffset),
                    () -> discardDamagedSegment(endOffset - 1, leaderEpoch),
                    _ -> restartRoleLater());
        }
    }

    private CompletableFuture<Void> verifyLeaderCopy(LocalSegment segment, long endOffset) {
        long startOffset =
                Math.max(segment.getStartOffset(), partition.remoteLog().endOffset());
        return peerReads.verifyCopy(
                getState().leaderId(),
                log.getPartitionId(),
                segment.getEpoch(),
                new OffsetRange(startOffset, endOffset));
    }

    /**
     * Makes a follower copy a damaged segment again that cannot be repaired, because it is open or must be truncated. It may hold
     * committed records, so the replica must first leave the ISR and the eligible replicas.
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
                controller.sendRequest(new ControllerRequest.WithdrawReplica(
                        log.getPartitionId(), leaderEpoch, cluster.getBrokerId())),
                () -> {
                    if (segmentStart.endOffset() < log.getStartOffset()) {
                        startRole();
                    } else {
                        awaitLogChange(log.truncate(segmentStart), this::startRole, this::failFatally);
                    }
                },
                failure -> {
                    LOG.warn(
                            "Cannot withdraw the damaged replica of partition={}; retrying: {}",
                            log.getPartitionId(),
                            failure.toString());
                    restartRoleLater();
                });
    }

    private void failFatally(Throwable failure) {
        environment.fatalErrorHandler().accept(failure);
    }

    /** Ends the follower's subscription, and subscribes again after a delay. */
    @Override
    public void restartRoleLater() {
        stopRole();
        if (role instanceof Role.Idle) {
            scheduleRetry();
        }
    }

    @Override
    public boolean checkSpace(int sizeBytes) {
        // No leader throttles its producers for a replica outside the ISR.
        boolean backlogAtLimit = diskBudget.getPressure() >= 1
                && topic.getPolicy().throttlesWrites()
                && !getState().isr().contains(cluster.getBrokerId());
        return !backlogAtLimit && diskBudget.checkSpace(sizeBytes);
    }

    private void awaitLogChange(CompletableFuture<?> change, Runnable nextStep, Consumer<Throwable> onFailure) {
        role = new Role.ChangingLog();
        lastLogChange = change;
        loop.handleCompletion(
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
        if (state.hasWritableLeader() && state.leaderId() == cluster.getBrokerId()) {
            if (continuesRemoteChain()) {
                startLeader();
            } else if (retainIrreplaceableSegments()) {
                resumeFromRemoteChain();
            }
        } else if (!log.getSyncedPosition().equals(getEndPosition())) {
            // A subscription and a report state the durable end of the log; onSynced calls this method again.
            return;
        } else if (state.hasWritableLeader()
                && !cluster.getStoredAssignments().containsReplica(log.getPartitionId(), cluster.getBrokerId())) {
            cluster.getStoredAssignments().runAfterWrite(log.getPartitionId(), this::startRole);
        } else if (state.hasWritableLeader()) {
            PartitionFollower follower = followers.createFollower(log, state, this);
            role = new Role.Follower(follower);
            follower.startFollowing(needsRepair());
        } else if (prepareRecoveryUpload(state)) {
            sendReport();
            scheduleRetry();
        }
    }

    /** The outcome is irrelevant, since the report is repeated until a writable leader is elected. */
    private void sendReport() {
        controller.sendRequest(compareLog().createReport(cluster.getBrokerId(), cluster.getBrokerEpoch()));
    }

    private LogComparison compareLog() {
        return new LogComparison(log, partition, cluster.getImage().getCommittedLog(log.getPartitionId()));
    }

    /** Returns whether the log may be reset or truncated. Otherwise it copies segments first, and then starts the role again. */
    private boolean retainIrreplaceableSegments() {
        return retainIrreplaceableSegments(Long.MAX_VALUE);
    }

    /** Also copies the segments above {@code replayStartOffset}, because the tail objects that replace them may be unreadable. */
    private boolean retainIrreplaceableSegments(long replayStartOffset) {
        int leaderEpoch = getState().leaderEpoch();
        if (retainedCopyEpoch == leaderEpoch) {
            return true;
        }
        CompletableFuture<?> copy =
                retainedCopies.retainSegments(log, compareLog().listIrreplaceableSegments(replayStartOffset));
        if (copy.state() == Future.State.SUCCESS) {
            return true;
        }
        awaitLogChange(
                copy,
                () -> {
                    retainedCopyEpoch = leaderEpoch;
                    startRole();
                },
                failure -> {
                    LOG.warn(
                            "Cannot retain the segments of partition={}; retrying: {}",
                            log.getPartitionId(),
                            failure.toString());
                    restartRoleLater();
                });
        return false;
    }

    /**
     * Starts to upload the log if a recovery has chosen it. Returns false if tail objects must be replayed, or a suffix that the recovery skips
     * must be retained and truncated first; the role then starts again.
     */
    private boolean prepareRecoveryUpload(PartitionState state) {
        TailRecovery recovery = state.recovery();
        if (recovery == null
                || recovery.findBlockingRange() != null
                || uploadingForRecovery
                || !state.isUploadingForRecovery(cluster.getBrokerId())) {
            return true;
        }
        long endOffset = recovery.gap().startOffset();
        LogPosition replayStart =
                compareLog().findReplayStart(cluster.getImage().tail(), endOffset);
        if (replayStart != null) {
            prepareReplay(replayStart, endOffset);
            return false;
        }
        LocalSegment lastSegment = log.findSegment(endOffset - 1);
        if (lastSegment != null && lastSegment.getEndOffset() > endOffset) {
            if (!retainIrreplaceableSegments()) {
                return false;
            }
            truncateForRecovery(new LogPosition(lastSegment.getEpoch(), endOffset));
            return false;
        }
        listener.onSegmentCloseRequired();
        log.advanceHighWatermark(endOffset);
        uploadingForRecovery = true;
        requestRecoveryUploads();
        return true;
    }

    /** A replay calls it only when the disk is full, because disk pressure closes segments where no other replica does. */
    private void requestRecoveryUploads() {
        if (hasRecoveryUploader) {
            listener.onSegmentsChanged();
        } else {
            hasRecoveryUploader = true;
            listener.onRecoveryUploadStarted(getState().leaderEpoch());
        }
    }

    /** Truncates or resets the log to {@code start} and starts the role again, or replays the tail if the log ends there. */
    private void prepareReplay(LogPosition start, long endOffset) {
        if (getEndPosition().equals(start)) {
            replayTail(endOffset);
            return;
        }
        if (!retainIrreplaceableSegments(start.endOffset())) {
            return;
        }
        if (start.equals(partition.remoteLog().getEndPosition())) {
            resumeFromRemoteChain();
        } else {
            truncateForRecovery(start);
        }
    }

    private void truncateForRecovery(LogPosition position) {
        awaitLogChange(log.truncate(position), this::startRole, failure -> {
            LOG.warn(
                    "Cannot truncate partition={} at offset={} for its recovery: {}",
                    log.getPartitionId(),
                    position.endOffset(),
                    failure.toString());
            sendReport();
            restartRoleLater();
        });
    }

    private void replayTail(long endOffset) {
        LOG.info(
                "Replaying the offsets [{}, {}) of partition={} from tail objects",
                log.getEndOffset(),
                endOffset,
                log.getPartitionId());
        Role.ReplayingTail replaying = new Role.ReplayingTail(
                listener.replayTail(cluster.getImage(), endOffset, this::requestRecoveryUploads));
        role = replaying;
        loop.handleCompletion(
                replaying.replay(),
                reachedOffset -> {
                    if (!role.equals(replaying)) {
                        return;
                    }
                    role = new Role.Idle();
                    if (reachedOffset < endOffset) {
                        LOG.error(
                                "No readable tail object has offset={} of partition={}",
                                reachedOffset,
                                log.getPartitionId());
                        controller.sendRequest(new ControllerRequest.ShortenRecovery(
                                log.getPartitionId(), getState().leaderEpoch(), reachedOffset));
                        scheduleRetry();
                    } else {
                        startRole();
                    }
                },
                failure -> {
                    if (role.equals(replaying)) {
                        failFatally(failure);
                    }
                });
    }

    private void stopRecoveryUpload() {
        uploadingForRecovery = false;
        if (hasRecoveryUploader) {
            hasRecoveryUploader = false;
            listener.onRecoveryUploadEnded();
        }
    }

    private void scheduleRetry() {
        role = new Role.AwaitingRetry(loop.schedule(RETRY_INTERVAL, () -> {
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
        loop.handleCompletion(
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
                position.endOffset() == partition.remoteLog().findLostEndOffset()
                        ? resetAboveGap(position, producerSnapshot)
                        : log.reset(position, producerSnapshot),
                () -> {
                    if (getState().leaderEpoch() == leaderEpoch && getState().hasWritableLeader()) {
                        startLeader();
                    } else {
                        startRole();
                    }
                },
                this::failFatally);
    }

    private CompletableFuture<Void> resetAboveGap(LogPosition position, byte[] producerSnapshot) {
        try {
            return log.reset(position, ProducerCodec.removePlaceholders(producerSnapshot));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void startLeader() {
        PartitionLeader newLeader = leaders.createLeader(log, topic, partition, listener::onCommitted);
        role = new Role.Leader(newLeader);
        newLeader.startEpoch();
        if (fullStopPending) {
            newLeader.recordFullyUploaded();
        }
        listener.onLeadershipStarted(newLeader);
        leaders.attachSubscriptions(newLeader);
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
            case Role.ReplayingTail replaying -> replaying.replay().cancel(false);
            case Role.AwaitingRetry(Timer timer) -> timer.cancel();
            case Role.Idle _, Role.ChangingLog _, Role.Closed _ -> {}
        }
        role = nextRole;
        if (previousRole instanceof Role.Leader) {
            listener.onLeadershipEnded();
        }
    }
}
