package io.tierlog.metadata.placement;

import io.tierlog.metadata.placement.BrokerNode.Availability;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans replica moves. It is deterministic, performs no I/O, and plans nothing more when it is given its own result. Rack
 * diversity outranks the peer limit, which outranks the balance. See {@code journal/rebalancing.md}.
 */
public final class PlacementPlanner {
    /** The number of peers above which a broker gains another only to correct a large imbalance. */
    static final int PEER_LIMIT = 12;

    /** The number of peers above which a broker gains another only if a replica has no other target. */
    static final int EXTENDED_PEER_LIMIT = 16;

    /** The difference between two brokers, relative to the mean load, up to which no replica moves between them. */
    static final double REPLICA_TOLERANCE = 0.1;

    /** As {@link #REPLICA_TOLERANCE}, for leadership. It is lower because leadership passes only from peer to peer. */
    private static final double LEADER_TOLERANCE = 0.05;

    /** The load, relative to the mean, that a target may have in excess of another if it gains one peer fewer. */
    private static final double NEW_PEER_COST = 0.02;

    /** The share of the difference between two brokers that one move may shift; a move that only swaps them is useless. */
    static final double MAX_SHIFTED_SHARE = 0.9;

    private final List<BrokerNode> brokers;
    private final int partitionCount;
    private final Assignment assignment;
    private final List<Integer> targets;
    private final double meanReplicaLoad;
    private final double meanLeaderLoad;

    public PlacementPlanner(List<BrokerNode> brokers, List<PartitionLoad> partitions) {
        this.brokers = brokers;
        partitionCount = partitions.size();
        assignment = new Assignment(brokers, partitions);
        targets = assignment.listBrokers(Availability.AVAILABLE);
        int targetCount = Math.max(1, targets.size());
        meanReplicaLoad = IntStream.range(0, brokers.size())
                        .mapToDouble(assignment::getReplicaLoad)
                        .sum()
                / targetCount;
        meanLeaderLoad = IntStream.range(0, brokers.size())
                        .mapToDouble(assignment::getLeaderLoad)
                        .sum()
                / targetCount;
    }

    /** Returns the partitions, in the constructor's order, with the moves that are planned so far. */
    public List<PartitionLoad> describePartitions() {
        return IntStream.range(0, partitionCount)
                .mapToObj(assignment::describePartition)
                .toList();
    }

    /** Returns the brokers, in the constructor's order, with the moves that are planned so far. */
    public List<BrokerLoad> describeBrokers() {
        return assignment.describeBrokers();
    }

    /** Returns the load of a broker's replicas, with the moves that are planned so far, relative to the mean; 1 without partitions. */
    double getLoadRatio(int brokerId) {
        return meanReplicaLoad == 0
                ? 1
                : assignment.getReplicaLoad(assignment.getBrokerIndex(brokerId)) / meanReplicaLoad;
    }

    /**
     * Moves every replica of a drained broker, and no other.
     *
     * @throws IllegalArgumentException if a replica has no available target
     */
    public void drainBroker(int brokerId) {
        int source = assignment.getBrokerIndex(brokerId);
        for (int partition : listHeaviestFirst(source)) {
            evacuateReplica(partition, source, requireTarget(partition, source));
        }
    }

    /**
     * As {@link #drainBroker}, but a replica stays if it has no target, or if an unavailable broker, which may be restarting, would give it
     * more rack diversity than any available one.
     */
    void replaceLostBroker(int brokerId) {
        int source = assignment.getBrokerIndex(brokerId);
        List<Integer> unavailableBrokers = assignment.listBrokers(Availability.UNAVAILABLE);
        for (int partition : listHeaviestFirst(source)) {
            int target = findTarget(partition, source);
            if (target >= 0
                    && unavailableBrokers.stream()
                            .noneMatch(broker -> !assignment.hasMember(partition, broker)
                                    && assignment.countRackConflicts(partition, source, broker)
                                            < assignment.countRackConflicts(partition, source, target))) {
                evacuateReplica(partition, source, target);
            }
        }
    }

    private void evacuateReplica(int partition, int source, int target) {
        boolean wasLeader = assignment.getMembers(partition)[0] == source;
        assignment.moveReplica(partition, source, target);
        if (wasLeader) {
            // The first member is the new replica, whose leader load includes this partition by now.
            int newMember = assignment.getMembers(partition)[0];
            int leader = findLeastLoadedFollower(partition);
            if (leader >= 0
                    && assignment.getLeaderLoad(leader) + assignment.getWeight(partition)
                            < assignment.getLeaderLoad(newMember)) {
                assignment.setLeader(partition, leader);
            }
        }
    }

