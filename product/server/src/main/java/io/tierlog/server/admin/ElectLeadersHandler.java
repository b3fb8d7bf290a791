package io.tierlog.server.admin;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.RequestDeadline;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ElectLeadersRequest;

/** Answers ElectLeaders for preferred elections. */
public final class ElectLeadersHandler implements ApiHandler<ElectLeadersRequest> {
    private final ShardMetadata metadata;

    public ElectLeadersHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<ElectLeadersResponseData> handleRequest(
            RequestContext context, ElectLeadersRequest request) {
        RequestDeadline deadline = metadata.createDeadline(request.data().timeoutMs());
        return metadata.confirmImage(deadline)
                .thenCompose(image -> electLeaders(context.getOrigin(), image, request.data(), deadline));
    }

    private CompletableFuture<ElectLeadersResponseData> electLeaders(
            ChangeOrigin origin, MetadataImage image, ElectLeadersRequestData request, RequestDeadline deadline) {
        ElectLeadersResponseData response = new ElectLeadersResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (ElectLeadersRequestData.TopicPartitions topic :
                request.topicPartitions() == null ? findCandidates(image) : request.topicPartitions()) {
            ReplicaElectionResult topicResult = new ReplicaElectionResult().setTopic(topic.topic());
            response.replicaElectionResults().add(topicResult);
            for (int index : topic.partitions()) {
                PartitionResult result =
                        new PartitionResult().setPartitionId(index).setErrorMessage(null);
                topicResult.partitionResult().add(result);
                collector.addOperation(
                        () -> electLeader(
                                origin,
                                ImageQueries.requirePartition(
                                        ImageQueries.requireVisibleOrDeletedTopic(image, topic.topic()), index),
                                request.electionType()),
                        (code, message) -> result.setErrorCode(code).setErrorMessage(message));
            }
        }
        return collector.completeWith(response, deadline);
    }

    private CompletableFuture<ControllerRequest.Done> electLeader(
            ChangeOrigin origin, PartitionId partitionId, byte electionType) {
        if (electionType != ElectionType.PREFERRED.value) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "Tierlog offers only preferred elections, since an unclean one loses acknowledged records; see 'tierlog partition recover'");
        }
        return metadata.callController(new ControllerRequest.ElectPreferredLeader(partitionId).withOrigin(origin));
    }

    /** Returns the partitions that their preferred replica does not lead. */
    private static List<ElectLeadersRequestData.TopicPartitions> findCandidates(MetadataImage image) {
        return image.listVisibleTopics().stream()
                .map(topic -> new ElectLeadersRequestData.TopicPartitions()
                        .setTopic(topic.name())
                        .setPartitions(IntStream.range(0, topic.partitions().size())
                                .filter(index -> {
                                    PartitionState state =
                                            topic.partitions().get(index).state();
                                    return state.leaderId() != state.replicas().getFirst();
                                })
                                .boxed()
                                .toList()))
                .filter(topic -> !topic.partitions().isEmpty())
                .toList();
    }
}
