package io.tierlog.broker;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.replication.PartitionLeader;
import io.tierlog.replication.PartitionReplication;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.TailRange;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.ShardTiering;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One local replica: it joins the log, its replication, its tiering and its readers. Owned by the shard's event loop. */
final class Replica implements PartitionReplication.Listener {
    private final Shard shard;
    private final LocalLog log;
    private final PartitionTiering tieredLog;
    private final PartitionReplication replicatedLog;
    private final List<PartitionFetcher> watches = new ArrayList<>(0);
    private final Set<LeaderRequest<?>> requests = new LinkedHashSet<>();
    private Topic topic;
    private Partition partition;
    private @Nullable PartitionWriter writer;
    private boolean deleted;

    Replica(Shard shard, LocalLog log, ShardTiering tiering, Topic topic, Partition partition) {
        this.shard = shard;
        this.log = log;
        this.topic = topic;
        this.partition = partition;
        this.tieredLog = tiering.openTieredLog(log);
        this.replicatedLog = shard.getReplication().openLog(log, topic, partition, this);
    }

    Shard getShard() {
        return shard;
    }

    LocalLog getLog() {
        return log;
    }

    PartitionTiering getTieredLog() {
        return tieredLog;
    }

    Topic getTopic() {
        return topic;
    }

    PartitionState getState() {
        return partition.state();
    }

    RemoteLog getRemoteLog() {
        return partition.remoteLog();
    }

    boolean isDeleted() {
        return deleted;
    }

    /** Returns the writer while this replica leads and accepts writes. */
    @Nullable
    PartitionWriter getWriter() {
        return writer;
    }

    boolean isReadOnlyLeader() {
        return getState().readOnly()
                && getState().leaderId() == shard.getContext().brokerId();
    }

    /** Returns whether a consumer's read at {@code offset} must use the remote tier. */
    boolean isRemoteOffset(long offset) {
        return isReadOnlyLeader() || offset < getLog().getStartOffset();
    }

    /** Returns the committed batches at {@code offset} in the tail cache, or null if a consumer needs a cold read. */
    @Nullable
    TailRange findTailRange(long offset, int maxBytes) {
        return isRemoteOffset(offset) ? null : getLog().findTailRange(offset, getLog().getHighWatermark(), maxBytes);
    }

    /** Returns whether this replica is an in-sync follower, whose committed records consumers may read. */
    boolean isReadableFollower() {
        return replicatedLog.isFollowing()
                && getState().isr().contains(shard.getContext().brokerId());
    }

    /** Returns the exclusive end of the records that a consumer may read here. */
    long getHighWatermark() {
        return isReadOnlyLeader() ? getRemoteLog().endOffset() : log.getHighWatermark();
    }

    /** Throws the error for a client whose {@code leaderEpoch} is neither -1 nor the current one. */
    void checkLeaderEpoch(int leaderEpoch) {
        int currentEpoch = getState().leaderEpoch();
        if (leaderEpoch >= 0 && leaderEpoch != currentEpoch) {
            throw new RequestException(
                    leaderEpoch < currentEpoch ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH,
                    "leaderEpoch=%d differs from the current leaderEpoch=%d of %s"
                            .formatted(leaderEpoch, currentEpoch, this));
        }
    }

    /** Throws the error for a client unless this replica leads in {@code leaderEpoch}, possibly read-only. */
    void checkLeader(int leaderEpoch) {
        checkLeaderEpoch(leaderEpoch);
        if (writer == null && !isReadOnlyLeader()) {
            throw createNotLeaderException();
        }
    }

    /** Returns the writer, or throws the error for a client that needs a writable leader. */
    PartitionWriter requireWriter() {
        if (writer != null) {
            return writer;
        }
        throw isReadOnlyLeader()
                ? new RequestException(
                        Errors.NOT_ENOUGH_REPLICAS,
                        "%s is read-only: no replica with the records from remoteEndOffset=%d on is available"
                                .formatted(this, getRemoteLog().endOffset()))
                : createNotLeaderException();
    }

