package io.tierlog.systemtests.formats;

import static io.tierlog.systemtests.formats.FormatFixture.LOCAL_PARTITION;
import static io.tierlog.systemtests.formats.FormatFixture.RECORD_COUNT;
import static io.tierlog.systemtests.formats.FormatFixture.REMOTE_PARTITION;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.BucketSnapshots;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writes the archive of {@link FormatFixture}. Its name keeps it out of test runs; scripts/generate-format-fixture runs it. */
class FormatFixtureGenerator {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final NodeName CONTROLLER = NodeName.nameController(1);
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final int RECORDS_PER_SEGMENT = 5;

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().useLocalAcknowledgements().setBrokerCount(1).setControllerCount(1);

    private TestClients clients;

    @Test
    void writeArchive() throws Exception {
        FormatFixture.NODE_SETTINGS.forEach(cluster::setNodeSetting);
        clients = cluster.start();
        restoreController();
        writeRemotePartition();
        writeCompactedPartition();
        writeDeletedPartition();
        var transactionalProducer = writeTransactions();

        createTopic(LOCAL_PARTITION, "-1");
        produceEvents(LOCAL_PARTITION, 0, 100, "none");
        clients.flushTopic(LOCAL_PARTITION.topic());
        createHold();
        writeAuditObject();
        produceEvents(LOCAL_PARTITION, 100, 150, "zstd");
        // A graceful stop writes a checkpoint, and the start begins a leader epoch.
        cluster.stopNodes(BROKER);
        cluster.startNodes(BROKER);
        commitOffset();
        BucketSnapshots.waitForSnapshot(
                cluster, "is current", image -> image.getTopic(LOCAL_PARTITION.topic()) != null);
        transactionalProducer.beginTransaction();
        transactionalProducer
                .send(new ProducerRecord<>(FormatFixture.LOCAL_TRANSACTIONS.topic(), "open"))
                .get();
        produceEvents(LOCAL_PARTITION, 150, RECORD_COUNT, "none");
        // After the recovery point of 2 s, tail objects have these records.
        Thread.sleep(3000);
        cluster.killNodes();
        transactionalProducer.close(Duration.ZERO);

        FormatFixture.packArchive(
                FormatFixture.DIRECTORY.resolve(System.getProperty("fixture.version") + ".tar.gz"),
                cluster.getDirectory().getPath(),
                List.of(BROKER + "/data", CONTROLLER + "/data", "object-store"));
    }

    /** A restore is the quickest way to a generation claim and to a Raft snapshot. */
    private void restoreController() throws Exception {
        BucketSnapshots.waitForSnapshot(cluster, "is current", _ -> true);
        cluster.stopNodes(BROKER);
        cluster.eraseNodes(CONTROLLER);
        Programs.runTierlog("restore", "--directory=" + cluster.getDirectory().getPath())
                .requireSuccess();
        cluster.startNodes();
        cluster.runCommand("enable-deletion").requireSuccess();
    }

    private void writeRemotePartition() throws Exception {
        createTopic(REMOTE_PARTITION, "1");
        for (int index = 0; index < RECORD_COUNT / RECORDS_PER_SEGMENT; index++) {
            int offset = index * RECORDS_PER_SEGMENT;
            produceEvents(REMOTE_PARTITION, offset, offset + RECORDS_PER_SEGMENT, CODECS.get(index % CODECS.size()));
            clients.flushTopic(REMOTE_PARTITION.topic());
        }
        clients.flushAndEvict(REMOTE_PARTITION.topic());
        clients.getAdmin()
                .deleteRecords(
                        Map.of(REMOTE_PARTITION, RecordsToDelete.beforeOffset(FormatFixture.REMOTE_START_OFFSET)))
                .all()
                .get();
        BucketSnapshots.waitForSnapshot(cluster, "is current", image -> {
            var remoteLog = image.getTopic(REMOTE_PARTITION.topic())
                    .partitions()
                    .getFirst()
                    .remoteLog();
            return !remoteLog.pages().isEmpty() && remoteLog.logStartOffset() == FormatFixture.REMOTE_START_OFFSET;
        });
    }

