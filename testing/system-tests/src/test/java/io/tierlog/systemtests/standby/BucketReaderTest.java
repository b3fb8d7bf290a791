package io.tierlog.systemtests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.systemtests.harness.BucketReplicator;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader with {@code metadata.source=bucket}, on a replica from which chosen changes are withheld. */
class BucketReaderTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster()
            .setControllerCount(1)
            .setBrokerCount(1)
            .setReaderCount(1)
            .setNodeSetting("metadata.source", "bucket")
            .setNodeSetting("deletion.delay.ms", "0");

    private static TestClients brokerClients;
    private static TestClients readerClients;
    private static ReplicaReaderFixture replica;

    @BeforeAll
    static void startSites() throws Exception {
        brokerClients = CLUSTER.start();
        replica = ReplicaReaderFixture.start(CLUSTER, Duration.ZERO, 1);
        readerClients = CLUSTER.createReaderClients();
    }

    @AfterEach
    void resumeReplication() throws Exception {
        replica.replicator().resumeDelivery();
        replica.assertNoWriteAndNoDamage();
    }

    @Test
    void waitsForASegmentThatHasNotArrived() throws Exception {
        TopicPartition partition = createPartition("late");
        writeSegment(partition, "first");
        replica.replicator().withholdChanges(change -> change.key().contains("_0_0000000000000000001_"));
        writeSegment(partition, "second");
        writeSegment(partition, "third");
        TopicPartition otherPartition = createPartition("other");
        writeSegment(otherPartition, "other");
        waitForOffset(partition, OffsetSpec.latest(), 3);
        waitForOffset(otherPartition, OffsetSpec.latest(), 1);

        try (var consumer = createConsumer(partition, 0)) {
            List<String> values = new ArrayList<>();
            pollThroughFailedReads(consumer, values, 1);
            consumer.assign(List.of(partition, otherPartition));
            consumer.seek(otherPartition, 0);
            Conditions.waitUntil("the other partition is served", () -> pollValues(consumer, values) >= 2);
            assertThat(values).containsExactly("first", "other");
            Conditions.waitUntil("the object is reported", () -> replica.getMetric("standby_missing_objects") == 1);

            replica.replicator().resumeDelivery();
            Conditions.waitUntil("the object has arrived", () -> pollValues(consumer, values) >= 4);
            assertThat(values).containsExactly("first", "other", "second", "third");
        }
        Conditions.waitUntil("no object is missing", () -> replica.getMetric("standby_missing_objects") == 0);
    }

    @Test
    void waitsForTheMetadataOfADeletionThatHasArrived() throws Exception {
        TopicPartition partition = createPartition("expired");
        Set<String> otherKeys = listSegmentKeys();
        writeSegment(partition, "deleted");
        String key = listSegmentKeys().stream()
                .filter(candidate -> !otherKeys.contains(candidate))
                .findFirst()
                .orElseThrow();
        writeSegment(partition, "retained");
        waitForOffset(partition, OffsetSpec.latest(), 2);

        replica.replicator().withholdChanges(change -> change.key().startsWith("metadata/"));
        brokerClients
                .getAdmin()
                .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        Conditions.waitUntil(
                "the deletion has arrived",
                () -> replica.replicator().listDeliveredChanges().contains(new BucketReplicator.Change(key, true)));
        try (var consumer = createConsumer(partition, 0)) {
            List<String> values = new ArrayList<>();
            pollThroughFailedReads(consumer, values, 0);
            assertThat(values).isEmpty();

            replica.replicator().resumeDelivery();
            waitForOffset(partition, OffsetSpec.earliest(), 1);
            assertThatThrownBy(() -> consumer.poll(Conditions.TIMEOUT)).isInstanceOf(OffsetOutOfRangeException.class);
        }
        assertThat(Programs.runTierlog(
                                "consume",
                                "--topic=expired",
                                "--bootstrap-server=" + CLUSTER.getLayout().getReaderServers())
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("retained");

        brokerClients.getAdmin().deleteTopics(List.of("expired")).all().get();
        Conditions.waitUntil(
                "the topic is deleted on the reader",
                () -> !readerClients.getAdmin().listTopics().names().get().contains("expired"));
    }

    @Test
    void letsAPositionAboveItsMetadataWait() throws Exception {
        TopicPartition partition = createPartition("ahead");
        waitForOffset(partition, OffsetSpec.latest(), 0);
        replica.replicator().stopDelivery();
        writeSegment(partition, "read from a broker", "next");

        try (var consumer = createConsumer(partition, 1)) {
            assertThat(consumer.poll(Duration.ofSeconds(2))).isEmpty();
            replica.replicator().resumeDelivery();
            List<String> values = new ArrayList<>();
            Conditions.waitUntil("the metadata has arrived", () -> pollValues(consumer, values) > 0);
            assertThat(values).containsExactly("next");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void refusesGroups(String protocol) throws Exception {
        TopicPartition partition = createPartition(protocol);
        waitForOffset(partition, OffsetSpec.latest(), 0);
        Map<String, String> settings =
                Map.of("group.id", "audit", "group.protocol", protocol, "enable.auto.commit", "false");
        try (var consumer = readerClients.createConsumer(settings)) {
            consumer.subscribe(List.of(partition.topic()));
            assertThatThrownBy(() -> consumer.poll(Conditions.TIMEOUT))
                    .isInstanceOf(KafkaException.class)
                    .hasStackTraceContaining(protocol.equals("classic") ? "policy" : "has no consumer groups");
        }
        assertThatThrownBy(() -> readerClients
                        .getAdmin()
                        .listConsumerGroupOffsets("audit")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .hasCauseInstanceOf(PolicyViolationException.class);
    }

    @Test
    void namesTheCauseIfConsumeHasAGroup() throws Exception {
        waitForOffset(createPartition("grouped"), OffsetSpec.latest(), 0);
        assertThat(Programs.runTierlog(
                                "consume",
                                "--topic=grouped",
                                "--group=audit",
                                "--bootstrap-server=" + CLUSTER.getLayout().getReaderServers())
                        .requireExitCode(1)
                        .stderr())
                .contains("has no consumer groups");
    }

    @Test
    void refusesWrites() throws Exception {
        TopicPartition partition = createPartition("written");
        waitForOffset(partition, OffsetSpec.latest(), 0);
        assertThatThrownBy(() -> readerClients.produceValues(partition, List.of("refused")))
                .hasCauseInstanceOf(PolicyViolationException.class);
    }

    private static TopicPartition createPartition(String topic) throws Exception {
        brokerClients.createTopic(new NewTopic(topic, 1, (short) 1));
        return new TopicPartition(topic, 0);
    }

    private static void writeSegment(TopicPartition partition, String... values) throws Exception {
        brokerClients.produceValues(partition, List.of(values));
        brokerClients.flushTopic(partition.topic());
    }

    private static Set<String> listSegmentKeys() throws Exception {
        return CLUSTER.listObjects("data/").stream().map(object -> object.key()).collect(Collectors.toSet());
    }

    private static void waitForOffset(TopicPartition partition, OffsetSpec spec, long offset) throws Exception {
        Conditions.waitUntil(
                "the reader has offset=%d of %s".formatted(offset, partition),
                () -> readerClients.getAdmin().listTopics().names().get().contains(partition.topic())
                        && readerClients.getOffset(partition, spec) == offset);
    }

    private static KafkaConsumer<String, String> createConsumer(TopicPartition partition, long offset) {
        var consumer = readerClients.createConsumer(Map.of("fetch.max.wait.ms", 100));
        consumer.assign(List.of(partition));
        consumer.seek(partition, offset);
        return consumer;
    }

    /** Polls until {@code values} has {@code valueCount} elements and the reader has failed to read an object several times. */
    private static void pollThroughFailedReads(
            KafkaConsumer<String, String> consumer, List<String> values, int valueCount) throws Exception {
        double failureCount = replica.getMetric("tiering_retried_failures_total");
        Conditions.waitUntil(
                "the reader has repeated its read",
                () -> pollValues(consumer, values) >= valueCount
                        && replica.getMetric("tiering_retried_failures_total") >= failureCount + 5);
    }

    /** Returns the new size of {@code values}. A consumer's exception is a failure, not a condition that is unmet. */
    private static int pollValues(KafkaConsumer<String, String> consumer, List<String> values) {
        try {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
        } catch (KafkaException e) {
            throw new AssertionError(e);
        }
        return values.size();
    }
}
