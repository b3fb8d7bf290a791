package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.support.Polling;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug of clients whose brokers have all been replaced. */
class AddressChangeIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(4);

    @Test
    @ExpectedFailure("A default Java producer needs minutes to find new brokers while the old addresses are silent")
    void findsABrokerAtANewAddressWithinAMinute() throws Exception {
        TestClients clients = cluster.start();
        NodeName newBroker = NodeName.nameBroker(4);
        cluster.stopNodes(newBroker);
        Conditions.waitUntil(
                "the metadata lacks the new broker",
                () -> clients.getAdmin().describeCluster().nodes().get().size() == 3);
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1))));
        ProducerRecord<String, String> event = new ProducerRecord<>(PARTITION.topic(), "event");
        var defaultProducer = clients.createProducer(Map.of());
        var configuredProducer = clients.createProducer(
                Map.of("metadata.recovery.rebootstrap.trigger.ms", 5_000, "request.timeout.ms", 5_000));
        for (var producer : List.of(defaultProducer, configuredProducer)) {
            cluster.<AutoCloseable>addResource(() -> producer.close(Duration.ZERO));
            producer.send(event).get();
        }
        // The lock stops the sender thread, which otherwise can learn the new address from a metadata refresh.
        synchronized (ClientInternals.readField(defaultProducer, "metadata")) {
            cluster.startNodes(newBroker);
            clients.getAdmin()
                    .alterPartitionReassignments(
                            Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(4)))))
                    .all()
                    .get();
            clients.waitForPartitions(
                    PARTITION.topic(),
                    "only the new replica",
                    partition -> partition.metadata().replicas().equals(List.of(4)));
            cluster.pauseNodes(NodeName.nameBroker(1), NodeName.nameBroker(2), NodeName.nameBroker(3));
        }

        Future<?> write = defaultProducer.send(event);
        Future<?> control = configuredProducer.send(event);
        Polling.waitUntil(Duration.ofMinutes(1), write::isDone);

        assertPromise(() ->
                assertThat(write.state()).as("control=%s", control.state()).isEqualTo(Future.State.SUCCESS));
    }
}
