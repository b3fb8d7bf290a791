package io.tierlog.server.admin;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;

/** Answers ListPartitionReassignments. Partitions that do not exist are left out, like those that are not being moved. */
public final class ListPartitionReassignmentsHandler implements ApiHandler<ListPartitionReassignmentsRequest> {
    private final ShardMetadata metadata;

    public ListPartitionReassignmentsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<ListPartitionReassignmentsResponseData> handleRequest(
            RequestContext context, ListPartitionReassignmentsRequest request) {
        PartitionFilter filter = PartitionFilter.create(
                request.data().topics(), topic -> topic.name(), topic -> topic.partitionIndexes());
        return metadata.refreshImage().thenApply(image -> listReassignments(image, filter));
    }

    private static ListPartitionReassignmentsResponseData listReassignments(
            MetadataImage image, PartitionFilter filter) {
        ListPartitionReassignmentsResponseData response =
                new ListPartitionReassignmentsResponseData().setErrorMessage(null);
        for (Topic topic : image.topics().values()) {
            OngoingTopicReassignment result = new OngoingTopicReassignment().setName(topic.name());
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionState state = topic.partitions().get(index).state();
                if ((!state.addingReplicas().isEmpty()
                                || !state.removingReplicas().isEmpty())
                        && filter.includesPartition(topic.name(), index)) {
                    result.partitions()
                            .add(new OngoingPartitionReassignment()
                                    .setPartitionIndex(index)
                                    .setReplicas(state.replicas())
                                    .setAddingReplicas(state.addingReplicas())
                                    .setRemovingReplicas(state.removingReplicas()));
                }
            }
            if (!result.partitions().isEmpty()) {
                response.topics().add(result);
            }
        }
        return response;
    }
}
