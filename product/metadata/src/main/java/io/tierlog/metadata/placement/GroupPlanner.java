package io.tierlog.metadata.placement;

import static io.tierlog.metadata.ReplicaGroups.GROUP_SIZE;

import io.tierlog.metadata.ReplicaGroups;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves whole partitions with three replicas into {@link ReplicaGroups}, and between them. */
final class GroupPlanner {
    /** The share of partitions that may lie outside the groups, so that the moves of single replicas are not undone. */
    private static final double TOLERATED_UNGROUPED_SHARE = 0.25;

    private record Candidate(double weight, int partition) {
        static final Comparator<Candidate> ORDER =
                Comparator.comparingDouble(Candidate::weight).thenComparingInt(Candidate::partition);
    }

    /** A group with its movable partitions. */
    private record Group(List<Integer> members, NavigableSet<Candidate> candidates) {}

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

    /** Assigns each ungrouped partition to the group that has capacity and most of its replicas, if there are too many of them. Every replica's broker must be available. */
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
        List<Group> sorted = groups.stream()
                .map(members -> new Group(
                        members,
                        listPartitions(members).stream()
                                .map(partition -> new Candidate(assignment.getWeight(partition), partition))
                                .collect(Collectors.toCollection(() -> new TreeSet<>(Candidate.ORDER)))))
                .collect(Collectors.toCollection(ArrayList::new));
        boolean hasMoved = !groups.isEmpty();
        while (hasMoved) {
            sorted.sort(Comparator.comparingDouble(group -> computeLoad(group.members())));
            hasMoved = sorted.reversed().stream().anyMatch(source -> moveBestPartition(source, sorted.getFirst()));
        }
    }

    /** Moves the partition whose weight is nearest to half of the difference. */
    private boolean moveBestPartition(Group source, Group target) {
        double difference = computeLoad(source.members()) - computeLoad(target.members());
        Candidate ideal = new Candidate(difference / 2, -1);
        Optional<Candidate> best = Stream.of(
                        source.candidates().floor(ideal), source.candidates().ceiling(ideal))
                .filter(candidate ->
                        candidate != null && candidate.weight() <= PlacementPlanner.MAX_SHIFTED_SHARE * difference)
                .min(Comparator.comparingDouble(candidate -> Math.abs(candidate.weight() - ideal.weight())));
        if (difference <= PlacementPlanner.REPLICA_TOLERANCE * meanLoad || best.isEmpty()) {
            return false;
        }
        source.candidates().remove(best.get());
        target.candidates().add(best.get());
        movePartition(best.get().partition(), target.members());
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
