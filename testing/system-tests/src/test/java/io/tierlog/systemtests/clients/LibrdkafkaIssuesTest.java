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

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void continuesTransactionsAfterTheGroupCoordinatorIsKilled() throws Exception {
        TestClients clients = cluster.start();
        Process producer = killGroupCoordinator(clients, List.of());

        assertThat(producer.waitFor(Conditions.TIMEOUT))
                .as("the second transaction has ended")
                .isTrue();
        assertThat(producer.exitValue()).isZero();
        waitForOffset(clients, 2);
    }

    @Test
    @ExpectedFailure(
            value = "The broker closes no connection of a librdkafka binding that sets another software name",
            timingDependent = true)
    void continuesTransactionsOfABindingWithAnotherSoftwareName() throws Exception {
        Process producer = killGroupCoordinator(cluster.start(), List.of("other-binding"));

        boolean hasEnded = producer.waitFor(Duration.ofSeconds(30));

        assertPromise(() ->
                assertThat(hasEnded).as("the second transaction has ended").isTrue());
        assertThat(producer.exitValue()).isZero();
    }

    /** Starts the producer, and returns it after its first transaction and the kill. */
    private Process killGroupCoordinator(TestClients clients, List<String> extraArguments) throws Exception {
        clients.createTieredTopic(NAME, 1);
        List<String> command = new ArrayList<>(List.of(
                Programs.findProgram("python"),
                "src/test/resources/clients/confluent_lost_coordinator.py",
                cluster.getBootstrapServers(),
                NAME));
        command.addAll(extraArguments);
        Process producer = new ProcessBuilder(command)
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
        return producer;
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
