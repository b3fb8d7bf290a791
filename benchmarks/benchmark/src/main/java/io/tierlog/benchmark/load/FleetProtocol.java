package io.tierlog.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** Encodes the fleet's requests and decodes their responses. */
final class FleetProtocol {
    static final short METADATA_VERSION = 12;
    static final int MAX_RESPONSE_BYTES = 64 << 20;
    private static final String CLIENT_ID = "fleet";

    private FleetProtocol() {}

    /** Returns a handler that passes on each response without its length prefix. */
    static ChannelHandler createFrameDecoder() {
        return new LengthFieldBasedFrameDecoder(MAX_RESPONSE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    /** Returns a frame with its length prefix. The caller releases it. */
    static ByteBuf encodeRequest(ByteBufAllocator allocator, ApiMessage request, short version, int correlationId) {
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, CLIENT_ID, correlationId);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = header.data().size(cache, header.headerVersion()) + request.size(cache, version);
        ByteBuf frame = allocator.directBuffer(Integer.BYTES + size).writeInt(size);
        ByteBufferAccessor output = new ByteBufferAccessor(frame.nioBuffer(Integer.BYTES, size));
        header.data().write(output, cache, header.headerVersion());
        request.write(output, cache, version);
        return frame.writerIndex(Integer.BYTES + size);
    }

    /** Reads {@code frame}, which has no length prefix, into {@code response}. */
    static <T extends ApiMessage> T decodeResponse(
            ByteBuffer frame, T response, short version, int expectedCorrelationId) {
        skipResponseHeader(frame, ApiKeys.forId(response.apiKey()), version, expectedCorrelationId);
        response.read(new ByteBufferAccessor(frame), version);
        return response;
    }

    static void skipResponseHeader(ByteBuffer frame, ApiKeys apiKey, short version, int expectedCorrelationId) {
        ResponseHeader header = ResponseHeader.parse(frame, apiKey.responseHeaderVersion(version));
        if (header.correlationId() != expectedCorrelationId) {
            throw new IllegalStateException("Response has correlationId=%d, expected %d"
                    .formatted(header.correlationId(), expectedCorrelationId));
        }
    }

    static MetadataRequestData createMetadataRequest(String topic) {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    }

    static MemoryRecords createBatch(
            Compression compression,
            long producerId,
            short producerEpoch,
            int sequence,
            byte[] key,
            List<byte[]> values) {
        ByteBuffer buffer = ByteBuffer.allocate(values.stream()
                        .mapToInt(value -> key.length + value.length + 32)
                        .sum()
                + 96);
        MemoryRecordsBuilder builder =
                MemoryRecords.builder(buffer, compression, 0, producerId, producerEpoch, sequence, false);
        for (byte[] value : values) {
            builder.append(System.currentTimeMillis(), key, value);
        }
        return builder.build();
    }

    static ProduceRequestData createProduceRequest(
            String topic, Uuid topicId, int partition, MemoryRecords batch, int timeoutMs) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(timeoutMs);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setTopicId(topicId)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partition)
                                .setRecords(batch))));
        return request;
    }
}
