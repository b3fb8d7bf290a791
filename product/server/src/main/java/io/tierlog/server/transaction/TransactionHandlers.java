package io.tierlog.server.transaction;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.OffsetsTopic;
import io.tierlog.coordinator.TransactionService;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.workaround.OffsetsWatchdog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.jspecify.annotations.Nullable;

/** Answers the requests with which a producer begins and ends transactions. */
public final class TransactionHandlers {
    /** Later versions are sent only by Kafka's brokers. */
    public static final short LAST_ADD_PARTITIONS_VERSION = 3;

    private static final short FIRST_FENCED_VERSION = 2;
    private static final short FIRST_FENCED_INIT_VERSION = 4;
    private static final short FIRST_EPOCH_BUMP_VERSION = 5;

    private final ShardMetadata metadata;
    private final TransactionService transactions;

    public TransactionHandlers(ShardMetadata metadata, TransactionService transactions) {
        this.metadata = metadata;
        this.transactions = transactions;
    }

    /** Answers an InitProducerId request that has a transactional id. */
    public CompletableFuture<InitProducerIdResponseData> initProducer(
            RequestContext context, InitProducerIdRequest request) {
        OffsetsWatchdog.cancelTimer(context);
        InitProducerIdRequestData data = request.data();
        context.getPermissions().requireTransactionalId(data.transactionalId(), AclOperation.WRITE);
        ProducerIdentity expected = new ProducerIdentity(data.producerId(), data.producerEpoch());
        return translateRefusal(
                        context,
                        transactions.initProducer(
                                data.transactionalId(),
                                data.transactionTimeoutMs(),
                                expected,
                                context.connectionNanos()),
                        request.version() >= FIRST_FENCED_INIT_VERSION)
                .thenApply(producer -> new InitProducerIdResponseData()
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.epoch()));
    }

    public CompletableFuture<AddPartitionsToTxnResponseData> addPartitions(
            RequestContext context, AddPartitionsToTxnRequest request) {
        AddPartitionsToTxnRequestData data = request.data();
        context.getPermissions().requireTransactionalId(data.v3AndBelowTransactionalId(), AclOperation.WRITE);
        return metadata.refreshImageUnless(image -> data.v3AndBelowTopics().stream()
                        .allMatch(topic -> hasPartitions(image.getTopic(topic.name()), topic.partitions())))
                .thenCompose(image -> addKnownPartitions(context, image, data));
    }

    public CompletableFuture<AddOffsetsToTxnResponseData> addOffsets(
            RequestContext context, AddOffsetsToTxnRequest request) {
        OffsetsWatchdog.cancelTimer(context);
        AddOffsetsToTxnRequestData data = request.data();
        context.getPermissions().requireTransactionalId(data.transactionalId(), AclOperation.WRITE);
        context.getPermissions().requireGroup(data.groupId(), AclOperation.READ);
        Topic offsetsTopic = metadata.getImage().getTopic(Topic.OFFSETS_TOPIC_NAME);
        if (offsetsTopic == null) {
            throw new RequestException(
                    Errors.NOT_COORDINATOR, "Topic %s does not exist yet".formatted(Topic.OFFSETS_TOPIC_NAME));
        }
        return addParticipants(
                        context,
                        data.transactionalId(),
                        new ProducerIdentity(data.producerId(), data.producerEpoch()),
                        List.of(OffsetsTopic.findPartition(offsetsTopic, data.groupId())))
                .thenApply(_ -> {
                    context.loop().execute(() -> OffsetsWatchdog.startTimer(context));
                    return new AddOffsetsToTxnResponseData();
                });
    }

    public CompletableFuture<EndTxnResponseData> endTransaction(RequestContext context, EndTxnRequest request) {
        OffsetsWatchdog.cancelTimer(context);
        EndTxnRequestData data = request.data();
        context.getPermissions().requireTransactionalId(data.transactionalId(), AclOperation.WRITE);
        return translateRefusal(
                        context,
                        transactions.endTransaction(
                                data.transactionalId(),
                                new ProducerIdentity(data.producerId(), data.producerEpoch()),
                                data.committed(),
                                request.version() >= FIRST_EPOCH_BUMP_VERSION,
                                context.connectionNanos()),
                        request.version() >= FIRST_FENCED_VERSION)
                .thenApply(next -> new EndTxnResponseData()
                        .setProducerId(next.producerId())
                        .setProducerEpoch(next.epoch()));
    }

    /** Adds all partitions or none. */
    private CompletableFuture<AddPartitionsToTxnResponseData> addKnownPartitions(
            RequestContext context, MetadataImage image, AddPartitionsToTxnRequestData request) {
        List<AddPartitionsToTxnTopicResult> topicResults = new ArrayList<>();
        List<AddPartitionsToTxnPartitionResult> validResults = new ArrayList<>();
        List<PartitionId> partitionIds = new ArrayList<>();
        boolean refused = false;
        for (var topic : request.v3AndBelowTopics()) {
            List<AddPartitionsToTxnPartitionResult> results = new ArrayList<>();
            for (int index : topic.partitions()) {
                results.add(new AddPartitionsToTxnPartitionResult().setPartitionIndex(index));
                try {
                    context.getPermissions().requireTopic(topic.name(), AclOperation.WRITE);
                    ImageQueries.requireUserTopic(topic.name(), "write to");
                    partitionIds.add(ImageQueries.requirePartition(image, topic.name(), index));
                    validResults.add(results.getLast());
                } catch (RequestException refusal) {
                    results.getLast().setPartitionErrorCode(refusal.getError().code());
                    refused = true;
                }
            }
            topicResults.add(new AddPartitionsToTxnTopicResult().setName(topic.name()));
            KeyedEntries.addIndexedEntries(
                    topicResults.getLast().resultsByPartition(),
                    results,
                    AddPartitionsToTxnPartitionResult::partitionIndex,
                    AddPartitionsToTxnPartitionResult::setPartitionIndex);
        }
        AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
        KeyedEntries.addNamedEntries(
                response.resultsByTopicV3AndBelow(),
                topicResults,
                AddPartitionsToTxnTopicResult::name,
                AddPartitionsToTxnTopicResult::setName);
        if (refused) {
            validResults.forEach(result -> result.setPartitionErrorCode(Errors.OPERATION_NOT_ATTEMPTED.code()));
            return CompletableFuture.completedFuture(response);
        }
        return addParticipants(
                        context,
                        request.v3AndBelowTransactionalId(),
                        new ProducerIdentity(request.v3AndBelowProducerId(), request.v3AndBelowProducerEpoch()),
                        partitionIds)
                .thenApply(_ -> response);
    }

    private CompletableFuture<Long> addParticipants(
            RequestContext context, String transactionalId, ProducerIdentity producer, List<PartitionId> partitionIds) {
        return translateRefusal(
                context,
                transactions.addParticipants(transactionalId, producer, partitionIds, context.connectionNanos()),
                context.getVersion() >= FIRST_FENCED_VERSION);
    }

    private static boolean hasPartitions(@Nullable Topic topic, List<Integer> indexes) {
        return topic != null && indexes.stream().allMatch(index -> ImageQueries.hasPartition(topic, index));
    }

    /** Closes a possibly abandoned connection, and replaces PRODUCER_FENCED for a request version that does not define it. */
    private static <T> CompletableFuture<T> translateRefusal(
            RequestContext context, CompletableFuture<T> outcome, boolean definesError) {
        CompletableFuture<T> result = context.closeIfAbandoned(outcome);
        return definesError
                ? result
                : result.exceptionally(failure -> {
                    RequestException refusal = Failures.convertToRefusal(failure);
                    throw refusal.getError() == Errors.PRODUCER_FENCED
                            ? new RequestException(Errors.INVALID_PRODUCER_EPOCH, Failures.formatMessage(refusal))
                            : refusal;
                });
    }
}
