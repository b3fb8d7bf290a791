package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CoordinatorCapacityTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 100;

    /** The largest metadata fills the coordinators of a broker with about 75 groups. */
    private static final Map<TopicPartition, OffsetAndMetadata> OFFSETS = IntStream.range(0, PARTITION_COUNT)
            .boxed()
            .collect(Collectors.toMap(
                    index -> new TopicPartition(TOPIC, index), _ -> new OffsetAndMetadata(0, "m".repeat(4096))));

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private TestClients clients;
    private int groupCount;

    @Test
    void warnsAtHalfCapacityAndServesExistingGroupsWhenFull() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1));
        while (!reportsCapacity()) {
            addGroup();
        }
        int warnedGroupCount = groupCount;
        assertThatThrownBy(() -> {
                    while (groupCount < 3 * warnedGroupCount) {
                        addGroup();
                    }
                })
                .hasCauseInstanceOf(InvalidCommitOffsetSizeException.class);
        assertThat(groupCount).isGreaterThan(warnedGroupCount * 3 / 2);

        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.startNodes();
        for (String protocol : List.of("classic", "consumer")) {
            try (var consumer = clients.createConsumer(Map.of("group.id", "group-0", "group.protocol", protocol))) {
                consumer.subscribe(List.of(TOPIC));
                Conditions.waitUntil("the existing group has its partitions", () -> {
                    consumer.poll(Duration.ofMillis(100));
                    return consumer.assignment().size() == PARTITION_COUNT;
                });
                consumer.commitSync(OFFSETS);
            }
        }
    }

    private void addGroup() throws ExecutionException, InterruptedException {
        clients.getAdmin()
                .alterConsumerGroupOffsets("group-" + groupCount, OFFSETS)
                .all()
                .get();
        groupCount++;
    }

    private boolean reportsCapacity() throws Exception {
        return ClusterStatus.fetchStatus(clients.getOperatorClient()).problems().stream()
                .anyMatch(problem -> problem.description().contains("capacity for consumer groups"));
    }
}
