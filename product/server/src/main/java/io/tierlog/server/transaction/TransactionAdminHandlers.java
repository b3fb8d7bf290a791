package io.tierlog.server.transaction;

import io.tierlog.broker.LogService;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.TransactionService;
import io.tierlog.coordinator.consumer.TopicPattern;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.transaction.TransactionSummary;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;

/** Answers the requests with which administrators list, describe and abort transactions. */
public final class TransactionAdminHandlers {
    /** The producers in one DescribeProducers response, shared equally by its partitions. */
    private static final int MAX_PRODUCER_COUNT = 20_000;

    private final ShardMetadata metadata;
    private final LogService logService;
    private final TransactionService transactions;
    private final Worker filterWorker;

    public TransactionAdminHandlers(
            ShardMetadata metadata, LogService logService, TransactionService transactions, Worker filterWorker) {
        this.metadata = metadata;
        this.logService = logService;
        this.transactions = transactions;
        this.filterWorker = filterWorker;
    }

    public CompletableFuture<ListTransactionsResponseData> listTransactions(
            RequestContext context, ListTransactionsRequest request) {
        return transactions
                .listTransactions()
                .thenCompose(summaries -> filterWorker.submit(
                        () -> filterTransactions(context.getPermissions(), request.data(), summaries)));
    }

    public CompletableFuture<DescribeTransactionsResponseData> describeTransactions(
            RequestContext context, DescribeTransactionsRequest request) {
        DescribeTransactionsResponseData response = new DescribeTransactionsResponseData();
        ResponseCollector collector = new ResponseCollector(context.loop());
        for (String transactionalId : new LinkedHashSet<>(request.data().transactionalIds())) {
            var result = new DescribeTransactionsResponseData.TransactionState().setTransactionalId(transactionalId);
            response.transactionStates().add(result);
            collector.addOperation(
                    () -> {
                        context.getPermissions().requireTransactionalId(transactionalId, AclOperation.DESCRIBE);
                        // The description of many partitions must not run on the coordinator's shard.
                        return transactions
                                .describeTransaction(transactionalId)
                                .thenApplyAsync(summary -> summary, context.loop());
                    },
                    summary -> fillDescription(context.getPermissions(), summary, result),
                    (code, _) -> result.setErrorCode(code));
        }
        return collector.completeWith(response);
    }

    public CompletableFuture<DescribeProducersResponseData> describeProducers(
            RequestContext context, DescribeProducersRequest request) {
        DescribeProducersResponseData response = new DescribeProducersResponseData();
        ResponseCollector collector = new ResponseCollector(context.loop());
        int partitionCount = request.data().topics().stream()
                .mapToInt(topic -> topic.partitionIndexes().size())
                .sum();
        for (var topic : request.data().topics()) {
            var topicResult = new DescribeProducersResponseData.TopicResponse().setName(topic.name());
            response.topics().add(topicResult);
            for (int index : topic.partitionIndexes()) {
                var result = new DescribeProducersResponseData.PartitionResponse().setPartitionIndex(index);
                topicResult.partitions().add(result);
                collector.addOperation(
                        () -> {
                            context.getPermissions().requireTopic(topic.name(), AclOperation.READ);
                            return logService.listProducers(
                                    ImageQueries.requirePartition(metadata.getImage(), topic.name(), index),
                                    Math.ceilDiv(MAX_PRODUCER_COUNT, partitionCount));
                        },
                        producers -> result.setActiveProducers(producers.entrySet().stream()
                                .map(TransactionAdminHandlers::describeProducer)
                                .toList()),
                        (code, message) -> result.setErrorCode(code).setErrorMessage(message));
            }
        }
        return collector.completeWith(response);
    }

