package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The few partitions that periodic decisions must visit, and the counts by broker. It follows the images by their differences, so a
 * decision costs nothing for a partition that has not changed. Owned by the thread that decides.
 */
public final class PartitionIndex {
    private final NavigableSet<PartitionId> withoutWritableLeader = new TreeSet<>();
    private final NavigableSet<PartitionId> withNonPreferredLeader = new TreeSet<>();
    private final NavigableSet<PartitionId> withHiddenRanges = new TreeSet<>();
    private final NavigableSet<PartitionId> reassigning = new TreeSet<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();
    private final Map<Integer, Integer> leaderCounts = new HashMap<>();
    private final Map<Integer, Integer> preferredCounts = new HashMap<>();
    private Map<UUID, Topic> topics = Map.of();

    /** Makes the index describe {@code image}, which may be earlier or later than the previous one. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    void followImage(MetadataImage image) {
        Map<UUID, Topic> previousTopics = topics;
        topics = image.topics();
        if (topics == previousTopics) {
            return;
        }
        int keptTopicCount = 0;
        for (Topic topic : topics.values()) {
            Topic previous = previousTopics.get(topic.topicId());
            keptTopicCount += previous == null ? 0 : 1;
            if (topic != previous) {
                List<Partition> previousPartitions = previous == null ? List.of() : previous.partitions();
                for (int index : topic.listChangedIndexes(previousPartitions)) {
                    PartitionId partitionId = new PartitionId(topic.topicId(), index);
                    if (index < previousPartitions.size()) {
                        removePartition(partitionId, previousPartitions.get(index));
                    }
                    addPartition(partitionId, topic.partitions().get(index));
                }
                if (previous != null) {
                    removePartitions(previous, topic.partitions().size());
                }
            }
        }
        if (keptTopicCount < previousTopics.size()) {
            previousTopics.values().stream()
                    .filter(previous -> !topics.containsKey(previous.topicId()))
                    .forEach(previous -> removePartitions(previous, 0));
        }
    }

    List<PartitionId> listWithoutWritableLeader() {
        return List.copyOf(withoutWritableLeader);
    }

    /** Returns the partitions whose preferred leader is in the ISR, but does not lead. */
    List<PartitionId> listWithNonPreferredLeader() {
        return List.copyOf(withNonPreferredLeader);
    }

    List<PartitionId> listWithHiddenRanges() {
        return List.copyOf(withHiddenRanges);
    }

    List<PartitionId> listReassigning() {
        return List.copyOf(reassigning);
    }

    int countReassigning() {
        return reassigning.size();
    }

    int getReplicaCount(int brokerId) {
        return replicaCounts.getOrDefault(brokerId, 0);
    }

    /** Returns the number of partitions that each broker leads, in a new map. */
    Map<Integer, Integer> copyLeaderCounts() {
        return new HashMap<>(leaderCounts);
    }

    /** Returns the number of partitions whose preferred leader is {@code brokerId}. */
    int getPreferredCount(int brokerId) {
        return preferredCounts.getOrDefault(brokerId, 0);
    }

    private void addPartition(PartitionId partitionId, Partition partition) {
        PartitionState state = partition.state();
        int preferredId = state.replicas().getFirst();
        changeCounts(state, 1);
        if (!state.hasWritableLeader()) {
            withoutWritableLeader.add(partitionId);
        } else if (state.leaderId() != preferredId && state.isr().contains(preferredId)) {
            withNonPreferredLeader.add(partitionId);
        }
        if (state.isReassigning()) {
            reassigning.add(partitionId);
        }
        if (!partition.remoteLog().hiddenRanges().isEmpty()) {
            withHiddenRanges.add(partitionId);
        }
    }

    private void removePartitions(Topic topic, int firstIndex) {
        for (int index = firstIndex; index < topic.partitions().size(); index++) {
            removePartition(
                    new PartitionId(topic.topicId(), index), topic.partitions().get(index));
        }
    }

    private void removePartition(PartitionId partitionId, Partition partition) {
        changeCounts(partition.state(), -1);
        withoutWritableLeader.remove(partitionId);
        withNonPreferredLeader.remove(partitionId);
        withHiddenRanges.remove(partitionId);
        reassigning.remove(partitionId);
    }

    private void changeCounts(PartitionState state, int difference) {
        state.replicas().forEach(brokerId -> replicaCounts.merge(brokerId, difference, Integer::sum));
        leaderCounts.merge(state.leaderId(), difference, Integer::sum);
        preferredCounts.merge(state.replicas().getFirst(), difference, Integer::sum);
    }
}
