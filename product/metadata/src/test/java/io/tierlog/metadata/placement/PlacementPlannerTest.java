package io.tierlog.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.placement.BrokerNode.Availability;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans for 45 brokers in three racks with 3,000 partitions, placed by the controller, and 1.5 GB/s of skewed load. */
class PlacementPlannerTest {
    private static final int BROKER_COUNT = 45;
    private static final int PARTITION_COUNT = 3000;
    private static final int SHARD_COUNT = 4;
    private static final double TOTAL_BYTES_PER_SECOND = 1.5e9;

    private final List<BrokerNode> brokers = new ArrayList<>(IntStream.rangeClosed(1, BROKER_COUNT)
            .mapToObj(id -> createBroker(id, Availability.AVAILABLE))
            .toList());

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void balancesSkewedLoadWithFewMoves(long seed) {
        List<PartitionLoad> partitions = createPartitions(seed, 0);
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);
        assertThat(computeMaxRatio(planner.describeBrokers(), BrokerLoad::leaderBytesPerSecond))
                .isGreaterThan(1.4);

        planner.rebalanceCluster();

        assertThat(computeMaxRatio(planner.describeBrokers(), BrokerLoad::replicaBytesPerSecond))
                .isLessThan(1.12);
        assertThat(computeMaxRatio(planner.describeBrokers(), BrokerLoad::leaderBytesPerSecond))
                .isLessThan(1.2);
        assertThat(countCopies(partitions, planner)).isLessThan(PARTITION_COUNT * 3 / 50);
        assertPlacementRules(planner, 16);
        assertStable(planner);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void reducesTheLoadOfBrokersWhosePartitionHasATenthOfTheTotal(long seed) {
        List<PartitionLoad> partitions = createPartitions(seed, 0.1);
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);

        planner.rebalanceCluster();

        assertThat(planner.describeBrokers())
                .allSatisfy(load ->
                        assertThat((double) load.replicaBytesPerSecond()).isLessThan(TOTAL_BYTES_PER_SECOND * 0.105));
        assertPlacementRules(planner, 16);
        assertStable(planner);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void givesANewBrokerItsShare(long seed) {
        List<PartitionLoad> partitions = createBalancedPartitions(seed);
        brokers.add(createBroker(BROKER_COUNT + 1, Availability.AVAILABLE));
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);

        planner.rebalanceCluster();

        BrokerLoad newBroker = planner.describeBrokers().getLast();
        assertThat((double) newBroker.replicaBytesPerSecond()).isGreaterThan(0.85 * TOTAL_BYTES_PER_SECOND / 16);
        assertThat((double) newBroker.leaderBytesPerSecond())
                .isGreaterThan(0.8 * TOTAL_BYTES_PER_SECOND / brokers.size());
        assertThat(countCopies(partitions, planner)).isLessThan(PARTITION_COUNT * 3 / BROKER_COUNT);
        assertPlacementRules(planner, 16);
        assertStable(planner);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void drainsOnlyTheReplicasOfTheBroker(long seed) {
        List<PartitionLoad> partitions = createBalancedPartitions(seed);
        int brokerId = 1 + new Random(seed).nextInt(BROKER_COUNT);
        brokers.set(brokerId - 1, createBroker(brokerId, Availability.DRAINED));
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);
        int replicaCount = planner.describeBrokers().get(brokerId - 1).replicaCount();

        planner.drainBroker(brokerId);

