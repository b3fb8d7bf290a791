package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No writer may exceed a broker's capacity, and operations that free space do so without the store. */
class DiskBudgetTest extends ScenarioFixture {
    private static final long CAPACITY_BYTES = 32 << 20;
    private static final int BATCH_RECORD_COUNT = 200;
    private static final int BATCH_BYTES = BATCH_RECORD_COUNT * RecordHistory.VALUE_BYTES;
    private static final Map<String, String> SETTINGS = Map.of("segment.bytes", "524288", "local.retention.ms", "1");
    private static final NodeName LEADER = NodeName.nameBroker(1);
    private static final NodeName FOLLOWER = NodeName.nameBroker(2);

    private BackgroundTask capacityCheck;

    DiskBudgetTest() {
        cluster.useLocalAcknowledgements();
    }

    @BeforeEach
    void startSmallBrokers() throws Exception {
        cluster.setNodeSetting("local.capacity.bytes", String.valueOf(CAPACITY_BYTES));
        startCluster();
        capacityCheck = traffic.startTask(() -> {
            for (NodeName broker : view.listBrokers()) {
                assertThat(view.measureDataBytes(broker))
                        .as("bytes on %s", broker)
                        .isLessThanOrEqualTo(CAPACITY_BYTES);
            }
        });
    }

    @AfterEach
    void checkCapacity() throws Exception {
        capacityCheck.stop();
    }

    @BeforeEach
    void disableDeletionDelay() {
        cluster.setNodeSetting("deletion.delay.ms", "0");
    }

    @Test
    void trimsTheOffsetsTopicDuringAStoreOutage() throws Exception {
        List<TopicPartition> partitions = createTopic(TOPIC, 25, SETTINGS);
        commitOffsets(partitions, 0);
        bucket.setRules(FaultRule.injectFault(Fault.RESET));
        int commitCount = (int) (3 * CAPACITY_BYTES / (partitions.size() * 4_000L));
        for (int offset = 1; offset <= commitCount; offset++) {
            commitOffsets(partitions, offset);
        }

        view.killNodes(view.listBrokers());
        cluster.startNodes();
        assertCommittedOffsets(partitions, commitCount);

        bucket.clearRules();
        clients.flushTopic("__consumer_offsets");
        assertCommittedOffsets(partitions, commitCount);
        assertThat(view.describeTopic("__consumer_offsets").partitions())
                .allSatisfy(partition -> assertThat(partition.gaps()).isEmpty());
        runVerify(0);
    }

    @Test
    void boundsWritesThatCannotCommit() throws Exception {
        createAssignedTopic(TOPIC, List.of(1, 2));
        TopicPartition otherPartition = createAssignedTopic("other", List.of(1, 3));
        view.killNodes(FOLLOWER);
        RawClient client = view.createRawClient(LEADER);
        Errors error = Errors.NONE;
        while (error == Errors.NONE) {
            List<String> values = traffic.createValues(BATCH_RECORD_COUNT);
            var response = client.produceBatch(PARTITION, 1, RawClient.createBatch(values));
            error = Errors.forCode(response.errorCode());
            if (error == Errors.NONE) {
                traffic.observeBatch(PARTITION, response.baseOffset(), values);
            }
        }

        assertThat(error).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(traffic.sendBatch(LEADER, otherPartition, BATCH_RECORD_COUNT))
                .isEqualTo(Errors.NONE);
        replaceSetting(FOLLOWER, "local.capacity.bytes", CAPACITY_BYTES / 2);
        restoreCluster();
        traffic.produceRecords(PARTITION, 1);
        readHistory(TOPIC);
    }

    @Test
    void stopsCopyingToAFollowerThatHasNoControllerConnection() throws Exception {
        createAssignedTopic(TOPIC, List.of(1, 2, 3));
        Endpoint controller = cluster.getLayout().getAddress(NodeName.nameController(1));
        LossyRelay relay = cluster.addResource(new LossyRelay(controller));
        cluster.stopNodes(FOLLOWER);
        replaceSetting(FOLLOWER, "controllers", "1@" + relay.getAddress());
        restoreCluster();
        moveLeadership(TOPIC, LEADER);

        relay.setRefusing(true);
        writeBytes(PARTITION, 2 * CAPACITY_BYTES);
        assertThat(cluster.getDirectory().getNode(FOLLOWER).isRunning()).isTrue();

        relay.setRefusing(false);
        verifyHistory();
    }

    @Test
    void freesDeletedRecordsDuringAStoreOutage() throws Exception {
        createAssignedTopic(TOPIC, List.of(1, 2, 3));
        TopicPartition deletedPartition = createAssignedTopic("deleted", List.of(1, 2, 3));
        bucket.setRules(FaultRule.injectFault(Fault.RESET));

        fillDisks(deletedPartition);
        clients.getAdmin().deleteTopics(List.of(deletedPartition.topic())).all().get();
        writeBytes(PARTITION, CAPACITY_BYTES / 4);

        fillDisks(PARTITION);
        deleteRecords(PARTITION, history.getEndOffset(PARTITION) - 10);
        writeBytes(PARTITION, CAPACITY_BYTES / 4);

        verifyHistory();
    }

    private TopicPartition createAssignedTopic(String topic, List<Integer> replicas) throws Exception {
        clients.createTopic(new NewTopic(topic, Map.of(0, replicas)).configs(SETTINGS));
        return new TopicPartition(topic, 0);
    }

    private void writeBytes(TopicPartition partition, long sizeBytes) throws Exception {
        for (long writtenBytes = 0; writtenBytes < sizeBytes; writtenBytes += BATCH_BYTES) {
            waitUntil(
                    "a write is acknowledged",
                    () -> traffic.sendBatch(LEADER, partition, BATCH_RECORD_COUNT) == Errors.NONE);
        }
    }

    private void fillDisks(TopicPartition partition) throws Exception {
        Errors error = Errors.NONE;
        while (error != Errors.KAFKA_STORAGE_ERROR) {
            error = traffic.sendBatch(view.findLeader(partition), partition, BATCH_RECORD_COUNT);
        }
    }

    private void commitOffsets(List<TopicPartition> partitions, long offset) throws Exception {
        clients.getAdmin()
                .alterConsumerGroupOffsets("billing", createOffsets(partitions, offset))
                .all()
                .get();
    }

    private void assertCommittedOffsets(List<TopicPartition> partitions, long offset) throws Exception {
        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEqualTo(createOffsets(partitions, offset));
    }

    private static Map<TopicPartition, OffsetAndMetadata> createOffsets(List<TopicPartition> partitions, long offset) {
        return partitions.stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> new OffsetAndMetadata(
                                offset,
                                "%04d%04d"
                                        .formatted(offset, partition.partition())
                                        .repeat(500))));
    }

    private void replaceSetting(NodeName node, String name, Object value) throws IOException {
        Path file = cluster.getDirectory().getNode(node).getConfigFile();
        String settings = Files.readString(file);
        assertThat(settings).contains(name + "=");
        Files.writeString(file, settings.replaceAll("(?m)^" + name + "=.*$", name + "=" + value));
    }
}
