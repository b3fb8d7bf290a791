package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.tiering.verify.ChainReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class VerifyRepairTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void repairsAnObjectThatABrokerWithoutAReplicaHasFoundMissing() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1))));
        clients.produceValues(PARTITION, List.of("first"));
        clients.flushTopic(PARTITION.topic());
        OperatorClient client = new OperatorClient(cluster.getBootstrapServers(), Map.of());
        Path objectFile = cluster.getObjectFile(client.sendRequest(
                        cluster.getLayout().getAddress(NodeName.nameBroker(1)),
                        new OperatorRequest.LocateOffset(PARTITION.topic(), 0, 0))
                .remoteObject()
                .key());
        Files.delete(objectFile);
        UUID topicId = client.sendRequest(new OperatorRequest.DescribeCluster())
                .topics()
                .getFirst()
                .topicId();

        ChainReport report = client.sendRequest(
                cluster.getLayout().getAddress(NodeName.nameBroker(2)),
                new OperatorRequest.VerifyChain(topicId, 0, 0, Long.MAX_VALUE));

        assertThat(report.damage()).hasSize(1);
        Conditions.waitUntil("the object is rewritten", () -> Files.exists(objectFile));
    }
}
