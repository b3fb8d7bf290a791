package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Valid Produce requests that are expensive in time or in memory. With one shard, all connections share an event loop. */
class ProduceLimitsTest {
    private static final int PRODUCE_VERSION = 9;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setNodeSetting("shard.count", "1");

    @Test
    void servesOtherConnectionsBetweenTheBatchesOfAnExpensiveRequestAndKeepsItsOrder() throws Exception {
        RawTopic topic = RawTopic.create(cluster.start(), 1, Map.of());
        RawConnection expensive = connectToLeader();
        RawConnection other = connectToLeader();
        long firstOffset = topic.produceBatch(other, 0, RawTopic.createBatch("first")) + 1;
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(1000, new byte[60 << 20]));
        ProduceRequestData request = createProduce(
                topic,
                IntStream.range(0, 50)
                        .mapToObj(_ -> new PartitionProduceData().setIndex(0).setRecords(batch))
                        .toList());

        expensive.sendRequest(request, PRODUCE_VERSION);
        expensive.sendRequest(topic.createProduce(0, RawTopic.createBatch("pipelined")), PRODUCE_VERSION);
        while (expensive.getAvailableBytes() == 0) {
            topic.produceBatch(other, 0, RawTopic.createBatch("other"));
        }

        List<Long> offsets = listResults(expensive.receiveResponse()).stream()
                .map(PartitionProduceResponse::baseOffset)
                .toList();
        assertThat(offsets).hasSize(50).isSorted().allMatch(offset -> offset >= firstOffset);
        assertThat(offsets.getLast() - offsets.getFirst() - 49)
                .as("records of the other connection between the 50 batches")
                .isPositive();
        assertThat(RawTopic.getResult(expensive.receiveResponse()).baseOffset()).isGreaterThan(offsets.getLast());
    }

    @Test
    void keepsTheNewestProducersOfManyPartitionsWithinTheHeapAndOutOfTheObjects() throws Exception {
        int partitionCount = 200;
        int producerCount = 27_800;
        int producersPerRequest = 100;
        cluster.setBrokerCount(1);
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("devices", partitionCount, (short) 1));
        clients.waitForFullIsr("devices");
        RawTopic topic = new RawTopic("devices", Uuid.ZERO_UUID);
        RawConnection connection = connectToLeader();

        for (int firstId = 0; firstId < producerCount; firstId += producersPerRequest) {
            List<PartitionProduceData> batches = new ArrayList<>();
            for (int producerId = firstId; producerId < firstId + producersPerRequest; producerId++) {
                MemoryRecords batch = createFirstBatch(producerId);
                IntStream.range(0, partitionCount)
                        .forEach(index -> batches.add(
                                new PartitionProduceData().setIndex(index).setRecords(batch)));
            }
            assertThat(listResults(connection.call(createProduce(topic, batches), PRODUCE_VERSION)))
                    .allMatch(result -> result.errorCode() == 0);
        }
        cluster.killNodes(NodeName.nameBroker(1));
        cluster.startNodes(NodeName.nameBroker(1));
        clients.flushTopic(topic.name());

        connection = connectToLeader();
        for (int index = 0; index < partitionCount; index++) {
            PartitionProduceResponse retry = RawTopic.getResult(connection.call(
                    topic.createProduce(index, createFirstBatch(producerCount - 1000)), PRODUCE_VERSION));
            assertThat(retry.baseOffset()).isEqualTo(producerCount - 1000);
        }
        List<ObjectSummary> previousObjects = cluster.listObjects("");
        clients.produceValues(new TopicPartition(topic.name(), 0), List.of("last"));
        clients.flushTopic(topic.name());
        assertThat(cluster.listObjects(""))
                .filteredOn(object -> object.key().endsWith(".segment") && !previousObjects.contains(object))
                .singleElement()
                .satisfies(object -> assertThat(object.sizeBytes()).isLessThan(4096));
    }

    private static MemoryRecords createFirstBatch(long producerId) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(1000, new byte[1]));
    }

    private static ProduceRequestData createProduce(RawTopic topic, List<PartitionProduceData> batches) {
        ProduceRequestData request = topic.createProduce(0, MemoryRecords.EMPTY);
        request.topicData().iterator().next().setPartitionData(batches);
        return request;
    }

    private static List<PartitionProduceResponse> listResults(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses();
    }

    private RawConnection connectToLeader() throws IOException {
        return cluster.addResource(new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1))));
    }
}
