package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Clients that keep a preferred read replica for 5 minutes, whatever error it returns. */
@Tag("external")
class RackConsumerIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(2);

    @Test
    void deliversARecordAfterTheFollowerInTheRackIsRemoved(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.start();
        Path output = startRackConsumer(clients, createKcatProcess(), directory);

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

    @Test
    @ExpectedFailure(value = "kcat keeps fetching from a follower that is killed", timingDependent = true)
    void deliversARecordAfterTheFollowerInTheRackIsKilled(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.start();
        Path output = startRackConsumer(clients, createKcatProcess(), directory);

        cluster.killNodes(NodeName.nameBroker(2));
        clients.produceValues(PARTITION, List.of("after"));

        assertPromise(() -> Conditions.waitUntil(
                "kcat has the second record",
                Duration.ofSeconds(10),
                () -> Files.readString(output).contains("after")));
    }

    @Test
    @ExpectedFailure(
            value = "After a redirect to the leader, KafkaJS stalls when that leader stops",
            timingDependent = true)
    void deliversARecordAfterTheFollowerIsRemovedAndTheLeaderStops(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.setBrokerCount(3).start();
        ProcessBuilder builder = ClientProgram.KAFKAJS.createProcess(
                "consume",
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                Map.of("topic", PARTITION.topic(), "count", Integer.MAX_VALUE, "rack", "west"));
        Path output = startRackConsumer(clients, builder, directory);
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

        assertPromise(() -> Conditions.waitUntil(
                "KafkaJS has the third record",
                Duration.ofSeconds(15),
                () -> Files.readString(output).contains("after")));
    }

    private ProcessBuilder createKcatProcess() throws IOException {
        return new ProcessBuilder(
                Programs.findProgram("kcat"),
                "-Cqu",
                "-b" + cluster.getBootstrapServers(),
                "-t" + PARTITION.topic(),
                "-obeginning",
                "-Xclient.rack=west");
    }

    /** Returns the output file of a consumer that has read the first record from broker 2. */
    private Path startRackConsumer(TestClients clients, ProcessBuilder builder, Path directory) throws Exception {
        NodeName follower = NodeName.nameBroker(2);
        cluster.stopNodes(follower);
        NodeSettings.changeSetting(cluster, "rack", "west", follower);
        cluster.startNodes(follower);
        clients.createTopic(
                new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2))).configs(Map.of("min.insync.replicas", "1")));
        clients.waitForFullIsr(PARTITION.topic());
        clients.produceValues(PARTITION, List.of("before"));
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
