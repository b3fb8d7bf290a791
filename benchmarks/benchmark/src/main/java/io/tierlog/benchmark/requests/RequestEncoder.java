package io.tierlog.benchmark.requests;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Builds the request of a {@link RequestShape} from its schema, with values that a broker accepts. Element N of the large
 * array names {@code topic-N}, or partition N of {@link #WIDE_TOPIC}.
 */
final class RequestEncoder {
    static final String WIDE_TOPIC = "wide";
    static final String TOPIC_PREFIX = "topic-";

    /** With one such record for each element, a Produce request is just below 64 MiB. */
    private static final int RECORD_BYTES = 2100;

    private static final int TIMEOUT_MS = 120_000;

    /** Arrays that stay empty unless they are the large one, because an element would change the request's meaning. */
    private static final Set<String> OPTIONAL_ARRAYS = Set.of(
            "assignments",
            "forgotten_topics_data",
            "configuration_keys",
            "deletions",
            "states_filter",
            "types_filter",
            "components");

    /** The transactional producer that sends a request. */
    record Transaction(String transactionalId, long producerId, short producerEpoch) {}

    private final RequestShape shape;
    private final Map<String, Uuid> topicIds;
    private final String groupId;
    private final @Nullable Transaction transaction;

    RequestEncoder(RequestShape shape, Map<String, Uuid> topicIds, String groupId, @Nullable Transaction transaction) {
        this.transaction = transaction;
        this.shape = shape;
        this.topicIds = topicIds;
        this.groupId = groupId;
    }

    byte[] encodeFrame() {
        Struct request = createStruct(RequestShape.getSchema(shape.apiKey()), List.of(), -1, false);
        ByteBuffer body = ByteBuffer.allocate(request.sizeOf());
        request.writeTo(body);
        return RequestConnection.encodeFrame(shape.apiKey(), body.flip());
    }

    /** {@code index} is that of the enclosing element of the large array, or -1; {@code isElement} if this is that element. */
    private Struct createStruct(Schema schema, List<String> path, int index, boolean isElement) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            String name = field.def.name;
            Type type = field.def.type;
            if (type.isArray()) {
                struct.set(field, createArray(type, RequestShape.extendPath(path, name), index));
            } else if (name.equals("name") && schema.get("topic_id") != null) {
                struct.set(field, isElement && !shape.equalKeys() ? TOPIC_PREFIX + index : null);
            } else if (name.equals("topic_id") && schema.get("name") != null) {
                // Unknown ids without names are the case in which all keys of the response are equal.
                struct.set(field, shape.equalKeys() ? Uuid.randomUuid() : Uuid.ZERO_UUID);
            } else {
                struct.set(
                        field, createValue(type, path.isEmpty() ? "" : path.getLast(), name, isElement ? index : -1));
            }
        }
        return struct;
    }

    private Object @Nullable [] createArray(Type type, List<String> path, int index) {
        if (path.equals(shape.path())) {
            return IntStream.range(0, shape.elementCount())
                    .mapToObj(position -> createElement(type, path, shape.equalKeys() ? 0 : position, true))
                    .toArray();
        }
        if (shape.path().isEmpty() && type.isNullable()) {
            return null;
        }
        boolean enclosesLargeArray = shape.path().size() > path.size()
                && shape.path().subList(0, path.size()).equals(path);
        boolean staysEmpty = OPTIONAL_ARRAYS.contains(path.getLast())
                || (shape.path().isEmpty() && shape.apiKey() == ApiKeys.DESCRIBE_TOPIC_PARTITIONS);
        return staysEmpty && !enclosesLargeArray
                ? new Object[0]
                : new Object[] {createElement(type, path, index, false)};
    }

    private @Nullable Object createElement(Type arrayType, List<String> path, int index, boolean isElement) {
        Type type = arrayType.arrayElementType().orElseThrow();
        return type instanceof Schema schema
                ? createStruct(schema, path, index, isElement)
                : createValue(type, "", path.getLast(), isElement ? index : -1);
    }

    /** {@code keyIndex} is -1 outside the fields of an element of the large array. */
    private @Nullable Object createValue(Type type, String arrayName, String name, int keyIndex) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        Object transactionValue = transaction == null ? null : selectTransactionValue(transaction, name);
        if (transactionValue != null) {
            return transactionValue;
        }
        if (type.isNullable() && !type.toString().contains("RECORDS") && !isRequired(name)) {
            return null;
        }
        String fixedName = shape.apiKey() == ApiKeys.CREATE_TOPICS ? "new" : WIDE_TOPIC;
        String topicName = keyIndex < 0 ? fixedName : TOPIC_PREFIX + keyIndex;
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "BOOLEAN" ->
                name.startsWith("include_")
                        || (name.equals("validate_only") && shape.path().contains("assignments"))
                        || name.startsWith("allow_replication");
            case "INT8" -> selectCode(name);
            case "INT16" -> (short) (name.equals("acks") || shape.path().contains("assignments") ? -1 : 3);
            case "INT32" -> selectNumber(name, keyIndex);
            case "INT64" -> name.equals("timestamp") ? -1L : 0L;
            case "FLOAT64" -> 1e9;
            case "UUID" -> topicIds.getOrDefault(topicName, new Uuid(1, keyIndex));
            case "STRING" -> selectText(arrayName, name, topicName, keyIndex);
            case "BYTES" -> ByteBuffer.allocate(32);
            case "RECORDS" -> MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[RECORD_BYTES]));
            default -> throw new IllegalArgumentException("No value for field=%s of type=%s".formatted(name, type));
        };
    }

    private static @Nullable Object selectTransactionValue(Transaction transaction, String name) {
        return switch (name.replace("v3_and_below_", "")) {
            case "transactional_id" -> transaction.transactionalId();
            case "producer_id" -> transaction.producerId();
            case "producer_epoch" -> transaction.producerEpoch();
            case "records" ->
                MemoryRecords.withTransactionalRecords(
                        Compression.NONE,
                        transaction.producerId(),
                        transaction.producerEpoch(),
                        0,
                        new SimpleRecord(new byte[RECORD_BYTES]));
            default -> null;
        };
    }

    private boolean isRequired(String name) {
        return Set.of("value", "entity_name").contains(name)
                || (name.equals("resource_name_filter") && !shape.path().isEmpty());
    }

    private static byte selectCode(String name) {
        return switch (name) {
            // A topic, all operations, and SCRAM-SHA-512.
            case "resource_type", "resource_type_filter", "operation", "mechanism" -> 2;
            // A literal pattern, and Allow.
            case "resource_pattern_type", "pattern_type_filter", "permission_type" -> 3;
            case "endpoint_type" -> 1;
            default -> 0;
        };
    }

    private int selectNumber(String name, int keyIndex) {
        return switch (name) {
            case "index", "partition", "partition_index", "partitions", "partition_indexes" -> Math.max(0, keyIndex);
            case "timeout_ms", "session_timeout_ms", "rebalance_timeout_ms" -> TIMEOUT_MS;
            case "max_bytes", "partition_max_bytes", "response_partition_limit" -> Integer.MAX_VALUE;
            case "current_leader_epoch",
                    "last_fetched_epoch",
                    "generation_id",
                    "generation_id_or_member_epoch",
                    "replica_id" -> -1;
            case "broker_ids", "replicas" -> 1;
            case "num_partitions" -> shape.path().contains("assignments") ? -1 : 1;
            case "iterations" -> 4096;
            default -> 0;
        };
    }

    private String selectText(String arrayName, String name, String topicName, int keyIndex) {
        if (arrayName.equals("configs") && keyIndex < 0) {
            return name.equals("name") ? "segment.ms" : "3600000";
        }
        return switch (name) {
            case "group_id", "groups", "group_ids", "groups_names" -> keyIndex < 0 ? groupId : "group-" + keyIndex;
            case "member_id" -> shape.apiKey() == ApiKeys.CONSUMER_GROUP_HEARTBEAT ? "member" : "";
            case "principal" -> "User:benchmark";
            case "host" -> "*";
            case "entity_type" -> "user";
            case "key" -> "producer_byte_rate";
            case "rack_id" -> "";
            default -> topicName;
        };
    }
}
