package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each stock client produces, consumes from both tiers, seeks by time and consumes in a group. */
@Tag("external")
class ClientMatrixTest {
    private static final int PARTITION_COUNT = 3;
    private static final int RECORDS_PER_CODEC = 600;
    private static final long FIRST_TIMESTAMP = 1_700_000_000_000L;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @ParameterizedTest
    @EnumSource
    void producesWithEachCodecAndReadsBothTiers(ClientProgram client) throws Exception {
        String topic = "tiers-" + client;
        clients.createTopic(new NewTopic(topic, PARTITION_COUNT, (short) 3)
                .configs(Map.of("segment.bytes", "65536", "retention.ms", "-1", "local.retention.ms", "-1")));
        List<String> inputLines = new ArrayList<>();
        for (String codec : client.listCodecs()) {
            List<String> lines = createInputLines(inputLines.size(), RECORDS_PER_CODEC);
            runClient(client, "produce", Map.of("topic", topic, "codec", codec), lines);
            inputLines.addAll(lines);
        }
        List<PrintedRecord> storedRecords = readTopic(topic);
        assertStoredRecords(client, storedRecords, inputLines);
        List<RecordBatch> batches = fetchBatches(new TopicPartition(topic, 0));
        assertThat(batches).extracting(batch -> batch.compressionType().name).hasSameElementsAs(client.listCodecs());
        assertThat(batches).extracting(RecordBatch::hasProducerId).containsOnly(client.isIdempotent());

        assertConsumedRecords(client, topic, storedRecords);
        assertThat(clients.getOffset(new TopicPartition(topic, 0), OffsetSpec.earliestLocal()))
                .isZero();
        clients.getAdmin()
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("local.retention.ms", "1"), AlterConfigOp.OpType.SET))))
                .all()
                .get();
        clients.flushAndEvict(topic);
        assertConsumedRecords(client, topic, storedRecords);
    }

    /** The first object ends with removed offsets, and its batches have offsets without a record. */
    @ParameterizedTest
    @EnumSource
    void readsACompactedTopic(ClientProgram client) throws Exception {
        String topic = "compacted";
        if (!clients.getAdmin().listTopics().names().get().contains(topic)) {
            createCompactedTopic(topic);
        }
        List<PrintedRecord> storedRecords = readTopic(topic);

        assertThat(runClient(client, "consume", Map.of("topic", topic, "count", storedRecords.size()), List.of()))
                .isEqualTo(storedRecords);
    }

    private static void createCompactedTopic(String topic) throws Exception {
        clients.createTopic(new NewTopic(topic, PARTITION_COUNT, (short) 3)
                .configs(Map.of(
                        "cleanup.policy", "compact", "segment.bytes", "65536", "min.cleanable.dirty.ratio", "0")));
        for (String codec : List.of("none", "gzip")) {
            try (var producer = clients.createProducer(Map.of("compression.type", codec))) {
                for (int index = 0; index < 2000; index++) {
                    producer.send(new ProducerRecord<>(
                            topic, 0, index % 10 == 0 ? codec + index : "truck", (index + ";scan;").repeat(50)));
                }
            }
        }
        clients.flushTopic(topic);
        Conditions.waitUntil("the topic is compacted", () -> readTopic(topic).size() == 401);
    }

    static Stream<Arguments> listGroupCases() {
        return Stream.of(ClientProgram.values())
                .flatMap(
                        client -> client.listGroupProtocols().stream().map(protocol -> Arguments.of(client, protocol)));
    }

    @ParameterizedTest
    @MethodSource("listGroupCases")
    void commitsAndResumesInGroup(ClientProgram client, String protocol) throws Exception {
        String name = "group-" + client + "-" + protocol;
        clients.createTopic(new NewTopic(name, PARTITION_COUNT, (short) 3));
        int recordsPerRun = 50;
        for (int run = 0; run < 2; run++) {
            long startOffset = (long) run * recordsPerRun;
            try (var producer = clients.createProducer(Map.of())) {
                for (int index = 0; index < PARTITION_COUNT * recordsPerRun; index++) {
                    producer.send(new ProducerRecord<>(name, index % PARTITION_COUNT, "truck", run + ";" + index));
                }
            }
            List<PrintedRecord> records = runClient(
                    client,
                    "group",
                    Map.of(
                            "topic",
                            name,
                            "group",
                            name,
                            "protocol",
                            protocol,
                            "count",
                            PARTITION_COUNT * recordsPerRun),
                    List.of());
            assertThat(records)
                    .isEqualTo(readTopic(name).stream()
                            .filter(record -> record.offset() >= startOffset)
                            .toList());
            assertThat(clients.getAdmin()
                            .listConsumerGroupOffsets(name)
                            .partitionsToOffsetAndMetadata()
                            .get()
                            .values())
                    .hasSize(PARTITION_COUNT)
                    .allSatisfy(commit -> assertThat(commit.offset()).isEqualTo(startOffset + recordsPerRun));
        }
        assertThat(clients.getAdmin()
                        .describeConsumerGroups(List.of(name))
                        .all()
                        .get()
                        .get(name)
                        .type()
                        .toString())
                .isEqualToIgnoringCase(protocol);
    }

    /** Checks that the topic has each input line once, and the lines of each partition in their input order. */
    private static void assertStoredRecords(
            ClientProgram client, List<PrintedRecord> records, List<String> inputLines) {
        List<Integer> lineIndexes = records.stream()
                .map(record -> Integer.valueOf(record.value().split(";")[0]))
                .toList();
        assertThat(lineIndexes).hasSameSizeAs(inputLines).doesNotHaveDuplicates();
        for (int index = 0; index < records.size(); index++) {
            PrintedRecord record = records.get(index);
            assertThat(inputLines.get(lineIndexes.get(index)))
                    .endsWith((client.canSetTimestamps() ? record.timestamp() : "") + " " + record.key() + " "
                            + record.value());
            if (record.offset() > 0) {
                assertThat(lineIndexes.get(index)).isGreaterThan(lineIndexes.get(index - 1));
            }
        }
    }

    private static void assertConsumedRecords(ClientProgram client, String topic, List<PrintedRecord> storedRecords)
            throws Exception {
        assertThat(runClient(client, "consume", Map.of("topic", topic, "count", storedRecords.size()), List.of()))
                .isEqualTo(storedRecords);
        // A timestamp among the records of the second codec, and therefore inside compressed batches.
        long timestamp = storedRecords.stream()
                .map(PrintedRecord::timestamp)
                .sorted()
                .toList()
                .get(RECORDS_PER_CODEC * 3 / 2);
        List<PrintedRecord> expectedRecords = storedRecords.stream()
                .filter(record -> record.timestamp() >= timestamp)
                .toList();
        assertThat(runClient(
                        client,
                        "consume",
                        Map.of("topic", topic, "count", expectedRecords.size(), "timestamp", timestamp),
                        List.of()))
                .isEqualTo(expectedRecords);
    }

    /** Returns the printed records by partition, and within a partition in the order of their output. */
    private static List<PrintedRecord> runClient(
            ClientProgram client, String command, Map<String, ?> options, List<String> inputLines) throws Exception {
        ProcessBuilder builder =
                client.createProcess(command, Map.of("bootstrap.servers", CLUSTER.getBootstrapServers()), options);
        String input = inputLines.stream().map(line -> line + "\n").collect(Collectors.joining());
        return PrintedRecord.parseRecords(
                        Programs.runProgram(builder, input).requireSuccess().stdout())
                .stream()
                .sorted(Comparator.comparingInt(PrintedRecord::partition))
                .toList();
    }

    /** The values are repetitive, because some clients send a batch uncompressed unless compression shrinks it. */
    private static List<String> createInputLines(int firstIndex, int lineCount) {
        return IntStream.range(firstIndex, firstIndex + lineCount)
                .mapToObj(index ->
                        "%d truck-%d %s".formatted(FIRST_TIMESTAMP + index, index % 50, (index + ";scan;").repeat(40)))
                .toList();
    }

    private static List<PrintedRecord> readTopic(String topic) throws Exception {
        List<PrintedRecord> records = new ArrayList<>();
        for (TopicPartition partition : listPartitions(topic)) {
            clients.readPartition(partition).forEach(record -> records.add(PrintedRecord.convertRecord(record)));
        }
        return records;
    }

    private static List<TopicPartition> listPartitions(String topic) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    /** Returns the batches as they are stored; a consumer does not show their codec and producer id. */
    private static List<RecordBatch> fetchBatches(TopicPartition partition) throws Exception {
        Node leader = clients.getAdmin()
                .describeTopics(List.of(partition.topic()))
                .allTopicNames()
                .get()
                .get(partition.topic())
                .partitions()
                .get(partition.partition())
                .leader();
        long endOffset = clients.getOffset(partition, OffsetSpec.latest());
        List<RecordBatch> batches = new ArrayList<>();
        try (RawConnection connection = new RawConnection(new Endpoint(leader.host(), leader.port()))) {
            for (long offset = 0; offset < endOffset; offset = batches.getLast().nextOffset()) {
                var position = new FetchRequestData.FetchPartition()
                        .setPartition(partition.partition())
                        .setFetchOffset(offset)
                        .setPartitionMaxBytes(1 << 20);
                FetchResponseData response = connection.call(
                        new FetchRequestData()
                                .setMinBytes(1)
                                .setMaxWaitMs(10_000)
                                .setTopics(List.of(new FetchRequestData.FetchTopic()
                                        .setTopic(partition.topic())
                                        .setPartitions(List.of(position)))),
                        12);
                var result = response.responses().getFirst().partitions().getFirst();
                assertThat(result.errorCode()).isZero();
                ((MemoryRecords) result.records()).batches().forEach(batches::add);
            }
        }
        return batches;
    }
}
