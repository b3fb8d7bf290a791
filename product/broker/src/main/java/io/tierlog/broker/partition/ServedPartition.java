package io.tierlog.broker.partition;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.replication.leader.Leadership;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One local replica as a source for client requests: its metadata, its role, its records, and the requests that wait for a change
 * of them. Owned by the shard's event loop.
 */
public final class ServedPartition {
    /** A reader that waits for records. It stores its index in the list of watchers, so that its removal needs no search. */
    public interface Watcher {
        void markChanged();

        int getWatcherIndex();

        void setWatcherIndex(int index);
    }

    private final int brokerId;
    private final PartitionId partitionId;
    private final BooleanSupplier following;
    private final List<Watcher> watchers = new ArrayList<>(0);
    private final Set<Runnable> metadataListeners = new LinkedHashSet<>();
    private Topic topic;
    private PartitionState state;
    private ReadablePartition records;
    private @Nullable Leadership leadership;
    private boolean isolated;
    private boolean deleted;
    private long producedBytes;
    private long fetchedBytes;

    /** {@code following} returns whether the replica follows the current leader and holds a prefix of its log. */
    public ServedPartition(
            int brokerId,
            PartitionId partitionId,
            Topic topic,
            PartitionState state,
            ReadablePartition records,
            BooleanSupplier following) {
        this.brokerId = brokerId;
        this.partitionId = partitionId;
        this.topic = topic;
        this.state = state;
        this.records = records;
        this.following = following;
    }

    public PartitionId getPartitionId() {
        return partitionId;
    }

    public Topic getTopic() {
        return topic;
    }

    public PartitionState getState() {
        return state;
    }

    public ReadablePartition getRecords() {
        return records;
    }

    public RemoteLog getRemoteLog() {
        return records.getRemoteLog();
    }

    public boolean isDeleted() {
        return deleted;
    }

    /**
     * Returns whether this replica reaches no controller, and either not its whole ISR or too few brokers that have no
     * controller either. It may have been replaced or deleted without receiving the new metadata.
     */
    public boolean isIsolated() {
        return isolated;
    }

    /** Throws the error that makes a client look for another leader if {@link #isIsolated}. */
    public void checkNotIsolated() {
        if (isolated) {
            throw new RequestException(
                    Errors.NOT_LEADER_OR_FOLLOWER,
                    "brokerId=%d is cut off from the controllers, so its isr=%s of %s may be outdated"
                            .formatted(brokerId, state.isr(), this));
        }
    }

    /** Returns null unless this replica leads and accepts writes. */
    public @Nullable Leadership getLeadership() {
        return leadership;
    }

    /** Returns whether this replica leads, possibly read-only. */
    public boolean isLeader() {
        return leadership != null || (state.readOnly() && state.leaderId() == brokerId);
    }

    /** Returns whether this replica is an in-sync follower, whose committed records consumers may read. */
    public boolean isReadableFollower() {
        return following.getAsBoolean() && state.isr().contains(brokerId);
    }

    /** Throws the error for a client whose {@code leaderEpoch} is neither -1 nor the current one. */
    public void checkLeaderEpoch(int leaderEpoch) {
        int currentEpoch = state.leaderEpoch();
        if (leaderEpoch >= 0 && leaderEpoch != currentEpoch) {
            throw new RequestException(
                    leaderEpoch < currentEpoch ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH,
                    "leaderEpoch=%d differs from the current leaderEpoch=%d of %s"
                            .formatted(leaderEpoch, currentEpoch, this));
        }
    }

    /** Throws the error for a client unless this replica leads in {@code leaderEpoch}, possibly read-only. */
    public void checkLeader(int leaderEpoch) {
        checkLeaderEpoch(leaderEpoch);
        if (!isLeader()) {
            throw createNotLeaderException();
        }
    }

    /** Returns the leadership, or throws the error for a client that needs a writable leader. */
    public Leadership requireLeadership() {
        if (leadership != null) {
            return leadership;
        }
        throw isLeader()
                ? new RequestException(
                        Errors.NOT_ENOUGH_REPLICAS,
                        "%s is read-only: no replica with the records from remoteEndOffset=%d on is available"
                                .formatted(this, getRemoteLog().endOffset()))
                : createNotLeaderException();
    }

    public RequestException createNotLeaderException() {
        return new RequestException(
                Errors.NOT_LEADER_OR_FOLLOWER,
                "brokerId=%d does not lead %s (leaderId=%d, leaderEpoch=%d)"
                        .formatted(brokerId, this, state.leaderId(), state.leaderEpoch()));
    }

    public void addWatcher(Watcher watcher) {
        watcher.setWatcherIndex(watchers.size());
        watchers.add(watcher);
    }

    public void removeWatcher(Watcher watcher) {
        Watcher last = watchers.removeLast();
        if (!last.equals(watcher)) {
            last.setWatcherIndex(watcher.getWatcherIndex());
            watchers.set(watcher.getWatcherIndex(), last);
        }
    }

    public void addMetadataListener(Runnable listener) {
        metadataListeners.add(listener);
    }

    public void removeMetadataListener(Runnable listener) {
        metadataListeners.remove(listener);
    }

    /** Replaces the metadata. The caller notifies the listeners and watchers once the replica has applied it too. */
    public void setMetadata(Topic newTopic, PartitionState newState, ReadablePartition newRecords) {
        topic = newTopic;
        state = newState;
        records = newRecords;
    }

    public void setLeadership(@Nullable Leadership newLeadership) {
        leadership = newLeadership;
    }

    public void setIsolated(boolean isIsolated) {
        isolated = isIsolated;
    }

    public void countProducedBytes(int sizeBytes) {
        producedBytes += sizeBytes;
    }

    public void countFetchedBytes(int sizeBytes) {
        fetchedBytes += sizeBytes;
    }

    public long getProducedBytes() {
        return producedBytes;
    }

    public long getFetchedBytes() {
        return fetchedBytes;
    }

    public void markDeleted() {
        deleted = true;
    }

    public void notifyWatchers() {
        for (int index = 0; index < watchers.size(); index++) {
            watchers.get(index).markChanged();
        }
    }

    public void notifyMetadataListeners() {
        if (!metadataListeners.isEmpty()) {
            List.copyOf(metadataListeners).forEach(Runnable::run);
        }
    }

    @Override
    public String toString() {
        return "partition=" + topic.name() + "-" + partitionId.index();
    }
}
