package io.tierlog.systemtests.recovery;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code topic undelete}, {@code topic purge} and {@code hold}, with the default {@code deletion.delay.ms}. */
class UndeleteTest {
    private static final String TOPIC = "events";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final List<String> VALUES = RecoveryData.createValues(0, 1000);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private TestClients clients;
    private Admin admin;

    @BeforeEach
    void writeRecords() throws Exception {
        clients = cluster.start();
        admin = clients.getAdmin();
        clients.createTieredTopic(TOPIC, 1);
        clients.produceValues(PARTITION, VALUES);
    }

    @Test
    void undoesEachKindOfDeletion() throws Exception {
        deleteRecords(700);
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES.subList(700, 1000));
        assertThat(runCommand("status")).contains("Pending deletion: events (700 hidden offsets)");
        runCommand("topic undelete --topic events");
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES);
        assertThat(runFailingCommand("topic undelete --topic events")).contains("no pending deletion");

        clients.flushTopic(TOPIC);
        runCommand("topic alter --topic events --config retention.ms=1000");
        waitUntil("every record has expired", () -> getEarliestOffset() == 1000);
        assertThat(runCommand("topic undelete --topic events"))
                .contains("1000 hidden offsets", "retention.ms=15552000000");

        // This record is in no segment object when the topic is deleted.
        clients.produceValues(PARTITION, RecoveryData.createValues(1000, 1));
        admin.alterConsumerGroupOffsets("billing", Map.of(PARTITION, new OffsetAndMetadata(5)))
                .all()
                .get();
        admin.deleteTopics(List.of(TOPIC)).all().get();
        assertThat(admin.listTopics().names().get()).isEmpty();
        assertThat(admin.listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEmpty();
        waitUntil(
                "the deleted topic is only in the bucket",
                () -> clients.fetchStatus().topics().stream()
                        .filter(topic -> topic.pendingDeletion() != null)
                        .map(topic -> topic.partitions().getFirst())
                        .anyMatch(partition -> partition.metadata().remoteEndOffset() == 1001
                                && partition.leaderReplica().sizeBytes() == 0));
        clients.createTieredTopic(TOPIC, 1);
        assertThat(clients.readValues(PARTITION)).isEmpty();
        assertThat(runFailingCommand("topic undelete --topic events")).contains("--as");

        runCommand("topic undelete --topic events --as old-events");
        TopicPartition renamedPartition = new TopicPartition("old-events", 0);
        assertThat(clients.readValues(renamedPartition)).isEqualTo(RecoveryData.createValues(0, 1001));
        assertThat(clients.produceValues(renamedPartition, List.of("next"))).containsExactly(1001L);
        assertThat(admin.listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .containsOnlyKeys(renamedPartition);
        runCommand("verify");
    }

    @Test
    void purgesRecordsFromTheBucketAndFromEveryFileOfTheBrokers() throws Exception {
        // Compression stores random bytes verbatim, so a search finds them.
        byte[] secret = new byte[4000];
        new Random(1).nextBytes(secret);
        clients.createTopic(new NewTopic("personal", 1, (short) 3));
        clients.createTopic(new NewTopic("idle", 3, (short) 3));
        for (int index = 0; index < 3; index++) {
            clients.produceValues(new TopicPartition("idle", index), List.of("open"));
        }
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            producer.send(new ProducerRecord<>("personal", secret)).get();
        }
        assertThat(findFilesWith(secret)).anyMatch(path -> path.toString().endsWith(".wal"));
        waitUntil(
                "the record is in a tail object",
                () -> findFilesWith(secret).stream()
                        .anyMatch(path -> path.toString().contains("/tail/")));
        admin.deleteTopics(List.of("personal")).all().get();
        deleteRecords(1000);
        waitUntil(
                "the deleted record is uploaded",
                () -> findFilesWith(secret).stream()
                        .anyMatch(path -> path.toString().endsWith(".segment")));
        // The open segments of other partitions keep the tail objects.
        assertThat(findFilesWith(secret)).anyMatch(path -> path.toString().contains("/tail/"));

        ParallelCalls.applyToAll(List.of("personal", TOPIC), topic -> runCommand("topic purge --topic " + topic));

        assertThat(findFilesWith(secret)).isEmpty();
        Uuid idleId = admin.describeTopics(List.of("idle"))
                .allTopicNames()
                .get()
                .get("idle")
                .topicId();
        assertThat(RecoveryData.listSegmentKeys(cluster))
                .allMatch(key -> key.contains(
                        new UUID(idleId.getMostSignificantBits(), idleId.getLeastSignificantBits()).toString()));
        assertThat(runFailingCommand("topic undelete --topic personal")).contains("has been purged");
        assertThat(runCommand("status")).doesNotContain("Pending deletion");
        assertThat(getEarliestOffset()).isEqualTo(1000);
    }

    @Test
    void keepsHeldAndHiddenRecordsThroughARestore() throws Exception {
        clients.flushTopic(TOPIC);
        deleteRecords(200);
        runCommand("hold create --topic events --from 500 --name case-17");
        runCommand("hold create --topic events --from 2999-01-01T00:00:00Z --name future");

        cluster.eraseNodes();
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes();
        waitUntil("the partition is recovered", () -> {
            clients.getOperatorClient().sendRequest(new OperatorRequest.RecoverPartition(TOPIC, 0));
            return true;
        });
        clients.waitForFullIsr(TOPIC);
        runCommand("enable-deletion");

        assertThat(runCommand("hold list --json")).contains("case-17", "[500]", "future", "[1000]");
        runCommand("topic undelete --topic events");
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES);
        assertThatThrownBy(() -> deleteRecords(501)).hasCauseInstanceOf(PolicyViolationException.class);
        assertThat(runFailingCommand("topic delete --topic events")).contains("case-17");
        runCommand("topic alter --topic events --config retention.ms=1000");
        waitUntil("the segments below the hold have expired", () -> getEarliestOffset() > 400);
        assertThat(clients.readValues(PARTITION)).containsAll(VALUES.subList(500, 1000));

        runCommand("hold delete --name case-17");
        waitUntil("the released records have expired", () -> getEarliestOffset() >= 1000);
        assertThat(runCommand("audit"))
                .containsSubsequence(
                        "RegisterBroker",
                        "CreateTopic",
                        "DeleteRecords",
                        "CreateHold",
                        "Restore",
                        "RecoverPartition",
                        "EnableDeletion",
                        "UndeleteTopic",
                        "DENIED DeleteRecords",
                        "DENIED DeleteTopic",
                        "AlterTopicSettings",
                        "DeleteHold");
    }

    @Test
    void startsAHoldByTimeAtTheFirstHiddenRecordOfThatTime() throws Exception {
        Instant holdTime = Instant.parse("2020-01-01T00:00:00Z");
        clients.createTieredTopic("scans", 2);
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < 2; index++) {
                for (int differenceMs : List.of(-2, -1, 0, -3, 1)) {
                    producer.send(new ProducerRecord<>(
                                    "scans", index, holdTime.toEpochMilli() + differenceMs, null, "value"))
                            .get();
                }
                if (index == 0) {
                    clients.flushAndEvict("scans");
                }
                admin.deleteRecords(Map.of(new TopicPartition("scans", index), RecordsToDelete.beforeOffset(3)))
                        .all()
                        .get();
            }
        }

        runCommand("hold create --topic scans --name case-17 --from " + holdTime);

        String holds = runCommand("hold list --json");
        assertThat(holds).contains("[2,2]");
        assertThat(runFailingCommand("topic purge --topic scans")).contains("case-17");
    }

    @Test
    void keepsTheBacklogOfAConsumerThatStartsWhileTheTopicIsDeleted() throws Exception {
        admin.alterConsumerGroupOffsets("billing", Map.of(PARTITION, new OffsetAndMetadata(400)))
                .all()
                .get();
        admin.deleteTopics(List.of(TOPIC)).all().get();
        try (var consumer = clients.createConsumer(Map.of("group.id", "billing", "auto.offset.reset", "latest"))) {
            consumer.assign(List.of(PARTITION));
            assertThat(consumer.poll(Duration.ofSeconds(3))).isEmpty();

            runCommand("topic undelete --topic events");

            assertThat(consumer.position(PARTITION)).isEqualTo(400);
        }
    }

    @Test
    void confirmsNoRepeatedPurgeWhileTheBucketHasTheSegments() throws Exception {
        clients.flushTopic(TOPIC);
        admin.deleteTopics(List.of(TOPIC)).all().get();
        clients.createTieredTopic(TOPIC, 1);
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.SERVER_ERROR)
                        .withMethod("POST")
                        .withUriPattern(".*delete.*"));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(runFailingCommand("topic purge --topic events --timeout-seconds 10"))
                    .contains("object deletions are queued");
        }
    }

    @Test
    void doesNotLowerTheLatestStableOffset() throws Exception {
        try (var producer =
                clients.createProducer(Map.of("transactional.id", "open", "transaction.timeout.ms", 600_000))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(TOPIC, "open")).get();
            deleteRecords(1001);
            assertThat(getLatestStableOffset()).isEqualTo(1001);

            runCommand("topic undelete --topic events");

            assertThat(getLatestStableOffset()).isEqualTo(1001);
        }
    }

    private long getLatestStableOffset() throws Exception {
        return admin.listOffsets(
                        Map.of(PARTITION, OffsetSpec.latest()), new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .partitionResult(PARTITION)
                .get()
                .offset();
    }

    private long getEarliestOffset() throws Exception {
        return clients.getOffset(PARTITION, OffsetSpec.earliest());
    }

    private void deleteRecords(long endOffset) throws Exception {
        admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(endOffset)))
                .all()
                .get();
    }

    private String runCommand(String line) throws Exception {
        return cluster.runCommand(line.split(" ")).requireSuccess().stdout();
    }

    private String runFailingCommand(String line) throws Exception {
        return cluster.runCommand(line.split(" ")).requireExitCode(1).stderr();
    }

    /** Searches the directories of all nodes and of the store. */
    private List<Path> findFilesWith(byte[] value) throws IOException {
        String text = new String(value, 1000, 32, StandardCharsets.ISO_8859_1);
        List<Path> paths = new ArrayList<>();
        Files.walkFileTree(cluster.getDirectory().getPath(), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
                try {
                    if (attributes.isRegularFile()
                            && Files.readString(path, StandardCharsets.ISO_8859_1)
                                    .contains(text)) {
                        paths.add(path);
                    }
                    return FileVisitResult.CONTINUE;
                } catch (IOException failure) {
                    return visitFileFailed(path, failure);
                }
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
                return failure instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(path, failure);
            }
        });
        return paths;
    }
}
