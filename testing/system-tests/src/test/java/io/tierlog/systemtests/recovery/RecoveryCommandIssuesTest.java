package io.tierlog.systemtests.recovery;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edge cases of {@code verify}, {@code partition export} and {@code restore}. */
class RecoveryCommandIssuesTest extends DiskSwapFixture {
    @Test
    void failsVerificationWithoutTheNewestTailObjects() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3).configs(Map.of("remote.ack.enable", "true")));
        produceValues(10);
        cluster.runCommand("verify").requireSuccess();
        List<ObjectStore.ObjectSummary> objects = cluster.listObjects("tail/");
        assertThat(objects).isNotEmpty();
        for (ObjectStore.ObjectSummary object : objects) {
            Files.delete(cluster.getObjectFile(object.key()));
        }

        CommandResult result = cluster.runCommand("verify");

        result.requireExitCode(1);
    }

    @Test
    void exportsOnlyCommittedRecords() throws Exception {
        startCluster(3);
        try (var producer = clients.createProducer(Map.of("transactional.id", "worker"))) {
            producer.initTransactions();
            RecoveryData.refuseUploads(cluster, "/(tail|data)/");
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(PARTITION.topic(), "aborted")).get();
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(PARTITION.topic(), "committed")).get();
            producer.commitTransaction();
        }
        Conditions.waitUntil(
                "both markers are committed", () -> clients.getOffset(PARTITION, OffsetSpec.latest()) >= 4);
        killBrokers(1, 2, 3);
        detachDisk(1, "volume");
        eraseBrokers(2, 3);
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        awaitReadOnlyElection();
        runRecovery("--accept-data-loss").requireSuccess();
        clients.waitForFullIsr(PARTITION.topic());
        mountDisk(1, "volume");
        cluster.startNodes();
        clients.waitForFullIsr(PARTITION.topic());

        assertThat(exportLines()).containsExactly("committed");

        // A retained tail block overlaps a segment, and has another start offset.
        try (Stream<Path> paths = Files.walk(getDataDirectory(1).resolve("retained"))) {
            copyWithoutFirstBatch(paths.filter(path -> path.toString().endsWith(".log"))
                    .sorted()
                    .findFirst()
                    .orElseThrow());
        }
        assertThat(exportLines()).containsExactly("committed");
    }

    @Test
    void refusesARestoreWhileBrokersAcknowledgeWrites(@TempDir Path directory) throws Exception {
        CommandResult result = restoreBesideRunningBrokers(directory, cluster::pauseNodes);

        assertThat(result.requireExitCode(1).stderr()).contains("It may be paused");
    }

    @Test
    void refusesARestoreWhileBrokersAcknowledgeWritesWithoutAController(@TempDir Path directory) throws Exception {
        CommandResult result = restoreBesideRunningBrokers(directory, cluster::killNodes);

        assertThat(result.requireExitCode(1).stderr()).contains("serves clients");
    }

    @Test
    @ExpectedFailure("A restore takes paused brokers without a running controller for lost machines")
    void refusesARestoreWhileTheBrokersArePaused(@TempDir Path directory) throws Exception {
        Path configFile = writeDuringAControllerFault(directory, cluster::killNodes);
        cluster.pauseNodes(cluster.listNodes(NodeName.Kind.BROKER));

        CommandResult result = Programs.runTierlog("restore", "--config", configFile.toString());

        assertThat(result.exitCode()).isIn(0, 1);
        assertPromise(() -> assertThat(result.exitCode()).isOne());
    }

    private static void copyWithoutFirstBatch(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        RecordBatch batch =
                MemoryRecords.readableRecords(ByteBuffer.wrap(content)).firstBatch();
        Files.write(
                file.resolveSibling("%020d-%d.log".formatted(batch.nextOffset(), batch.partitionLeaderEpoch())),
                Arrays.copyOfRange(content, batch.sizeInBytes(), content.length));
    }

    private List<String> exportLines() throws Exception {
        return cluster.runCommand("partition", "export", "--topic", PARTITION.topic(), "--partition", "0")
                .requireSuccess()
                .stdout()
                .lines()
                .toList();
    }

    private CommandResult restoreBesideRunningBrokers(Path directory, ThrowingConsumer<NodeName> controllerFault)
            throws Exception {
        return Programs.runTierlog(
                "restore",
                "--config",
                writeDuringAControllerFault(directory, controllerFault).toString());
    }

    /** Starts the cluster, and returns the settings file of a controller with an empty directory. */
    private Path writeDuringAControllerFault(Path directory, ThrowingConsumer<NodeName> controllerFault)
            throws Exception {
        startCluster(3);
        produceValues(1);
        NodeName controller = NodeName.nameController(1);
        Path configFile = Files.write(
                directory.resolve("controller.properties"),
                List.of(
                        "role=controller",
                        "node.id=1",
                        "data.directory=" + directory.resolve("data"),
                        "controllers=1@" + cluster.getLayout().getAddress(controller),
                        "store.bucket=" + TestCluster.BUCKET,
                        "store.endpoint=" + cluster.getDirectStoreEndpoint()));
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(PARTITION.topic(), "before the fault"))
                    .get();
            controllerFault.accept(controller);
            producer.send(new ProducerRecord<>(PARTITION.topic(), "during the fault"))
                    .get();
        }
        return configFile;
    }
}
