package io.tierlog.metadata.decision;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.ReplicaGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns the replicas of new partitions. A partition stays in its leader's group of {@link ReplicaGroups}. If that is
 * not possible, its replicas lie close together on a ring of the brokers on which racks alternate. Within these limits
 * the least loaded brokers are
 * chosen, first by the load of the topic and then by that of the cluster. See {@code journal/replica-placement.md}.
 */
final class ReplicaPlacer {
    /** The greatest ring distance between two replicas of a partition; a broker has at most twice as many peers. */
    private static final int MAX_PEER_DISTANCE = 5;

    /** A group member is not preferred while it has more replicas than this multiple of the mean, plus one for each member. */
    private static final double MAX_MEMBER_LOAD_RATIO = 1.02;

    private final List<BrokerRegistration> ring;
    private final Map<Integer, Integer> ringIndexesById = new HashMap<>();
    private final Map<Integer, List<Integer>> groupsByRingIndex = new HashMap<>();
    private final Load topicLoad;
    private final Load clusterLoad;
    private final int usableBrokerCount;

    /** Counts by ring index. */
    private static final class Load {
        final int[] leaderCounts;
        final int[] replicaCounts;
        /** By leader and follower; equal counts spread the load of a failed leader over all of its peers. */
        final int[][] pairCounts;

        Load(int brokerCount) {
            leaderCounts = new int[brokerCount];
            replicaCounts = new int[brokerCount];
            pairCounts = new int[brokerCount][brokerCount];
        }

        void addLeader(int leader) {
            addReplicas(leader, leader, 1);
        }

        void addFollower(int leader, int follower) {
            addReplicas(leader, follower, 1);
        }

        void addReplicas(int leader, int member, int count) {
            replicaCounts[member] += count;
            if (member == leader) {
                leaderCounts[leader] += count;
            } else {
                pairCounts[leader][member] += count;
            }
        }

        int getFollowerCost(int leader, int follower) {
            return replicaCounts[follower] + pairCounts[leader][follower];
        }
    }

    ReplicaPlacer(MetadataImage image, ClusterLoad currentLoad, List<Partition> topicPartitions) {
        ring = buildRing(image.brokers().values());
        for (int index = 0; index < ring.size(); index++) {
            ringIndexesById.put(ring.get(index).brokerId(), index);
        }
        topicLoad = new Load(ring.size());
        clusterLoad = new Load(ring.size());
        topicPartitions.forEach(partition -> addPartition(topicLoad, partition));
        currentLoad.forEachCount((placement, count) ->
                clusterLoad.addReplicas(getRingIndex(placement.leaderId()), getRingIndex(placement.brokerId()), count));
        List<Integer> usableIndexes = IntStream.range(0, ring.size())
                .filter(index -> !ring.get(index).drained())
                .boxed()
                .toList();
        usableBrokerCount = usableIndexes.size();
        List<List<Integer>> groups = ReplicaGroups.formGroups(
                usableIndexes,
                index -> Objects.requireNonNullElse(ring.get(index).rack(), ""),
                (first, second) -> clusterLoad.pairCounts[first][second] + clusterLoad.pairCounts[second][first]);
        // A single group would share most partitions with the remaining brokers anyway.
        if (groups.size() > 1) {
            groups.forEach(group -> group.forEach(member -> groupsByRingIndex.put(member, group)));
        }
    }

    /** Returns {@code replicas} followed by {@code addedCount} others; requires that many other brokers that are not drained. */
    List<Integer> extendReplicas(List<Integer> replicas, int addedCount) {
        return addFollowers(replicas.stream().map(this::getRingIndex).toList(), replicas.size() + addedCount);
    }

    /** Requires an active broker and {@code replicationFactor} registered ones, not counting drained ones. */
    List<List<Integer>> placeReplicas(int partitionCount, int replicationFactor) {
        // All leaders come first, so that the choice of followers includes their load.
        int[] leaders = new int[partitionCount];
        Arrays.setAll(leaders, _ -> placeLeader());
        return Arrays.stream(leaders)
                .mapToObj(leader -> addFollowers(List.of(leader), replicationFactor))
                .toList();
    }

