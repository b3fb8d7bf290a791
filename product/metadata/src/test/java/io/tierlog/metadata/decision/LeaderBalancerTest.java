package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.DemotionCause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderBalancerTest {
    private final TestCluster cluster = new TestCluster(3);
    private final Map<PartitionId, Double> rates = new LinkedHashMap<>();
    private final Random random = new Random(1);

    @Test
    void removesADemotedBrokerOnlyFromIsrsThatKeepTwoResponsiveMembers() {
        PartitionId threeReplicas = cluster.createPartition(1, 2, 3);
        PartitionId twoReplicas = cluster.createPartition(1, 2);
        PartitionId oneReplica = cluster.createPartition(1);
        cluster.runOperation(entry -> entry.setBrokerDemotion(1, DemotionCause.SLOW_DISK));

        cluster.silentBrokers.add(3);
        balanceLeaders(1);
        assertThat(cluster.getState(threeReplicas).leaderId()).isEqualTo(2);
        assertThat(cluster.getState(threeReplicas).isr()).containsExactly(1, 2, 3);

        cluster.silentBrokers.clear();
        balanceLeaders(3);
        assertThat(cluster.getState(threeReplicas).isr()).containsExactly(2, 3);
        assertThat(cluster.getState(twoReplicas).leaderId()).isEqualTo(2);
        assertThat(cluster.getState(twoReplicas).isr()).containsExactly(1, 2);
        assertThat(cluster.getState(oneReplica).leaderId()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {20e6, 50e6, 200e6})
    void reducesTheLoadOfTheLeaderOfAHotPartitionUntilItsRateFalls(double hotRate) {
        PartitionId hotPartition = createPartitions(2e6);
        rates.put(hotPartition, hotRate);

        assertThat(balanceLeaders(1)).isEqualTo(1);
        assertThat(balanceLeaders(50)).isLessThan(10);
        assertThat(computeMaxLoad()).isLessThanOrEqualTo(Math.max(hotRate, 1.3 * (hotRate + 58e6) / 3));
        assertThat(balanceLeaders(200)).isZero();

        rates.put(hotPartition, 2e6);
        balanceLeaders(50);
        assertThat(rates.keySet().stream().map(cluster::getState))
                .allMatch(state -> state.leaderId() == state.replicas().getFirst());
    }

    @Test
    void movesNoLeaderAtLowLoad() {
        rates.put(createPartitions(0.3e6), 5e6);
        assertThat(balanceLeaders(10)).isZero();
    }

    @Test
    void derivesRatesFromCommittedOffsetsAndTheUploadedRecordSize() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        // The segment has 100 bytes.
        cluster.uploadSegment(partitionId, 2);
        PartitionRates measuredRates = new PartitionRates();
        for (int second = 1; second <= 200; second++) {
            cluster.reportProgress(partitionId, new LogPosition(0, 1_000L * second), LogPosition.EMPTY, false);
            cluster.runOperation(
                    entry -> entry.advanceClusterTime(entry.getImage().clusterTimeMs() + 1_000));
            measuredRates.sampleProgress(cluster.image, cluster.getProgress());
        }
        assertThat(measuredRates.getBytesPerSecond().get(partitionId)).isBetween(49_000.0, 50_001.0);
        assertThat(measuredRates.getBrokerTraffic(1)).isEqualTo(3 * measuredRates.getBrokerTraffic(2));
    }

    /** Creates ten partitions for each leader, and returns the first. */
    private PartitionId createPartitions(double rate) {
        List<PartitionId> partitionIds = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            partitionIds.add(cluster.createPartition(1 + index % 3, 1 + (index + 1) % 3, 1 + (index + 2) % 3));
            rates.put(partitionIds.getLast(), rate);
        }
        return partitionIds.getFirst();
    }

    /** Runs passes with rates that vary by 5%, and returns the number of moves. */
    private int balanceLeaders(int passCount) {
        int initialEpochSum = sumLeaderEpochs();
        for (int pass = 0; pass < passCount; pass++) {
            Map<PartitionId, Double> noisyRates = new LinkedHashMap<>(rates);
            noisyRates.replaceAll((_, rate) -> rate * random.nextDouble(0.95, 1.05));
            cluster.runOperation(entry -> entry.balanceLeaders(noisyRates, 8, true));
        }
        return sumLeaderEpochs() - initialEpochSum;
    }

    private int sumLeaderEpochs() {
        return rates.keySet().stream()
                .mapToInt(id -> cluster.getState(id).leaderEpoch())
                .sum();
    }

    private double computeMaxLoad() {
        return Collections.max(rates.keySet().stream()
                .collect(Collectors.toMap(id -> cluster.getState(id).leaderId(), rates::get, Double::sum))
                .values());
    }
}
