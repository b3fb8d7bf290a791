package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.Topic;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OffsetsTopicGrowthTest {
    private static final NodeName FIRST_BROKER = NodeName.nameBroker(1);
    private static final Map<TopicPartition, OffsetAndMetadata> OFFSETS =
            Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(41));

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void keepsOffsetsThatWereCommittedBeforeSecondBrokerRegistered() throws Exception {
        TestClients clients = cluster.start();
        NodeName[] laterBrokers = {NodeName.nameBroker(2), NodeName.nameBroker(3)};
        cluster.stopNodes(laterBrokers);
        for (int brokerId : List.of(2, 3)) {
            Conditions.waitUntil(
                    "the stopped broker is unregistered",
                    () -> cluster.runCommand("broker", "unregister", "--broker=" + brokerId)
                                    .exitCode()
                            == 0);
        }
        cluster.eraseNodes(laterBrokers);
        clients.createTopic(new NewTopic("events", 1, (short) 1));
        clients.getAdmin().alterConsumerGroupOffsets("billing", OFFSETS).all().get();
        assertThat(listPartitions(clients))
                .allMatch(partition -> partition.replicas().size() == 1);

        cluster.startNodes(laterBrokers);
        Conditions.waitUntil(
                "every partition has three in-sync replicas, of which a write needs two",
                () -> listPartitions(clients).stream()
                        .allMatch(partition -> partition.isr().size() == 3 && partition.minIsrSize() == 2));
        cluster.eraseNodes(FIRST_BROKER);

        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEqualTo(OFFSETS);
    }

    private static List<PartitionEntry> listPartitions(TestClients clients) throws IOException {
        return clients.getOperatorClient().sendRequest(new OperatorRequest.DescribeCluster()).topics().stream()
                .filter(topic -> topic.name().equals(Topic.OFFSETS_TOPIC_NAME))
                .findFirst()
                .orElseThrow()
                .partitions();
    }
}
