package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SegmentFiles;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.tiering.OffsetLocation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No consumer reads the damaged data before the scrubber has found it. */
class ScrubberSystemTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster()
            .useLocalAcknowledgements()
            .setControllerCount(1)
            .setNodeSetting("scrub.interval.ms", "1000");

    @Test
    void repairsObjectsFromLocalCopiesAndThenOnlyReportsDamage() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        // The first object is a multipart upload.
        List<String> expectedValues = new ArrayList<>(Monitoring.createValues(25_000));
        clients.produceValues(PARTITION, expectedValues);
        clients.flushTopic(PARTITION.topic());
        clients.produceValues(PARTITION, List.of("last"));
        expectedValues.add("last");
        clients.flushTopic(PARTITION.topic());
        Path largeObject = findObjectFile(clients, 0);
        Path smallObject = findObjectFile(clients, 25_000);
        byte[] largeContent = Files.readAllBytes(largeObject);
        byte[] smallContent = Files.readAllBytes(smallObject);
        assertThat(largeContent.length).isGreaterThan(8 << 20);

        invertByte(largeObject, largeContent.length / 2);
        Files.delete(smallObject);
        Conditions.waitUntil(
                "both objects are repaired",
                () -> cluster.runCommand("status").stdout().contains(" and 2 repaired"));
        assertThat(largeObject).hasBinaryContent(largeContent);
        assertThat(smallObject).hasBinaryContent(smallContent);

        cluster.runCommand("topic", "alter", "--topic=events", "--config=local.retention.ms=1")
                .requireSuccess();
        clients.flushAndEvict(PARTITION.topic());
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedValues);
        cluster.runCommand("verify").requireSuccess();

        invertByte(smallObject, 30);
        Conditions.waitUntil(
                "status names the object",
                () -> cluster.runCommand("status")
                        .stdout()
                        .contains(smallObject.getFileName().toString()));
        invertByte(smallObject, 30);
        Conditions.waitUntil(
                "the report is withdrawn", () -> clients.fetchStatus().healthy());
    }

    @Test
    void repairsASegmentOfAFollowerDuringAStoreOutage() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        clients.produceValues(PARTITION, Monitoring.createValues(300));
        NodeName follower = NodeName.nameBroker(clients.findLeader(PARTITION).id() % 3 + 1);
        // A graceful stop writes the segment files.
        cluster.stopNodes(follower);
        cluster.startNodes(follower);
        clients.waitForFullIsr(PARTITION.topic());
        Path file = Path.of(locateOffset(clients, follower, 0).localFile().path());
        byte[] expectedBatches = SegmentFiles.readBatches(file);
        assertThat(expectedBatches).isNotEmpty();

        invertByte(file, 1000);

        // A repair may cut the blocks differently.
        Conditions.waitUntil(
                "the file is repaired", () -> Arrays.equals(SegmentFiles.readBatches(file), expectedBatches));
        assertThat(Monitoring.getMetric(cluster, follower, "tierlog_segments_damaged_total"))
                .isEqualTo(1);
    }

    private Path findObjectFile(TestClients clients, long offset) throws IOException {
        return cluster.getObjectFile(locateOffset(clients, NodeName.nameBroker(1), offset)
                .remoteObject()
                .key());
    }

    private OffsetLocation locateOffset(TestClients clients, NodeName broker, long offset) throws IOException {
        return clients.getOperatorClient()
                .sendRequest(
                        cluster.getLayout().getAddress(broker),
                        new OperatorRequest.LocateOffset(PARTITION.topic(), PARTITION.partition(), offset));
    }

    private static void invertByte(Path path, long position) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(position);
            int value = file.read();
            file.seek(position);
            file.write(~value);
        }
    }
}
