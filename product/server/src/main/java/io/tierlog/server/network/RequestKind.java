package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.protocol.ApiKeys;

/** How the effects of a request depend on the other requests of its connection. {@link RequestQueue} has the rules. */
enum RequestKind {
    PRODUCE,

    /** An offset commit or a heartbeat. */
    GROUP_PROGRESS,

    /** No later request depends on it, except through its response. */
    INDEPENDENT,

    /** Runs alone: logins, transactions, administrative changes, and reads of records or offsets. */
    EXCLUSIVE;

    /** The API key, its version and the correlation id precede it. */
    private static final int CLIENT_ID_INDEX = 8;

    private static final short FIRST_FLEXIBLE_INIT_PRODUCER_ID_VERSION = 2;

    /** Classifies the request at {@code index} of {@code input}, which has {@code sizeBytes} of it, including its API key. */
    static RequestKind classifyRequest(ByteBuf input, int index, int sizeBytes) {
        short apiKeyId = input.getShort(index);
        if (apiKeyId == ApiKeys.PRODUCE.id) {
            return PRODUCE;
        }
        if (!ApiKeys.hasId(apiKeyId)) {
            return EXCLUSIVE;
        }
        return switch (ApiKeys.forId(apiKeyId)) {
            case OFFSET_COMMIT, HEARTBEAT, CONSUMER_GROUP_HEARTBEAT -> GROUP_PROGRESS;
            case METADATA,
                    API_VERSIONS,
                    FIND_COORDINATOR,
                    DESCRIBE_CLUSTER,
                    DESCRIBE_CONFIGS,
                    DESCRIBE_TOPIC_PARTITIONS,
                    GET_TELEMETRY_SUBSCRIPTIONS,
                    PUSH_TELEMETRY -> INDEPENDENT;
            case INIT_PRODUCER_ID -> hasNullTransactionalId(input.slice(index, sizeBytes)) ? INDEPENDENT : EXCLUSIVE;
            default -> EXCLUSIVE;
        };
    }

    /** With a transactional id, InitProducerId fences the writes behind it. */
    private static boolean hasNullTransactionalId(ByteBuf request) {
        if (request.capacity() < CLIENT_ID_INDEX + Short.BYTES) {
            return false;
        }
        int index = CLIENT_ID_INDEX + Short.BYTES + Math.max(request.getShort(CLIENT_ID_INDEX), 0);
        // A flexible version has a byte for the header's empty tagged fields, and one for the null string.
        int expected = request.getShort(Short.BYTES) >= FIRST_FLEXIBLE_INIT_PRODUCER_ID_VERSION ? 0 : -1;
        return index + Short.BYTES <= request.capacity() && request.getShort(index) == expected;
    }
}
