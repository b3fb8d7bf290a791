package io.tierlog.metadata.placement;

import static io.tierlog.metadata.ReplicaGroups.GROUP_SIZE;

import io.tierlog.metadata.ReplicaGroups;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Moves whole partitions with three replicas into {@link ReplicaGroups}, and between them. Every replica's broker must be available. */
final class GroupPlanner {
    /** The share of partitions that may lie outside the groups, so that the moves of single replicas are not undone. */
    private static final double TOLERATED_UNGROUPED_SHARE = 0.25;

    private final Assignment assignment;
    private final List<Integer> brokers;
    private final List<List<Integer>> groups;
    private final double meanLoad;

    GroupPlanner(Assignment assignment, List<Integer> brokers, double meanLoad) {
        this.assignment = assignment;
        this.brokers = brokers;
        this.meanLoad = meanLoad;
        groups = ReplicaGroups.formGroups(brokers, assignment::getRack, assignment::getSharedPartitionCount);
    }

    /** Assigns each ungrouped partition to the group that has capacity and most of its replicas, if there are too many of them. */
    void groupPartitions(int partitionCount) {
        List<Integer> ungroupedPartitions = IntStream.range(0, partitionCount)
                .filter(partition -> assignment.getMembers(partition).length == GROUP_SIZE
                        && groups.stream().noneMatch(group -> isInGroup(partition, group)))
                .boxed()
                .sorted(Comparator.comparingDouble(partition -> -assignment.getWeight(partition)))
                .toList();
        // A broker outside the groups has its share of replicas too.
        double unavoidableShare = (double) GROUP_SIZE * (brokers.size() - GROUP_SIZE * groups.size()) / brokers.size();
        if (groups.isEmpty()
                || ungroupedPartitions.size() <= (TOLERATED_UNGROUPED_SHARE + unavoidableShare) * partitionCount) {
            return;
        }
        double[] groupedLoads = groups.stream()
                .mapToDouble(group -> listPartitions(group).stream()
                        .mapToDouble(assignment::getWeight)
                        .sum())
                .toArray();
        double maxLoad =
                (1 + PlacementPlanner.REPLICA_TOLERANCE / 2) * meanLoad * brokers.size() / (GROUP_SIZE * groups.size());
        for (int partition : ungroupedPartitions) {
            double weight = assignment.getWeight(partition);
            int groupIndex = IntStream.range(0, groups.size())
                    .boxed()
                    .min(Comparator.comparing((Integer index) -> groupedLoads[index] + weight > maxLoad)
                            .thenComparingLong(index -> -countMembers(partition, groups.get(index)))
                            .thenComparingDouble(index -> groupedLoads[index]))
                    .orElseThrow();
            groupedLoads[groupIndex] += weight;
            movePartition(partition, groups.get(groupIndex));
        }
    }

    /** Moves partitions to the least loaded group for as long as that lowers the sum of the groups' squared loads. */
    void balanceGroups() {
        boolean hasMoved = !groups.isEmpty();
        while (hasMoved) {
            List<List<Integer>> sorted = groups.stream()
                    .sorted(Comparator.comparingDouble(this::computeLoad))
                    .toList();
            hasMoved = sorted.reversed().stream().anyMatch(source -> moveBestPartition(source, sorted.getFirst()));
        }
    }

    private boolean moveBestPartition(List<Integer> source, List<Integer> target) {
        double difference = computeLoad(source) - computeLoad(target);
        List<Integer> candidates = listPartitions(source).stream()
                .filter(partition -> assignment.getWeight(partition) <= PlacementPlanner.MAX_SHIFTED_SHARE * difference)
                .toList();
        if (difference <= PlacementPlanner.REPLICA_TOLERANCE * meanLoad || candidates.isEmpty()) {
            return false;
        }
        movePartition(
                Collections.min(
                        candidates,
                        Comparator.comparingDouble(
                                partition -> Math.abs(assignment.getWeight(partition) - difference / 2))),
                target);
        return true;
    }

    private void movePartition(int partition, List<Integer> group) {
        for (int target : group) {
            if (!assignment.hasMember(partition, target)) {
                int source = IntStream.of(assignment.getMembers(partition))
                        .filter(member -> !group.contains(member))
                        .findFirst()
                        .orElseThrow();
                assignment.moveReplica(partition, source, target);
            }
        }
    }

    private List<Integer> listPartitions(List<Integer> group) {
        return assignment.getPartitions(group.getFirst()).stream()
                .filter(partition -> isInGroup(partition, group))
                .toList();
    }

    private boolean isInGroup(int partition, List<Integer> group) {
        return assignment.getMembers(partition).length == GROUP_SIZE && countMembers(partition, group) == GROUP_SIZE;
    }

    private long countMembers(int partition, List<Integer> group) {
        return group.stream()
                .filter(broker -> assignment.hasMember(partition, broker))
                .count();
    }

    private double computeLoad(List<Integer> group) {
        return group.stream().mapToDouble(assignment::getReplicaLoad).sum() / GROUP_SIZE;
    }
}
