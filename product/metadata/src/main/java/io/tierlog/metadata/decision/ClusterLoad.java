package io.tierlog.metadata.decision;

import io.tierlog.metadata.MetadataImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The numbers of partitions and replicas of a cluster, by broker. One scan serves all the topics that an entry creates. */
final class ClusterLoad {
    /** One replica of a partition whose preferred leader is {@code leaderId}; equal ids stand for the leader itself. */
    record Placement(int leaderId, int brokerId) {}

    private final Map<Placement, Integer> replicaCounts = new HashMap<>();
    private int partitionCount;
    private int replicaCount;

    ClusterLoad(MetadataImage image) {
        image.topics()
                .values()
                .forEach(topic -> topic.partitions()
                        .forEach(partition -> addPartition(partition.state().replicas())));
    }

    void addPartition(List<Integer> replicas) {
        partitionCount++;
        replicaCount += replicas.size();
        replicas.forEach(
                brokerId -> replicaCounts.merge(new Placement(replicas.getFirst(), brokerId), 1, Integer::sum));
    }

    int getPartitionCount() {
        return partitionCount;
    }

    int getReplicaCount() {
        return replicaCount;
    }

    void forEachCount(ObjIntConsumer<Placement> visitor) {
        replicaCounts.forEach(visitor::accept);
    }
}
