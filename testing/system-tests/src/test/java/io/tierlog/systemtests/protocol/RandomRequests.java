package io.tierlog.systemtests.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.server.operator.OperatorRequest;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;

/** Generates requests from Kafka's schemas, with boundary values and the names of existing topics, and damages them. */
final class RandomRequests {
    private static final long[] NUMBERS = {
        0,
        0,
        0,
        0,
        1,
        1,
        1,
        2,
        2,
        3,
        4,
        -1,
        -1,
        -2,
        -3,
        -4,
        -5,
        -6,
        100,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };
    private static final List<String> STRINGS =
            List.of("", "1", "-1", "a b", "other", "retention.ms", "cleanup.policy", "%s\n\u0000", "x".repeat(32_767));

    /** Longer waits are valid, and would only slow the test down. */
    private static final int MAX_WAIT_MS = 5;

    private final Random random;
    private final RawTopic topic;

    RandomRequests(long seed, RawTopic topic) {
        this.random = new Random(seed);
        this.topic = topic;
    }

    /** Returns a well-formed request of a random version, without its size prefix. */
    byte[] createRequest(ApiKeys apiKey) {
        short version = (short) random.nextInt(apiKey.oldestVersion(), apiKey.latestVersion(false) + 1);
        Struct body = createStruct(apiKey.messageType.requestSchemas()[version]);
        RequestHeader header = new RequestHeader(apiKey, version, "fuzz", 1);
        ByteBuffer encodedHeader = MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                .buffer();
        ByteBuffer frame =
                ByteBuffer.allocate(encodedHeader.remaining() + body.sizeOf()).put(encodedHeader);
        body.writeTo(frame);
        return frame.array();
    }

    /** Returns a request of the operator API whose fields can be missing, or have any value or type. */
    byte[] createOperatorRequest() {
        Class<?>[] types = OperatorRequest.class.getPermittedSubclasses();
        Class<?> type = types[random.nextInt(types.length)];
        ObjectNode body = JsonNodeFactory.instance.objectNode().put("operation", type.getSimpleName());
        for (RecordComponent component : type.getRecordComponents()) {
            // A true flag can stop writes, which is valid but would fail the checks between seeds.
            if (component.getType() != boolean.class && random.nextInt(8) > 0) {
                body.set(
                        component.getName(),
                        createJsonValue(
                                random.nextInt(8) > 0
                                        ? component.getType()
                                        : List.of(String.class, long.class, Map.class, List.class)
                                                .get(random.nextInt(4))));
            }
        }
        byte[] json = body.toString().getBytes(StandardCharsets.UTF_8);
        // The header has the correlation id and an empty client id.
        return ByteBuffer.allocate(10 + json.length)
                .putShort(OperatorProtocol.API_KEY)
                .putShort(OperatorProtocol.VERSION)
                .putInt(1)
                .putShort((short) 0)
                .put(json)
                .array();
    }

    /** Truncates or extends {@code frame}, or changes a few of its bytes after the API key. */
    byte[] damageRequest(byte[] frame) {
        byte[] damaged =
                Arrays.copyOf(frame, random.nextInt(3) == 0 ? random.nextInt(8, frame.length + 20) : frame.length);
        for (int count = random.nextInt(4); count > 0; count--) {
            damaged[random.nextInt(Short.BYTES, Math.min(damaged.length, 300))] =
                    (byte) (random.nextBoolean() ? random.nextInt() : createNumber());
        }
        return damaged;
    }

    private Struct createStruct(Schema schema) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(
                    field,
                    field.def.name.equals("max_wait_ms")
                            ? (Object) random.nextInt(-1, MAX_WAIT_MS)
                            : createValue(field.def.type));
        }
        return struct;
    }

    private Object createValue(Type type) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        if (type.isNullable() && random.nextInt(5) == 0) {
            return null;
        }
        if (type instanceof Schema schema) {
            return createStruct(schema);
        }
        if (type.isArray()) {
            return Stream.generate(() -> createValue(type.arrayElementType().orElseThrow()))
                    .limit(random.nextInt(8) == 0 ? random.nextInt(4) : 1)
                    .toArray();
        }
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "BOOLEAN" -> random.nextBoolean();
            case "INT8" -> (byte) createNumber();
            case "INT16" -> (short) createNumber();
            case "UINT16" -> (int) createNumber() & 0xFFFF;
            case "INT32" -> (int) createNumber();
            case "INT64" -> createNumber();
            case "FLOAT64" -> (double) createNumber();
            case "UUID" -> random.nextInt(4) > 0 ? topic.topicId() : new Uuid(0, createNumber());
            case "STRING" -> random.nextBoolean() ? topic.name() : STRINGS.get(random.nextInt(STRINGS.size()));
            case "BYTES" -> ByteBuffer.allocate(random.nextInt(4));
            case "RECORDS" ->
                MemoryRecords.withRecords(
                        Compression.of(CompressionType.forId(random.nextInt(CompressionType.values().length)))
                                .build(),
                        new SimpleRecord(1, new byte[20]));
            default -> throw new IllegalArgumentException("No generator for type=" + type);
        };
    }

    private JsonNode createJsonValue(Class<?> type) {
        JsonNodeFactory factory = JsonNodeFactory.instance;
        if (random.nextInt(8) == 0) {
            return factory.nullNode();
        }
        return switch (type.getSimpleName()) {
            case "String" ->
                factory.textNode(random.nextBoolean() ? topic.name() : STRINGS.get(random.nextInt(STRINGS.size())));
            case "UUID" ->
                factory.textNode(new UUID(
                                topic.topicId().getMostSignificantBits(),
                                topic.topicId().getLeastSignificantBits() + random.nextInt(2))
                        .toString());
            case "Map" ->
                factory.objectNode().set(STRINGS.get(random.nextInt(STRINGS.size())), createJsonValue(String.class));
            case "List" -> factory.arrayNode().add(createJsonValue(String.class));
            default -> factory.numberNode(createNumber());
        };
    }

    private long createNumber() {
        return NUMBERS[random.nextInt(NUMBERS.length)];
    }
}