    /**
     * Gives the replicas of a drained broker to {@code replacementId}. A replica that it has already, or that another broker
     * holds with more rack diversity, moves as in {@link #drainBroker}.
     */
    public void replaceBroker(int brokerId, int replacementId) {
        int source = assignment.getBrokerIndex(brokerId);
        int replacement = assignment.getBrokerIndex(replacementId);
        if (!targets.contains(replacement)) {
            throw new IllegalArgumentException(
                    "The replacement, broker %d, must be running and not drained".formatted(replacementId));
        }
        for (int partition : listHeaviestFirst(source)) {
            if (!assignment.hasMember(partition, replacement)
                    && assignment.countRackConflicts(partition, source, replacement)
                            <= assignment.countRackConflicts(partition, source, requireTarget(partition, source))) {
                assignment.moveReplica(partition, source, replacement);
            }
        }
        drainBroker(brokerId);
    }

    /** Empties the drained brokers, restores replica groups and rack diversity, and balances the replicas' and then the leaders' load. */
    public void rebalanceCluster() {
        assignment
                .listBrokers(Availability.DRAINED)
                .forEach(broker -> drainBroker(brokers.get(broker).brokerId()));
        GroupPlanner groups = new GroupPlanner(assignment, targets, meanReplicaLoad);
        if (assignment.listBrokers(Availability.UNAVAILABLE).stream()
                .allMatch(broker -> assignment.getPartitions(broker).isEmpty())) {
            groups.groupPartitions(partitionCount);
            groups.balanceGroups();
        }
        balanceBrokers();
    }

    /** As {@link #rebalanceCluster}, but it neither empties the drained brokers nor regroups the cluster. */
    void balanceLoads() {
        new GroupPlanner(assignment, targets, meanReplicaLoad).balanceGroups();
        balanceBrokers();
    }

    private void balanceBrokers() {
        restoreRackDiversity();
        do {
            reduceBrokerLoads(
                    assignment::getReplicaLoad, source -> moveBestReplica(source, REPLICA_TOLERANCE, PEER_LIMIT));
        } while (sortTargets(assignment::getReplicaLoad).stream()
                .anyMatch(source -> moveBestReplica(source, 2 * REPLICA_TOLERANCE, EXTENDED_PEER_LIMIT)));
        reduceBrokerLoads(assignment::getLeaderLoad, this::moveBestLeadership);
    }

    private void restoreRackDiversity() {
        List<Integer> rackRepresentatives = targets.stream()
                .collect(Collectors.toMap(assignment::getRack, target -> target, (first, _) -> first, TreeMap::new))
                .values()
                .stream()
                .toList();
        for (int source : sortTargets(assignment::getReplicaLoad)) {
            for (int partition : listHeaviestFirst(source)) {
                int conflictCount = assignment.countRackConflicts(partition, source, source);
                boolean hasBetterRack = conflictCount > 0
                        && rackRepresentatives.stream()
                                .anyMatch(broker ->
                                        assignment.countRackConflicts(partition, source, broker) < conflictCount);
                int target = hasBetterRack ? findTarget(partition, source) : -1;
                if (target >= 0 && assignment.countRackConflicts(partition, source, target) < conflictCount) {
                    assignment.moveReplica(partition, source, target);
                }
            }
        }
    }

    /** Calls {@code moveOne} for the most loaded broker until no broker has a move. Each move lowers the sum of squared loads. */
    private void reduceBrokerLoads(ToDoubleFunction<Integer> getLoad, IntPredicate moveOne) {
        boolean hasMoved = true;
        while (hasMoved) {
            hasMoved = false;
            List<Integer> sources = new ArrayList<>(targets);
            while (!sources.isEmpty()) {
                Integer source = Collections.max(sources, Comparator.comparingDouble(getLoad));
                if (moveOne.test(source)) {
                    hasMoved = true;
                } else {
                    sources.remove(/* element */ source);
                }
            }
        }
    }

