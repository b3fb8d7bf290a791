package io.tierlog.systemtests.clients;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.operations.Monitoring;
import io.tierlog.systemtests.protocol.RawConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** kcat and KafkaJS would keep a preferred read replica for 5 minutes, whatever error it returns. confluent-kafka leaves it. */
@Tag("external")
class RackConsumerIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(2);

    @Test
    void deliversARecordAfterTheFollowerInTheRackIsRemoved(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.start();
        Path output = startRackConsumer(clients, createConsumerProcess(ClientProgram.KCAT), directory);

        clients.getAdmin()
                .alterPartitionReassignments(Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(1)))))
                .all()
                .get();
        Conditions.waitUntil(
                "the follower is removed",
                () -> clients.describePartition(PARTITION).replicas().equals(List.of(1)));
        clients.produceValues(PARTITION, List.of("after"));

        Conditions.waitUntil(
                "kcat has the second record",
                Duration.ofSeconds(10),
                () -> Files.readString(output).contains("after"));
    }

    @ParameterizedTest
    @EnumSource(names = {"KCAT", "KAFKAJS", "CONFLUENT_KAFKA"})
    void deliversARecordAfterTheFollowerInTheRackIsKilled(ClientProgram program, @TempDir Path directory)
            throws Exception {
        TestClients clients =
                cluster.setBrokerCount(program == ClientProgram.KCAT ? 2 : 3).start();
        Path output = startRackConsumer(clients, createConsumerProcess(program), directory);
        if (program == ClientProgram.CONFLUENT_KAFKA) {
            String series = "tierlog_topic_fetched_bytes_total{topic=\"%s\"}".formatted(PARTITION.topic());
            Conditions.waitUntil(
                    "broker 2 has served the consumer",
                    () -> Monitoring.getMetric(cluster, NodeName.nameBroker(2), series) > 0);
        }

        cluster.killNodes(NodeName.nameBroker(2));
        produceRecord(clients, "after");

        Conditions.waitUntil(
                "the consumer has the second record",
                Duration.ofSeconds(10),
                () -> Files.readString(output).contains("after"));
    }

    @Test
    void deliversARecordAfterTheFollowerIsRemovedAndTheLeaderStops(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.setBrokerCount(3).start();
        Path output = startRackConsumer(clients, createConsumerProcess(ClientProgram.KAFKAJS), directory);
        clients.getAdmin()
                .alterPartitionReassignments(
                        Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(1, 3)))))
                .all()
                .get();
        Conditions.waitUntil(
                "the follower is removed",
                () -> clients.describePartition(PARTITION).replicas().equals(List.of(1, 3)));
        clients.produceValues(PARTITION, List.of("redirected"));
        Conditions.waitUntil(
                "KafkaJS has the second record", () -> Files.readString(output).contains("redirected"));

        cluster.stopNodes(NodeName.nameBroker(1));
        clients.produceValues(PARTITION, List.of("after"));

        Conditions.waitUntil(
                "KafkaJS has the third record",
                Duration.ofSeconds(15),
                () -> Files.readString(output).contains("after"));
    }

    /** The record has a key, because the script of confluent-kafka requires one. */
    private static void produceRecord(TestClients clients, String value) throws Exception {
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(PARTITION.topic(), PARTITION.partition(), "key", value))
                    .get();
        }
    }

    private ProcessBuilder createConsumerProcess(ClientProgram program) throws Exception {
        Map<String, String> settings = Map.of("bootstrap.servers", cluster.getBootstrapServers());
        if (program == ClientProgram.KAFKAJS) {
            return program.createProcess(
                    "group",
                    settings,
                    Map.of(
                            "topic",
                            PARTITION.topic(),
                            "count",
                            Integer.MAX_VALUE,
                            "rack",
                            "west",
                            "group",
                            findGroupOfBroker(3)));
        }
        if (program != ClientProgram.KCAT) {
            return program.createProcess(
                    "consume",
                    settings,
                    Map.of("topic", PARTITION.topic(), "count", Integer.MAX_VALUE, "client.rack", "west"));
        }
        return new ProcessBuilder(
                Programs.findProgram("kcat"),
                "-Cqu",
                "-b" + cluster.getBootstrapServers(),
                "-t" + PARTITION.topic(),
                "-obeginning",
                "-Xclient.rack=west");
    }

    /** Returns a group id with that coordinator. KafkaJS would wait for its session timeout after the loss of its coordinator. */
    private String findGroupOfBroker(int brokerId) throws Exception {
        AtomicInteger groupIndex = new AtomicInteger();
        try (RawConnection connection =
                new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(brokerId)))) {
            Conditions.waitUntil("a group has its coordinator on brokerId=" + brokerId, () -> {
                FindCoordinatorResponseData response = connection.call(
                        new FindCoordinatorRequestData().setKey("group-" + groupIndex.incrementAndGet()), 2);
                return response.errorCode() == Errors.NONE.code() && response.nodeId() == brokerId;
            });
        }
        return "group-" + groupIndex.get();
    }

    /** Returns the output file of a consumer in the rack of broker 2 that has read the first record. */
    private Path startRackConsumer(TestClients clients, ProcessBuilder builder, Path directory) throws Exception {
        NodeName follower = NodeName.nameBroker(2);
        cluster.stopNodes(follower);
        NodeSettings.changeSetting(cluster, "rack", "west", follower);
        cluster.startNodes(follower);
        clients.createTopic(
                new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2))).configs(Map.of("min.insync.replicas", "1")));
        clients.waitForFullIsr(PARTITION.topic());
        produceRecord(clients, "before");
        Path output = directory.resolve("records");
        Process consumer = builder.redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.<AutoCloseable>addResource(() -> consumer.destroyForcibly().waitFor());
        Conditions.waitUntil(
                "the consumer has the first record",
                () -> Files.readString(output).contains("before"));
        return output;
    }
}
