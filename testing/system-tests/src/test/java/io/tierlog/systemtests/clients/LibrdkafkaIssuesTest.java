package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A defect that librdkafka has with brokers that leave the metadata. */
@Tag("external")
class LibrdkafkaIssuesTest {
    private static final String NAME = "librdkafka";

    /** A change of any connection of the client ends the hang, and no test can exclude one. So the promise must hold in every round. */
    private static final int ROUND_COUNT = 8;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void continuesTransactionsAfterTheGroupCoordinatorIsKilled() throws Exception {
        TestClients clients = cluster.start();
        Process producer = killGroupCoordinator(clients, NAME, List.of());

        assertThat(producer.waitFor(Conditions.TIMEOUT))
                .as("the second transaction has ended")
                .isTrue();
        assertThat(producer.exitValue()).isZero();
        waitForOffset(clients, NAME, 2);
    }

    @Test
    @ExpectedFailure("The broker closes no connection of a librdkafka binding that sets another software name")
    void continuesTransactionsOfABindingWithAnotherSoftwareName() throws Exception {
        TestClients clients = cluster.start();
        for (int round = 0; round < ROUND_COUNT; round++) {
            Process producer = killGroupCoordinator(clients, NAME + round, List.of("other-binding"));

            boolean hasEnded = producer.waitFor(Duration.ofSeconds(30));

            assertPromise(() ->
                    assertThat(hasEnded).as("the second transaction has ended").isTrue());
            assertThat(producer.exitValue()).isZero();
            cluster.startNodes();
        }
    }

    /** Starts the producer, and returns it after its first transaction and the kill. */
    private Process killGroupCoordinator(TestClients clients, String name, List<String> extraArguments)
            throws Exception {
        clients.createTieredTopic(name, 1);
        List<String> command = new ArrayList<>(List.of(
                Programs.findProgram("python"),
                "src/test/resources/clients/confluent_lost_coordinator.py",
                cluster.getBootstrapServers(),
                name));
        command.addAll(extraArguments);
        Process producer = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.<AutoCloseable>addResource(() -> producer.destroyForcibly().waitFor());
        waitForOffset(clients, name, 1);
        clients.waitForFullIsr("__consumer_offsets");
        int coordinatorId = clients.getAdmin()
                .describeConsumerGroups(List.of(name))
                .all()
                .get()
                .get(name)
                .coordinator()
                .id();

        cluster.killNodes(new NodeName(NodeName.Kind.BROKER, coordinatorId));
        return producer;
    }

    private static void waitForOffset(TestClients clients, String name, long offset) throws Exception {
        Conditions.waitUntil(
                "the group has offset=" + offset,
                () ->
                        clients
                                .getAdmin()
                                .listConsumerGroupOffsets(name)
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .values()
                                .stream()
                                .anyMatch(committed -> committed.offset() == offset));
    }
}
