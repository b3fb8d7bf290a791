package io.tierlog.replication;

import io.tierlog.common.LogPosition;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.replication.copies.UnassignedLogs;
import io.tierlog.replication.follower.PartitionFollower;
import io.tierlog.replication.follower.ShardFollowers;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.replication.leader.ShardLeaders;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.SharedBlock;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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

    /** The WAL space for an epoch marker and the empty batch of a skip. */
    private static final int SKIP_RESERVE_BYTES = 1024;

    private final LogStore logStore;
    private final ClusterView cluster;
    private final DiskBudget diskBudget;
    private final ShardLeaders leaders;
    private final ShardFollowers followers;
    private final RangeReader rangeReader;
    private final UnassignedLogs unassignedLogs;
    private final Runnable closeListener;
    private final LocalLog log;
    private final Listener listener;
    private final RoleTransitions roles;
    private final ReplicaRecovery recovery;
    private Topic topic;
    private Partition partition;

    /** A leader has set {@link PartitionState#fullyUploaded} while this replica ran, so the full stop is still in progress. */
    private boolean fullStopPending;

    PartitionReplication(
            ShardContext shard,
            Runnable closeListener,
            LocalLog log,
            Topic topic,
            Partition partition,
            Listener listener) {
        this.logStore = shard.logStore();
        this.cluster = shard.cluster();
        this.diskBudget = shard.diskBudget();
        this.leaders = shard.leaders();
        this.followers = shard.followers();
        this.rangeReader = shard.rangeReader();
        this.unassignedLogs = shard.unassignedLogs();
        this.closeListener = closeListener;
        this.log = log;
        this.topic = topic;
        this.partition = partition;
        this.listener = listener;
        this.roles = new RoleTransitions(shard.loop(), listener, this::startRole);
        this.recovery = new ReplicaRecovery(shard, log, this, roles, listener);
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
            recovery.stopRecoveryUpload();
            roles.stopRole();
        }
        if (roles.getRole() instanceof Role.Leader(PartitionLeader leader)) {
            leader.updateMetadata(topic, partition);
        }
        recovery.resubscribeAfterRepair();
        startRole();
    }

    /** Returns whether this replica follows the current leader and is known to hold a prefix of its log. */
    public boolean isFollowing() {
        return roles.getRole() instanceof Role.Follower(PartitionFollower follower) && follower.isAccepted();
    }

    /** Returns whether this replica follows its leader, or leads and receives frames from every follower that commits wait for. */
    public boolean reachesIsr() {
        return roles.getRole() instanceof Role.Leader(PartitionLeader leader) ? leader.reachesIsr() : isFollowing();
    }

    /** Stops replication, before {@link #discardLog}. */
    public void close() {
        recovery.stopRecoveryUpload();
        roles.replaceRole(new Role.Closed());
        recovery.stopRepair();
        closeListener.run();
    }

    /** Deletes the log as soon as it cannot be the last copy of a record. */
    public void discardLog() {
        unassignedLogs.addRemovedLog(log, roles.getLastLogChange());
    }

    /** Delays the first role until an earlier replica's truncation, reset or copy of this log has ended, and its files are checked. */
    void takeOverLog() {
        CompletableFuture<?> operation = unassignedLogs.releaseLog(log.getPartitionId());
        if (!operation.isDone()) {
            roles.awaitLogChange(operation, this::startRole, _ -> startRole());
        } else if (log.getEndOffset()
                > Math.max(log.getStartOffset(), partition.remoteLog().endOffset())) {
            roles.awaitLogChange(
                    rangeReader.checkSegmentEnds(log, partition.remoteLog().endOffset()),
                    this::startRole,
                    _ -> startRole());
        }
    }

    @Override
    public void onSynced() {
        if (roles.getRole() instanceof Role.Leader(PartitionLeader leader)) {
            leader.onSynced();
            listener.onLeaderSynced();
        } else if (roles.getRole() instanceof Role.Follower(PartitionFollower follower)) {
            follower.onSynced();
        } else {
            startRole();
        }
    }

    @Override
    public void onBlockEncoded(SharedBlock block) {
        if (roles.getRole() instanceof Role.Leader(PartitionLeader leader)) {
            leader.offerBlock(block);
        }
    }

    @Override
    public void onSegmentDamaged(LocalSegment segment) {
        recovery.onSegmentDamaged(segment);
    }

    Topic getTopic() {
        return topic;
    }

    Partition getPartition() {
        return partition;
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
        return roles.getRole() instanceof Role.Leader(PartitionLeader leader) ? leader : null;
    }

    LogPosition getEndPosition() {
        return new LogPosition(log.getLastEpoch(), log.getEndOffset());
    }

    @Override
    public void resetLog(LogPosition position, byte[] producerSnapshot) {
        recovery.resetLog(position, producerSnapshot);
    }

    @Override
    public void truncateLog(LogPosition position) {
        recovery.truncateLog(position);
    }

    @Override
    public void restartRoleLater() {
        roles.restartRoleLater();
    }

    @Override
    public boolean isRemoteAckEnabled() {
        return topic.config().remoteAckEnabled();
    }

    @Override
    public boolean checkSpace(int sizeBytes) {
        // No leader throttles its producers for a replica outside the ISR.
        boolean backlogAtLimit = diskBudget.getPressure() >= 1
                && topic.getPolicy().throttlesWrites()
                && !getState().isr().contains(cluster.getBrokerId());
        return !backlogAtLimit && diskBudget.checkSpace(sizeBytes);
    }

    void startRole() {
        if (!(roles.getRole() instanceof Role.Idle)) {
            return;
        }
        PartitionState state = partition.state();
        if (state.hasWritableLeader() && state.leaderId() == cluster.getBrokerId()) {
            if (recovery.continuesRemoteChain()) {
                startLeader();
            } else if (recovery.retainIrreplaceableSegments()) {
                recovery.resumeFromRemoteChain();
            }
        } else if (!log.getSyncedPosition().equals(getEndPosition())) {
            // A subscription and a report state the durable end of the log; onSynced calls this method again.
            return;
        } else if (state.hasWritableLeader()
                && !cluster.getStoredAssignments().containsReplica(log.getPartitionId(), cluster.getBrokerId())) {
            cluster.getStoredAssignments().runAfterWrite(log.getPartitionId(), this::startRole);
        } else if (state.hasWritableLeader()) {
            PartitionFollower follower = followers.createFollower(log, state, this);
            roles.setRole(new Role.Follower(follower));
            follower.startFollowing(recovery.needsRepair());
        } else if (recovery.prepareRecoveryUpload(state)) {
            recovery.sendReport();
            roles.scheduleRetry();
        }
    }

    void startLeader() {
        if (log.getEndOffset() < getState().getSkipTarget() && !logStore.hasAppendCapacity(SKIP_RESERVE_BYTES)) {
            roles.scheduleRetry();
            return;
        }
        PartitionLeader newLeader = leaders.createLeader(log, topic, partition, listener::onCommitted);
        roles.setRole(new Role.Leader(newLeader));
        newLeader.startEpoch();
        if (fullStopPending) {
            newLeader.recordFullyUploaded();
        }
        listener.onLeadershipStarted(newLeader);
        leaders.attachSubscriptions(newLeader);
    }
}