    /** Answers WriteTxnMarkers, which only an administrator sends. Each abort goes through the transaction's coordinator. */
    public CompletableFuture<WriteTxnMarkersResponseData> abortTransactions(
            RequestContext context, WriteTxnMarkersRequest request) {
        WriteTxnMarkersResponseData response = new WriteTxnMarkersResponseData();
        ResponseCollector collector = new ResponseCollector(context.loop());
        for (var marker : request.data().markers()) {
            var markerResult =
                    new WriteTxnMarkersResponseData.WritableTxnMarkerResult().setProducerId(marker.producerId());
            response.markers().add(markerResult);
            for (var topic : marker.topics()) {
                var topicResult = new WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult().setName(topic.name());
                markerResult.topics().add(topicResult);
                for (int index : topic.partitionIndexes()) {
                    var result =
                            new WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult().setPartitionIndex(index);
                    topicResult.partitions().add(result);
                    collector.addOperation(
                            () -> abortTransaction(marker, topic.name(), index),
                            _ -> {},
                            (code, _) -> result.setErrorCode(code));
                }
            }
        }
        return collector.completeWith(response);
    }

    private CompletableFuture<?> abortTransaction(
            WriteTxnMarkersRequestData.WritableTxnMarker marker, String topicName, int index) {
        if (marker.transactionResult()) {
            throw new RequestException(Errors.INVALID_REQUEST, "Only its producer can commit a transaction");
        }
        return logService.abortTransaction(
                ImageQueries.requirePartition(metadata.getImage(), topicName, index),
                new ProducerIdentity(marker.producerId(), marker.producerEpoch()));
    }

    private static ListTransactionsResponseData filterTransactions(
            Permissions permissions, ListTransactionsRequestData request, List<TransactionSummary> summaries) {
        Set<String> states = new LinkedHashSet<>(request.stateFilters());
        Set<Long> producerIds = new HashSet<>(request.producerIdFilters());
        String regex = request.transactionalIdPattern();
        TopicPattern pattern = regex == null || regex.isEmpty() ? null : new TopicPattern(regex);
        return new ListTransactionsResponseData()
                .setUnknownStateFilters(states.stream()
                        .filter(state -> TransactionState.parse(state) == TransactionState.UNKNOWN)
                        .toList())
                .setTransactionStates(summaries.stream()
                        .filter(summary -> states.isEmpty()
                                || states.contains(summary.state().toString()))
                        .filter(summary -> producerIds.isEmpty()
                                || producerIds.contains(summary.producer().producerId()))
                        .filter(summary ->
                                request.durationFilter() < 0 || summary.durationMs() > request.durationFilter())
                        .filter(summary ->
                                permissions.allowsTransactionalId(summary.transactionalId(), AclOperation.DESCRIBE))
                        .filter(summary -> pattern == null || pattern.matchesName(summary.transactionalId()))
                        .map(summary -> new ListTransactionsResponseData.TransactionState()
                                .setTransactionalId(summary.transactionalId())
                                .setProducerId(summary.producer().producerId())
                                .setTransactionState(summary.state().toString()))
                        .toList());
    }

    private void fillDescription(
            Permissions permissions,
            TransactionSummary summary,
            DescribeTransactionsResponseData.TransactionState result) {
        result.setProducerId(summary.producer().producerId())
                .setProducerEpoch(summary.producer().epoch())
                .setTransactionState(summary.state().toString())
                .setTransactionTimeoutMs(summary.timeoutMs())
                .setTransactionStartTimeMs(summary.startTimeMs());
        TopicIds.groupByTopic(summary.partitions()).forEach((topicId, indexes) -> {
            Topic topic = metadata.getImage().getVisibleTopic(topicId);
            if (topic != null && permissions.allowsTopic(topic.name(), AclOperation.DESCRIBE)) {
                result.topics()
                        .add(new DescribeTransactionsResponseData.TopicData()
                                .setTopic(topic.name())
                                .setPartitions(indexes));
            }
        });
    }

    private static DescribeProducersResponseData.ProducerState describeProducer(
            Map.Entry<ProducerIdentity, Long> producer) {
        return new DescribeProducersResponseData.ProducerState()
                .setProducerId(producer.getKey().producerId())
                .setProducerEpoch(producer.getKey().epoch())
                .setCurrentTxnStartOffset(producer.getValue());
    }
}
