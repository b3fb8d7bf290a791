package io.tierlog.server.admin;

import io.tierlog.broker.LogService;
import io.tierlog.common.KeyedEntries;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/** Answers DeleteRecords for the partitions that this broker leads. */
public final class DeleteRecordsHandler implements ApiHandler<DeleteRecordsRequest> {
    private final ShardMetadata metadata;
    private final LogService logService;

    public DeleteRecordsHandler(ShardMetadata metadata, LogService logService) {
        this.metadata = metadata;
        this.logService = logService;
    }

    @Override
    public CompletableFuture<DeleteRecordsResponseData> handleRequest(
            RequestContext context, DeleteRecordsRequest request) {
        return metadata.refreshImage().thenCompose(image -> deleteRecords(context, image, request.data()));
    }

    private CompletableFuture<DeleteRecordsResponseData> deleteRecords(
            RequestContext context, MetadataImage image, DeleteRecordsRequestData request) {
        DeleteRecordsResponseData response = new DeleteRecordsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        List<DeleteRecordsTopicResult> topicResults = new ArrayList<>();
        for (DeleteRecordsTopic topic : request.topics()) {
            DeleteRecordsTopicResult topicResult = new DeleteRecordsTopicResult().setName(topic.name());
            topicResults.add(topicResult);
            List<DeleteRecordsPartitionResult> results = new ArrayList<>();
            for (DeleteRecordsPartition partition : topic.partitions()) {
                DeleteRecordsPartitionResult result =
                        new DeleteRecordsPartitionResult().setPartitionIndex(partition.partitionIndex());
                results.add(result);
                collector.addOperation(
                        () -> {
                            context.getPermissions().requireTopic(topic.name(), AclOperation.DELETE);
                            return deletePartitionRecords(
                                    context.getOrigin(), image, topic.name(), partition, request.timeoutMs());
                        },
                        result::setLowWatermark,
                        (code, _) -> result.setErrorCode(code).setLowWatermark(-1));
            }
            KeyedEntries.addIndexedEntries(
                    topicResult.partitions(),
                    results,
                    DeleteRecordsPartitionResult::partitionIndex,
                    DeleteRecordsPartitionResult::setPartitionIndex);
        }
        KeyedEntries.addNamedEntries(
                response.topics(), topicResults, DeleteRecordsTopicResult::name, DeleteRecordsTopicResult::setName);
        return collector.completeWith(response);
    }

    private CompletableFuture<Long> deletePartitionRecords(
            ChangeOrigin origin,
            MetadataImage image,
            String topicName,
            DeleteRecordsPartition partition,
            int timeoutMs) {
        ImageQueries.requireUserTopic(topicName, "delete records of");
        PartitionId partitionId = ImageQueries.requirePartition(image, topicName, partition.partitionIndex());
        if (partition.offset() < DeleteRecordsRequest.HIGH_WATERMARK) {
            throw new RequestException(
                    Errors.OFFSET_OUT_OF_RANGE, "offset=%d is negative".formatted(partition.offset()));
        }
        return logService.deleteRecords(
                partitionId, LogPosition.NO_EPOCH, partition.offset(), Math.max(0, timeoutMs), origin);
    }
}
