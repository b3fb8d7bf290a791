package io.tierlog.systemtests.protocol;

import static io.tierlog.systemtests.protocol.Limit.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.tierlog.common.Endpoint;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The limits on one request to a broker that leads {@link #TOPIC} and {@link #LARGE_BATCH_TOPIC}. */
record RequestLimits(Endpoint address) {
    static final RawTopic TOPIC = new RawTopic("wide", Uuid.ZERO_UUID);

    /** It has the highest {@code max.message.bytes}. */
    static final RawTopic LARGE_BATCH_TOPIC = new RawTopic("large", Uuid.ZERO_UUID);

    static final int VERSION = 12;
    static final int MIB = 1 << 20;

    private static final int MAX_ARRAY_LENGTH = 32_768;

    List<Limit> listLimits() {
        Compression gzip = Compression.gzip().level(1).build();
        return List.of(
                new Limit("Produce bytes", 64 * MIB, CLOSED, sizeBytes -> {
                    ProduceRequestData request =
                            createProduce(LARGE_BATCH_TOPIC, 4, createBatch(Compression.NONE, 15 * MIB));
                    return sendProduce(padRequest(request, VERSION, sizeBytes));
                }),
                new Limit(
                        "Metadata bytes",
                        8 * MIB,
                        CLOSED,
                        sizeBytes -> sendMetadata(padRequest(TOPIC.createMetadata(), VERSION, sizeBytes))),
                new Limit(
                        "batch bytes",
                        16 * MIB,
                        Errors.MESSAGE_TOO_LARGE,
                        sizeBytes -> sendBatch(
                                LARGE_BATCH_TOPIC,
                                createBatch(Compression.NONE, sizeBytes - RecordBatches.HEADER_BYTES))),
                new Limit(
                        "decompressed bytes",
                        64 * MIB,
                        Errors.MESSAGE_TOO_LARGE,
                        sizeBytes -> sendBatch(TOPIC, createBatch(gzip, sizeBytes))),
                new Limit(
                        "decompressed bytes of the largest batch",
                        128 * MIB,
                        128 * MIB + 8,
                        Errors.MESSAGE_TOO_LARGE,
                        sizeBytes -> sendBatch(LARGE_BATCH_TOPIC, createBatch(gzip, sizeBytes))),
                new Limit(
                        "undeclared zstd bytes",
                        33_333_333,
                        Errors.MESSAGE_TOO_LARGE,
                        sizeBytes ->
                                sendBatch(TOPIC, createBatch(Compression.zstd().build(), sizeBytes))),
                new Limit(
                        "declared zstd bytes",
                        100_000_000,
                        Errors.MESSAGE_TOO_LARGE,
                        sizeBytes -> sendBatch(LARGE_BATCH_TOPIC, createDeclaredZstdBatch(sizeBytes))),
                new Limit(
                        "Produce partitions",
                        30_000,
                        CLOSED,
                        count -> sendProduce(createProduce(TOPIC, count, RawTopic.createBatch("value")))),
                new Limit(
                        "array length",
                        MAX_ARRAY_LENGTH,
                        CLOSED,
                        count -> sendMetadata(new MetadataRequestData()
                                .setTopics(Collections.nCopies(
                                        count,
                                        TOPIC.createMetadata()
                                                .topics()
                                                .getFirst()
                                                .setName(LARGE_BATCH_TOPIC.name()))))),
                new Limit("entries", 200_000, CLOSED, this::describeConfigs),
                new Limit("Fetch entries", 65_536, CLOSED, this::fetchEntries),
                new Limit("operations", MAX_ARRAY_LENGTH, Errors.INVALID_REQUEST, this::describeProducers));
    }

    /** Sends {@code request} on a new connection. */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    <R extends ApiMessage> R callBroker(ApiMessage request, int version) throws IOException {
        try (RawConnection connection = new RawConnection(address)) {
            return connection.call(request, version);
        }
    }

    /** Adds an unknown tagged field, with which the frame of {@code request} has {@code sizeBytes}. */
    static <T extends ApiMessage> T padRequest(T request, int version, int sizeBytes) {
        IntUnaryOperator pad = paddingBytes -> {
            request.unknownTaggedFields().clear();
            request.unknownTaggedFields().add(new RawTaggedField(100, new byte[paddingBytes]));
            return RawConnection.encodeRequest(request, version, 0).length;
        };
        assertThat(pad.applyAsInt(Limit.computePadding(sizeBytes, pad))).isEqualTo(sizeBytes);
        return request;
    }

    /** Returns the lengths of nested arrays that have {@code entryCount} entries together with the array that holds them. */
    static IntStream divideEntries(int entryCount) {
        int arrayCount = Math.ceilDiv(entryCount, MAX_ARRAY_LENGTH);
        return IntStream.range(0, arrayCount).map(index -> (entryCount - arrayCount + index) / arrayCount);
    }

    Errors sendBatch(RawTopic topic, MemoryRecords batch) throws IOException {
        return sendProduce(topic.createProduce(0, batch));
    }

    Errors sendProduce(ProduceRequestData request) throws IOException {
        return Limit.findError(this.<ProduceResponseData>callBroker(request, VERSION).responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .mapToInt(partition -> partition.errorCode()));
    }

    private Errors sendMetadata(MetadataRequestData request) throws IOException {
        return Limit.findError(this.<MetadataResponseData>callBroker(request, VERSION).topics().stream()
                .mapToInt(topic -> topic.errorCode()));
    }

    private Errors describeConfigs(int entryCount) throws IOException {
        var request = new DescribeConfigsRequestData()
                .setResources(divideEntries(entryCount)
                        .mapToObj(count -> new DescribeConfigsRequestData.DescribeConfigsResource()
                                .setResourceType(ConfigResource.Type.TOPIC.id())
                                .setResourceName(TOPIC.name())
                                .setConfigurationKeys(Collections.nCopies(count, "segment.ms")))
                        .toList());
        return Limit.findError(this.<DescribeConfigsResponseData>callBroker(request, 4).results().stream()
                .mapToInt(result -> result.errorCode()));
    }

    private Errors fetchEntries(int entryCount) throws IOException {
        var request = new FetchRequestData()
                .setTopics(divideEntries(entryCount)
                        .mapToObj(count -> TOPIC.createFetch(
                                        0,
                                        IntStream.range(0, count)
                                                .map(index -> index % 1000)
                                                .toArray())
                                .topics()
                                .getFirst())
                        .toList());
        return Limit.findError(RawTopic.listPartitions(callBroker(request, VERSION)).stream()
                .mapToInt(partition -> partition.errorCode()));
    }

    private Errors describeProducers(int partitionCount) throws IOException {
        var request = new DescribeProducersRequestData();
        Map.of(TOPIC, 1, LARGE_BATCH_TOPIC, partitionCount - 1)
                .forEach((topic, count) -> request.topics()
                        .add(new DescribeProducersRequestData.TopicRequest()
                                .setName(topic.name())
                                .setPartitionIndexes(Collections.nCopies(count, 0))));
        return Limit.findError(this.<DescribeProducersResponseData>callBroker(request, 0).topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .mapToInt(partition -> partition.errorCode()));
    }

    private static ProduceRequestData createProduce(RawTopic topic, int batchCount, MemoryRecords batch) {
        ProduceRequestData request = topic.createProduce(0, batch);
        var topicData = request.topicData().iterator().next();
        topicData.setPartitionData(
                Collections.nCopies(batchCount, topicData.partitionData().getFirst()));
        return request;
    }

    /** Returns a batch whose records take {@code recordBytes} without compression; a few less if a length field grows there. */
    static MemoryRecords createBatch(Compression compression, int recordBytes) {
        int valueBytes = Limit.computePadding(
                recordBytes, length -> DefaultRecord.sizeInBytes(0, 0, -1, length, Record.EMPTY_HEADERS));
        return MemoryRecords.withRecords(
                compression, new SimpleRecord(System.currentTimeMillis(), new byte[valueBytes]));
    }

    /** The Java client writes a stream, whose frame does not declare its size. */
    private static MemoryRecords createDeclaredZstdBatch(int recordBytes) {
        ByteBuffer plain = createBatch(Compression.NONE, recordBytes).buffer();
        byte[] records = new byte[recordBytes];
        plain.get(RecordBatches.HEADER_BYTES, records);
        byte[] frame = Zstd.compress(records);
        ByteBuffer batch = ByteBuffer.allocate(RecordBatches.HEADER_BYTES + frame.length)
                .put(plain.limit(RecordBatches.HEADER_BYTES))
                .put(frame)
                .flip();
        batch.putInt(Records.SIZE_OFFSET, batch.limit() - Records.LOG_OVERHEAD)
                .putShort(RecordBatches.ATTRIBUTES_INDEX, CompressionType.ZSTD.id);
        CRC32C crc = new CRC32C();
        crc.update(batch.duplicate().position(RecordBatches.ATTRIBUTES_INDEX));
        return MemoryRecords.readableRecords(batch.putInt(RecordBatches.CRC_INDEX, (int) crc.getValue()));
    }
}
