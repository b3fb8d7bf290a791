package io.tierlog.replication;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.copies.LogComparison;
import io.tierlog.replication.follower.PartitionFollower;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.replication.repair.PeerReads;
import io.tierlog.replication.repair.SegmentRepairer;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.storage.producer.ProducerCodec;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs, truncates and rebuilds the log of one replica: from other replicas, from the remote tier and from tail objects. It first
 * retains the segments that may be the last copy of a record. Its steps are the roles {@link Role.ChangingLog}, {@link
 * Role.ReadingSnapshot} and {@link Role.ReplayingTail}; each ends by starting the replica's role again. Owned by the shard's event loop.
 */
final class ReplicaRecovery {
    /** The state of the uploads for a recovery in the current leader epoch. */
    private enum UploadState {
        INACTIVE,

        /** A replay of tail objects has filled the disk, so closed segments upload before it ends. */
        DURING_REPLAY,

        /** The log has everything that the recovery keeps, and uploads it. */
        LOG_COMPLETE
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final ControllerClient controller;
    private final DiskBudget diskBudget;
    private final PeerReads peerReads;
    private final RangeReader rangeReader;
    private final RetainedCopies retainedCopies;
    private final LocalLog log;
    private final PartitionReplication replica;
    private final RoleTransitions roles;
    private final PartitionReplication.Listener listener;
    private @Nullable SegmentRepairer repairer;
    private UploadState uploadState = UploadState.INACTIVE;

    /** The log was cut to what the tail objects confirm. Their epochs cannot confirm a replay that has stopped before their end. */
    private boolean hasStartedReplay;

    /** The leader epoch in which the log's irreplaceable segments were last retained. */
    private int retainedCopyEpoch = LogPosition.NO_EPOCH;

    ReplicaRecovery(
            ShardContext shard,
            LocalLog log,
            PartitionReplication replica,
            RoleTransitions roles,
            PartitionReplication.Listener listener) {
        this.environment = shard.environment();
        this.loop = shard.loop();
        this.cluster = shard.cluster();
        this.controller = shard.controller();
        this.diskBudget = shard.diskBudget();
        this.peerReads = shard.peerReads();
        this.rangeReader = shard.rangeReader();
        this.retainedCopies = shard.retainedCopies();
        this.log = log;
        this.replica = replica;
        this.roles = roles;
        this.listener = listener;
    }

    void stopRepair() {
        if (repairer != null) {
            repairer.stopRepair();
        }
    }

    boolean needsRepair() {
        return SegmentRepairer.findUnuploadedDamage(log, replica.getPartition()).isPresent();
    }

    void resubscribeAfterRepair() {
        if (roles.getRole() instanceof Role.Follower(PartitionFollower follower)
                && follower.needsRepair()
                && !needsRepair()) {
            roles.stopRole();
            replica.startRole();
        }
    }

