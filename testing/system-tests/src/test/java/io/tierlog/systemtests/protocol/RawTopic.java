package io.tierlog.systemtests.protocol;

import io.tierlog.systemtests.harness.TestClients;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Builds requests for one topic. They carry both its name and its id, so they are valid in every version. */
record RawTopic(String name, Uuid topicId) {
    /** Creates a topic with a new name, all of whose partitions broker 1 leads. */
    static RawTopic create(TestClients clients, int partitionCount, Map<String, String> settings) throws Exception {
        String name = "topic-" + UUID.randomUUID();
        Map<Integer, List<Integer>> assignments = new TreeMap<>();
        IntStream.range(0, partitionCount).forEach(index -> assignments.put(index, List.of(1, 2, 3)));
        clients.createTopic(new NewTopic(name, assignments).configs(settings));
        return new RawTopic(
                name,
                clients.getAdmin()
                        .describeTopics(List.of(name))
                        .allTopicNames()
                        .get()
                        .get(name)
                        .topicId());
    }

    static MemoryRecords createBatch(String... values) {
        return MemoryRecords.withRecords(Compression.NONE, createRecords(values));
    }

    static SimpleRecord[] createRecords(String... values) {
        return Arrays.stream(values)
                .map(value -> new SimpleRecord(System.currentTimeMillis(), value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
    }

    static List<String> readValues(FetchResponseData.PartitionData partition) {
        return StreamSupport.stream(
                        ((MemoryRecords) partition.records()).records().spliterator(), false)
                .map(record -> Utils.utf8(record.value()))
                .toList();
    }

    static List<FetchResponseData.PartitionData> listPartitions(FetchResponseData response) {
        return response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    static ProduceResponseData.PartitionProduceResponse getResult(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().getFirst();
    }

    ProduceRequestData createProduce(int index, BaseRecords records) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(name)
                        .setTopicId(topicId)
                        .setPartitionData(new ArrayList<>(List.of(
                                new PartitionProduceData().setIndex(index).setRecords(records)))));
        return request;
    }

    /** Returns a fetch without a session that does not wait. */
    FetchRequestData createFetch(long offset, int... indexes) {
        List<FetchPartition> partitions = IntStream.of(indexes)
                .mapToObj(index -> new FetchPartition()
                        .setPartition(index)
                        .setFetchOffset(offset)
                        .setPartitionMaxBytes(1 << 20))
                .toList();
        return new FetchRequestData()
                .setMinBytes(1)
                .setTopics(List.of(
                        new FetchTopic().setTopic(name).setTopicId(topicId).setPartitions(partitions)));
    }

    ListOffsetsRequestData createListOffsets(int index, long timestamp) {
        return new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(name)
                        .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition()
                                .setPartitionIndex(index)
                                .setTimestamp(timestamp)))));
    }

    MetadataRequestData createMetadata() {
        return new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(name)));
    }

    /** Writes one batch with {@code acks=all}, and returns its offset. */
    long produceBatch(RawConnection connection, int index, MemoryRecords batch) throws IOException {
        ProduceResponseData.PartitionProduceResponse result =
                getResult(connection.call(createProduce(index, batch), 13));
        if (result.errorCode() != 0) {
            throw new AssertionError(result.toString());
        }
        return result.baseOffset();
    }
}
