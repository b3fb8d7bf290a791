package io.tierlog.systemtests.formats;

import static io.tierlog.systemtests.formats.FormatFixture.LOCAL_PARTITION;
import static io.tierlog.systemtests.formats.FormatFixture.RECORD_COUNT;
import static io.tierlog.systemtests.formats.FormatFixture.REMOTE_PARTITION;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Metrics;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.runtime.system.SpaceReserve;
import io.tierlog.systemtests.formats.FormatFixture.Event;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writes the archive of {@link FormatFixture}. Its name keeps it out of test runs; scripts/generate-format-fixture runs it. */
class FormatFixtureGenerator {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final NodeName CONTROLLER = NodeName.nameController(1);
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final int RECORDS_PER_SEGMENT = 5;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1).setControllerCount(1);

    private TestClients clients;

    @Test
    void writeArchive() throws Exception {
        FormatFixture.NODE_SETTINGS.forEach(cluster::setNodeSetting);
        clients = cluster.start();
        restoreController();
        writeRemotePartition();

        createTopic(LOCAL_PARTITION, "-1");
        produceEvents(LOCAL_PARTITION, 0, 100, "none");
        clients.flushTopic(LOCAL_PARTITION.topic());
        produceEvents(LOCAL_PARTITION, 100, 150, "zstd");
        // A graceful stop writes a checkpoint, and the start begins a leader epoch.
        cluster.stopNodes(BROKER);
        cluster.startNodes(BROKER);
        commitOffset();
        waitForSnapshot(image -> image.getTopic(LOCAL_PARTITION.topic()) != null);
        produceEvents(LOCAL_PARTITION, 150, RECORD_COUNT, "none");
        cluster.killNodes();

        Files.createDirectories(FormatFixture.DIRECTORY);
        Programs.runProgram(
                        "",
                        "tar",
                        "--create",
                        "--gzip",
                        "--file=" + FormatFixture.DIRECTORY.resolve(System.getProperty("fixture.version") + ".tar.gz"),
                        "--directory=" + cluster.getDirectory().getPath(),
                        "--sort=name",
                        "--owner=0",
                        "--group=0",
                        "--numeric-owner",
                        // The lock files name the process and its host.
                        "--exclude=*lock",
                        "--exclude=" + SpaceReserve.FILE_NAME,
                        BROKER + "/data",
                        CONTROLLER + "/data",
                        "object-store")
                .requireSuccess();
    }

    /** A restore is the quickest way to a generation claim and to a Raft snapshot. */
    private void restoreController() throws Exception {
        waitForSnapshot(_ -> true);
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
        waitForSnapshot(image -> {
            var remoteLog = image.getTopic(REMOTE_PARTITION.topic())
                    .partitions()
                    .getFirst()
                    .remoteLog();
            return !remoteLog.pages().isEmpty() && remoteLog.logStartOffset() == FormatFixture.REMOTE_START_OFFSET;
        });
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
                    .map(event -> producer.send(createRecord(partition, event)))
                    .toList();
            for (var send : sends) {
                send.get();
            }
        }
    }

    private static ProducerRecord<String, String> createRecord(TopicPartition partition, Event event) {
        return new ProducerRecord<>(
                partition.topic(),
                partition.partition(),
                event.timestampMs(),
                event.key(),
                event.value(),
                List.of(new RecordHeader(
                        FormatFixture.HEADER_KEY, event.header().getBytes(StandardCharsets.UTF_8))));
    }

    private void waitForSnapshot(Predicate<MetadataImage> condition) throws Exception {
        try (ObjectStore store =
                new S3ObjectStore(TestCluster.createS3Config(cluster.getDirectStoreEndpoint()), new Metrics())) {
            MetadataBucket bucket = new MetadataBucket(store);
            Conditions.waitUntil(
                    "the bucket has a current snapshot",
                    () -> condition.test(bucket.loadNewestSnapshot(
                                    bucket.listClusterIds().get().getFirst())
                            .get()));
        }
    }
}
