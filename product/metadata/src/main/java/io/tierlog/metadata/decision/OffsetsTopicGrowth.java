package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Adds replicas to an offsets topic that was created while the cluster had fewer brokers than its replication factor. */
final class OffsetsTopicGrowth {
    private final PendingEntry entry;
    private final ReplicaSetDecisions replicaSets;

    OffsetsTopicGrowth(PendingEntry entry, ReplicaSetDecisions replicaSets) {
        this.entry = entry;
        this.replicaSets = replicaSets;
    }

    /** Starts or extends a reassignment of each partition that lacks replicas and for which an active broker is available. */
    void addReplicas() {
        MetadataImage image = entry.getImage();
        Topic topic = image.getTopic(Topic.OFFSETS_TOPIC_NAME);
        if (topic == null) {
            return;
        }
        ReplicaPlacer placer = null;
        List<Integer> preferredLeaders = new ArrayList<>(topic.partitions().stream()
                .map(partition -> partition.state().replicas().getFirst())
                .toList());
        for (int index = 0; index < topic.partitions().size(); index++) {
            PartitionState state = topic.partitions().get(index).state();
            int addedCount = countAddableReplicas(image, state);
            if (addedCount > 0) {
                placer = placer == null ? new ReplicaPlacer(image, new ClusterLoad(image), topic.partitions()) : placer;
                List<Integer> replicas = new ArrayList<>(placer.extendReplicas(state.replicas(), addedCount));
                // Otherwise the first broker would coordinate every group.
                preferredLeaders.set(index, PartitionState.NO_LEADER);
                Integer leaderId = Collections.min(
                        replicas, Comparator.comparingInt(id -> Collections.frequency(preferredLeaders, id)));
                preferredLeaders.set(index, leaderId);
                Collections.rotate(replicas, -replicas.indexOf(leaderId));
                replicaSets.reassignPartition(new PartitionId(topic.topicId(), index), replicas);
            }
        }
    }

    /** A reassignment that removes replicas is an operator's, whose command waits for exactly its target. */
    private static int countAddableReplicas(MetadataImage image, PartitionState state) {
        int missingCount = Topic.OFFSETS_REPLICATION_FACTOR - state.replicas().size();
        if (missingCount <= 0
                || !state.hasWritableLeader()
                || !state.removingReplicas().isEmpty()) {
            return 0;
        }
        return (int) image.listAssignableBrokers().stream()
                .map(BrokerRegistration::brokerId)
                .filter(brokerId ->
                        image.isBrokerActive(brokerId) && !state.replicas().contains(brokerId))
                .limit(missingCount)
                .count();
    }
}
