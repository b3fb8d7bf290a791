package io.tierlog.systemtests.protocol;

import static io.tierlog.systemtests.protocol.RawTopic.createBatch;
import static io.tierlog.systemtests.protocol.RawTopic.createRecords;
import static io.tierlog.systemtests.protocol.RawTopic.getResult;
import static io.tierlog.systemtests.protocol.RawTopic.listPartitions;
import static io.tierlog.systemtests.protocol.RawTopic.readValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.metadata.Topic;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Produce, Fetch and the offset queries, request by request. Broker 1 leads every partition. */
class DataProtocolTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final int PARTITION_COUNT = 8;
    private static TestClients clients;

    private RawTopic topic;
    private RawConnection leader;

    @BeforeAll
    static void startCluster() throws Exception {
        clients =
                CLUSTER.setControllerCount(1).setNodeSetting("shard.count", "2").start();
    }

    @BeforeEach
    void createTopic() throws Exception {
        topic = RawTopic.create(clients, PARTITION_COUNT, Map.of());
        leader = connect(1);
    }

    @Test
    void refusesPlainBatchWithIdOfTransactionalProducer() throws Exception {
        try (var producer = clients.createProducer(Map.of("transactional.id", "billing"))) {
            producer.initTransactions();
            long producerId = clients.getAdmin()
                    .describeTransactions(List.of("billing"))
                    .description("billing")
                    .get()
                    .producerId();
            MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producerId, Short.MAX_VALUE, 0, RawTopic.createRecords("foreign"));
            assertThat(Errors.forCode(getResult(leader.call(topic.createProduce(0, batch), 13))
                            .errorCode()))
                    .isEqualTo(Errors.INVALID_TXN_STATE);

            producer.beginTransaction();
            assertThat(producer.send(new ProducerRecord<>(topic.name(), 0, null, "own"))
                            .get()
                            .offset())
                    .isZero();
            producer.commitTransaction();
        }
    }

    @Test
    void servesEveryProduceVersionToEveryFetchVersion() throws Exception {
        List<String> expectedValues = new ArrayList<>();
        for (short version : ApiKeys.PRODUCE.allVersions()) {
            String value = "version-" + version + "x".repeat(1000);
            PartitionProduceResponse result =
                    getResult(leader.call(topic.createProduce(0, createBatch(value)), version));
            assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.NONE);
            assertThat(result.baseOffset()).isEqualTo(expectedValues.size());
            assertThat(result.logAppendTimeMs()).isEqualTo(-1);
            expectedValues.add(value);
        }
        for (short version : ApiKeys.FETCH.allVersions()) {
            List<PartitionData> partitions = listPartitions(leader.call(topic.createFetch(0, 0, 1), version));
            assertThat(partitions).hasSize(2).allSatisfy(partition -> {
                assertThat(readValues(partition))
                        .isEqualTo(partition.partitionIndex() == 0 ? expectedValues : List.of());
                assertThat(partition.lastStableOffset()).isEqualTo(partition.highWatermark());
                assertThat(partition.abortedTransactions()).isNull();
            });
        }
    }

    @Test
    void refusesTheAdvertisedButObsoleteProduceVersionZero() throws Exception {
        // Header, acks, timeout, topic "t" with partition 0 and empty records.
        leader.sendFrame(HexFormat.of()
                .parseHex("0000000000000007ffff" + "0001000003e8" + "00000001000174" + "000000010000000000000000"));
        assertThat(HexFormat.of().formatHex(leader.receiveFrame().array()))
                .isEqualTo("00000007" + "00000001000174" + "0000000100000000" + "0023" + "ffffffffffffffff");
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void findsTimestampsInsideBatchesOfEachCodec(CompressionType codec) throws Exception {
        long time = System.currentTimeMillis();
        SimpleRecord[] records = LongStream.of(10, 30, 50, 50, 20)
                .mapToObj(delta -> new SimpleRecord(time + delta, new byte[] {'a'}))
                .toArray(SimpleRecord[]::new);
        topic.produceBatch(
                leader, 0, MemoryRecords.withRecords(Compression.of(codec).build(), records));
        assertThat(readValues(
                        listPartitions(leader.call(topic.createFetch(0, 0), 4)).getFirst()))
                .hasSize(5);
        assertThat(listOffset(time + 11, 1).offset()).isEqualTo(1);
        assertThat(listOffset(time + 11, 11).timestamp()).isEqualTo(time + 30);
        assertThat(listOffset(time + 51, 7).offset()).isEqualTo(-1);
        assertThat(listOffset(ListOffsetsRequest.MAX_TIMESTAMP, 7).offset()).isEqualTo(2);
    }

    @Test
    void listsOffsetsInEveryVersion() throws Exception {
        topic.produceBatch(leader, 0, createBatch("a", "b"));
        for (short version : ApiKeys.LIST_OFFSETS.allVersions()) {
            assertThat(listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP, version)
                            .offset())
                    .isZero();
            assertThat(listOffset(ListOffsetsRequest.LATEST_TIMESTAMP, version).offset())
                    .isEqualTo(2);
        }
        assertThat(listOffset(ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP, 8).offset())
                .isZero();
        assertThat(listOffset(ListOffsetsRequest.LATEST_TIERED_TIMESTAMP, 9).offset())
                .isEqualTo(-1);
        assertError(
                listOffset(ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP, 11)
                        .errorCode(),
                Errors.NONE);
        assertError(listOffset(ListOffsetsRequest.LATEST_TIERED_TIMESTAMP, 8).errorCode(), Errors.UNSUPPORTED_VERSION);
        assertError(listOffset(Long.MIN_VALUE, 11).errorCode(), Errors.UNSUPPORTED_VERSION);
        clients.flushTopic(topic.name());
        assertThat(listOffset(ListOffsetsRequest.LATEST_TIERED_TIMESTAMP, 9).offset())
                .isEqualTo(1);
    }

    @Test
    void findsTheEndOfALeaderEpochInEveryVersion() throws Exception {
        topic.produceBatch(leader, 0, createBatch("a", "b"));
        int epoch = listOffset(ListOffsetsRequest.LATEST_TIMESTAMP, 11).leaderEpoch();
        var partition = new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition().setLeaderEpoch(epoch);
        OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData();
        request.topics()
                .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                        .setTopic(topic.name())
                        .setPartitions(List.of(partition)));
        for (short version : ApiKeys.OFFSET_FOR_LEADER_EPOCH.allVersions()) {
            OffsetForLeaderEpochResponseData response = leader.call(request, version);
            assertThat(response.topics().find(topic.name()).partitions())
                    .containsExactly(new OffsetForLeaderEpochResponseData.EpochEndOffset()
                            .setLeaderEpoch(epoch)
                            .setEndOffset(2));
        }
        partition.setCurrentLeaderEpoch(epoch + 1);
        OffsetForLeaderEpochResponseData response = leader.call(request, 4);
        assertError(
                response.topics().find(topic.name()).partitions().getFirst().errorCode(), Errors.UNKNOWN_LEADER_EPOCH);
    }

    @Test
    void keepsTheOrderOfPipelinedRequestsOnBothShards() throws Exception {
        int requestCount = 200;
        double previousMigrationCount = countMigrations();
        // Consecutive connections start on different shards, so one of them has to move.
        List<RawConnection> connections = List.of(connect(1), connect(1), connect(1), connect(1));
        for (int round = 0; round < connections.size(); round++) {
            RawConnection connection = connections.get(round);
            for (int count = 0; count < requestCount; count++) {
                connection.sendRequest(
                        topic.createProduce(0, createBatch("value")).setAcks((short) (count % 2 == 0 ? -1 : 1)), 9);
            }
            connection.sendRequest(topic.createMetadata(), 12);
            for (int count = 0; count < requestCount; count++) {
                assertThat(getResult(connection.receiveResponse()).baseOffset())
                        .isEqualTo(round * requestCount + count);
            }
            assertThat(connection.<MetadataResponseData>receiveResponse().topics())
                    .hasSize(1);
        }
        assertThat(countMigrations()).isGreaterThan(previousMigrationCount);
    }

    @Test
    void answersEachPartitionOfOneRequestSeparately() throws Exception {
        ProduceRequestData request = topic.createProduce(0, createBatch("a"));
        request.topicData()
                .iterator()
                .next()
                .partitionData()
                .add(new ProduceRequestData.PartitionProduceData().setIndex(99).setRecords(createBatch("b")));
        request.topicData()
                .add(new RawTopic("missing", Uuid.randomUuid())
                        .createProduce(0, createBatch("c"))
                        .topicData()
                        .iterator()
                        .next()
                        .duplicate());
        for (int version : List.of(3, 8, 9, 13)) {
            ProduceResponseData response = leader.call(request, version);
            assertThat(response.responses().stream()
                            .flatMap(entry -> entry.partitionResponses().stream())
                            .map(result -> Errors.forCode(result.errorCode())))
                    .containsExactly(
                            Errors.NONE,
                            Errors.UNKNOWN_TOPIC_OR_PARTITION,
                            version == 13 ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION);
        }
    }

    @Test
    void storesUnacknowledgedRecordsAndDisconnectsAfterAnError() throws Exception {
        try (RawConnection connection = connect(1)) {
            for (int count = 0; count < 3000; count++) {
                connection.sendRequest(
                        topic.createProduce(0, createBatch("value")).setAcks((short) 0), 7);
            }
        }
        Conditions.waitUntil(
                "all records are committed",
                () -> listOffset(ListOffsetsRequest.LATEST_TIMESTAMP, 7).offset() == 3000);
        leader.sendRequest(topic.createProduce(99, createBatch("value")).setAcks((short) 0), 7);
        assertThatThrownBy(leader::receiveFrame).isInstanceOf(EOFException.class);
    }

    @Test
    void refusesInvalidProduceRequestsWithoutStoringThem() throws Exception {
        MemoryRecords corrupt = createBatch("value");
        corrupt.buffer().put(corrupt.sizeInBytes() - 2, (byte) '!');
        assertProduceError(topic.createProduce(0, corrupt), 9, Errors.CORRUPT_MESSAGE);
        assertProduceError(topic.createProduce(0, createBatch("x".repeat(1_100_000))), 9, Errors.MESSAGE_TOO_LARGE);
        assertProduceError(
                topic.createProduce(0, createBatch("a")).setAcks((short) 2), 9, Errors.INVALID_REQUIRED_ACKS);
        assertProduceError(topic.createProduce(-1, createBatch("a")), 9, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertProduceError(topic.createProduce(0, null), 9, Errors.INVALID_RECORD);
        assertProduceError(
                topic.createProduce(0, MemoryRecords.withRecords((byte) 1, Compression.NONE, createRecords("a"))),
                9,
                Errors.INVALID_RECORD);
        assertProduceError(
                topic.createProduce(
                        0, MemoryRecords.withRecords(Compression.zstd().build(), createRecords("a"))),
                6,
                Errors.UNSUPPORTED_COMPRESSION_TYPE);
        assertProduceError(topic.createProduce(0, createBatch("a")).setTransactionalId(""), 9, Errors.INVALID_REQUEST);
        assertProduceError(
                new RawTopic(Topic.OFFSETS_TOPIC_NAME, Uuid.ZERO_UUID).createProduce(0, createBatch("a")),
                9,
                Errors.INVALID_TOPIC_EXCEPTION);
        assertThat(topic.produceBatch(leader, 0, createBatch("first"))).isZero();
    }

    @Test
    void deduplicatesRetriesAndRefusesASequenceGap() throws Exception {
        Set<Long> producerIds = new HashSet<>();
        for (short version = 0; version <= 5; version++) {
            InitProducerIdResponseData response =
                    connect(1 + version % 3).call(new InitProducerIdRequestData().setTransactionalId(null), version);
            assertError(response.errorCode(), Errors.NONE);
            assertThat(producerIds.add(response.producerId())).isTrue();
        }
        // A broker's block of ids may be older than the topic. This id is newer, so the partition cannot have lost its
        // state.
        long producerId = Collections.max(producerIds) + (1L << 32);
        IntFunction<MemoryRecords> batchFactory = sequence -> MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, sequence, createRecords("a"));
        assertProduceError(topic.createProduce(0, batchFactory.apply(1)), 9, Errors.LEADER_NOT_AVAILABLE);
        PartitionProduceResponse withoutFirstBatch =
                getResult(leader.call(topic.createProduce(0, batchFactory.apply(1)), 9));
        assertError(withoutFirstBatch.errorCode(), Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(withoutFirstBatch.logStartOffset()).isZero();
        for (int sequence : List.of(0, 1, 2, 3, 4, 0, 4)) {
            assertThat(topic.produceBatch(leader, 0, batchFactory.apply(sequence)))
                    .isEqualTo(sequence);
        }
        assertProduceError(topic.createProduce(0, batchFactory.apply(6)), 9, Errors.LEADER_NOT_AVAILABLE);
        assertProduceError(topic.createProduce(0, batchFactory.apply(6)), 9, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void namesTheLeaderInRefusalsOfAFollower() throws Exception {
        RawConnection follower = connect(2);
        ProduceResponseData produce = follower.call(topic.createProduce(0, createBatch("a")), 10);
        assertError(getResult(produce).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(getResult(produce).currentLeader().leaderId()).isEqualTo(1);
        assertThat(produce.nodeEndpoints().find(1).port())
                .isEqualTo(getAddress(1).port());

        // Before version 11, only the leader serves consumers.
        assertError(
                listPartitions(follower.call(topic.createFetch(0, 0), 10))
                        .getFirst()
                        .errorCode(),
                Errors.NOT_LEADER_OR_FOLLOWER);

        String name = topic.name() + "-single";
        Uuid topicId = clients.getAdmin()
                .createTopics(List.of(new NewTopic(name, Map.of(0, List.of(3)))))
                .topicId(name)
                .get();
        FetchResponseData fetch = follower.call(new RawTopic(name, topicId).createFetch(0, 0), 16);
        assertThat(listPartitions(fetch).getFirst().currentLeader().leaderId()).isEqualTo(3);
        assertThat(fetch.nodeEndpoints().find(3).port()).isEqualTo(getAddress(3).port());
    }

    @Test
    void exceedsTheByteLimitsOnlyForTheFirstBatch() throws Exception {
        for (int index = 0; index < PARTITION_COUNT; index++) {
            topic.produceBatch(leader, index, createBatch("x".repeat(10_000)));
        }
        FetchRequestData request = topic.createFetch(
                        0, IntStream.range(0, PARTITION_COUNT).toArray())
                .setMaxBytes(10);
        List<PartitionData> partitions = listPartitions(leader.call(request, 12));
        assertThat(partitions).hasSize(PARTITION_COUNT);
        assertThat(partitions.stream().flatMap(partition -> readValues(partition).stream()))
                .hasSize(1);
    }

    @Test
    void reportsInvalidFetchPositions() throws Exception {
        RawTopic missing = new RawTopic("missing", Uuid.randomUuid());
        assertFetchError(topic.createFetch(5, 0), 12, Errors.OFFSET_OUT_OF_RANGE);
        assertFetchError(topic.createFetch(-1, 0), 12, Errors.OFFSET_OUT_OF_RANGE);
        assertFetchError(topic.createFetch(0, 99), 13, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertFetchError(missing.createFetch(0, 0), 12, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertFetchError(missing.createFetch(0, 0), 13, Errors.UNKNOWN_TOPIC_ID);
    }

    @Test
    void returnsOnlyChangedPartitionsInASession() throws Exception {
        RawConnection consumer = connect(1);
        FetchResponseData full = consumer.call(topic.createFetch(0, 0, 1, 2).setSessionEpoch(0), 13);
        assertThat(listPartitions(full)).hasSize(3);
        int sessionId = full.sessionId();
        assertThat(sessionId).isPositive();
        assertThat(listPartitions(consumer.call(createIncrementalFetch(sessionId, 1), 13)))
                .isEmpty();

        consumer.sendRequest(createIncrementalFetch(sessionId, 2).setMaxWaitMs(100_000), 13);
        Thread.sleep(200);
        assertThat(consumer.getAvailableBytes()).isZero();
        topic.produceBatch(leader, 1, createBatch("new"));
        assertThat(listPartitions(consumer.receiveResponse()))
                .singleElement()
                .satisfies(partition -> assertThat(readValues(partition)).containsExactly("new"));

        FetchRequestData removalRequest = createIncrementalFetch(sessionId, 3)
                .setForgottenTopicsData(List.of(new FetchRequestData.ForgottenTopic()
                        .setTopicId(topic.topicId())
                        .setPartitions(List.of(1))));
        assertThat(listPartitions(consumer.call(removalRequest, 13))).isEmpty();

        assertError(
                consumer.<FetchResponseData>call(createIncrementalFetch(sessionId, 3), 13)
                        .errorCode(),
                Errors.INVALID_FETCH_SESSION_EPOCH);
        assertError(
                consumer.<FetchResponseData>call(createIncrementalFetch(sessionId, 4), 12)
                        .errorCode(),
                Errors.FETCH_SESSION_TOPIC_ID_ERROR);
        assertThat(consumer.<FetchResponseData>call(createIncrementalFetch(sessionId, -1), 13)
                        .sessionId())
                .isZero();
        assertError(
                consumer.<FetchResponseData>call(createIncrementalFetch(sessionId, 4), 13)
                        .errorCode(),
                Errors.FETCH_SESSION_ID_NOT_FOUND);
    }

    @Test
    void givesALaggingPartitionTheResponseBytesThatIdleOnesDoNotUse() throws Exception {
        RawTopic wideTopic = RawTopic.create(clients, 64, Map.of("local.retention.ms", "1"));
        for (int index = 0; index < 100; index++) {
            wideTopic.produceBatch(leader, 0, createBatch("x".repeat(30_000)));
        }
        clients.flushAndEvict(wideTopic.name());

        // An equal share for each of the 64 partitions is 64 KiB, or two batches.
        int maxBytes = 4 << 20;
        FetchRequestData request =
                wideTopic.createFetch(0, IntStream.range(0, 64).toArray()).setSessionEpoch(0);
        List<Integer> recordCounts = new ArrayList<>();
        for (int offset = 0; offset < 100; offset += recordCounts.getLast()) {
            FetchResponseData response = leader.call(request.setMaxBytes(maxBytes), 13);
            recordCounts.add(listPartitions(response).stream()
                    .mapToInt(partition -> readValues(partition).size())
                    .sum());
            request = wideTopic
                    .createFetch(offset + recordCounts.getLast(), 0)
                    .setSessionId(response.sessionId())
                    .setSessionEpoch(request.sessionEpoch() + 1);
        }

        assertThat(recordCounts).anyMatch(recordCount -> recordCount > 4);
    }

    @Test
    void reportsAnUnknownSessionInEveryVersion() throws Exception {
        for (int version = 7; version <= ApiKeys.FETCH.latestVersion(); version++) {
            FetchResponseData response =
                    leader.call(topic.createFetch(0, 0).setSessionId(12_345).setSessionEpoch(1), version);
            assertError(response.errorCode(), Errors.FETCH_SESSION_ID_NOT_FOUND);
        }
    }

    @Test
    void endsAWaitingFetchAndItsSessionWhenTheTopicIsDeleted() throws Exception {
        int sessionId = leader.<FetchResponseData>call(topic.createFetch(0, 0).setSessionEpoch(0), 12)
                .sessionId();
        leader.sendRequest(createIncrementalFetch(sessionId, 1).setMaxWaitMs(200_000), 12);
        clients.getAdmin().deleteTopics(List.of(topic.name())).all().get();
        FetchResponseData response = leader.receiveResponse();
        assertError(listPartitions(response).getFirst().errorCode(), Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(response.responses().getFirst().topic()).isEqualTo(topic.name());
        assertThat(response.sessionId()).isZero();
    }

    @Test
    void acceptsWritesOnEveryBrokerImmediatelyAfterTopicCreation() throws Exception {
        List<RawConnection> connections = List.of(leader, connect(2), connect(3));
        for (int round = 0; round < 20; round++) {
            String name = topic.name() + "-" + round;
            int leaderIndex = round % 3;
            List<Integer> replicas = IntStream.range(0, 3)
                    .mapToObj(step -> 1 + (leaderIndex + step) % 3)
                    .toList();
            Uuid topicId = clients.getAdmin()
                    .createTopics(List.of(new NewTopic(name, Map.of(0, replicas))))
                    .topicId(name)
                    .get();
            assertThat(new RawTopic(name, topicId).produceBatch(connections.get(leaderIndex), 0, createBatch("a")))
                    .isZero();
        }
    }

    private static double countMigrations() throws IOException {
        return clients.getOperatorClient()
                .sendRequest(getAddress(1), new OperatorRequest.DescribeBroker())
                .metrics()
                .get("client_connections_migrated_total");
    }

    private static FetchRequestData createIncrementalFetch(int sessionId, int epoch) {
        return new FetchRequestData()
                .setSessionId(sessionId)
                .setSessionEpoch(epoch)
                .setMinBytes(1);
    }

    private ListOffsetsPartitionResponse listOffset(long timestamp, int version) throws IOException {
        ListOffsetsResponseData response = leader.call(topic.createListOffsets(0, timestamp), version);
        return response.topics().getFirst().partitions().getFirst();
    }

    private void assertProduceError(ProduceRequestData request, int version, Errors expected) throws IOException {
        PartitionProduceResponse result = getResult(leader.call(request, version));
        assertThat(Errors.forCode(result.errorCode())).as(result.errorMessage()).isEqualTo(expected);
        assertThat(result.baseOffset()).isEqualTo(-1);
        assertThat(result.errorMessage() != null).isEqualTo(version >= 8);
    }

    private void assertFetchError(FetchRequestData request, int version, Errors expected) throws IOException {
        PartitionData partition = listPartitions(leader.call(request.setMaxWaitMs(200_000), version))
                .getFirst();
        assertError(partition.errorCode(), expected);
        assertThat(partition.records().sizeInBytes()).isZero();
    }

    private static void assertError(short errorCode, Errors expected) {
        assertThat(Errors.forCode(errorCode)).isEqualTo(expected);
    }

    private static Endpoint getAddress(int brokerId) throws IOException {
        return CLUSTER.getLayout().getAddress(NodeName.nameBroker(brokerId));
    }

    private static RawConnection connect(int brokerId) throws IOException {
        return CLUSTER.addResource(new RawConnection(getAddress(brokerId)));
    }
}
