package io.tierlog.broker.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

class ReaderViewTest {
    private static final int PARTITION_COUNT = 3000;
    private static final UUID TOPIC_ID = new UUID(3, 4);

    @Test
    void spreadsPartitionsEvenly() {
        Map<Integer, Long> partitionCounts = listLeaderIds(createView(10)).stream()
                .collect(Collectors.groupingBy(leaderId -> leaderId, Collectors.counting()));

        assertThat(partitionCounts)
                .hasSize(10)
                .allSatisfy((_, count) -> assertThat(count).isBetween(240L, 360L));
    }

    @Test
    void movesPartitionsOnlyToANewReader() {
        ReaderView view = createView(9);
        List<Integer> previousIds = listLeaderIds(view);
        List<Integer> leaderIds = listLeaderIds(view.applyChanges(view.clusterImage(), List.of(), createReaders(10)));

        assertThat(IntStream.range(0, PARTITION_COUNT)
                        .filter(index -> !leaderIds.get(index).equals(previousIds.get(index)))
                        .mapToObj(leaderIds::get))
                .containsOnly(ReaderView.computeNodeId(10));
        assertThat(leaderIds).isEqualTo(listLeaderIds(createView(10)));
    }

    @Test
    void hasNoLeaderWithoutReaders() {
        assertThat(listLeaderIds(createView(0))).containsOnly(PartitionState.NO_LEADER);
    }

    private static ReaderView createView(int readerCount) {
        PartitionState state = new PartitionState(
                List.of(1),
                List.of(1),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                1,
                5,
                5,
                1,
                false,
                false,
                -1,
                0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
        Topic topic = new Topic(
                TOPIC_ID,
                "events",
                TopicConfig.parseSettings(Map.of()),
                Collections.nCopies(PARTITION_COUNT, new Partition(state, RemoteLog.EMPTY)));
        MetadataImage image = MetadataImage.EMPTY.withPlacement(TreePMap.empty(), TreePMap.singleton(TOPIC_ID, topic));
        return ReaderView.EMPTY.applyChanges(image, List.of(new TopicChange(null, topic)), createReaders(readerCount));
    }

    private static List<ReaderRegistration> createReaders(int readerCount) {
        return IntStream.rangeClosed(1, readerCount)
                .mapToObj(readerId ->
                        new ReaderRegistration(readerId, new Endpoint("127.0.0.1", 9000 + readerId), null, null, null))
                .toList();
    }

    private static List<Integer> listLeaderIds(ReaderView view) {
        return view.clientImage().listVisibleTopics().getFirst().partitions().stream()
                .map(partition -> partition.state().leaderId())
                .toList();
    }
}