    void onSegmentDamaged(LocalSegment segment) {
        if (roles.getRole() instanceof Role.Closed) {
            return;
        }
        // Only a closed segment can be repaired, and only the leader decides where a segment ends.
        if (roles.getRole() instanceof Role.Leader && !segment.isClosed()) {
            listener.onSegmentCloseRequired();
        }
        if (repairer == null) {
            repairer = new SegmentRepairer(
                    environment,
                    loop,
                    cluster,
                    log,
                    diskBudget,
                    replica::getPartition,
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

    /** Withdraws the only ISR member: its damaged segment blocks replication and uploads. */
    private void withdrawUnrepairableLeader() {
        PartitionState state = getState();
        if (roles.getRole() instanceof Role.Leader && state.isr().size() == 1) {
            LOG.error(
                    "Giving up the leadership of partition={}: no replica can repair its damaged segment",
                    log.getPartitionId());
            controller.sendRequest(new ControllerRequest.WithdrawReplica(
                    log.getPartitionId(), state.leaderEpoch(), cluster.getBrokerId()));
        }
    }

    /** Ends the follower's subscription for a reset, and resumes the role of that time when the reset is durable. */
    void resetLog(LogPosition position, byte[] producerSnapshot) {
        roles.stopRole();
        if (retainIrreplaceableSegments()) {
            roles.awaitLogChange(log.reset(position, producerSnapshot), replica::startRole, this::failFatally);
        }
    }

    /** As {@link #resetLog}, for a truncation. */
    void truncateLog(LogPosition position) {
        int leaderEpoch = getState().leaderEpoch();
        roles.stopRole();
        if (position.endOffset() < log.getHighWatermark()) {
            replaceCommittedRecords(position.endOffset(), leaderEpoch);
            return;
        }
        roles.awaitLogChange(log.truncate(position), replica::startRole, failure -> {
            if (failure instanceof IOException) {
                replaceTruncatedSegment(position.endOffset(), leaderEpoch);
            } else if (failure instanceof IllegalArgumentException) {
                // The leader named an offset inside a batch. The log is unchanged.
                LOG.error("Keeping the log of partition={}: {}", log.getPartitionId(), failure.getMessage());
                roles.restartRoleLater();
            } else {
                failFatally(failure);
            }
        });
    }

    /**
     * Handles a leader that lacks the committed records from {@code offset} on, because it was elected among old disks. With
     * {@code remote.ack.enable} it has every record of the bucket, so none of them was acknowledged with {@code acks=all}. A skip
     * target above {@code offset} shows such an election also after the setting is switched off.
     */
    private void replaceCommittedRecords(long offset, int leaderEpoch) {
        if (!replica.getTopic().readsAheadOfBucket() && offset >= getState().getSkipTarget()) {
            LOG.error(
                    "Keeping the log of partition={}: the leader (leaderEpoch={}) lacks the committed offsets [{}, {})",
                    log.getPartitionId(),
                    leaderEpoch,
                    offset,
                    log.getHighWatermark());
            roles.restartRoleLater();
        } else if (retainIrreplaceableSegments(offset)) {
            discardSegments(offset, leaderEpoch);
        }
    }

    /** The replica follows, and serves its intact batches to repairs, until the leader has an intact copy. */
    private CompletableFuture<?> replaceOpenSegment(LocalSegment segment) {
        if (!replica.isFollowing()) {
            return CompletableFuture.allOf();
        }
        Role followerRole = roles.getRole();
        return verifyLeaderCopy(segment, segment.getEndOffset()).thenRun(() -> {
            if (roles.getRole().equals(followerRole) && !segment.isClosed()) {
                roles.stopRole();
                discardSegments(segment.getStartOffset(), getState().leaderEpoch());
            }
        });
    }

    /** Replaces the segment whose damage prevents its truncation at {@code endOffset}, once the leader has an intact copy. */
    private void replaceTruncatedSegment(long endOffset, int leaderEpoch) {
        LocalSegment segment = log.findSegment(endOffset - 1);
        if (segment == null) {
            replica.startRole();
        } else {
            roles.awaitLogChange(
                    verifyLeaderCopy(segment, endOffset),
                    () -> discardSegments(endOffset - 1, leaderEpoch),
                    _ -> roles.restartRoleLater());
        }
    }

    private CompletableFuture<Void> verifyLeaderCopy(LocalSegment segment, long endOffset) {
        long startOffset = Math.max(
                segment.getStartOffset(), replica.getPartition().remoteLog().endOffset());
        return peerReads.verifyCopy(
                getState().leaderId(),
                log.getPartitionId(),
                segment.getEpoch(),
                new OffsetRange(startOffset, endOffset));
    }

    /**
     * Makes a follower copy the segment with {@code offset} and all later ones again. They may hold committed records, so the replica
     * must first leave the ISR and the eligible replicas.
     */
    private void discardSegments(long offset, int leaderEpoch) {
        LocalSegment segment = log.findSegment(offset);
        if (segment == null) {
            replica.startRole();
            return;
        }
        LOG.warn(
                "Discarding partition={} from offset={} on, to copy it from the leader again",
                log.getPartitionId(),
                segment.getStartOffset());
        LogPosition segmentStart = new LogPosition(segment.getEpoch(), segment.getStartOffset());
        roles.awaitLogChange(
                controller.sendRequest(new ControllerRequest.WithdrawReplica(
                        log.getPartitionId(), leaderEpoch, cluster.getBrokerId())),
                () -> {
                    if (segmentStart.endOffset() < log.getStartOffset()) {
                        replica.startRole();
                    } else {
                        roles.awaitLogChange(log.truncate(segmentStart), replica::startRole, this::failFatally);
                    }
                },
                failure -> {
                    LOG.warn(
                            "Cannot withdraw the replica of partition={}; retrying: {}",
                            log.getPartitionId(),
                            failure.toString());
                    roles.restartRoleLater();
                });
    }

    /** The outcome is irrelevant, since the report is offered again until a writable leader is elected. The client omits repetitions. */
    void sendReport() {
        controller.sendRequest(compareLog().createReport(cluster.getBrokerId(), cluster.getBrokerEpoch()));
    }

    private LogComparison compareLog() {
        return new LogComparison(log, replica.getPartition(), cluster.getImage().getCommittedLog(log.getPartitionId()));
    }

    /** Returns whether the log may be reset or truncated. Otherwise it copies segments first, and then starts the role again. */
    boolean retainIrreplaceableSegments() {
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
        roles.awaitLogChange(
                copy,
                () -> {
                    retainedCopyEpoch = leaderEpoch;
                    replica.startRole();
                },
                failure -> {
                    LOG.warn(
                            "Cannot retain the segments of partition={}; retrying: {}",
                            log.getPartitionId(),
                            failure.toString());
                    roles.restartRoleLater();
                });
        return false;
    }

    /**
     * Starts to upload the log if a recovery has chosen it. Returns false if tail objects must be replayed, or a suffix that the recovery skips
     * must be retained and truncated first; the role then starts again.
     */
    boolean prepareRecoveryUpload(PartitionState state) {
        TailRecovery recovery = state.recovery();
        if (recovery == null
                || recovery.findBlockingRange() != null
                || uploadState == UploadState.LOG_COMPLETE
                || !state.isUploadingForRecovery(cluster.getBrokerId())) {
            return true;
        }
        long endOffset = recovery.gap().startOffset();
        MetadataImage image = cluster.getImage();
        LogPosition replayStart = compareLog()
                .findReplayStart(
                        image.tail(),
                        endOffset,
                        !hasStartedReplay && image.hasRemoteAcknowledgements(replica.getTopic()));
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
        requestRecoveryUploads(UploadState.LOG_COMPLETE);
        return true;
    }

    /** A replay calls it only when the disk is full, because disk pressure closes segments where no other replica does. */
    private void requestRecoveryUploads(UploadState nextState) {
        UploadState previousState = uploadState;
        if (previousState != UploadState.LOG_COMPLETE) {
            uploadState = nextState;
        }
        if (previousState != UploadState.INACTIVE) {
            listener.onSegmentsChanged();
        } else {
            listener.onRecoveryUploadStarted(getState().leaderEpoch());
        }
    }

    /** Truncates or resets the log to {@code start} and starts the role again, or replays the tail if the log ends there. */
    private void prepareReplay(LogPosition start, long endOffset) {
        if (replica.getEndPosition().equals(start)) {
            replayTail(endOffset);
            return;
        }
        if (!retainIrreplaceableSegments(start.endOffset())) {
            return;
        }
        if (start.equals(replica.getPartition().remoteLog().getEndPosition())) {
            resumeFromRemoteChain();
        } else {
            truncateForRecovery(start);
        }
    }

    private void truncateForRecovery(LogPosition position) {
        roles.awaitLogChange(log.truncate(position), replica::startRole, failure -> {
            LOG.warn(
                    "Cannot truncate partition={} at offset={} for its recovery: {}",
                    log.getPartitionId(),
                    position.endOffset(),
                    failure.toString());
            sendReport();
            roles.restartRoleLater();
        });
    }

    private void replayTail(long endOffset) {
        LOG.info(
                "Replaying the offsets [{}, {}) of partition={} from tail objects",
                log.getEndOffset(),
                endOffset,
                log.getPartitionId());
        hasStartedReplay = true;
        Role.ReplayingTail replaying = new Role.ReplayingTail(listener.replayTail(
                cluster.getImage(), endOffset, () -> requestRecoveryUploads(UploadState.DURING_REPLAY)));
        roles.setRole(replaying);
        loop.handleCompletion(
                replaying.replay(),
                reachedOffset -> {
                    if (!roles.getRole().equals(replaying)) {
                        return;
                    }
                    roles.setRole(new Role.Idle());
                    if (reachedOffset < endOffset) {
                        LOG.error(
                                "No readable tail object has offset={} of partition={}",
                                reachedOffset,
                                log.getPartitionId());
                        controller.sendRequest(new ControllerRequest.ShortenRecovery(
                                log.getPartitionId(), getState().leaderEpoch(), reachedOffset));
                        roles.scheduleRetry();
                    } else {
                        replica.startRole();
                    }
                },
                failure -> {
                    if (roles.getRole().equals(replaying)) {
                        failFatally(failure);
                    }
                });
    }

    void stopRecoveryUpload() {
        if (uploadState != UploadState.INACTIVE) {
            uploadState = UploadState.INACTIVE;
            listener.onRecoveryUploadEnded();
        }
    }

    boolean continuesRemoteChain() {
        LogPosition remoteEnd = replica.getPartition().remoteLog().getEndPosition();
        return log.getLastEpoch() >= Math.max(getState().resetEpoch(), remoteEnd.epoch())
                && log.getEndOffset() >= remoteEnd.endOffset();
    }

    void resumeFromRemoteChain() {
        Role.ReadingSnapshot reading =
                new Role.ReadingSnapshot(getState().leaderEpoch(), listener.readRemoteProducerSnapshot());
        roles.setRole(reading);
        loop.handleCompletion(
                reading.read(),
                snapshot -> {
                    if (roles.getRole().equals(reading)) {
                        roles.setRole(new Role.Idle());
                        resetToRemoteEnd(reading.leaderEpoch(), snapshot);
                    }
                },
                failure -> {
                    if (roles.getRole().equals(reading)) {
                        LOG.warn(
                                "Cannot read the producer state of partition={}: {}",
                                log.getPartitionId(),
                                failure.toString());
                        roles.restartRoleLater();
                    }
                });
    }

    private void resetToRemoteEnd(int leaderEpoch, byte[] producerSnapshot) {
        LogPosition position = replica.getPartition().remoteLog().getEndPosition();
        LOG.info(
                "Resuming partition={} from the remote tier at {} (leaderEpoch={})",
                log.getPartitionId(),
                position,
                leaderEpoch);
        roles.awaitLogChange(
                position.endOffset() == replica.getPartition().remoteLog().findLostEndOffset()
                        ? resetAboveGap(position, producerSnapshot)
                        : log.reset(position, producerSnapshot),
                () -> {
                    if (getState().leaderEpoch() == leaderEpoch && getState().hasWritableLeader()) {
                        replica.startLeader();
                    } else {
                        replica.startRole();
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

    private void failFatally(Throwable failure) {
        environment.fatalErrorHandler().accept(failure);
    }

    private PartitionState getState() {
        return replica.getPartition().state();
    }
}