        assertThat(planner.describeBrokers().get(brokerId - 1).replicaCount()).isZero();
        assertThat(countCopies(partitions, planner)).isEqualTo(replicaCount);
        assertThat(computeMaxRatio(planner.describeBrokers(), BrokerLoad::replicaBytesPerSecond))
                .isLessThan(1.3);
        assertPlacementRules(planner, 16);
    }

    @Test
    void movesAnUngroupedClusterIntoGroups() {
        Random random = new Random(1);
        List<PartitionLoad> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> createPartition(
                        index,
                        IntStream.of(0, 1 + 3 * random.nextInt(2), 2 + 3 * random.nextInt(2))
                                .mapToObj(distance -> 1 + (index + distance) % BROKER_COUNT)
                                .toList(),
                        random.nextExponential() * 1e6))
                .toList();
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);
        planner.rebalanceCluster();

        assertPlacementRules(planner, 2);
        assertThat(computeMaxRatio(planner.describeBrokers(), BrokerLoad::replicaBytesPerSecond))
                .isLessThan(1.12);
        assertThat(computeMaxRatio(planner.describeBrokers(), BrokerLoad::leaderBytesPerSecond))
                .isLessThan(1.2);
        assertThat(countCopies(partitions, planner)).isLessThan(PARTITION_COUNT * 3 / 2);
        assertStable(planner);
    }

    @Test
    void makesAGroupOfThreeNewBrokers() {
        List<PartitionLoad> partitions = createBalancedPartitions(1);
        IntStream.rangeClosed(1, 3)
                .forEach(index -> brokers.add(createBroker(BROKER_COUNT + index, Availability.AVAILABLE)));
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);
        planner.rebalanceCluster();

        assertThat((double) planner.describeBrokers().getLast().replicaBytesPerSecond())
                .isGreaterThan(0.85 * TOTAL_BYTES_PER_SECOND / 16);
        assertPlacementRules(planner, 2);
        assertStable(planner);
    }

    @Test
    void givesAReplacementExactlyTheReplicasOfTheBroker() {
        List<PartitionLoad> partitions = createPartitions(1, 0);
        brokers.set(0, createBroker(1, Availability.DRAINED));
        brokers.add(createBroker(BROKER_COUNT + 1, Availability.AVAILABLE));
        PlacementPlanner planner = new PlacementPlanner(brokers, partitions);

        planner.replaceBroker(1, BROKER_COUNT + 1);

        assertThat(planner.describePartitions().stream().map(PartitionLoad::replicas))
                .containsExactlyElementsOf(partitions.stream()
                        .map(partition -> partition.replicas().stream()
                                .map(id -> id == 1 ? BROKER_COUNT + 1 : id)
                                .toList())
                        .toList());
    }

    @Test
    void keepsRackDiversityIfTheReplacementIsInAnotherRack() {
        brokers.set(1, createBroker(2, Availability.DRAINED));
        brokers.add(createBroker(BROKER_COUNT + 1, Availability.AVAILABLE));
        PlacementPlanner planner = new PlacementPlanner(brokers, createPartitions(1, 0));

        planner.replaceBroker(2, BROKER_COUNT + 1);

        assertThat(planner.describeBrokers().get(1).replicaCount()).isZero();
        assertPlacementRules(planner, 12);
    }

    @Test
    void restoresRackDiversityWithoutUnavailableBrokers() {
        brokers.set(1, createBroker(2, Availability.UNAVAILABLE));
        PlacementPlanner planner = new PlacementPlanner(brokers, List.of(createPartition(0, List.of(1, 4, 7), 0)));

        planner.rebalanceCluster();

        assertThat(planner.describeBrokers().get(1).replicaCount()).isZero();
        assertPlacementRules(planner, 2);
    }

    @Test
    void prefersTheTargetWhoseShardIsIdle() {
        List<Integer> sameShardIndexes = IntStream.range(0, 100)
                .filter(index -> getShardIndex(index) == 0)
                .boxed()
                .toList();
        int otherIndex = IntStream.range(0, 100)
                .filter(index -> getShardIndex(index) == 1)
                .findFirst()
                .orElseThrow();
        PlacementPlanner planner = new PlacementPlanner(
                List.of(createBroker(1, Availability.DRAINED), brokers.get(1), brokers.get(2)),
                List.of(
                        createPartition(sameShardIndexes.get(0), List.of(1), 100),
                        createPartition(sameShardIndexes.get(1), List.of(2), 100),
                        createPartition(otherIndex, List.of(3), 100)));

        planner.drainBroker(1);

        assertThat(planner.describePartitions().getFirst().replicas()).containsExactly(3);
    }

    @Test
    void refusesADrainWithoutATarget() {
        brokers.set(0, createBroker(1, Availability.DRAINED));
        PlacementPlanner planner =
                new PlacementPlanner(brokers.subList(0, 3), List.of(createPartition(0, List.of(1, 2, 3), 0)));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> planner.drainBroker(1))
                .withMessageContaining("start another broker");
    }

    private void assertStable(PlacementPlanner planner) {
        PlacementPlanner secondPlanner = new PlacementPlanner(brokers, planner.describePartitions());
        secondPlanner.rebalanceCluster();
        assertThat(secondPlanner.describePartitions()).isEqualTo(planner.describePartitions());
    }

    private static void assertPlacementRules(PlacementPlanner planner, int maxPeerCount) {
        assertThat(planner.describePartitions())
                .allMatch(partition -> partition.replicas().stream()
                                .map(PlacementPlannerTest::getRack)
                                .distinct()
                                .count()
                        == 3);
        assertThat(planner.describeBrokers()).allMatch(load -> load.peerCount() <= maxPeerCount);
    }

    private List<PartitionLoad> createBalancedPartitions(long seed) {
        PlacementPlanner planner = new PlacementPlanner(brokers, createPartitions(seed, 0));
        planner.rebalanceCluster();
        return planner.describePartitions();
    }

    /** Draws log-normal rates; one partition gets {@code hotShare} of the total in addition. */
    private static List<PartitionLoad> createPartitions(long seed, double hotShare) {
        Random random = new Random(seed);
        double[] rates = IntStream.range(0, PARTITION_COUNT)
                .mapToDouble(_ -> Math.min(200, Math.exp(1.5 * random.nextGaussian())))
                .toArray();
        double scale =
                TOTAL_BYTES_PER_SECOND * (1 - hotShare) / Arrays.stream(rates).sum();
        int hotIndex = random.nextInt(PARTITION_COUNT);
        Topic topic = createTopic();
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> createPartition(
                        index,
                        topic.partitions().get(index).state().replicas(),
                        rates[index] * scale + (index == hotIndex ? hotShare * TOTAL_BYTES_PER_SECOND : 0)))
                .toList();
    }

    /** Returns a topic with the replicas that the controller chooses. */
    private static Topic createTopic() {
        Random random = new Random(1);
        EntryBuilder entry =
                new EntryBuilder(MetadataImage.EMPTY, new DecisionInputs(random, _ -> true, new LogReports()));
        entry.formatCluster(new UUID(7, 7), 1000);
        for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
            UUID directoryId = new UUID(random.nextLong(), random.nextLong());
            UUID startId = new UUID(random.nextLong(), random.nextLong());
            Endpoint address = new Endpoint("127.0.0.1", 9091 + brokerId);
            entry.registerBroker(new BrokerStart(
                    null, brokerId, startId, directoryId, address, null, address, getRack(brokerId), 1, false, 0));
        }
        entry.decideRequest(
                new ControllerRequest.CreateTopic("events", PARTITION_COUNT, 3, List.of(), new TreeMap<>(), false));
        return entry.getImage().getTopic("events");
    }

    private static PartitionLoad createPartition(int index, List<Integer> replicas, double bytesPerSecond) {
        return new PartitionLoad(new PartitionId(new UUID(1, 1), index), replicas, bytesPerSecond);
    }

    private static int getShardIndex(int index) {
        return createPartition(index, List.of(), 0).partitionId().getShardIndex(SHARD_COUNT);
    }

    private static BrokerNode createBroker(int brokerId, Availability availability) {
        return new BrokerNode(brokerId, getRack(brokerId), SHARD_COUNT, availability);
    }

    private static String getRack(int brokerId) {
        return "rack-" + brokerId % 3;
    }

    private static double computeMaxRatio(List<BrokerLoad> loads, ToLongFunction<BrokerLoad> getRate) {
        LongSummaryStatistics rates = loads.stream().mapToLong(getRate).summaryStatistics();
        return rates.getMax() / rates.getAverage();
    }

    private static int countCopies(List<PartitionLoad> partitions, PlacementPlanner planner) {
        List<PartitionLoad> plannedPartitions = planner.describePartitions();
        int copyCount = 0;
        for (int index = 0; index < partitions.size(); index++) {
            Set<Integer> addedBrokers =
                    new HashSet<>(plannedPartitions.get(index).replicas());
            partitions.get(index).replicas().forEach(addedBrokers::remove);
            copyCount += addedBrokers.size();
        }
        return copyCount;
    }
}
