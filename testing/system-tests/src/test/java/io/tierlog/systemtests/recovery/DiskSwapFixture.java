package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.systemtests.harness.BucketSnapshots;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One partition on the brokers 1, 2 and 3, whose data directories a test detaches, copies and mounts. */
abstract class DiskSwapFixture {
    static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().useLocalAcknowledgements().setControllerCount(1);

    final List<String> expectedValues = new ArrayList<>();
    TestClients clients;

    /** Starts the cluster, and returns when a snapshot in the bucket has the topic. */
    void startCluster(int brokerCount) throws Exception {
        clients = cluster.setBrokerCount(brokerCount).start();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2, 3))));
        BucketSnapshots.waitForTopic(cluster, PARTITION.topic());
    }

    List<Long> produceValues(int count) throws Exception {
        List<String> values = RecoveryData.createValues(expectedValues.size(), count);
        expectedValues.addAll(values);
        return clients.produceValues(PARTITION, values);
    }

    void killBrokers(int... brokerIds) throws Exception {
        cluster.killNodes(nameBrokers(brokerIds));
    }

    void eraseBrokers(int... brokerIds) throws Exception {
        cluster.eraseNodes(nameBrokers(brokerIds));
    }

    /** Kills a broker, and waits until it has left the ISR. */
    void killAndAwaitRemoval(int brokerId) throws Exception {
        killBrokers(brokerId);
        waitForPartition(
                "broker " + brokerId + " has left the ISR",
                partition -> !partition.isr().contains(brokerId));
    }

    /** Kills every node, erases the controller, restores it from the bucket, and starts nothing. */
    void restoreController() throws Exception {
        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        cluster.getStoreFaults().setRules(List.of());
        Programs.runTierlog(
                        "restore",
                        "--directory",
                        cluster.getDirectory().getPath().toString())
                .requireSuccess();
    }

    /** Moves the data directory of a stopped broker to the volume {@code volumeName}. */
    void detachDisk(int brokerId, String volumeName) throws IOException {
        Files.move(getDataDirectory(brokerId), getDataDirectory(brokerId).resolveSibling(volumeName));
    }

    /** Copies the data directory of a stopped broker to the volume {@code volumeName}. */
    void copyDisk(int brokerId, String volumeName) throws IOException {
        Path source = getDataDirectory(brokerId);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, source.resolveSibling(volumeName).resolve(source.relativize(path)));
            }
        }
    }

    /** Kills a broker, and replaces its data directory by the volume {@code volumeName}. */
    void mountDisk(int brokerId, String volumeName) throws Exception {
        eraseBrokers(brokerId);
        Files.move(getDataDirectory(brokerId).resolveSibling(volumeName), getDataDirectory(brokerId));
    }

    Path getDataDirectory(int brokerId) {
        return cluster.getDirectory().getNode(NodeName.nameBroker(brokerId)).getDataDirectory();
    }

    void waitForPartition(String description, Predicate<PartitionEntry> condition) throws Exception {
        Conditions.waitUntil(description, () -> condition.test(clients.describePartition(PARTITION)));
    }

    /** Waits for an election after all brokers have restarted, and requires that it has made the partition read-only. */
    void awaitReadOnlyElection() throws Exception {
        waitForPartition("the partition has a leader", partition -> partition.leaderId() >= 0);
        assertThat(clients.describePartition(PARTITION).readOnly())
                .as("readOnly")
                .isTrue();
    }

    CommandResult runRecovery(String... options) throws Exception {
        return cluster.runCommand(Stream.concat(
                        Stream.of("partition", "recover", "--topic", PARTITION.topic(), "--partition", "0"),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    /** Recovers the partition, and requires that exactly {@code expectedValues} precede the gap. */
    void recoverAndVerify(String... options) throws Exception {
        JsonNode result = runRecovery(Stream.concat(Stream.of("--accept-data-loss", "--json"), Stream.of(options))
                        .toArray(String[]::new))
                .requireSuccess()
                .parseJson();
        assertThat(result.get("gapStartOffset").asLong()).isEqualTo(expectedValues.size());
        assertThat(produceValues(1).getFirst())
                .isGreaterThanOrEqualTo(result.get("gapEndOffset").asLong());
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedValues);
    }

    /** Requires that the partition resumes by itself, with every record and without a gap. */
    void verifyResumption() throws Exception {
        clients.waitForFullIsr(PARTITION.topic());
        long nextOffset = expectedValues.size();
        assertThat(produceValues(1)).containsExactly(nextOffset);
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedValues);
    }

    private static NodeName[] nameBrokers(int... brokerIds) {
        return IntStream.of(brokerIds).mapToObj(NodeName::nameBroker).toArray(NodeName[]::new);
    }
}
