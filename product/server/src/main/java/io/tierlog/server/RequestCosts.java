package io.tierlog.server;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.cluster.MetadataHandler;
import io.tierlog.server.security.AccessRules;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.jspecify.annotations.Nullable;

/** Decides which requests are cheap enough for the event loop of their connection, and limits the others. */
final class RequestCosts {
    private static final int MAX_INLINE_ENTRY_COUNT = 1024;

    /** For types with a keyed array in the request or in its error response; see {@link LargeRequestReader}. */
    static final int MAX_INLINE_KEYED_ENTRY_COUNT = 128;

    private static final int MAX_INLINE_DESCRIBED_PARTITION_COUNT = 10_000;
    private static final int MAX_INLINE_FRAME_BYTES = 256 << 10;

    /** For requests whose entries a shard must process in one task: every partition, each with its own topic. */
    private static final int MAX_SHARD_ENTRY_COUNT = 2 * RequestReader.MAX_ARRAY_LENGTH;

    private static final int MAX_ENTRY_COUNT = 200_000;

    private RequestCosts() {}

    /** Returns whether the handler uses state of the connection or of its event loop, so that it cannot run elsewhere. */
    static boolean isBoundToConnection(short apiKeyId) {
        return apiKeyId == ApiKeys.FETCH.id
                || apiKeyId == ApiKeys.INIT_PRODUCER_ID.id
                || AccessRules.isLoginRequest(apiKeyId);
    }

    static boolean isLargeFrame(int frameBytes) {
        return frameBytes > MAX_INLINE_FRAME_BYTES;
    }

    static int getMaxInlineEntryCount(short apiKeyId) {
        return switch (ApiKeys.forId(apiKeyId)) {
            case FETCH -> MAX_SHARD_ENTRY_COUNT;
            case LIST_OFFSETS, OFFSET_COMMIT, OFFSET_FETCH, CONSUMER_GROUP_HEARTBEAT, SYNC_GROUP ->
                MAX_INLINE_ENTRY_COUNT;
            default -> MAX_INLINE_KEYED_ENTRY_COUNT;
        };
    }

    static int getMaxEntryCount(ApiKeys apiKey) {
        return switch (apiKey) {
            case OFFSET_COMMIT, OFFSET_DELETE, CONSUMER_GROUP_HEARTBEAT, JOIN_GROUP, SYNC_GROUP, LEAVE_GROUP ->
                MAX_SHARD_ENTRY_COUNT;
            default -> MAX_ENTRY_COUNT;
        };
    }

    /** Returns whether the work for a small request can grow with the topics, groups, transactions, users or ACLs of the cluster. */
    static boolean scansCluster(AbstractRequest request, MetadataImage image) {
        return switch (request.apiKey()) {
            case DESCRIBE_ACLS,
                    DELETE_ACLS,
                    DESCRIBE_CLIENT_QUOTAS,
                    DESCRIBE_USER_SCRAM_CREDENTIALS,
                    LIST_GROUPS,
                    DESCRIBE_GROUPS,
                    CONSUMER_GROUP_DESCRIBE,
                    LIST_TRANSACTIONS,
                    DESCRIBE_TRANSACTIONS,
                    DESCRIBE_LOG_DIRS,
                    DESCRIBE_CONFIGS,
                    DESCRIBE_TOPIC_PARTITIONS,
                    ELECT_LEADERS,
                    LIST_PARTITION_REASSIGNMENTS -> true;
            case METADATA -> describesManyPartitions((MetadataRequest) request, image);
            case OFFSET_FETCH ->
                ((OffsetFetchRequest) request).groups().stream().anyMatch(group -> group.topics() == null);
            default -> false;
        };
    }

    private static boolean describesManyPartitions(MetadataRequest request, MetadataImage image) {
        if (request.isAllTopics() && image.topics().size() > MAX_INLINE_ENTRY_COUNT) {
            return true;
        }
        Stream<@Nullable Topic> topics = request.isAllTopics()
                ? image.topics().values().stream()
                : request.data().topics().stream().map(topic -> MetadataHandler.findTopic(image, topic));
        return topics.mapToInt(topic -> topic == null ? 0 : topic.partitions().size())
                        .sum()
                > MAX_INLINE_DESCRIBED_PARTITION_COUNT;
    }
}