    /** Takes ring indexes, and returns broker ids. */
    private List<Integer> addFollowers(List<Integer> firstMembers, int replicationFactor) {
        List<Integer> members = new ArrayList<>(firstMembers);
        while (members.size() < replicationFactor) {
            members.add(placeFollower(members));
        }
        return members.stream().map(index -> ring.get(index).brokerId()).toList();
    }

    private int placeLeader() {
        int leader = findLowestCostBroker(List.of(), index -> new int[] {
            topicLoad.leaderCounts[index], clusterLoad.leaderCounts[index], clusterLoad.replicaCounts[index]
        });
        topicLoad.addLeader(leader);
        clusterLoad.addLeader(leader);
        return leader;
    }

    private int placeFollower(List<Integer> members) {
        int leader = members.getFirst();
        List<Integer> group = groupsByRingIndex.getOrDefault(leader, List.of());
        double maxReplicaCount =
                MAX_MEMBER_LOAD_RATIO * IntStream.of(clusterLoad.replicaCounts).sum() / usableBrokerCount
                        + ReplicaGroups.GROUP_SIZE;
        int follower = findLowestCostBroker(members, index -> new int[] {
            countRackMembers(members, index),
            group.contains(index) && clusterLoad.replicaCounts[index] < maxReplicaCount ? 0 : 1,
            getExcessDistance(members, index),
            topicLoad.getFollowerCost(leader, index),
            clusterLoad.getFollowerCost(leader, index)
        });
        topicLoad.addFollower(leader, follower);
        clusterLoad.addFollower(leader, follower);
        return follower;
    }

    /** Returns the ring index with the lexicographically lowest costs; an inactive broker only if no other is left. */
    private int findLowestCostBroker(List<Integer> excludedIndexes, IntFunction<int[]> computeCosts) {
        int bestIndex = -1;
        int[] bestCosts = {};
        for (int index = 0; index < ring.size(); index++) {
            if (excludedIndexes.contains(index) || ring.get(index).drained()) {
                continue;
            }
            int[] costs = computeCosts.apply(index);
            if (bestIndex < 0
                    || (isActive(index) != isActive(bestIndex)
                            ? isActive(index)
                            : Arrays.compare(costs, bestCosts) < 0)) {
                bestIndex = index;
                bestCosts = costs;
            }
        }
        return bestIndex;
    }

    private boolean isActive(int index) {
        return ring.get(index).status() == BrokerRegistration.Status.ACTIVE;
    }

    private int countRackMembers(List<Integer> members, int index) {
        int memberCount = 0;
        for (int member : members) {
            if (Objects.equals(ring.get(member).rack(), ring.get(index).rack())) {
                memberCount++;
            }
        }
        return memberCount;
    }

    private int getExcessDistance(List<Integer> members, int index) {
        int excessDistance = 0;
        for (int member : members) {
            int distance = Math.abs(member - index);
            excessDistance = Math.max(excessDistance, Math.min(distance, ring.size() - distance) - MAX_PEER_DISTANCE);
        }
        return excessDistance;
    }

    private void addPartition(Load load, Partition partition) {
        List<Integer> replicas = partition.state().replicas();
        int leader = getRingIndex(replicas.getFirst());
        load.addLeader(leader);
        for (int brokerId : replicas.subList(1, replicas.size())) {
            load.addFollower(leader, getRingIndex(brokerId));
        }
    }

    private int getRingIndex(int brokerId) {
        return Objects.requireNonNull(ringIndexesById.get(brokerId), "A replica's broker is always registered");
    }

    /** Spreads each rack's brokers evenly over the ring, also when racks differ in size. */
    private static List<BrokerRegistration> buildRing(Collection<BrokerRegistration> brokers) {
        record RingSlot(double fraction, BrokerRegistration broker) {}
        List<RingSlot> slots = new ArrayList<>();
        Map<String, List<BrokerRegistration>> brokersByRack = brokers.stream()
                .collect(Collectors.groupingBy(
                        broker -> Objects.requireNonNullElse(broker.rack(), ""), TreeMap::new, Collectors.toList()));
        for (List<BrokerRegistration> rack : brokersByRack.values()) {
            for (int index = 0; index < rack.size(); index++) {
                slots.add(new RingSlot((index + 0.5) / rack.size(), rack.get(index)));
            }
        }
        return slots.stream()
                .sorted(Comparator.comparingDouble(RingSlot::fraction))
                .map(RingSlot::broker)
                .toList();
    }
}
