package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SegmentFiles;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code status}, {@code locate} and the retention dry run. */
class OperatorCommandsTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().useLocalAcknowledgements().setControllerCount(1).setNodeSetting("deletion.delay.ms", "0");

    @Test
    void statusAndMetricsFollowAStoreOutageAndTheLossOfBrokers() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        NodeName leader = clients.findLeader(PARTITION);
        waitForStatus(": healthy", "1 healthy, 0 under-replicated");

        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.ACCESS_DENIED));
        try (var producer = clients.createProducer(Map.of())) {
            Conditions.waitUntil("status predicts a full disk", () -> {
                Monitoring.createValues(200)
                        .forEach(value -> producer.send(new ProducerRecord<>(PARTITION.topic(), value)));
                return runCommand("status").contains("and its disk is full in")
                        && Double.isFinite(
                                Monitoring.getMetric(cluster, leader, "tierlog_tiering_time_until_full_seconds"));
            });
        }
        waitForStatus("needs attention", "behind with uploads", "cannot use the store", "AccessDenied", "credentials");
        Conditions.waitUntil(
                "the metric shows the lag",
                () -> Monitoring.getMetric(cluster, leader, "tierlog_tiering_upload_lag_seconds") > 30);
        cluster.getStoreFaults().setRules();
        waitForStatus(": healthy");

        cluster.killNodes(NodeName.nameBroker(2));
        waitForStatus("1 partition is under-replicated: events-0", "Broker 2 is down", "Start or replace");
        waitForPartitionMetric("under_replicated");
        cluster.killNodes(NodeName.nameBroker(3));
        waitForStatus("1 below the minimum ISR", "writes are refused: events-0");
        waitForPartitionMetric("under_min_isr");
        cluster.killNodes(NodeName.nameBroker(1));
        waitForPartitionMetric("offline");
    }

    @Test
    void locateFollowsARecordFromTheDisksToTheStore() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        // A leader change would close the segment and start its upload.
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        long startTimeMs = Instant.parse("2020-05-01T08:00:00Z").toEpochMilli();
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < 10; index++) {
                producer.send(new ProducerRecord<>(
                                PARTITION.topic(), 0, startTimeMs + 1000L * index, null, "value-" + index))
                        .get();
            }
        }
        assertThat(runCommand("locate", "--topic=events", "--partition=0", "--offset=5"))
                .contains("not uploaded yet", "leader");

        cluster.getStoreFaults().setRules();
        clients.flushTopic(PARTITION.topic());
        Conditions.waitUntil("every replica has written its file", () -> {
            List<String> paths = locateRecord("--offset=5").findValuesAsText("path");
            for (String path : paths) {
                if (!new String(SegmentFiles.readBatches(Path.of(path)), StandardCharsets.ISO_8859_1)
                        .contains("value-5")) {
                    return false;
                }
            }
            return Set.copyOf(paths).size() == 3;
        });

        runCommand("topic", "alter", "--topic=events", "--config=local.retention.ms=1");
        cluster.stopNodes(NodeName.nameBroker(3));
        Conditions.waitUntil(
                "no replica has a file",
                () -> locateRecord("--offset=5").findValues("path").isEmpty());
        JsonNode location = locateRecord("--time=2020-05-01T10:00:04.5+02:00");
        assertThat(location.get("offset").asLong()).isEqualTo(5);
        assertThat(cluster.getObjectFile(location.at("/object/key").asText()))
                .hasSize(location.at("/object/sizeBytes").asLong());
        assertThat(location.at("/replicas/2/error").isNull()).isFalse();

        assertLocateFails(1, "no record at or after", "--partition=0", "--time=2021-01-01T00:00:00Z");
        assertLocateFails(1, "has the partitions 0 to 0, not 7", "--partition=7", "--offset=0");
        assertLocateFails(2, "a time with a zone", "--partition=0", "--time=yesterday");
        cluster.startNodes(NodeName.nameBroker(3));
        assertLocateFails(1, "beyond the end", "--partition=0", "--offset=10");
    }

    @Test
    void dryRunChangesNothingAndPredictsTheDeletion() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 3);
        clients.produceValues(PARTITION, Monitoring.createValues(1000));
        clients.flushAndEvict(PARTITION.topic());
        long initialBytes = clients.describePartition(PARTITION).remoteSizeBytes();

        assertThat(runCommand(
                        "topic",
                        "alter",
                        "--topic=events",
                        "--config=retention.ms=3600000",
                        "--partitions=5",
                        "--dry-run"))
                .contains("would delete no record");
        assertThat(cluster.runCommand("topic", "alter", "--topic=events", "--config=retention.ms=soon", "--dry-run")
                        .requireExitCode(1)
                        .stderr())
                .contains("retention.ms");
        JsonNode preview = cluster.runCommand(
                        "topic", "alter", "--topic=events", "--config=retention.bytes=300000", "--dry-run", "--json")
                .requireSuccess()
                .parseJson();
        assertThat(preview.get("partitionCount").asInt()).isEqualTo(3);
        assertThat(preview.get("partitions")).hasSize(1);
        assertThat(runCommand("topic", "describe", "--topic=events")).doesNotContain("retention.bytes", "3600000");
        assertThat(clients.getOffset(PARTITION, OffsetSpec.earliest())).isZero();

        runCommand("topic", "alter", "--topic=events", "--config=retention.bytes=300000");
        Conditions.waitUntil("retention has run", () -> clients.getOffset(PARTITION, OffsetSpec.earliest()) > 0);
        assertThat(clients.getOffset(PARTITION, OffsetSpec.earliest()))
                .isEqualTo(preview.at("/partitions/0/endOffset").asLong());
        Conditions.waitUntil(
                "the predicted bytes are gone",
                () -> clients.describePartition(PARTITION).remoteSizeBytes()
                        == initialBytes - preview.get("deletedBytes").asLong());
        assertLocateFails(1, "has been deleted", "--partition=0", "--offset=0");
    }

    private String runCommand(String... arguments) throws IOException, InterruptedException {
        return cluster.runCommand(arguments).requireSuccess().stdout();
    }

    private JsonNode locateRecord(String selector) throws IOException, InterruptedException {
        return cluster.runCommand("locate", "--topic=events", "--partition=0", selector, "--json")
                .requireSuccess()
                .parseJson();
    }

    private void assertLocateFails(int expectedExitCode, String expectedMessage, String partition, String selector)
            throws IOException, InterruptedException {
        assertThat(cluster.runCommand("locate", "--topic=events", partition, selector)
                        .requireExitCode(expectedExitCode)
                        .stderr())
                .contains(expectedMessage);
    }

    private void waitForStatus(String... expectedTexts) throws IOException, InterruptedException {
        Conditions.waitUntil("status shows " + List.of(expectedTexts), () -> {
            String output = cluster.runCommand("status").stdout();
            if (!Stream.of(expectedTexts).allMatch(output::contains)) {
                throw new IllegalStateException(output);
            }
            return true;
        });
    }

    private void waitForPartitionMetric(String health) throws IOException, InterruptedException {
        String series = "tierlog_cluster_partitions{health=\"" + health + "\"}";
        Conditions.waitUntil(
                series + " is 1", () -> Monitoring.getMetric(cluster, NodeName.nameController(1), series) == 1);
    }
}
