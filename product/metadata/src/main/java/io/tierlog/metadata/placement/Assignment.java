package io.tierlog.metadata.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A mutable assignment of replicas with the sums that the planner compares. Brokers and partitions are identified by their
 * indexes in the constructor's lists. A partition's weight is its rate relative to the mean, plus a constant.
 */
final class Assignment {
    /** The weight of an idle partition, so that counts are balanced too; the mean rate has the weight 1. */
    private static final double IDLE_WEIGHT = 0.25;

    private final List<BrokerNode> brokers;
    private final List<PartitionLoad> partitions;
    private final Map<Integer, Integer> indexesByBrokerId = new HashMap<>();
    private final int[] rackIndexes;
    private final double[] weights;
    private final int[][] members;
    private final List<SortedSet<Integer>> partitionsByBroker = new ArrayList<>();
    private final double[] replicaLoads;
    private final double[] leaderLoads;
    private final double[][] shardLoads;
    private final int[][] sharedPartitionCounts;
    private final int[] peerCounts;

    Assignment(List<BrokerNode> brokers, List<PartitionLoad> partitions) {
        this.brokers = brokers;
        this.partitions = partitions;
        int brokerCount = brokers.size();
        List<String> racks = brokers.stream()
                .map(broker -> Objects.requireNonNullElse(broker.rack(), ""))
                .toList();
        rackIndexes = racks.stream().mapToInt(racks::indexOf).toArray();
        replicaLoads = new double[brokerCount];
        leaderLoads = new double[brokerCount];
        shardLoads =
                brokers.stream().map(broker -> new double[broker.shardCount()]).toArray(double[][]::new);
        sharedPartitionCounts = new int[brokerCount][brokerCount];
        peerCounts = new int[brokerCount];
        for (BrokerNode broker : brokers) {
            indexesByBrokerId.put(broker.brokerId(), partitionsByBroker.size());
            partitionsByBroker.add(new TreeSet<>());
        }
        double meanRate = partitions.stream()
                .mapToDouble(PartitionLoad::bytesPerSecond)
                .average()
                .orElse(0);
        weights = partitions.stream()
                .mapToDouble(partition -> IDLE_WEIGHT + (meanRate > 0 ? partition.bytesPerSecond() / meanRate : 0))
                .toArray();
        members = partitions.stream()
                .map(partition -> partition.replicas().stream()
                        .mapToInt(this::getBrokerIndex)
                        .toArray())
                .toArray(int[][]::new);
        for (int partition = 0; partition < members.length; partition++) {
            addPartition(partition, 1);
        }
    }

    int getBrokerIndex(int brokerId) {
        Integer index = indexesByBrokerId.get(brokerId);
        if (index == null) {
            throw new IllegalArgumentException("Broker %d is not registered".formatted(brokerId));
        }
        return index;
    }

    List<Integer> listBrokers(BrokerNode.Availability availability) {
        return IntStream.range(0, brokers.size())
                .filter(broker -> brokers.get(broker).availability() == availability)
                .boxed()
                .toList();
    }

    /** Returns a live view of the movable partitions with a replica on {@code broker}. */
    SortedSet<Integer> getPartitions(int broker) {
        return partitionsByBroker.get(broker);
    }

    /** Returns the brokers of {@code partition}, the preferred leader first; the caller does not change the array. */
    int[] getMembers(int partition) {
        return members[partition];
    }

    boolean hasMember(int partition, int broker) {
        return findMember(partition, broker) >= 0;
    }

    /** Returns whether {@code broker} had a replica of {@code partition} before the first move. */
    boolean isOriginalMember(int partition, int broker) {
        return partitions.get(partition).replicas().contains(brokers.get(broker).brokerId());
    }

    String getRack(int broker) {
        return Objects.requireNonNullElse(brokers.get(broker).rack(), "");
    }

    int getSharedPartitionCount(int broker, int peer) {
        return sharedPartitionCounts[broker][peer];
    }

    double getWeight(int partition) {
        return weights[partition];
    }

    double getReplicaLoad(int broker) {
        return replicaLoads[broker];
    }

    double getLeaderLoad(int broker) {
        return leaderLoads[broker];
    }

    /** Returns by how much the shard of {@code partition} on {@code broker} exceeds the mean of that broker's shards. */
    double getShardExcess(int partition, int broker) {
        return shardLoads[broker][getShardIndex(partition, broker)] - replicaLoads[broker] / shardLoads[broker].length;
    }

