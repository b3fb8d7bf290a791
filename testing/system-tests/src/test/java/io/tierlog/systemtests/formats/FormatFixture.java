package io.tierlog.systemtests.formats;

import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.runtime.system.SpaceReserve;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeader;

/** The contents of a stored data set. Stored archives depend on these values, so they must not change. */
final class FormatFixture {
    static final Path DIRECTORY = Programs.REPOSITORY_ROOT.resolve("testing/system-tests/src/test/resources/formats");

    /** Small WAL files. */
    static final Map<String, String> NODE_SETTINGS = Map.of("shard.count", "2", "local.capacity.bytes", "200000000");

    /** Only in the bucket, with enough segments for a manifest page. */
    static final TopicPartition REMOTE_PARTITION = new TopicPartition("remote", 0);

    /** Closed segments in both tiers, an open segment, and a tail that was acknowledged just before a SIGKILL. */
    static final TopicPartition LOCAL_PARTITION = new TopicPartition("local", 1);

    static final int RECORD_COUNT = 300;
    static final int REMOTE_START_OFFSET = 7;
    static final String GROUP_ID = "billing";
    static final OffsetAndMetadata COMMITTED_OFFSET = new OffsetAndMetadata(42, "metadata");
    static final String HEADER_KEY = "source";

    // The following exist from feature level 2 on.

    /** Only in the bucket. Each transaction has one record, its number, and ends in the following segment. */
    static final TopicPartition REMOTE_TRANSACTIONS = new TopicPartition("remote-transactions", 0);

    /** The same transactions in an open segment, followed by one that was open at the SIGKILL. */
    static final TopicPartition LOCAL_TRANSACTIONS = new TopicPartition("local-transactions", 0);

    /** The key of a record is its offset modulo {@link #COMPACTED_KEY_COUNT}, and the value its offset. */
    static final TopicPartition COMPACTED_PARTITION = new TopicPartition("compacted", 0);

    /** Its topic is deleted, and can be undeleted. */
    static final TopicPartition DELETED_PARTITION = new TopicPartition("deleted", 0);

    static final String TRANSACTIONAL_ID = "invoices";
    static final int TRANSACTION_COUNT = 60;
    static final int COMPACTED_KEY_COUNT = 10;

    /** Covers all of {@link #LOCAL_PARTITION}. */
    static final String HOLD_NAME = "case-17";

    /** One record; {@code header} is the value of {@link #HEADER_KEY}. */
    record Event(long offset, long timestampMs, String key, String value, String header) {}

    private FormatFixture() {}

    /** Returns the file names, oldest release first. */
    static List<String> listArchives() {
        return listArchives(DIRECTORY);
    }

    static List<String> listArchives(Path directory) {
        return Stream.of(directory.toFile().list()).sorted().toList();
    }

    /** Stores {@code paths}, which are relative to {@code clusterDirectory}. */
    static void packArchive(Path archive, Path clusterDirectory, List<String> paths) throws Exception {
        Files.createDirectories(archive.getParent());
        ProcessBuilder builder = new ProcessBuilder(
                "tar",
                "--create",
                "--gzip",
                "--file=" + archive,
                "--directory=" + clusterDirectory,
                "--sort=name",
                "--owner=0",
                "--group=0",
                "--numeric-owner",
                // The lock files name the process and its host.
                "--exclude=*lock",
                "--exclude=" + SpaceReserve.FILE_NAME);
        builder.command().addAll(paths);
        Programs.runProgram(builder, "").requireSuccess();
    }

    /** {@code archive} is absolute, or relative to {@link #DIRECTORY}. */
    static void unpackArchive(String archive, Path outputDirectory) throws Exception {
        Programs.runProgram("", "tar", "-xzf", DIRECTORY.resolve(archive).toString(), "-C", outputDirectory.toString())
                .requireSuccess();
    }

    /** Configures {@code nodeCount} brokers and as many controllers with the data of {@code archive}. */
    static void unpackCluster(Path archive, TestCluster cluster, int nodeCount) throws Exception {
        cluster.getDirectory()
                .configureCluster(
                        new ClusterLayout(
                                nodeCount, nodeCount, cluster.getBasePort(), null, TestCluster.BUCKET, List.of()),
                        NODE_SETTINGS);
        cluster.eraseNodes();
        unpackArchive(archive.toString(), cluster.getDirectory().getPath());
    }

    static void restoreFromBucket(TestCluster cluster) throws Exception {
        cluster.eraseNodes();
        Programs.runTierlog("restore", "--directory=" + cluster.getDirectory().getPath())
                .requireSuccess();
        cluster.startNodes();
    }

    static void recoverPartitions(TestCluster cluster) throws Exception {
        Conditions.waitUntil("every partition accepts writes", () -> {
            cluster.runCommand("partition", "recover", "--all", "--accept-data-loss");
            return cluster
                    .getClients()
                    .getOperatorClient()
                    .sendRequest(new OperatorRequest.DescribeCluster())
                    .topics()
                    .stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .allMatch(partition -> partition.leaderId() >= 0 && !partition.readOnly());
        });
    }

    static List<Event> readEvents(TestClients clients, TopicPartition partition) throws Exception {
        return clients.readPartition(partition).stream()
                .map(FormatFixture::toEvent)
                .toList();
    }

    static Event toEvent(ConsumerRecord<String, String> record) {
        return new Event(
                record.offset(),
                record.timestamp(),
                record.key(),
                record.value(),
                new String(record.headers().lastHeader(HEADER_KEY).value(), StandardCharsets.UTF_8));
    }

    static ProducerRecord<String, String> createRecord(TopicPartition partition, Event event) {
        return new ProducerRecord<>(
                partition.topic(),
                partition.partition(),
                event.timestampMs(),
                event.key(),
                event.value(),
                List.of(new RecordHeader(HEADER_KEY, event.header().getBytes(StandardCharsets.UTF_8))));
    }

    static boolean isCommitted(int transactionNumber) {
        return transactionNumber % 3 != 1;
    }

    /** Returns the records of the offsets {@code [startOffset, endOffset)}. */
    static List<Event> createEvents(TopicPartition partition, int startOffset, int endOffset) {
        return IntStream.range(startOffset, endOffset)
                .mapToObj(offset -> new Event(
                        offset,
                        1_600_000_000_000L + 1000L * offset,
                        offset % 7 == 0 ? null : "key-" + offset,
                        offset % 11 == 0 ? null : createValue(offset),
                        partition + "@" + offset))
                .toList();
    }

    private static String createValue(int offset) {
        return new Random(offset)
                .longs(4)
                .mapToObj(Long::toHexString)
                .collect(Collectors.joining())
                .repeat(4);
    }
}
