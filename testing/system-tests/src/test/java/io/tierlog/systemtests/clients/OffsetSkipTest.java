package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clients, commands and background jobs pass the skip that follows a crash of all replicas. In each topic, partition 0 has records
 * after the skip in the same segment, partition 1 a segment with only the skip before them, and partition 2 ends with that segment.
 */
@Tag("external")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OffsetSkipTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final int PARTITION_COUNT = 3;
    private static final int RECORDS_PER_WRITE = 3;
    private static final long SKIP_END_OFFSET = RECORDS_PER_WRITE + 65_536;
    private static final long EARLY_TIMESTAMP = 1_700_000_000_000L;
    private static final long LATE_TIMESTAMP = EARLY_TIMESTAMP + 60_000;

    /** No test changes it. */
    private static final String FIXED_TOPIC = "fixed";

    private static final String GROWING_TOPIC = "growing";
    private static final String EXPIRING_TOPIC = "expiring";
    private static final String COMPACTED_TOPIC = "compacted";
    private static final List<String> TOPICS = List.of(FIXED_TOPIC, GROWING_TOPIC, EXPIRING_TOPIC, COMPACTED_TOPIC);

    /** The records before the skips, those after the first two, and one that is written while the clients wait at the third. */
    private static final int GROWING_RECORD_COUNT = (PARTITION_COUNT + 2) * RECORDS_PER_WRITE + 1;

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster().setBrokerCount(1).setControllerCount(1).setReaderCount(1);

    private static final Map<String, List<PrintedRecord>> RECORDS_BY_TOPIC = new HashMap<>();
    private static final List<ClientJob> JOBS = new ArrayList<>();
    private static TestClients clients;
    private static TestClients readers;

    enum Source {
        BROKER,
        READER;

        TestClients getClients() {
            return this == BROKER ? clients : readers;
        }

        String getServers() throws IOException {
            return this == BROKER
                    ? CLUSTER.getBootstrapServers()
                    : CLUSTER.getLayout().getReaderServers();
        }
    }

    @BeforeAll
    static void crashTheBroker() throws Exception {
        clients = CLUSTER.start();
        readers = CLUSTER.createReaderClients();
        for (String topic : TOPICS) {
            clients.createTopic(new NewTopic(topic, PARTITION_COUNT, (short) 1));
            for (int index = 0; index < PARTITION_COUNT; index++) {
                writeRecords(topic, index, EARLY_TIMESTAMP, RECORDS_PER_WRITE);
            }
        }
        clients.createTopic(new NewTopic("positions", 1, (short) 1));
        clients.createTopic(new NewTopic("latest", 1, (short) 1));
        // These group members run during the crash.
        for (ClientProgram client : listExternalClients()) {
            for (String protocol : client.listGroupProtocols()) {
                String group = client + "-" + protocol;
                startJob(group, client, "group", Source.BROKER, Map.of("group", group, "protocol", protocol));
            }
        }
        try (ServiceProcess streams = startStreams("first")) {
            reportPosition(1);
            streams.getProcess().destroy();
            assertThat(streams.getProcess().waitFor(Conditions.TIMEOUT)).isTrue();
        }
        for (ClientJob job : JOBS) {
            job.waitForRecords(PARTITION_COUNT * RECORDS_PER_WRITE);
            // A member that rejoins after the crash would otherwise print these records again.
            Conditions.waitUntil(
                    job.name() + " has committed its offsets",
                    () -> clients
                                    .getAdmin()
                                    .listConsumerGroupOffsets(job.name())
                                    .partitionsToOffsetAndMetadata()
                                    .get()
                                    .values()
                                    .stream()
                                    .filter(commit -> commit != null && commit.offset() == RECORDS_PER_WRITE)
                                    .count()
                            == PARTITION_COUNT);
        }

        CLUSTER.killNodes(BROKER);
        CLUSTER.startNodes(BROKER);

        for (String topic : TOPICS) {
            for (TopicPartition partition : listPartitions(topic)) {
                assertThat(clients.getOffset(partition, OffsetSpec.latest())).isEqualTo(SKIP_END_OFFSET);
            }
            for (int index = 0; index < 2; index++) {
                writeRecords(topic, index, LATE_TIMESTAMP, RECORDS_PER_WRITE);
                clients.flushTopic(topic);
            }
        }
    }

    @Test
    void deliversTheRecordsAfterEachSkipToEveryClient() throws Exception {
        for (ClientProgram client : listExternalClients()) {
            for (Source source : Source.values()) {
                startJob(client + "-" + source, client, "consume", source, Map.of());
            }
        }
        for (ClientJob job : JOBS) {
            job.waitForRecords(GROWING_RECORD_COUNT - 1);
        }

        writeRecords(GROWING_TOPIC, 2, LATE_TIMESTAMP, 1);
        clients.flushTopic(GROWING_TOPIC);

        for (ClientJob job : JOBS) {
            job.assertOutput(RECORDS_BY_TOPIC.get(GROWING_TOPIC));
        }
    }

    static Stream<Arguments> listJavaCases() {
        return Stream.of(Source.values())
                .flatMap(source -> Stream.of("classic", "consumer")
                        .flatMap(protocol -> Stream.of("read_uncommitted", "read_committed")
                                .map(isolationLevel -> Arguments.of(source, protocol, isolationLevel))));
    }

    /** The consumer has {@code auto.offset.reset=none}. It resumes before the skip in two partitions, and inside it in one. */
    @ParameterizedTest
    @MethodSource("listJavaCases")
    void movesAJavaGroupToTheLatestOffsets(Source source, String protocol, String isolationLevel) throws Exception {
        String group = String.join("-", source.name(), protocol, isolationLevel);
        List<TopicPartition> partitions = listPartitions(FIXED_TOPIC);
        clients.getAdmin()
                .alterConsumerGroupOffsets(
                        group,
                        Map.of(
                                partitions.get(0), new OffsetAndMetadata(1000),
                                partitions.get(1), new OffsetAndMetadata(0),
                                partitions.get(2), new OffsetAndMetadata(0)))
                .all()
                .get();
        List<PrintedRecord> records = new ArrayList<>();
        try (var consumer = source.getClients()
                .createConsumer(
                        Map.of("group.id", group, "group.protocol", protocol, "isolation.level", isolationLevel))) {
            consumer.subscribe(List.of(FIXED_TOPIC));
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            assertThat(endOffsets).containsEntry(partitions.getLast(), SKIP_END_OFFSET);
            long deadlineNanos = System.nanoTime() + Conditions.TIMEOUT.toNanos();
            while (consumer.assignment().isEmpty()
                    || partitions.stream()
                            .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                assertThat(System.nanoTime() - deadlineNanos)
                        .as("the time past the deadline")
                        .isNegative();
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> records.add(PrintedRecord.convertRecord(record)));
            }
        }
        assertThat(records)
                .containsExactlyInAnyOrderElementsOf(RECORDS_BY_TOPIC.get(FIXED_TOPIC).stream()
                        .skip(RECORDS_PER_WRITE)
                        .toList());
    }

    @Test
    void endsABoundedFlinkSource(@TempDir Path directory) throws Exception {
        ProcessBuilder flink = JavaJobs.createProcess("FlinkSourceJob", "flink", directory);
        flink.command().addAll(List.of(FIXED_TOPIC, Source.BROKER.getServers(), Source.READER.getServers()));

        assertThat(Programs.runProgram(flink, "").requireSuccess().stdout().lines())
                .containsExactlyInAnyOrderElementsOf(listValues(FIXED_TOPIC).stream()
                        .flatMap(value -> Stream.of(value, value))
                        .toList());
    }

    /** The count shows that the new instance has restored its state. */
    @Test
    void restoresAStreamsStoreFromAChangelogThatEndsWithASkip() throws Exception {
        assertThat(clients.getOffset(new TopicPartition("dispatch-trucks-changelog", 0), OffsetSpec.latest()))
                .isGreaterThan(65_536);
        try (ServiceProcess _ = startStreams("second")) {
            reportPosition(2);
        }
    }

    @ParameterizedTest
    @EnumSource
    void findsOffsetsByTime(Source source) throws Exception {
        List<TopicPartition> partitions = listPartitions(FIXED_TOPIC);
        OffsetSpec betweenWrites = OffsetSpec.forTimestamp(LATE_TIMESTAMP - 1);
        var answers = source.getClients()
                .getAdmin()
                .listOffsets(Map.of(
                        partitions.get(0),
                        betweenWrites,
                        partitions.get(1),
                        betweenWrites,
                        partitions.get(2),
                        betweenWrites))
                .all()
                .get();

        assertThat(partitions)
                .map(partition -> answers.get(partition).offset())
                .containsExactly(SKIP_END_OFFSET, SKIP_END_OFFSET, -1L);
        assertThat(source.getClients().getOffset(partitions.getLast(), OffsetSpec.maxTimestamp()))
                .isEqualTo(RECORDS_PER_WRITE - 1);
    }

    @ParameterizedTest
    @EnumSource
    void endsTheConsumeCommand(Source source) throws Exception {
        assertThat(runConsume(source, "earliest")).containsExactlyInAnyOrderElementsOf(listValues(FIXED_TOPIC));
        assertThat(runConsume(source, Instant.ofEpochMilli(LATE_TIMESTAMP).toString()))
                .containsExactlyInAnyOrderElementsOf(RECORDS_BY_TOPIC.get(FIXED_TOPIC).stream()
                        .filter(record -> record.offset() >= SKIP_END_OFFSET)
                        .map(PrintedRecord::value)
                        .toList());
    }

    @Test
    void verifiesASegmentWithOnlyASkip() throws Exception {
        assertThat(clients.describePartition(new TopicPartition(FIXED_TOPIC, 2)).remoteEndOffset())
                .isEqualTo(SKIP_END_OFFSET);
        CLUSTER.runCommand("verify", "--topic=" + FIXED_TOPIC).requireSuccess();
    }

    @Test
    void expiresASegmentWithOnlyASkip() throws Exception {
        setTopicSettings(EXPIRING_TOPIC, Map.of("retention.ms", "1000"));

        for (TopicPartition partition : listPartitions(EXPIRING_TOPIC)) {
            long endOffset = clients.getOffset(partition, OffsetSpec.latest());
            Conditions.waitUntil(
                    partition + " has expired", () -> clients.getOffset(partition, OffsetSpec.earliest()) == endOffset);
        }
    }

    /** All records of a partition have one key. */
    @Test
    void compactsASegmentWithOnlyASkip() throws Exception {
        setTopicSettings(COMPACTED_TOPIC, Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0"));

        for (TopicPartition partition : listPartitions(COMPACTED_TOPIC)) {
            PrintedRecord lastRecord = RECORDS_BY_TOPIC.get(COMPACTED_TOPIC).stream()
                    .filter(record -> record.partition() == partition.partition())
                    .toList()
                    .getLast();
            for (Source source : Source.values()) {
                Conditions.waitUntil(
                        partition + " is compacted",
                        () -> source.getClients().readPartition(partition).size() == 1);
                assertThat(source.getClients().readPartition(partition))
                        .map(PrintedRecord::convertRecord)
                        .containsExactly(lastRecord);
            }
        }
        CLUSTER.runCommand("verify", "--topic=" + COMPACTED_TOPIC).requireSuccess();
    }

    /** A disk returns after a recovery, with a segment that has a skip and then a record inside the gap. It runs last. */
    @Test
    @Order(Integer.MAX_VALUE)
    void exportsARecordAfterASkip() throws Exception {
        TopicPartition partition = new TopicPartition("exported", 0);
        clients.createTopic(new NewTopic(partition.topic(), 1, (short) 1));
        clients.produceValues(partition, List.of("stored"));
        CLUSTER.killNodes(BROKER);
        CLUSTER.startNodes(BROKER);
        assertThat(clients.getOffset(partition, OffsetSpec.latest())).isEqualTo(1 + 65_536);
        CLUSTER.refuseTailObjects();
        try (var producer = clients.createProducer(Map.of("acks", "1", "enable.idempotence", false))) {
            producer.send(new ProducerRecord<>(partition.topic(), "unstored")).get();
        }
        CLUSTER.killNodes(BROKER);
        CLUSTER.getStoreFaults().setRules();
        Path dataDirectory = CLUSTER.getDirectory().getNode(BROKER).getDataDirectory();
        Path lateDisk = Files.move(dataDirectory, dataDirectory.resolveSibling("late-data"));
        CLUSTER.startNodes(BROKER);
        recoverPartition(partition);
        CLUSTER.killNodes(BROKER);
        Utils.delete(dataDirectory.toFile());
        Files.move(lateDisk, dataDirectory);
        CLUSTER.startNodes(BROKER);
        recoverPartition(partition);

        assertThat(CLUSTER.runCommand("partition", "export", "--topic=" + partition.topic(), "--partition=0")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("unstored");
        assertThat(clients.readValues(partition)).containsExactly("stored");
    }

    private static void recoverPartition(TopicPartition partition) throws Exception {
        clients.waitForPartitions(
                partition.topic(), "become read-only", state -> state.metadata().readOnly());
        CLUSTER.runCommand(
                        "partition", "recover", "--topic=" + partition.topic(), "--partition=0", "--accept-data-loss")
                .requireSuccess();
        clients.waitForFullIsr(partition.topic());
    }

    /** The tests' own client is Java 4. */
    private static List<ClientProgram> listExternalClients() {
        return Stream.of(ClientProgram.values())
                .filter(client -> client != ClientProgram.JAVA_4)
                .toList();
    }

    private static void startJob(
            String name, ClientProgram client, String command, Source source, Map<String, String> groupOptions)
            throws Exception {
        Map<String, Object> options = new HashMap<>(groupOptions);
        options.putAll(Map.of("topic", GROWING_TOPIC, "count", GROWING_RECORD_COUNT));
        JOBS.add(ClientJob.startJob(
                CLUSTER,
                name,
                client.createProcess(command, Map.of("bootstrap.servers", source.getServers()), options)));
    }

    private static ServiceProcess startStreams(String instanceName) throws IOException {
        Path directory = CLUSTER.getDirectory().getPath();
        Path configFile = Files.writeString(directory.resolve("streams.properties"), """
                application.id=dispatch
                bootstrap.servers=%s
                processing.guarantee=exactly_once_v2
                replication.factor=1
                state.dir=%s
                default.key.serde=org.apache.kafka.common.serialization.Serdes$StringSerde
                default.value.serde=org.apache.kafka.common.serialization.Serdes$StringSerde
                session.timeout.ms=6000
                heartbeat.interval.ms=1000
                """.formatted(
                        CLUSTER.getBootstrapServers(), directory.resolve("streams-" + instanceName)));
        ProcessBuilder builder =
                KafkaRelease.KAFKA_4.createJavaProcess("src/test/resources/applications/LatestPositions.java");
        builder.command().add(configFile.toString());
        return new ServiceProcess(builder, directory.resolve("streams.log"));
    }

    /** Writes one input record of the Streams job, and waits for the committed output that counts it. */
    private static void reportPosition(int reportCount) throws Exception {
        clients.produceValues(new TopicPartition("positions", 0), List.of("truck km-" + reportCount));
        try (var output = new CommittedReader(clients, "latest")) {
            Conditions.waitUntil(
                    "the Streams job has written its output",
                    () -> output.readToEnd().size() >= reportCount);
            assertThat(output.readToEnd())
                    .hasSize(reportCount)
                    .endsWith("km-%d %d".formatted(reportCount, reportCount));
        }
    }

    private static void writeRecords(String topic, int partition, long firstTimestamp, int recordCount)
            throws Exception {
        List<PrintedRecord> records = RECORDS_BY_TOPIC.computeIfAbsent(topic, _ -> new ArrayList<>());
        try (var producer = clients.createProducer(Map.of())) {
            for (long timestamp = firstTimestamp; timestamp < firstTimestamp + recordCount; timestamp++) {
                String value = "value-" + records.size();
                long offset = producer.send(new ProducerRecord<>(topic, partition, timestamp, "truck", value))
                        .get()
                        .offset();
                records.add(new PrintedRecord(partition, offset, timestamp, "truck", value));
            }
        }
        records.sort(Comparator.comparingInt(PrintedRecord::partition));
    }

    private static List<String> runConsume(Source source, String startPosition) throws Exception {
        return Programs.runTierlog(
                        "consume",
                        "--bootstrap-server=" + source.getServers(),
                        "--topic=" + FIXED_TOPIC,
                        "--from=" + startPosition)
                .requireSuccess()
                .stdout()
                .lines()
                .toList();
    }

    private static void setTopicSettings(String topic, Map<String, String> settings) throws Exception {
        List<AlterConfigOp> changes = settings.entrySet().stream()
                .map(setting -> new AlterConfigOp(
                        new ConfigEntry(setting.getKey(), setting.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        clients.getAdmin()
                .incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes))
                .all()
                .get();
    }

    private static List<String> listValues(String topic) {
        return RECORDS_BY_TOPIC.get(topic).stream().map(PrintedRecord::value).toList();
    }

    private static List<TopicPartition> listPartitions(String topic) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }
}
