package io.tierlog.cli.placement;

import io.tierlog.common.PartitionId;
import io.tierlog.server.operator.PlacementDescription.PartitionPlacement;
import java.util.List;

/**
 * One planned reassignment.
 *
 * @param partition the state from which it was planned
 * @param bytesPerReplica the estimate of what each new replica copies
 */
record Move(PartitionPlacement partition, List<Integer> targetReplicas, long bytesPerReplica) {
    PartitionId getPartitionId() {
        return partition.partitionId();
    }

    /** Returns the brokers that get a new replica; none if only the preferred leader changes. */
    List<Integer> listAddedBrokers() {
        return targetReplicas.stream()
                .filter(id -> !partition.originalReplicas().contains(id))
                .toList();
    }

    long getCopyBytes() {
        return bytesPerReplica * listAddedBrokers().size();
    }

    String formatName() {
        return partition.topic() + "-" + getPartitionId().index();
    }
}
