package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request arrives on a connection after its client has repeated it on a newer one, and has sent further requests. */
class DelayedRequestTest {
    private static final String TOPIC = "scans";

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster().setControllerCount(1).setBrokerCount(1).setReaderCount(1);

    @BeforeAll
    static void startCluster() throws Exception {
        TestClients clients = CLUSTER.start();
        clients.getAdmin()
                .createTopics(List.of(new NewTopic(TOPIC, 2, (short) 1)))
                .all()
                .get();
        CLUSTER.createReaderClients()
                .getAdmin()
                .listConsumerGroupOffsets("first")
                .all()
                .get();
        // This succeeds only when every coordinator is loaded.
        clients.getAdmin().listGroups().all().get();
    }

    @ParameterizedTest
    @CsvSource({"BROKER,false", "BROKER,true", "READER,false", "READER,true"})
    void keepsLaterOffsetCommit(NodeName.Kind nodeKind, boolean isMember) throws Exception {
        String groupId = nodeKind + "-" + isMember;
        try (RawConnection abandoned = openConnection(nodeKind)) {
            int epoch = isMember ? joinGroup(abandoned, groupId) : -1;
            assertThat(commitOffset(abandoned, groupId, epoch, 0, 5)).isEqualTo(Errors.NONE);
            try (RawConnection current = openConnection(nodeKind)) {
                assertThat(commitOffset(current, groupId, epoch, 0, 20)).isEqualTo(Errors.NONE);
                assertThatThrownBy(() -> commitOffset(abandoned, groupId, epoch, 0, 10))
                        .isInstanceOf(EOFException.class);
                assertThat(fetchStableOffset(groupId)).isEqualTo(20);
                assertThat(commitOffset(current, groupId, epoch, 0, 30)).isEqualTo(Errors.NONE);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsACommitThatFollowsTheRetryOfADeletion(boolean deletesGroup) throws Exception {
        String groupId = "deleted-" + deletesGroup;
        try (RawConnection abandoned = openConnection(NodeName.Kind.BROKER)) {
            assertThat(commitOffset(abandoned, groupId, -1, 0, 5)).isEqualTo(Errors.NONE);
            try (RawConnection current = openConnection(NodeName.Kind.BROKER)) {
                assertThat(deleteOffset(current, groupId, deletesGroup)).isEqualTo(Errors.NONE);
                assertThat(commitOffset(current, groupId, -1, 0, 20)).isEqualTo(Errors.NONE);

                assertThat(deleteOffset(abandoned, groupId, deletesGroup))
                        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
                assertThat(fetchStableOffset(groupId)).isEqualTo(20);
                // Only a client that still uses the connection repeats the request.
                assertThat(deleteOffset(abandoned, groupId, deletesGroup)).isEqualTo(Errors.NONE);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"BROKER,0", "BROKER,-1", "READER,0", "READER,-1"})
    void refusesDelayedJoinOrLeave(NodeName.Kind nodeKind, int delayedEpoch) throws Exception {
        String groupId = "heartbeat-" + nodeKind + delayedEpoch;
        try (RawConnection abandoned = openConnection(nodeKind)) {
            joinGroup(abandoned, groupId);
            try (RawConnection current = openConnection(nodeKind)) {
                int epoch = joinGroup(current, groupId);

                assertThatThrownBy(() -> abandoned.call(createJoin(groupId).setMemberEpoch(delayedEpoch), 1))
                        .isInstanceOf(EOFException.class);
                assertThat(commitOffset(current, groupId, epoch, 0, 30)).isEqualTo(Errors.NONE);
            }
        }
    }

    @Test
    void acceptsCommitsOfDifferentPartitionsFromClientsWithEqualIds() throws Exception {
        try (RawConnection first = openConnection(NodeName.Kind.BROKER);
                RawConnection second = openConnection(NodeName.Kind.BROKER)) {
            assertThat(commitOffset(second, "assigned", -1, 1, 20)).isEqualTo(Errors.NONE);
            assertThat(commitOffset(first, "assigned", -1, 0, 10)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void keepsRequestsOfEarlierTransactionOutOfCurrentOne() throws Exception {
        try (RawConnection delayedEnd = openConnection(NodeName.Kind.BROKER);
                RawConnection delayedOffset = openConnection(NodeName.Kind.BROKER);
                RawConnection delayedInit = openConnection(NodeName.Kind.BROKER);
                RawConnection current = openConnection(NodeName.Kind.BROKER)) {
            var init =
                    new InitProducerIdRequestData().setTransactionalId("writer").setTransactionTimeoutMs(600_000);
            InitProducerIdResponseData producer = current.call(init, 4);
            beginTransaction(current, producer, 10, false);
            assertThat(endTransaction(current, "writer", producer, false)).isEqualTo(Errors.NONE);
            beginTransaction(current, producer, 20, true);

            // A closed connection also drops the requests that its client has pipelined.
            assertThatThrownBy(() -> stageOffset(delayedOffset, producer, 10)).isInstanceOf(EOFException.class);
            assertThatThrownBy(() -> endTransaction(delayedEnd, "writer", producer, false))
                    .isInstanceOf(EOFException.class);
            // KafkaJS does not repeat this request after a closed connection.
            assertThat(Errors.forCode(delayedInit
                            .<InitProducerIdResponseData>call(init, 4)
                            .errorCode()))
                    .isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
            assertThat(endTransaction(current, "writer", producer, true)).isEqualTo(Errors.NONE);
            assertThat(fetchStableOffset("billing")).isEqualTo(20);
        }
    }

    @Test
    void takesNoBatchOfAnAbortedTransactionForTheOriginalOfARetry() throws Exception {
        try (RawConnection connection = openConnection(NodeName.Kind.BROKER)) {
            InitProducerIdResponseData producer = initProducer(connection, "repeater");
            addPartition(connection, "repeater", producer);
            assertThat(produceRecord(connection, "repeater", producer, 0)).isEqualTo(Errors.NONE);
            assertThat(produceRecord(connection, "repeater", producer, 0)).isEqualTo(Errors.NONE);
            assertThat(endTransaction(connection, "repeater", producer, false)).isEqualTo(Errors.NONE);
            addPartition(connection, "repeater", producer);

            assertThat(produceRecord(connection, "repeater", producer, 0))
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            assertThat(produceRecord(connection, "repeater", producer, 1)).isEqualTo(Errors.NONE);
            assertThat(produceRecord(connection, "repeater", producer, 0))
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
    }

    @Test
    void keepsADelayedBatchOutOfTheNextTransaction() throws Exception {
        try (RawConnection abandoned = openConnection(NodeName.Kind.BROKER)) {
            InitProducerIdResponseData producer = initProducer(abandoned, "sender");
            try (RawConnection current = openConnection(NodeName.Kind.BROKER)) {
                addPartition(current, "sender", producer);
                assertThat(endTransaction(current, "sender", producer, false)).isEqualTo(Errors.NONE);
                addPartition(current, "sender", producer);
                assertThat(produceRecord(current, "sender", producer, 0)).isEqualTo(Errors.NONE);

                assertThat(produceRecord(abandoned, "sender", producer, 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
            }
        }
    }

    @Test
    void fencesABusyProducerFromAnOlderConnection() throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", CLUSTER.getBootstrapServers()))) {
            admin.listTransactions().all().get();
            try (RawConnection connection = openConnection(NodeName.Kind.BROKER)) {
                InitProducerIdResponseData producer = initProducer(connection, "busy");
                KafkaFuture<Void> fencing = admin.fenceProducers(
                                List.of("busy"), new FenceProducersOptions().timeoutMs(20_000))
                        .all();
                while (!fencing.isDone()) {
                    try {
                        endTransaction(connection, "busy", producer, false);
                    } catch (IOException closed) {
                        break;
                    }
                }
                fencing.get();
            }
        }
    }

    /** librdkafka registers the partitions of earlier {@code produce} calls with a delay, so that request proves no progress. */
    @Test
    void closesConnectionOfLibrdkafkaIfOnlyPartitionsFollowItsOffsets() throws Exception {
        try (RawConnection connection = openConnection(NodeName.Kind.BROKER)) {
            connection.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("librdkafka")
                            .setClientSoftwareVersion("2.14"),
                    3);
            InitProducerIdResponseData producer = initProducer(connection, "stuck");
            assertThat(producer.errorCode()).isZero();
            AddOffsetsToTxnResponseData offsetsResponse = connection.call(
                    new AddOffsetsToTxnRequestData()
                            .setTransactionalId("stuck")
                            .setProducerId(producer.producerId())
                            .setProducerEpoch(producer.producerEpoch())
                            .setGroupId("stuck"),
                    3);
            assertThat(offsetsResponse.errorCode()).isZero();

            assertThatThrownBy(() -> {
                        addPartition(connection, "stuck", producer);
                        connection.receiveResponse();
                    })
                    .isInstanceOf(EOFException.class);
        }
    }

    private static InitProducerIdResponseData initProducer(RawConnection connection, String transactionalId)
            throws IOException {
        return connection.call(
                new InitProducerIdRequestData()
                        .setTransactionalId(transactionalId)
                        .setTransactionTimeoutMs(600_000),
                4);
    }

    private static void addPartition(
            RawConnection connection, String transactionalId, InitProducerIdResponseData producer) throws Exception {
        var request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(transactionalId)
                .setV3AndBelowProducerId(producer.producerId())
                .setV3AndBelowProducerEpoch(producer.producerEpoch());
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(1)));
        Conditions.waitUntil(
                "the partition is added",
                () -> connection
                                .<AddPartitionsToTxnResponseData>call(request, 3)
                                .resultsByTopicV3AndBelow()
                                .find(TOPIC)
                                .resultsByPartition()
                                .find(1)
                                .partitionErrorCode()
                        == 0);
    }

    private static Errors produceRecord(
            RawConnection connection, String transactionalId, InitProducerIdResponseData producer, int sequence)
            throws IOException {
        var request = new ProduceRequestData()
                .setTransactionalId(transactionalId)
                .setAcks((short) -1)
                .setTimeoutMs(30_000);
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producer.producerId(),
                producer.producerEpoch(),
                sequence,
                new SimpleRecord(0, new byte[1]));
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(1)
                                .setRecords(batch))));
        ProduceResponseData response = connection.call(request, 9);
        return Errors.forCode(response.responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .errorCode());
    }

    private static RawConnection openConnection(NodeName.Kind nodeKind) throws IOException {
        return new RawConnection(CLUSTER.getLayout().getAddress(CLUSTER.listNodes(nodeKind)[0]));
    }

    private static ConsumerGroupHeartbeatRequestData createJoin(String groupId) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId("member")
                .setRebalanceTimeoutMs(300_000)
                .setSubscribedTopicNames(List.of(TOPIC));
    }

