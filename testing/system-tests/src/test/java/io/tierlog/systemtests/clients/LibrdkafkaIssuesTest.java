package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An open bug that librdkafka has with brokers that leave the metadata. */
@Tag("external")
class LibrdkafkaIssuesTest {
    private static final String NAME = "librdkafka";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    @ExpectedFailure(
            value = "send_offsets_to_transaction waits without limit for a killed group coordinator",
            timingDependent = true)
    void continuesTransactionsAfterTheGroupCoordinatorIsKilled(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(NAME, 3);
        Path errorLog = directory.resolve("producer.log");
        Process producer = new ProcessBuilder(
                        Programs.findProgram("python"),
                        "src/test/resources/clients/confluent_transactions.py",
                        cluster.getBootstrapServers(),
                        NAME)
                .redirectError(errorLog.toFile())
                .start();
        cluster.<AutoCloseable>addResource(() -> producer.destroyForcibly().waitFor());
        CommittedReader reader = cluster.addResource(new CommittedReader(clients, NAME));
        waitForCommits(reader);

        for (NodeName broker : cluster.listNodes(NodeName.Kind.BROKER)) {
            cluster.killNodes(broker);
            waitForCommits(reader);

            // The program replaces a producer whose call has not returned for 20 s.
            assertPromise(() -> assertThat(Files.readString(errorLog)
                            .lines()
                            .filter(line -> line.startsWith("Replacing the producer")))
                    .isEmpty());
            cluster.startNodes(broker);
            clients.waitForFullIsr("__consumer_offsets");
            clients.waitForFullIsr(NAME);
        }
    }

    private static void waitForCommits(CommittedReader reader) throws Exception {
        int previousCount = reader.readToEnd().size();
        Conditions.waitUntil(
                "more records are committed", () -> reader.readToEnd().size() > previousCount + 30);
    }
}
