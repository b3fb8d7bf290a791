package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A defect that librdkafka has with brokers that leave the metadata. */
@Tag("external")
class LibrdkafkaIssuesTest {
    private static final String NAME = "librdkafka";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void continuesTransactionsAfterTheGroupCoordinatorIsKilled() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(NAME, 1);
        Process producer = new ProcessBuilder(
                        Programs.findProgram("python"),
                        "src/test/resources/clients/confluent_lost_coordinator.py",
                        cluster.getBootstrapServers(),
                        NAME)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.<AutoCloseable>addResource(() -> producer.destroyForcibly().waitFor());
        waitForOffset(clients, 1);
        clients.waitForFullIsr("__consumer_offsets");
        int coordinatorId = clients.getAdmin()
                .describeConsumerGroups(List.of(NAME))
                .all()
                .get()
                .get(NAME)
                .coordinator()
                .id();

        cluster.killNodes(new NodeName(NodeName.Kind.BROKER, coordinatorId));

        assertThat(producer.waitFor(Conditions.TIMEOUT))
                .as("the second transaction has ended")
                .isTrue();
        assertThat(producer.exitValue()).isZero();
        waitForOffset(clients, 2);
    }

    private static void waitForOffset(TestClients clients, long offset) throws Exception {
        Conditions.waitUntil(
                "the group has offset=" + offset,
                () ->
                        clients
                                .getAdmin()
                                .listConsumerGroupOffsets(NAME)
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .values()
                                .stream()
                                .anyMatch(committed -> committed.offset() == offset));
    }
}
