package io.tierlog.server.group;

import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.state.OffsetRequests;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardServices;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** Answers OffsetCommit, OffsetFetch and OffsetDelete. */
public final class OffsetHandlers {
    private final ShardServices services;
    private final GroupAccess access;

    public OffsetHandlers(ShardServices services, GroupAccess access) {
        this.services = services;
        this.access = access;
    }

    public CompletableFuture<OffsetCommitResponseData> commitOffsets(
            RequestContext context, OffsetCommitRequest request) {
        OffsetCommitRequestData data = request.data();
        GroupCoordinator coordinator = access.accessGroup(context, data.groupId(), AclOperation.READ);
        // The client may know a new topic or partition before this broker does.
        return services.refreshImageUnless(
                        image -> data.topics().stream().allMatch(topic -> hasPartitions(image, topic)))
                .thenCompose(_ -> coordinator.commitOffsets(data));
    }

    public CompletableFuture<OffsetFetchResponseData> fetchOffsets(RequestContext context, OffsetFetchRequest request) {
        return GroupRequests.runForEach(
                        request.groups(),
                        group -> access.accessGroup(context, group.groupId(), AclOperation.DESCRIBE)
                                .fetchOffsets(group),
                        (group, code, _) ->
                                OffsetFetchResponse.groupError(group, Errors.forCode(code), request.version()))
                .thenApply(results -> new OffsetFetchResponse.Builder(results)
                        .build(request.version())
                        .data());
    }

    public CompletableFuture<OffsetDeleteResponseData> deleteOffsets(
            RequestContext context, OffsetDeleteRequest request) {
        return access.accessGroup(context, request.data().groupId(), AclOperation.DELETE)
                .deleteOffsets(request.data());
    }

    private static boolean hasPartitions(
            MetadataImage image, OffsetCommitRequestData.OffsetCommitRequestTopic requestTopic) {
        Topic topic = OffsetRequests.findTopic(image, requestTopic.topicId(), requestTopic.name());
        return topic != null
                && requestTopic.partitions().stream()
                        .allMatch(partition -> ImageQueries.hasPartition(topic, partition.partitionIndex()));
    }
}