    private static int joinGroup(RawConnection connection, String groupId) throws IOException {
        ConsumerGroupHeartbeatResponseData response = connection.call(createJoin(groupId), 1);
        assertThat(response.memberEpoch()).isPositive();
        return response.memberEpoch();
    }

    private static Errors commitOffset(
            RawConnection connection, String groupId, int epoch, int partitionIndex, long offset) throws IOException {
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(partitionIndex)
                        .setCommittedOffset(offset)));
        OffsetCommitResponseData response = connection.call(
                new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setMemberId(epoch < 0 ? "" : "member")
                        .setGenerationIdOrMemberEpoch(epoch)
                        .setTopics(List.of(topic)),
                9);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private static Errors deleteOffset(RawConnection connection, String groupId, boolean deletesGroup)
            throws IOException {
        if (deletesGroup) {
            DeleteGroupsResponseData response =
                    connection.call(new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)), 2);
            return Errors.forCode(response.results().find(groupId).errorCode());
        }
        var request = new OffsetDeleteRequestData().setGroupId(groupId);
        request.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
        return Errors.forCode(
                connection.<OffsetDeleteResponseData>call(request, 0).errorCode());
    }

    private static void beginTransaction(
            RawConnection connection, InitProducerIdResponseData producer, long offset, boolean followsAbort)
            throws Exception {
        var request = new AddOffsetsToTxnRequestData()
                .setTransactionalId("writer")
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch())
                .setGroupId("billing");
        Conditions.waitUntil(
                "the transaction begins",
                () -> connection.<AddOffsetsToTxnResponseData>call(request, 3).errorCode() == 0);
        if (followsAbort) {
            assertThat(stageOffset(connection, producer, offset)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        }
        assertThat(stageOffset(connection, producer, offset)).isEqualTo(Errors.NONE);
    }

    private static Errors stageOffset(RawConnection connection, InitProducerIdResponseData producer, long offset)
            throws IOException {
        var topic = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(
                        new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
        TxnOffsetCommitResponseData response = connection.call(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId("writer")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setGroupId("billing")
                        .setTopics(List.of(topic)),
                3);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private static Errors endTransaction(
            RawConnection connection, String transactionalId, InitProducerIdResponseData producer, boolean commit)
            throws IOException {
        EndTxnResponseData response = connection.call(
                new EndTxnRequestData()
                        .setTransactionalId(transactionalId)
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setCommitted(commit),
                3);
        return Errors.forCode(response.errorCode());
    }

    /** The consumer waits for the markers of staged offsets. */
    private static long fetchStableOffset(String groupId) throws Exception {
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        try (var consumer = CLUSTER.getClients().createConsumer(Map.of("group.id", groupId))) {
            return consumer.committed(Set.of(partition)).get(partition).offset();
        }
    }
}
