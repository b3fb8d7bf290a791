package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** confluent-kafka assigns partitions while its coordinator fails. */
@Tag("external")
class LibrdkafkaAssignmentIssuesTest {
    private static final String NAME = "assigned";
    private static final NodeName BROKER = NodeName.nameBroker(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    @ExpectedFailure(
            "On a broker, librdkafka never starts a partition whose OffsetFetch has failed with the coordinator")
    void startsEveryPartitionAfterTheCoordinatorIsKilled(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(NAME, 2, (short) 1));
        for (int index = 0; index < 2; index++) {
            TopicPartition partition = new TopicPartition(NAME, index);
            clients.produceValues(partition, List.of("backlog"));
            // This also loads the coordinator before the consumer's own commit.
            clients.getAdmin()
                    .alterConsumerGroupOffsets(NAME, Map.of(partition, new OffsetAndMetadata(0)))
                    .all()
                    .get();
        }
        Path output = directory.resolve("steps");
        Process consumer = new ProcessBuilder(
                        Programs.findProgram("python"),
                        "src/test/resources/clients/confluent_incremental_assign.py",
                        cluster.getBootstrapServers(),
                        NAME)
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.<AutoCloseable>addResource(() -> consumer.destroyForcibly().waitFor());
        waitForLines(output, Conditions.TIMEOUT, List.of("connected"));

        cluster.pauseNodes(BROKER);
        consumer.getOutputStream().close();
        waitForLines(output, Conditions.TIMEOUT, List.of("assigned"));
        cluster.killNodes(BROKER);
        cluster.startNodes(BROKER);

        assertPromise(() -> waitForLines(output, Duration.ofSeconds(20), List.of("partition 0", "partition 1")));
    }

    private static void waitForLines(Path output, Duration timeout, List<String> lines) throws Exception {
        Conditions.waitUntil(
                "the consumer has printed " + lines,
                timeout,
                () -> Files.readAllLines(output).containsAll(lines));
    }
}
