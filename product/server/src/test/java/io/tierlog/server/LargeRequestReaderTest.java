package io.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LargeRequestReaderTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.MATCH_ALL,
            names =
                    "METADATA|FIND_COORDINATOR|HEARTBEAT|(JOIN|SYNC|LEAVE)_GROUP|CONSUMER_GROUP_.*|OFFSET_.*|ELECT_LEADERS"
                            + "|(INCREMENTAL_)?(LIST|DESCRIBE|CREATE|DELETE|ALTER)_(OFFSETS|GROUPS|CLUSTER|TOPICS|PARTITIONS"
                            + "|TOPIC_PARTITIONS|RECORDS|CONFIGS|LOG_DIRS|PARTITION_REASSIGNMENTS|ACLS|CLIENT_QUOTAS"
                            + "|USER_SCRAM_CREDENTIALS)")
    void agreesWithGeneratedParserOnRandomRequests(ApiKeys apiKey) {
        for (short version = apiKey.oldestVersion(); version <= apiKey.latestVersion(false); version++) {
            RequestHeader header = new RequestHeader(apiKey, version, "client", 1);
            for (int iteration = 0; iteration < 30; iteration++) {
                Struct struct = (Struct) createValue(apiKey.messageType.requestSchemas()[version]);
                ByteBuffer body = ByteBuffer.allocate(struct.sizeOf());
                struct.writeTo(body);
                AbstractRequest expected = new RequestReader(body.flip().duplicate(), 10_000).readBody(header);

                AbstractRequest actual =
                        new LargeRequestReader(new RequestReader(body.duplicate(), 10_000)).readBody(header);

                assertThat(actual).hasSameClassAs(expected).hasToString(expected.toString());
                assertThat(MessageUtil.toByteBufferAccessor(actual.data(), version)
                                .buffer())
                        .isEqualTo(body);
            }
        }
    }

    /** "Aa" and "BB" have equal hash codes. The comparison is in CPU time, which the load of the machine changes little. */
    @Test
    void readsListOffsetsWithCollidingTopicNamesInLinearTime() {
        long distinctNanos = measureListOffsetsNanos("Ab");
        assertThat(measureListOffsetsNanos("Aa")).isLessThan(10 * distinctNanos);
    }

    private static long measureListOffsetsNanos(String zeroDigit) {
        var request = new ListOffsetsRequestData();
        for (int index = 0; index < 32_768; index++) {
            request.topics()
                    .add(new ListOffsetsRequestData.ListOffsetsTopic()
                            .setName(Integer.toBinaryString(32_768 + index)
                                    .replace("0", zeroDigit)
                                    .replace("1", "BB"))
                            .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition())));
        }
        RequestHeader header = new RequestHeader(ApiKeys.LIST_OFFSETS, (short) 5, "client", 1);
        ByteBuffer body =
                MessageUtil.toByteBufferAccessor(request, header.apiVersion()).buffer();
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        AbstractRequest actual = new LargeRequestReader(new RequestReader(body, 200_000)).readBody(header);
        long elapsedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        assertThat(actual.data()).isEqualTo(request);
        return elapsedNanos;
    }

    private Object createValue(Type type) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        if (type.isNullable() && random.nextInt(4) == 0) {
            return null;
        }
        if (type instanceof Schema schema) {
            Struct struct = new Struct(schema);
            for (BoundField field : schema.fields()) {
                struct.set(field, createValue(field.def.type));
            }
            return struct;
        }
        if (type.isArray()) {
            return Stream.generate(() -> createValue(type.arrayElementType().orElseThrow()))
                    .limit(random.nextInt(4))
                    .toArray();
        }
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "BOOLEAN" -> random.nextBoolean();
            // The ACL requests refuse other codes.
            case "INT8" -> (byte) 3;
            case "INT16" -> (short) random.nextInt();
            case "INT32" -> random.nextInt(3);
            case "INT64" -> random.nextLong();
            case "FLOAT64" -> random.nextDouble();
            case "UUID" -> new Uuid(1, random.nextLong());
            case "STRING" -> "ä".repeat(random.nextInt(3));
            case "BYTES" -> ByteBuffer.allocate(random.nextInt(3));
            default -> throw new IllegalArgumentException("No value for type=" + type);
        };
    }
}