    private boolean moveBestReplica(int source, double tolerance, int peerLimit) {
        double bestScore = 0;
        int bestPartition = -1;
        int bestTarget = -1;
        for (int target : targets) {
            double difference = assignment.getReplicaLoad(source) - assignment.getReplicaLoad(target);
            if (difference <= tolerance * meanReplicaLoad) {
                continue;
            }
            for (int partition : assignment.getPartitions(source)) {
                if (assignment.getWeight(partition) > MAX_SHIFTED_SHARE * difference
                        || assignment.hasMember(partition, target)
                        || assignment.countRackConflicts(partition, source, target)
                                > assignment.countRackConflicts(partition, source, source)
                        || assignment.computeMaxPeerCount(partition, source, target) > peerLimit) {
                    continue;
                }
                double score = scoreReplicaMove(partition, source, target, difference);
                if (score > bestScore) {
                    bestScore = score;
                    bestPartition = partition;
                    bestTarget = target;
                }
            }
        }
        if (bestPartition >= 0) {
            assignment.moveReplica(bestPartition, source, bestTarget);
        }
        return bestPartition >= 0;
    }

    /** Returns a positive score: the decrease of the squared loads, per copied replica and per new peer. */
    private double scoreReplicaMove(int partition, int source, int target, double difference) {
        double weight = assignment.getWeight(partition);
        double brokerGain = difference - weight;
        double shardGain =
                assignment.getShardExcess(partition, source) - weight - assignment.getShardExcess(partition, target);
        double score = weight * Math.max(brokerGain / 4, brokerGain + shardGain);
        boolean addsCopy =
                assignment.isOriginalMember(partition, source) && !assignment.isOriginalMember(partition, target);
        return score / (addsCopy ? 2 : 1) / (1 + 2 * assignment.countNewPeers(partition, source, target));
    }

    private boolean moveBestLeadership(int source) {
        double bestScore = 0;
        int bestPartition = -1;
        for (int partition : assignment.getPartitions(source)) {
            int target = assignment.getMembers(partition)[0] == source ? findLeastLoadedFollower(partition) : -1;
            double difference = target < 0 ? 0 : assignment.getLeaderLoad(source) - assignment.getLeaderLoad(target);
            double weight = assignment.getWeight(partition);
            double score = weight * (difference - weight);
            if (difference > LEADER_TOLERANCE * meanLeaderLoad
                    && weight <= MAX_SHIFTED_SHARE * difference
                    && score > bestScore) {
                bestScore = score;
                bestPartition = partition;
            }
        }
        if (bestPartition >= 0) {
            assignment.setLeader(bestPartition, findLeastLoadedFollower(bestPartition));
        }
        return bestPartition >= 0;
    }

    /** Returns the available follower of {@code partition} with the lowest leader load, or -1. */
    private int findLeastLoadedFollower(int partition) {
        return IntStream.of(assignment.getMembers(partition))
                .skip(1)
                .filter(broker -> brokers.get(broker).availability() == Availability.AVAILABLE)
                .boxed()
                .min(Comparator.comparingDouble(assignment::getLeaderLoad))
                .orElse(-1);
    }

    private int requireTarget(int partition, int source) {
        int target = findTarget(partition, source);
        if (target < 0) {
            throw new IllegalArgumentException(
                    "No running broker that is not drained can take the replica of broker %d in the assignment %s; start another broker first"
                            .formatted(
                                    brokers.get(source).brokerId(),
                                    assignment.describePartition(partition).replicas()));
        }
        return target;
    }

    /** Returns the best broker for a replica that must leave {@code source}, or -1. */
    private int findTarget(int partition, int source) {
        return targets.stream()
                .filter(target -> !assignment.hasMember(partition, target))
                .min(Comparator.<Integer>comparingInt(
                                target -> assignment.countRackConflicts(partition, source, target))
                        .thenComparingInt(target ->
                                Math.max(PEER_LIMIT, assignment.computeMaxPeerCount(partition, source, target)))
                        .thenComparingDouble(target -> assignment.getReplicaLoad(target)
                                + assignment.getShardExcess(partition, target)
                                + NEW_PEER_COST
                                        * meanReplicaLoad
                                        * assignment.countNewPeers(partition, source, target)))
                .orElse(-1);
    }

    private List<Integer> listHeaviestFirst(int broker) {
        return assignment.getPartitions(broker).stream()
                .sorted(Comparator.<Integer>comparingDouble(assignment::getWeight)
                        .reversed())
                .toList();
    }

    private List<Integer> sortTargets(ToDoubleFunction<Integer> getLoad) {
        return targets.stream()
                .sorted(Comparator.comparingDouble(getLoad).reversed())
                .toList();
    }
}
