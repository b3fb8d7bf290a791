package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.systemtests.harness.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The loss of every broker disk, and damage to the only copy that remains. */
class DiskLossTest extends ScenarioFixture {
    DiskLossTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void continuesAtTheNextOffsetAfterAFullStopAndErasure() throws Exception {
        List<TopicPartition> partitions = startWithTopic(3, LONG_LOCAL_RETENTION);
        int recordCount = 5 * SEGMENT_RECORD_COUNT + 7;
        KafkaProducer<String, String> producer = traffic.createProducer(Map.of());
        traffic.produceRecords(producer, partitions, recordCount);
        cluster.flushAndStop();
        cluster.eraseNodes(view.listBrokers());
        restoreCluster();

        readHistory(TOPIC);
        // The old producer's next sequence number is accepted only if its state came back from the store.
        traffic.produceRecords(producer, partitions, 1);
        for (TopicPartition partition : partitions) {
            assertThat(history.getEndOffset(partition)).isEqualTo(recordCount + 1);
        }
        verifyHistory();
    }

    @Test
    void servesTheRemoteHistoryAndReusesNoOffsetAfterAKillAndErasure() throws Exception {
        startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 5 * SEGMENT_RECORD_COUNT);
        clients.flushTopic(TOPIC);
        long remoteEndOffset = history.getEndOffset(PARTITION);
        bucket.setRules(FaultRule.injectFault(Fault.THROTTLE).withUriPattern("/(data|tail)/"));
        traffic.produceRecords(PARTITION, 20);
        long lostEndOffset = history.getEndOffset(PARTITION);
        cluster.eraseNodes(view.listBrokers());
        history.removeRecordsFrom(PARTITION, remoteEndOffset);
        bucket.clearRules();
        cluster.startNodes();

        view.waitForPartition(PARTITION, "a read-only leader", PartitionEntry::readOnly);
        readHistory(TOPIC);
        NodeName leader = view.findLeader(PARTITION);
        RawClient client = view.createRawClient(leader);
        assertThat(traffic.sendBatch(leader, PARTITION, 1)).isNotEqualTo(Errors.NONE);
        assertThat(RawClient.checkSuccessOrRetriable(
                        client.fetchPartition(PARTITION, lostEndOffset, 100).errorCode()))
                .isFalse();
        assertThat(RawClient.checkSuccessOrRetriable(
                        client.listOffset(PARTITION, LATEST_TIMESTAMP).errorCode()))
                .isFalse();

        JsonNode gap = cluster.runCommand(
                        "partition", "recover", "--topic", TOPIC, "--partition", "0", "--accept-data-loss", "--json")
                .requireSuccess()
                .parseJson();
        long gapEndOffset = gap.get("gapEndOffset").asLong();
        assertThat(gap.get("gapStartOffset").asLong()).isEqualTo(remoteEndOffset);
        assertThat(gapEndOffset).isGreaterThanOrEqualTo(lostEndOffset);

        traffic.produceRecords(PARTITION, 20);
        assertThat(history.findNextOffset(PARTITION, remoteEndOffset)).isEqualTo(gapEndOffset);
        // A consumer that had read the lost tail continues after the gap.
        try (KafkaConsumer<String, String> consumer = traffic.createConsumer(Map.of(PARTITION, lostEndOffset))) {
            assertThat(consumer.poll(Conditions.TIMEOUT).iterator().next().offset())
                    .isEqualTo(gapEndOffset);
        }
        assertThat(runVerify(0).get("gaps").findValuesAsText("endOffset"))
                .containsExactly(String.valueOf(gapEndOffset));
        verifyHistory();
    }

    @Test
    void neitherServesNorSkipsADamagedObject() throws Exception {
        List<TopicPartition> partitions = startWithTopic(2, Map.of());
        traffic.produceRecords(partitions, 5 * SEGMENT_RECORD_COUNT);
        flushAndEvict(TOPIC);
        bucket.waitForOrphanDeletion(TOPIC);
        Map<TopicPartition, Long> damagedOffsets = new HashMap<>();
        Map<String, byte[]> originalObjects = new HashMap<>();
        for (TopicPartition partition : partitions) {
            String key = bucket.listSegmentKeys(TOPIC).stream()
                    .filter(candidate ->
                            ObjectKeys.parseKey(candidate).partitionId().index() == partition.partition())
                    .toList()
                    .get(2);
            Path file = cluster.getObjectFile(key);
            damagedOffsets.put(partition, BucketView.getStartOffset(key));
            originalObjects.put(key, Files.readAllBytes(file));
            if (partition.equals(PARTITION)) {
                FileDamage.invertByte(file);
            } else {
                FileDamage.truncateFile(file);
            }
        }

        Map<TopicPartition, Long> positions = RecordingClients.createPositions(partitions, 0);
        try (KafkaConsumer<String, String> consumer = traffic.createConsumer(positions)) {
            waitUntil("the consumer waits at the reported objects", () -> {
                traffic.pollRecords(consumer, positions);
                Set<String> reportedKeys = new HashSet<>();
                for (NodeName broker : view.listBrokers()) {
                    reportedKeys.addAll(view.describeBroker(broker).tiering().damagedObjects());
                }
                return reportedKeys.equals(originalObjects.keySet()) && positions.equals(damagedOffsets);
            });
            for (int pollCount = 0; pollCount < 30; pollCount++) {
                traffic.pollRecords(consumer, positions);
            }
            assertThat(positions).isEqualTo(damagedOffsets);
            assertThat(runVerify(1).get("damage").findValuesAsText("key")).hasSameElementsAs(originalObjects.keySet());

            for (var object : originalObjects.entrySet()) {
                Files.write(cluster.getObjectFile(object.getKey()), object.getValue());
            }
            traffic.readRecords(consumer, positions);
        }
        verifyHistory();
    }
}
