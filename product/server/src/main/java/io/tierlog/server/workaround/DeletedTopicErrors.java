package io.tierlog.server.workaround;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.api.RequestContext;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;

/**
 * Lets librdkafka start the other partitions of an assignment with a deleted topic. After UNSTABLE_OFFSET_COMMIT for one partition,
 * it repeats the whole OffsetFetch. After STALE_MEMBER_EPOCH for one partition, it repeats only that one, but without a backoff.
 */
public final class DeletedTopicErrors {
    /** librdkafka 2.4 added this version together with its handling of STALE_MEMBER_EPOCH. */
    private static final int FIRST_PARTIAL_RETRY_VERSION = 9;

    private DeletedTopicErrors() {}

    /** Changes {@code group} only if it has a partition without an error, so the repeated request gets the error with a backoff. */
    public static OffsetFetchResponseGroup allowPartialRetry(
            RequestContext context, MetadataImage image, OffsetFetchResponseGroup group) {
        // A request that a reader has forwarded has no client connection, so its client software is unknown.
        if (context.clientConnection() != null
                && context.connection().getSession().isLibrdkafka()
                && context.getVersion() >= FIRST_PARTIAL_RETRY_VERSION
                && group.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .anyMatch(partition -> partition.errorCode() == Errors.NONE.code())) {
            group.topics().stream()
                    .filter(topic -> !topic.name().isEmpty() && image.getTopic(topic.name()) == null)
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(partition -> partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code())
                    .forEach(partition -> partition.setErrorCode(Errors.STALE_MEMBER_EPOCH.code()));
        }
        return group;
    }
}