    RequestException createNotLeaderException() {
        return new RequestException(
                Errors.NOT_LEADER_OR_FOLLOWER,
                "brokerId=%d does not lead %s (leaderId=%d, leaderEpoch=%d)"
                        .formatted(
                                shard.getContext().brokerId(),
                                this,
                                getState().leaderId(),
                                getState().leaderEpoch()));
    }

    void addWatch(PartitionFetcher watch) {
        watch.setWatchIndex(watches.size());
        watches.add(watch);
    }

    void removeWatch(PartitionFetcher watch) {
        PartitionFetcher last = watches.removeLast();
        if (!last.equals(watch)) {
            last.setWatchIndex(watch.getWatchIndex());
            watches.set(watch.getWatchIndex(), last);
        }
    }

    /** Returns the unfinished requests, which are told of each metadata change. */
    Set<LeaderRequest<?>> getRequests() {
        return requests;
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    void updateMetadata(Topic newTopic, Partition newPartition) {
        boolean visibleToReaders = newPartition.state() != getState()
                || newPartition.remoteLog().logStartOffset() != getRemoteLog().logStartOffset();
        topic = newTopic;
        partition = newPartition;
        tieredLog.updateMetadata(topic, partition.remoteLog());
        replicatedLog.updateMetadata(topic, partition);
        if (writer != null) {
            writer.onMetadataChanged();
        }
        notifyRequests();
        if (visibleToReaders) {
            notifyWatches();
        }
    }

    void deleteReplica() {
        deleted = true;
        replicatedLog.close();
        notifyRequests();
        notifyWatches();
        tieredLog.close();
        log.delete();
    }

    /** Lets a leader without writes react to a follower's full disk, by closing its open segment for upload. */
    void applyDiskPressure() {
        if (writer != null) {
            tieredLog.getWriteDelayMs(writer.getLeader().getDiskPressure(), 0);
        }
    }

    ReplicaStatus getStatus() {
        return new ReplicaStatus(
                log.getPartitionId(),
                writer != null || isReadOnlyLeader(),
                log.getStartOffset(),
                getHighWatermark(),
                log.getEndOffset(),
                log.getSizeBytes(),
                tieredLog.getBacklogBytes(),
                tieredLog.getBacklogAgeMs(),
                (int) log.getSegments().stream().filter(LocalSegment::isDamaged).count());
    }

    @Override
    public void onLeadershipStarted(PartitionLeader leader) {
        writer = new PartitionWriter(this, leader);
        tieredLog.startLeading(leader.getLeaderEpoch());
    }

    @Override
    public void onLeadershipEnded() {
        PartitionWriter endedWriter = Objects.requireNonNull(writer);
        writer = null;
        tieredLog.stopLeading();
        endedWriter.closeWriter();
    }

    @Override
    public void onCommitted() {
        if (writer != null) {
            tieredLog.onEpochMarkerCommitted();
            writer.acknowledgeCommitted();
        }
        notifyWatches();
        tieredLog.onLogChanged();
    }

    @Override
    public void onLeaderSynced() {
        Objects.requireNonNull(writer).acknowledgeSynced();
    }

    @Override
    public void onSegmentsChanged() {
        tieredLog.onLogChanged();
    }

    @Override
    public CompletableFuture<byte[]> readRemoteProducerSnapshot() {
        return tieredLog.readRemoteProducerSnapshot();
    }

    @Override
    public String toString() {
        return "partition=" + topic.name() + "-" + log.getPartitionId().index();
    }

    private void notifyWatches() {
        for (int index = 0; index < watches.size(); index++) {
            watches.get(index).markChanged();
        }
    }

    private void notifyRequests() {
        if (!requests.isEmpty()) {
            List.copyOf(requests).forEach(LeaderRequest::onMetadataChanged);
        }
    }
}