    private void writeCompactedPartition() throws Exception {
        TopicPartition partition = FormatFixture.COMPACTED_PARTITION;
        clients.createTopic(new NewTopic(partition.topic(), 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
        try (var producer = clients.createProducer(Map.of())) {
            for (int offset = 0; offset < RECORD_COUNT; offset++) {
                producer.send(new ProducerRecord<>(
                                partition.topic(),
                                Integer.toString(offset % FormatFixture.COMPACTED_KEY_COUNT),
                                Integer.toString(offset)))
                        .get();
            }
        }
        clients.flushTopic(partition.topic());
        Conditions.waitUntil(
                "the partition is compacted",
                () -> clients.readPartition(partition).size() == FormatFixture.COMPACTED_KEY_COUNT);
    }

    private void writeDeletedPartition() throws Exception {
        TopicPartition partition = FormatFixture.DELETED_PARTITION;
        createTopic(partition, "1");
        produceEvents(partition, 0, RECORD_COUNT, "none");
        clients.flushTopic(partition.topic());
        clients.getAdmin().deleteTopics(List.of(partition.topic())).all().get();
    }

    /** Returns the producer, which the caller closes. */
    private KafkaProducer<String, String> writeTransactions() throws Exception {
        createTopic(FormatFixture.REMOTE_TRANSACTIONS, "1");
        createTopic(FormatFixture.LOCAL_TRANSACTIONS, "-1");
        String remoteTopic = FormatFixture.REMOTE_TRANSACTIONS.topic();
        var producer = clients.createProducer(Map.of("transactional.id", FormatFixture.TRANSACTIONAL_ID));
        producer.initTransactions();
        for (int number = 0; number < FormatFixture.TRANSACTION_COUNT; number++) {
            producer.beginTransaction();
            for (String topic : List.of(remoteTopic, FormatFixture.LOCAL_TRANSACTIONS.topic())) {
                producer.send(new ProducerRecord<>(topic, Integer.toString(number)))
                        .get();
            }
            clients.flushTopic(remoteTopic);
            if (FormatFixture.isCommitted(number)) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
            }
        }
        Conditions.waitUntil(
                "the last marker is written",
                () -> clients.getOffset(FormatFixture.REMOTE_TRANSACTIONS, OffsetSpec.latest())
                        == 2 * FormatFixture.TRANSACTION_COUNT);
        clients.flushAndEvict(remoteTopic);
        return producer;
    }

    private void createHold() throws Exception {
        cluster.runCommand(
                        "hold",
                        "create",
                        "--topic=" + LOCAL_PARTITION.topic(),
                        "--from=0",
                        "--name=" + FormatFixture.HOLD_NAME)
                .requireSuccess();
    }

    /** Each quota is an audit event, and an object has at least 256. */
    private void writeAuditObject() throws Exception {
        for (int index = 0; index < 256; index++) {
            clients.getAdmin()
                    .alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "client-" + index % 2)),
                            List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 1e6 + index)))))
                    .all()
                    .get();
        }
        Conditions.waitUntil(
                "the bucket has an audit object",
                () -> !cluster.listObjects("audit/").isEmpty());
    }

    /** A static member stays in its group when it closes, so the offset outlasts the offset retention. */
    private void commitOffset() throws Exception {
        try (var consumer = clients.createConsumer(Map.of(
                "group.id",
                FormatFixture.GROUP_ID,
                "group.instance.id",
                "member",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false))) {
            consumer.subscribe(List.of(LOCAL_PARTITION.topic()));
            Conditions.waitUntil(
                    "the member reads",
                    () -> !consumer.poll(Duration.ofMillis(200)).isEmpty());
            consumer.commitSync(Map.of(LOCAL_PARTITION, FormatFixture.COMMITTED_OFFSET));
        }
    }

    private void createTopic(TopicPartition lastPartition, String localRetentionMs) throws Exception {
        clients.createTopic(new NewTopic(lastPartition.topic(), lastPartition.partition() + 1, (short) 1)
                .configs(Map.of("retention.ms", "-1", "local.retention.ms", localRetentionMs)));
    }

    private void produceEvents(TopicPartition partition, int startOffset, int endOffset, String codec)
            throws Exception {
        try (var producer = clients.createProducer(Map.of("compression.type", codec))) {
            var sends = FormatFixture.createEvents(partition, startOffset, endOffset).stream()
                    .map(event -> producer.send(FormatFixture.createRecord(partition, event)))
                    .toList();
            for (var send : sends) {
                send.get();
            }
        }
    }
}
