package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Small requests whose contents a broker repeats or encodes again. Each test has its own broker, because a failure ends it. */
class AmplifyingRequestTest {
    private static final int PARTITION_COUNT = 30_000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private RawConnection connection;

    @BeforeEach
    void openConnection() throws Exception {
        cluster.start();
        connection = new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1)));
    }

    @AfterEach
    void closeConnection() throws IOException {
        connection.close();
    }

    @Test
    void answersListOffsetsForManyPartitionsOfALongTopicName() throws IOException {
        var topic = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName("t".repeat(32_000))
                .setPartitions(IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(index -> new ListOffsetsRequestData.ListOffsetsPartition().setPartitionIndex(index))
                        .toList());

        ListOffsetsResponseData response = connection.call(new ListOffsetsRequestData().setTopics(List.of(topic)), 5);

        assertThat(response.topics().getFirst().partitions())
                .hasSize(PARTITION_COUNT)
                .allMatch(result -> result.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }

    @Test
    void refusesARepeatedPartitionOfALargeListOffsetsRequest() throws IOException {
        var topic = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName("events")
                .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition()));

        ListOffsetsResponseData response =
                connection.call(new ListOffsetsRequestData().setTopics(Collections.nCopies(2000, topic)), 5);

        assertThat(response.topics())
                .hasSize(2000)
                .allMatch(result -> result.partitions().getFirst().errorCode() == Errors.INVALID_REQUEST.code());
    }

    @Test
    void answersProduceForManyPartitionsOfALongTopicName() throws IOException {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName("€" + "t".repeat(10_000))
                        .setPartitionData(IntStream.range(0, PARTITION_COUNT)
                                .mapToObj(index -> new ProduceRequestData.PartitionProduceData()
                                        .setIndex(index)
                                        .setRecords(RawTopic.createBatch("value")))
                                .toList()));

        ProduceResponseData response = connection.call(request, 12);

        assertThat(response.responses().iterator().next().partitionResponses())
                .hasSize(PARTITION_COUNT)
                .allMatch(result -> result.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
                        && result.errorMessage().length() < 300);
    }

    @Test
    void refusesAnOperatorRequestWithAnUnpairedSurrogate() throws IOException {
        assertThat(callOperatorApi("{'operation':'DeleteHold','name':'case-\\ud83d-1'}"))
                .isEqualTo(Errors.INVALID_REQUEST);
        assertThat(callOperatorApi("{'operation':'DeleteHold','name':'case-\\ud83d\\ude9a-1'}"))
                .isEqualTo(Errors.RESOURCE_NOT_FOUND);
    }

    @Test
    void limitsTheSizeOfEachOperatorRequest() throws IOException {
        String preview = "{'operation':'PreviewRetention','topic':'absent','settings':{},'deletedSettings':[%s'a']}";
        assertThat(callOperatorApi(preview.formatted("'a',".repeat(100)))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(callOperatorApi(preview.formatted("'a',".repeat(10_000)))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(callOperatorApi(preview.formatted(" ".repeat(128 << 10)))).isEqualTo(Errors.INVALID_REQUEST);

        String hold =
                "{'operation':'CreateHold','topic':'absent','hold':{'name':'case','position':'','startOffsets':[%s0],'defaultStartOffset':0}}";
        assertThat(callOperatorApi(hold.formatted((Long.MAX_VALUE + ",").repeat(PARTITION_COUNT))))
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(callOperatorApi(hold.formatted("0,".repeat(40_000)))).isEqualTo(Errors.INVALID_REQUEST);
    }

    /** Sends {@code json} with double quotes in place of its single quotes. */
    private Errors callOperatorApi(String json) throws IOException {
        byte[] body = json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        connection.sendFrame(ByteBuffer.allocate(3 * Short.BYTES + Integer.BYTES + body.length)
                .putShort(OperatorProtocol.API_KEY)
                .putShort(OperatorProtocol.VERSION)
                .putInt(1)
                .putShort((short) 0)
                .put(body)
                .array());
        return Errors.forCode(connection.receiveFrame().getShort(Integer.BYTES));
    }
}
