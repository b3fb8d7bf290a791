package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.KeyedEntries;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests at and past their limits. {@code scripts/benchmark requests} measures the time that they take. */
class LargeRequestTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static final int MAX_ARRAY_LENGTH = 32_768;

    @BeforeAll
    static void startCluster() throws Exception {
        CLUSTER.start();
    }

    @Test
    void answersEveryUnknownTopicIdOfLargestRequest() throws IOException {
        List<Uuid> topicIds = createTopicIds(MAX_ARRAY_LENGTH);
        try (RawConnection connection = openConnection()) {
            assertUnknownIds(
                    connection.callForStruct(createDeletion(topicIds), 6).getArray("responses"), topicIds);

            Struct metadata = connection.callForStruct(
                    new MetadataRequestData()
                            .setTopics(topicIds.stream()
                                    .map(id -> new MetadataRequestData.MetadataRequestTopic()
                                            .setName(null)
                                            .setTopicId(id))
                                    .toList()),
                    12);
            assertUnknownIds(metadata.getArray("topics"), topicIds);
        }
    }

    @Test
    void answersEveryRepetitionOfTopicName() throws IOException {
        CreateTopicsRequestData request = new CreateTopicsRequestData().setTimeoutMs(100_000);
        KeyedEntries.addNamedEntries(
                request.topics(),
                Stream.generate(() -> new CreatableTopic().setName("repeated"))
                        .limit(MAX_ARRAY_LENGTH)
                        .toList(),
                CreatableTopic::name,
                CreatableTopic::setName);
        try (RawConnection connection = openConnection()) {
            assertThat(connection.callForStruct(request, 7).getArray("topics"))
                    .hasSize(MAX_ARRAY_LENGTH)
                    .allMatch(result -> ((Struct) result).getShort("error_code") == Errors.INVALID_REQUEST.code());
        }
    }

    @Test
    void closesOnlyConnectionOfRequestPastLimit() throws IOException {
        try (RawConnection connection = openConnection();
                RawConnection other = openConnection()) {
            assertThatThrownBy(() -> connection.call(createDeletion(createTopicIds(MAX_ARRAY_LENGTH + 1)), 6))
                    .isInstanceOfAny(EOFException.class, SocketException.class);
            assertThat(other.<MetadataResponseData>call(new MetadataRequestData(), 12)
                            .brokers())
                    .hasSize(1);
        }
    }

    @Test
    void createsDescribesWritesAndReadsThousandsOfTopicsInOneRequest() throws Exception {
        try (RawConnection connection = openConnection()) {
            CreateTopicsResponseData created = connection.call(createCreation("many", 3000, 100_000), 7);
            assertThat(created.topics()).hasSize(3000).allMatch(topic -> topic.errorCode() == 0);

            DescribeConfigsResponseData described = connection.call(
                    new DescribeConfigsRequestData()
                            .setResources(created.topics().stream()
                                    .map(topic -> new DescribeConfigsRequestData.DescribeConfigsResource()
                                            .setResourceType((byte) 2)
                                            .setResourceName(topic.name()))
                                    .toList()),
                    4);
            assertThat(described.results())
                    .hasSize(3000)
                    .allMatch(result -> result.configs().size() > 10);
        }
        List<TopicPartition> partitions = IntStream.range(0, 3000)
                .mapToObj(index -> new TopicPartition("many-" + index, 0))
                .toList();
        writeOneRecordEach(partitions);
        try (var consumer = CLUSTER.getClients().createConsumer(Map.of("max.poll.records", 3000))) {
            consumer.assign(partitions);
            partitions.forEach(partition -> consumer.seek(partition, 0));
            List<String> topics = new ArrayList<>();
            Conditions.waitUntil("the consumer has every record", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> topics.add(record.topic()));
                return topics.size() >= partitions.size();
            });
            assertThat(topics).hasSameSizeAs(partitions).doesNotHaveDuplicates();
        }
    }

    /** The long timeout outlasts the 5 s for which a single call waits for the controller. */
    @Test
    void waitsForControllerUntilTimeoutOfRequest() throws Exception {
        NodeName[] controllers = CLUSTER.listNodes(NodeName.Kind.CONTROLLER);
        try (RawConnection waiting = openConnection();
                RawConnection expiring = openConnection()) {
            CLUSTER.pauseNodes(controllers);
            try {
                waiting.sendRequest(createCreation("awaited", 1, 100_000), 7);
                for (int timeoutMs : List.of(200, 6000)) {
                    assertThat(expiring.<CreateTopicsResponseData>call(createCreation("expired", 1, timeoutMs), 7)
                                    .topics())
                            .singleElement()
                            .satisfies(topic -> {
                                assertThat(topic.errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
                                assertThat(topic.errorMessage()).contains("timeoutMs=" + timeoutMs);
                            });
                }
            } finally {
                CLUSTER.resumeNodes(controllers);
            }
            assertThat(waiting.<CreateTopicsResponseData>receiveResponse().topics())
                    .singleElement()
                    .matches(topic -> topic.errorCode() == 0);
            assertThat(CLUSTER.getClients().getAdmin().listTopics().names().get())
                    .contains("awaited-0")
                    .doesNotContain("expired-0");
        }
    }

    private static void writeOneRecordEach(List<TopicPartition> partitions) throws IOException {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(100_000);
        partitions.forEach(partition -> request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(RawTopic.createBatch("value"))))));
        try (RawConnection connection = openConnection()) {
            assertThat(connection.<ProduceResponseData>call(request, 12).responses().stream()
                            .flatMap(topic -> topic.partitionResponses().stream()))
                    .hasSameSizeAs(partitions)
                    .allMatch(result -> result.errorCode() == 0 && result.baseOffset() == 0);
        }
    }

    private static void assertUnknownIds(Object[] results, List<Uuid> topicIds) {
        List<Struct> structs = Stream.of(results).map(Struct.class::cast).toList();
        assertThat(structs.stream().map(result -> result.get("topic_id")).toList())
                .isEqualTo(topicIds);
        assertThat(structs)
                .allMatch(result ->
                        result.get("name") == null && result.getShort("error_code") == Errors.UNKNOWN_TOPIC_ID.code());
    }

    private static RawConnection openConnection() throws IOException {
        return new RawConnection(CLUSTER.getLayout().getAddress(NodeName.nameBroker(1)));
    }

    private static List<Uuid> createTopicIds(int count) {
        return IntStream.range(0, count).mapToObj(index -> new Uuid(7, index)).toList();
    }

    private static DeleteTopicsRequestData createDeletion(List<Uuid> topicIds) {
        return new DeleteTopicsRequestData()
                .setTimeoutMs(100_000)
                .setTopics(topicIds.stream()
                        .map(id -> new DeleteTopicsRequestData.DeleteTopicState()
                                .setName(null)
                                .setTopicId(id))
                        .toList());
    }

    private static CreateTopicsRequestData createCreation(String prefix, int topicCount, int timeoutMs) {
        CreateTopicsRequestData request = new CreateTopicsRequestData().setTimeoutMs(timeoutMs);
        for (int index = 0; index < topicCount; index++) {
            request.topics()
                    .add(new CreatableTopic()
                            .setName(prefix + "-" + index)
                            .setNumPartitions(1)
                            .setReplicationFactor((short) 1));
        }
        return request;
    }
}
