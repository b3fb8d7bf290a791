package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    @ParameterizedTest
    @CsvSource({
        "45,3,1,3000",
        "45,1,1,3000",
        "45,5,1,3000",
        "45,3,3000,1",
        "45,1,3000,1",
        "45,3,250,12",
        "46,1,1,3000",
        "47,1,250,12",
        "6,2,10,30",
        "4,1,120,1",
        "3,3,1,120"
    })
    void balancesLoadAndLimitsPeers(int brokerCount, int rackCount, int topicCount, int partitionCount) {
        TestCluster cluster =
                new TestCluster(brokerCount, brokerId -> "rack-" + (brokerId - 1) * rackCount / brokerCount);
        for (int index = 0; index < topicCount; index++) {
            cluster.createTopic("topic-" + index, partitionCount, 3);
        }
        List<PartitionState> states = listStates(cluster);
        LongSummaryStatistics leaders = summarizeCounts(states.stream().map(PartitionState::leaderId));
        LongSummaryStatistics replicas = summarizeCounts(states.stream().flatMap(state -> state.replicas().stream()));
        List<Long> peerCounts = IntStream.rangeClosed(1, brokerCount)
                .mapToObj(brokerId -> states.stream()
                                .filter(state -> state.replicas().contains(brokerId))
                                .flatMap(state -> state.replicas().stream())
                                .distinct()
                                .count()
                        - 1)
                .toList();
        cluster.setStatus(Status.FENCED, 1);
        List<PartitionState> newStates = listStates(cluster);
        LongSummaryStatistics successors = summarizeCounts(IntStream.range(0, states.size())
                .filter(index -> states.get(index).leaderId() == 1)
                .mapToObj(index -> newStates.get(index).leaderId()));

        assertThat(leaders.getCount()).isEqualTo(brokerCount);
        assertThat(leaders.getMax() - leaders.getMin()).isLessThanOrEqualTo(1);
        assertThat((double) replicas.getMax()).isLessThanOrEqualTo(replicas.getAverage() * 1.05);
        assertThat(peerCounts).allSatisfy(count -> assertThat(count).isBetween(2L, brokerCount % 3 == 0 ? 2L : 12L));
        assertThat(states)
                .allSatisfy(state -> assertThat(state.replicas().stream()
                                .map(brokerId ->
                                        cluster.image.getBroker(brokerId).rack())
                                .distinct())
                        .hasSize(Math.min(3, rackCount)));
        assertThat(successors.getMax()).isLessThanOrEqualTo(successors.getSum() / 2 + 1);
    }

    private static List<PartitionState> listStates(TestCluster cluster) {
        List<PartitionState> states = new ArrayList<>();
        cluster.image.forEachPartition((_, partition) -> states.add(partition.state()));
        return states;
    }

    private static LongSummaryStatistics summarizeCounts(Stream<Integer> brokerIds) {
        return brokerIds.collect(Collectors.groupingBy(brokerId -> brokerId, Collectors.counting())).values().stream()
                .mapToLong(count -> count)
                .summaryStatistics();
    }
}
