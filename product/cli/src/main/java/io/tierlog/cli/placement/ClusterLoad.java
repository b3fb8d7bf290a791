package io.tierlog.cli.placement;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.placement.BrokerNode;
import io.tierlog.metadata.placement.PartitionLoad;
import io.tierlog.metadata.placement.PlacementPlanner;
import io.tierlog.metadata.rpc.ControllerRequest.IngestRate;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PlacementDescription;
import io.tierlog.server.operator.PlacementDescription.BrokerPlacement;
import io.tierlog.server.operator.PlacementDescription.PartitionPlacement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The committed assignments joined with the controller's rates and the replica sizes that the running brokers report. */
record ClusterLoad(
        PlacementDescription placement,
        Map<PartitionId, Double> rates,
        Map<Integer, Map<PartitionId, ReplicaStatus>> replicasByBroker) {
    /** Fails if a running broker does not answer, since a plan would give it replicas. */
    static ClusterLoad fetchLoad(OperatorClient client) throws IOException, InterruptedException {
        PlacementDescription placement = client.sendRequest(new OperatorRequest.DescribePlacement());
        List<BrokerPlacement> activeBrokers =
                placement.brokers().stream().filter(ClusterLoad::isActive).toList();
        Map<Integer, Map<PartitionId, ReplicaStatus>> replicasByBroker = new HashMap<>();
        for (BrokerDescription broker : ParallelCalls.applyToAll(
                activeBrokers, broker -> client.sendRequest(broker.address(), new OperatorRequest.DescribeBroker()))) {
            replicasByBroker.put(broker.brokerId(), indexReplicas(broker));
        }
        Map<PartitionId, Double> rates = client.sendRequest(new OperatorRequest.DescribeRates()).partitions().stream()
                .collect(Collectors.toMap(IngestRate::partitionId, IngestRate::bytesPerSecond));
        return new ClusterLoad(placement, rates, replicasByBroker);
    }

    static Map<PartitionId, ReplicaStatus> indexReplicas(BrokerDescription broker) {
        return broker.replicas().stream().collect(Collectors.toMap(ReplicaStatus::partitionId, replica -> replica));
    }

    static boolean isActive(BrokerPlacement broker) {
        return broker.status() == BrokerRegistration.Status.ACTIVE;
    }

    /** Returns a planner for which {@code drainedBrokerIds} are drained too. */
    PlacementPlanner createPlanner(List<Integer> drainedBrokerIds) {
        return new PlacementPlanner(
                placement.brokers().stream()
                        .map(broker -> new BrokerNode(
                                broker.brokerId(),
                                broker.rack(),
                                broker.shardCount(),
                                broker.drained() || drainedBrokerIds.contains(broker.brokerId())
                                        ? BrokerNode.Availability.DRAINED
                                        : isActive(broker)
                                                ? BrokerNode.Availability.AVAILABLE
                                                : BrokerNode.Availability.UNAVAILABLE))
                        .toList(),
                placement.partitions().stream()
                        .map(partition -> new PartitionLoad(
                                partition.partitionId(),
                                selectReplicas(partition),
                                rates.getOrDefault(partition.partitionId(), 0.0)))
                        .toList());
    }

    /** Returns the moves that {@code planner} has planned, and the reassignments in progress, in partition order. */
    List<Move> listMoves(PlacementPlanner planner) {
        List<PartitionLoad> plannedPartitions = planner.describePartitions();
        List<Move> moves = new ArrayList<>();
        for (int index = 0; index < plannedPartitions.size(); index++) {
            PartitionPlacement partition = placement.partitions().get(index);
            List<Integer> targetReplicas = plannedPartitions.get(index).replicas();
            if (partition.reassigning() || !targetReplicas.equals(partition.targetReplicas())) {
                moves.add(new Move(partition, targetReplicas, getCopyBytes(partition)));
            }
        }
        return moves;
    }

    /** A reassignment in progress counts as complete, unless it waits for a broker that is not running. */
    private List<Integer> selectReplicas(PartitionPlacement partition) {
        return partition.targetReplicas().stream()
                        .allMatch(id -> replicasByBroker.containsKey(id)
                                || partition.originalReplicas().contains(id))
                ? partition.targetReplicas()
                : partition.originalReplicas();
    }

    private long getCopyBytes(PartitionPlacement partition) {
        ReplicaStatus leader = findLeaderReplica(partition);
        return leader == null ? 0 : partition.internal() ? leader.sizeBytes() : leader.backlogBytes();
    }

    private @Nullable ReplicaStatus findLeaderReplica(PartitionPlacement partition) {
        return replicasByBroker
                .getOrDefault(partition.writableLeaderId(), Map.of())
                .get(partition.partitionId());
    }
}
