package io.tierlog.server.admin;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.RequestDeadline;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;

/** Answers AlterPartitionReassignments, which starts and cancels reassignments. */
public final class AlterPartitionReassignmentsHandler implements ApiHandler<AlterPartitionReassignmentsRequest> {
    private final ShardMetadata metadata;

    public AlterPartitionReassignmentsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<AlterPartitionReassignmentsResponseData> handleRequest(
            RequestContext context, AlterPartitionReassignmentsRequest request) {
        RequestDeadline deadline = metadata.createDeadline(request.data().timeoutMs());
        return metadata.confirmImage(deadline)
                .thenCompose(image -> reassignPartitions(context.getOrigin(), image, request.data(), deadline));
    }

    private CompletableFuture<AlterPartitionReassignmentsResponseData> reassignPartitions(
            ChangeOrigin origin,
            MetadataImage image,
            AlterPartitionReassignmentsRequestData request,
            RequestDeadline deadline) {
        AlterPartitionReassignmentsResponseData response = new AlterPartitionReassignmentsResponseData()
                .setAllowReplicationFactorChange(request.allowReplicationFactorChange())
                .setErrorMessage(null);
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (ReassignableTopic topic : request.topics()) {
            ReassignableTopicResponse topicResult = new ReassignableTopicResponse().setName(topic.name());
            response.responses().add(topicResult);
            for (ReassignablePartition partition : topic.partitions()) {
                ReassignablePartitionResponse result = new ReassignablePartitionResponse()
                        .setPartitionIndex(partition.partitionIndex())
                        .setErrorMessage(null);
                topicResult.partitions().add(result);
                collector.addOperation(
                        () -> reassignPartition(
                                origin,
                                ImageQueries.requireVisibleOrDeletedTopic(image, topic.name()),
                                partition,
                                request.allowReplicationFactorChange()),
                        (code, message) -> result.setErrorCode(code).setErrorMessage(message));
            }
        }
        return collector.completeWith(response, deadline);
    }

    private CompletableFuture<ControllerRequest.Done> reassignPartition(
            ChangeOrigin origin, Topic topic, ReassignablePartition partition, boolean allowFactorChange) {
        PartitionId partitionId = ImageQueries.requirePartition(topic, partition.partitionIndex());
        int replicationFactor =
                topic.partitions().get(partitionId.index()).state().getReplicationFactor();
        if (!allowFactorChange
                && partition.replicas() != null
                && partition.replicas().size() != replicationFactor) {
            throw new RequestException(
                    Errors.INVALID_REPLICATION_FACTOR,
                    "The reassignment would change replicationFactor=%d to %d"
                            .formatted(replicationFactor, partition.replicas().size()));
        }
        return metadata.callController(
                new ControllerRequest.ReassignPartition(partitionId, partition.replicas()).withOrigin(origin));
    }
}