    /** Counts the members of {@code partition}, apart from {@code source}, in the rack of {@code target}. */
    int countRackConflicts(int partition, int source, int target) {
        int conflictCount = 0;
        for (int member : members[partition]) {
            if (member != source && rackIndexes[member] == rackIndexes[target]) {
                conflictCount++;
            }
        }
        return conflictCount;
    }

    /** Counts the peers that {@code target} gains if it takes the replica of {@code source}. */
    int countNewPeers(int partition, int source, int target) {
        int newPeerCount = 0;
        for (int member : members[partition]) {
            if (member != source && sharedPartitionCounts[member][target] == 0) {
                newPeerCount++;
            }
        }
        return newPeerCount;
    }

    /** Returns the highest resulting peer count among the brokers that gain a peer by that move, or 0 if none does. */
    int computeMaxPeerCount(int partition, int source, int target) {
        int maxPeerCount = 0;
        int targetPeerCount = peerCounts[target];
        for (int member : members[partition]) {
            if (member != source && sharedPartitionCounts[member][target] == 0) {
                targetPeerCount++;
                maxPeerCount = Math.max(maxPeerCount, Math.max(targetPeerCount, peerCounts[member] + 1));
            }
        }
        return maxPeerCount;
    }

    /** Gives the replica of {@code source}, and its position in the preference order, to {@code target}. */
    void moveReplica(int partition, int source, int target) {
        addPartition(partition, -1);
        members[partition][findMember(partition, source)] = target;
        addPartition(partition, 1);
    }

    void setLeader(int partition, int leader) {
        int[] brokerIndexes = members[partition];
        leaderLoads[brokerIndexes[0]] -= weights[partition];
        leaderLoads[leader] += weights[partition];
        brokerIndexes[findMember(partition, leader)] = brokerIndexes[0];
        brokerIndexes[0] = leader;
    }

    PartitionLoad describePartition(int partition) {
        PartitionLoad original = partitions.get(partition);
        List<Integer> replicas = IntStream.of(members[partition])
                .mapToObj(broker -> brokers.get(broker).brokerId())
                .toList();
        // The order of the followers means nothing, so a change of it alone is no change.
        boolean unchanged =
                replicas.getFirst().equals(original.replicas().getFirst()) && replicas.containsAll(original.replicas());
        return unchanged ? original : new PartitionLoad(original.partitionId(), replicas, original.bytesPerSecond());
    }

    List<BrokerLoad> describeBrokers() {
        int[] replicaCounts = new int[brokers.size()];
        int[] leaderCounts = new int[brokers.size()];
        double[] replicaRates = new double[brokers.size()];
        double[] leaderRates = new double[brokers.size()];
        for (int partition = 0; partition < members.length; partition++) {
            double rate = partitions.get(partition).bytesPerSecond();
            leaderCounts[members[partition][0]]++;
            leaderRates[members[partition][0]] += rate;
            for (int broker : members[partition]) {
                replicaCounts[broker]++;
                replicaRates[broker] += rate;
            }
        }
        return IntStream.range(0, brokers.size())
                .mapToObj(broker -> new BrokerLoad(
                        brokers.get(broker).brokerId(),
                        replicaCounts[broker],
                        leaderCounts[broker],
                        peerCounts[broker],
                        Math.round(replicaRates[broker]),
                        Math.round(leaderRates[broker])))
                .toList();
    }

    private int getShardIndex(int partition, int broker) {
        return partitions.get(partition).partitionId().getShardIndex(shardLoads[broker].length);
    }

    private int findMember(int partition, int broker) {
        for (int index = 0; index < members[partition].length; index++) {
            if (members[partition][index] == broker) {
                return index;
            }
        }
        return -1;
    }

    /** Adds {@code partition} to every sum if {@code sign} is 1, and subtracts it if {@code sign} is -1. */
    private void addPartition(int partition, int sign) {
        double weight = sign * weights[partition];
        leaderLoads[members[partition][0]] += weight;
        for (int broker : members[partition]) {
            replicaLoads[broker] += weight;
            shardLoads[broker][getShardIndex(partition, broker)] += weight;
            if (sign > 0 && partitions.get(partition).movable()) {
                partitionsByBroker.get(broker).add(partition);
            } else {
                partitionsByBroker.get(broker).remove(partition);
            }
            for (int peer : members[partition]) {
                if (peer != broker) {
                    int previousCount = sharedPartitionCounts[broker][peer];
                    sharedPartitionCounts[broker][peer] += sign;
                    peerCounts[broker] += Integer.signum(previousCount + sign) - Integer.signum(previousCount);
                }
            }
        }
    }
}
