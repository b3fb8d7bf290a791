package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.OffsetRange;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores from a bucket in which objects that were uploaded after the newest snapshot are damaged. */
class DamagedObjectRestoreTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().useLocalAcknowledgements().setControllerCount(1);

    private final List<String> values = RecoveryData.createValues(0, 1000);
    private TestClients clients;
    private List<String> keys;

    @BeforeEach
    void createTopicAndStopSnapshots() throws Exception {
        clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        RecoveryData.stopSnapshotsAfterTopic(cluster, PARTITION.topic());
    }

    /** Leaves each segment object as the only copy of its records. */
    private void writeHistoryWithoutTailObjects() throws Exception {
        RecoveryData.refuseUploads(cluster, "/metadata/|/tail/");
        clients.produceValues(PARTITION, values);
        evictHistoryAndEraseControllers();
    }

    private void evictHistoryAndEraseControllers() throws Exception {
        clients.flushAndEvict(PARTITION.topic());
        Conditions.waitUntil(
                "no broker has a local record",
                () -> clients.fetchStatus().brokers().stream()
                        .allMatch(broker -> broker.usage().tiering().usedBytes() == 0));
        keys = RecoveryData.listSegmentKeys(cluster);
        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        cluster.getStoreFaults().setRules();
    }

    @Test
    void keepsDamagedObjectsInTheChainAndAdoptsTheirSuccessors() throws Exception {
        writeHistoryWithoutTailObjects();
        RecoveryData.changeByte(cluster.getObjectFile(keys.get(2)));
        Files.write(cluster.getObjectFile(keys.get(4)), new byte[100]);
        Files.delete(cluster.getObjectFile(keys.get(6)));

        JsonNode report = RecoveryData.restoreCluster(cluster).requireSuccess().parseJson();
        assertThat(report.get("damageByKey").fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder(keys.get(2), keys.get(4));
        cluster.startNodes();
        clients.waitForFullIsr(PARTITION.topic());
        Conditions.waitUntil(
                "the chain has every offset",
                () -> clients.describePartition(PARTITION).remoteEndOffset() == values.size());

        assertRecordsAreReadable(getStartOffset(3), getStartOffset(4));
        assertRecordsAreReadable(getStartOffset(7), values.size());
        JsonNode damage = cluster.runCommand("verify", "--json")
                .requireExitCode(1)
                .parseJson()
                .get("damage");
        assertThat(damage.valueStream().map(range -> range.get("startOffset").asInt()))
                .containsExactly(getStartOffset(2), getStartOffset(4), getStartOffset(6));
        assertThat(damage.findValuesAsText("kind")).containsExactly("CORRUPT", "CORRUPT", "MISSING");

        assertThat(clients.produceValues(PARTITION, List.of("after"))).containsExactly(1000L);
        clients.flushTopic(PARTITION.topic());
        NodeName follower = NodeName.nameBroker(clients.findLeader(PARTITION).id() % 3 + 1);
        cluster.eraseNodes(follower);
        cluster.startNodes(follower);
        clients.waitForFullIsr(PARTITION.topic());
    }

    @Test
    void recoversTheSegmentsAfterAnUnreadableOneWithoutAnyBrokerDisk() throws Exception {
        writeHistoryWithoutTailObjects();

        recoverWithoutBrokerDisksAndSegment(4);

        assertThat(clients.describePartition(PARTITION).gaps())
                .first()
                .isEqualTo(new OffsetRange(getStartOffset(4), getStartOffset(5)));
        assertThat(clients.readValues(PARTITION))
                .isEqualTo(Stream.concat(
                                values.stream().limit(getStartOffset(4)),
                                values.stream().skip(getStartOffset(5)))
                        .toList());
    }

    @Test
    void recoversAnUnreadableSegmentFromTailObjects() throws Exception {
        RecoveryData.refuseUploads(cluster, "/metadata/|/data/");
        clients.produceValues(PARTITION, values);
        Conditions.waitUntil(
                "tail objects have every record",
                () -> !cluster.listObjects("tail/").isEmpty()
                        && clients.fetchStatus().brokers().stream()
                                .allMatch(broker -> broker.usage().tiering().recoveryPointMs() == 0));
        RecoveryData.refuseUploads(cluster, "/metadata/");
        evictHistoryAndEraseControllers();

        recoverWithoutBrokerDisksAndSegment(4);

        assertThat(clients.readValues(PARTITION)).isEqualTo(values);
    }

    private void recoverWithoutBrokerDisksAndSegment(int keyIndex) throws Exception {
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        Files.write(cluster.getObjectFile(keys.get(keyIndex)), new byte[100]);

        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());
        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();
    }

    private int getStartOffset(int keyIndex) {
        return Math.toIntExact(ObjectKeys.parseKey(keys.get(keyIndex)).upload().startOffset());
    }

    private void assertRecordsAreReadable(int startOffset, int endOffset) throws Exception {
        List<String> readValues = new ArrayList<>();
        try (var consumer = clients.createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, startOffset);
            Conditions.waitUntil("the consumer reaches offset " + endOffset, () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> readValues.add(record.value()));
                return consumer.position(PARTITION) >= endOffset;
            });
        }
        assertThat(readValues).isEqualTo(values.subList(startOffset, endOffset));
    }
}
