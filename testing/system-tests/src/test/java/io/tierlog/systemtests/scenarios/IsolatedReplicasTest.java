package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Recovers a partition whose replicas still run, cut off from the controllers. */
class IsolatedReplicasTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final int SPARE_PORT_OFFSET = 196;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(3).setControllerCount(1);

    @Test
    void needsAFurtherConfirmationAndAcknowledgesNothingInTheGap() throws Exception {
        TestClients clients = recoverIsolatedPartition(
                false,
                producer ->
                        // Broker 3 has told the isolated brokers that their metadata is outdated.
                        assertThatThrownBy(producer.send(new ProducerRecord<>(PARTITION.topic(), "after"))::get)
                                .isInstanceOf(ExecutionException.class));

        assertWritesResume(clients);
    }

    @Test
    void needsAFurtherConfirmationAndExportsTheSkippedRecords() throws Exception {
        TestClients clients = recoverIsolatedPartition(
                true,
                producer -> assertThat(producer.send(new ProducerRecord<>(PARTITION.topic(), "after"))
                                .get()
                                .offset())
                        .isEqualTo(2));

        // The recovery's seal kept "after" out of the bucket.
        Conditions.waitUntil(
                "the export has the skipped records",
                () -> cluster.runCommand("partition", "export", "--topic", PARTITION.topic(), "--partition=0")
                        .stdout()
                        .equals("after\n"));
        JsonNode records = cluster.runCommand(
                        "partition", "export", "--topic", PARTITION.topic(), "--partition=0", "--json")
                .requireSuccess()
                .parseJson();
        assertThat(records.findValuesAsText("offset")).containsExactly("2");
        assertWritesResume(clients);
    }

    /**
     * Recovers the partition on broker 3, passes a producer of the isolated brokers to {@code lateWrite}, ends the isolation, and
     * returns clients of broker 3.
     */
    private TestClients recoverIsolatedPartition(
            boolean cutsOffThirdBroker, ThrowingConsumer<Producer<String, String>> lateWrite) throws Exception {
        TestClients clients = cluster.start();
        NodeName[] isolatedBrokers = {NodeName.nameBroker(1), NodeName.nameBroker(2)};
        LossyRelay relay =
                cluster.addResource(new LossyRelay(cluster.getLayout().getAddress(NodeName.nameController(1))));
        cluster.stopNodes(isolatedBrokers);
        NodeSettings.changeSetting(cluster, "controllers", "1@" + relay.getAddress(), isolatedBrokers);
        cluster.startNodes();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2)))
                .configs(Map.of("remote.ack.enable", "false")));
        clients.produceValues(PARTITION, List.of("uploaded"));
        clients.flushTopic(PARTITION.topic());
        String address = cluster.getLayout().getAddress(NodeName.nameBroker(3)).toString();
        TestClients connectedClients = cluster.addResource(new TestClients(address));

        try (var isolatedClients = new TestClients(
                        cluster.getLayout().getAddress(isolatedBrokers[0]).toString());
                var producer = isolatedClients.createProducer(
                        Map.of("delivery.timeout.ms", 30_000, "request.timeout.ms", 10_000))) {
            producer.send(new ProducerRecord<>(PARTITION.topic(), "before")).get();
            Conditions.waitUntil(
                    "a tail object has the record",
                    () -> clients.fetchStatus().brokers().stream()
                            .allMatch(broker -> broker.usage().tiering().recoveryPointMs() == 0));

            if (cutsOffThirdBroker) {
                // The isolated brokers keep its old replication port, and it never connects to a fenced broker.
                NodeName thirdBroker = NodeName.nameBroker(3);
                cluster.killNodes(thirdBroker);
                NodeSettings.changeSetting(
                        cluster, "replication.port", cluster.getBasePort() + SPARE_PORT_OFFSET, thirdBroker);
            }
            relay.setRefusing(true);
            cluster.startNodes(NodeName.nameBroker(3));
            Conditions.waitUntil(
                    "the partition has no leader",
                    () -> connectedClients.describePartition(PARTITION).leaderId() < 0);
            // An earlier admin client could have found an isolated broker in the metadata.
            cluster.addResource(new TestClients(address))
                    .getAdmin()
                    .alterPartitionReassignments(
                            Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(3)))))
                    .all()
                    .get();
            Conditions.waitUntil(
                    "the partition is read-only",
                    () -> connectedClients.describePartition(PARTITION).readOnly());

            assertThat(recoverPartition(address).requireExitCode(1).stderr())
                    .contains("[1, 2]", "--without-brokers 1,2");
            recoverPartition(address, "--without-brokers=1").requireExitCode(1);
            assertThat(connectedClients.describePartition(PARTITION).gaps()).isEmpty();
            recoverPartition(address, "--without-brokers=1,2").requireSuccess();

            lateWrite.accept(producer);
        }
        relay.setRefusing(false);
        return connectedClients;
    }

    /** The recovery has replayed "before" from a tail object. */
    private static void assertWritesResume(TestClients clients) throws Exception {
        assertThat(clients.produceValues(PARTITION, List.of("resumed")).getFirst())
                .isGreaterThan(2);
        assertThat(clients.readValues(PARTITION)).containsExactly("uploaded", "before", "resumed");
    }

    private static CommandResult recoverPartition(String address, String... options) throws Exception {
        return Programs.runTierlog(Stream.concat(
                        Stream.of(
                                "partition", "recover", "--all", "--accept-data-loss", "--bootstrap-server=" + address),
                        Stream.of(options))
                .toArray(String[]::new));
    }
}
