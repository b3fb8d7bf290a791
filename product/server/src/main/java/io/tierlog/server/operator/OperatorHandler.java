package io.tierlog.server.operator;

import io.tierlog.broker.LogService;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Worker;
import io.tierlog.link.LinkService;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers the requests of the operator API on one shard. */
public final class OperatorHandler implements OperatorDispatcher.Handler {
    private final ShardMetadata metadata;
    private final ExportOperations export;
    private final LogService logService;
    private final DescriptionOperations descriptions;
    private final VerificationOperations verification;
    private final LinkService links;
    private final Worker worker;

    public OperatorHandler(
            ShardMetadata metadata,
            ExportOperations export,
            LogService logService,
            DescriptionOperations descriptions,
            VerificationOperations verification,
            LinkService links,
            Worker worker) {
        this.links = links;
        this.metadata = metadata;
        this.export = export;
        this.logService = logService;
        this.descriptions = descriptions;
        this.verification = verification;
        this.worker = worker;
    }

    @Override
    public CompletableFuture<?> handleRequest(
            Permissions permissions, ChangeOrigin origin, OperatorRequest<?> request) {
        return switch (request) {
            case OperatorRequest.ConfirmMetadata _ -> metadata.confirmImage().thenApply(_ -> true);
            case OperatorRequest.UndeleteTopic _,
                    OperatorRequest.PurgeTopic _,
                    OperatorRequest.CompletePurge _,
                    OperatorRequest.FindRetainedOffsets _,
                    OperatorRequest.CreateHold _,
                    OperatorRequest.DeleteHold _ ->
                new DeletionOperations(metadata, logService, origin).handleRequest(request);
            case OperatorRequest.ListHolds _ ->
                metadata.refreshImage().thenCompose(image -> worker.submit(() -> HoldList.fromImage(image)));
            case OperatorRequest.ReadRecentAuditEvents _ ->
                metadata.confirmImage()
                        .thenApply(image -> new AuditEvents(image.auditLog().events()));
            case OperatorRequest.ListAuditObjects list -> verification.listAuditObjects(list);
            case OperatorRequest.ReadAuditObject read -> verification.readAuditObject(read);
            case OperatorRequest.DescribeCluster _ -> descriptions.describeCluster();
            case OperatorRequest.DescribeBroker _ -> descriptions.describeBroker();
            case OperatorRequest.Flush flush ->
                metadata.refreshImage().thenCompose(image -> flushPartitions(image, flush));
            case OperatorRequest.VerifyChain verify -> verification.verifyChain(verify);
            case OperatorRequest.InspectBucket inspect -> verification.inspectBucket(inspect);
            case OperatorRequest.ListTailObjects list -> verification.listTailObjects(list);
            case OperatorRequest.DescribeTailStream _ -> verification.describeTailStream();
            case OperatorRequest.VerifyTailObjects verify -> verification.verifyTailObjects(verify);
            case OperatorRequest.VerifySnapshots _ -> verification.verifySnapshots();
            case OperatorRequest.ConfirmSnapshot _ ->
                metadata.callController(new ControllerRequest.ConfirmSnapshot()).thenApply(_ -> true);
            case OperatorRequest.LocateOffset locate ->
                new InspectionOperations(metadata, logService).locateOffset(locate);
            case OperatorRequest.PreviewRetention preview ->
                new InspectionOperations(metadata, logService).previewRetention(permissions, preview);
            case OperatorRequest.EnableDeletion _ ->
                metadata.callConfirmedController(new ControllerRequest.EnableDeletion().withOrigin(origin))
                        .thenApply(_ -> true);
            case OperatorRequest.DescribeUpgrade _ -> metadata.callController(new ControllerRequest.DescribeUpgrade());
            case OperatorRequest.FinalizeUpgrade _ ->
                metadata.callConfirmedController(new ControllerRequest.FinalizeUpgrade().withOrigin(origin));
            case OperatorRequest.DescribePlacement _ ->
                metadata.confirmImage()
                        .thenCompose(image -> worker.submit(() -> PlacementDescription.describeImage(image)));
            case OperatorRequest.DescribeRates _ -> metadata.callController(new ControllerRequest.DescribeRates());
            case OperatorRequest.MoveReplicas move -> moveReplicas(origin, move.moves());
            case OperatorRequest.SetBrokerDrained(int brokerId, boolean drained) ->
                metadata.callConfirmedController(
                                new ControllerRequest.SetBrokerDrained(brokerId, drained).withOrigin(origin))
                        .thenApply(_ -> true);
            case OperatorRequest.UnregisterBroker(int brokerId) ->
                metadata.callConfirmedController(new ControllerRequest.UnregisterBroker(brokerId).withOrigin(origin))
                        .thenApply(_ -> true);
            case OperatorRequest.DescribeCopies(String topic, int partitionIndex) ->
                callForPartition(topic, partitionIndex, ControllerRequest.DescribeCopies::new);
            case OperatorRequest.RecoverPartition recover ->
                callForPartition(
                        recover.topic(),
                        recover.partitionIndex(),
                        partitionId -> new ControllerRequest.RecoverPartition(
                                        partitionId,
                                        Objects.requireNonNullElse(recover.abandonedBrokerIds(), List.of()),
                                        Boolean.TRUE.equals(recover.provenOnly()),
                                        Boolean.TRUE.equals(recover.keepUnproven()),
                                        Boolean.TRUE.equals(recover.skipUnreadable()))
                                .withOrigin(origin));
            case OperatorRequest.DiscardObject(String topic, int partitionIndex, long startOffset, long endOffset) ->
                callForPartition(
                                topic,
                                partitionIndex,
                                partitionId -> new ControllerRequest.DiscardObject(
                                                partitionId, new OffsetRange(startOffset, endOffset))
                                        .withOrigin(origin))
                        .thenApply(_ -> true);
            case OperatorRequest.DiscardTail(String topic, int partitionIndex, boolean validateOnly) ->
                callForPartition(
                        topic,
                        partitionIndex,
                        partitionId -> new ControllerRequest.DiscardTail(partitionId, validateOnly).withOrigin(origin));
            case OperatorRequest.CreateLink create -> new LinkOperations(metadata, links, origin).createLink(create);
            case OperatorRequest.DeleteLink delete -> new LinkOperations(metadata, links, origin).deleteLink(delete);
            case OperatorRequest.DescribeLinks describe ->
                new LinkOperations(metadata, links, origin).describeLinks(describe);
            case OperatorRequest.PromoteLink promote ->
                new LinkOperations(metadata, links, origin).promoteLink(promote);
            case OperatorRequest.ReverseLink reverse ->
                new LinkOperations(metadata, links, origin).reverseLink(reverse);
            case OperatorRequest.ListRetainedFiles list -> export.listFiles(permissions, list);
            case OperatorRequest.ReadRetainedFile read -> export.readChunk(permissions, read);
        };
    }

    private CompletableFuture<Boolean> moveReplicas(
            ChangeOrigin origin, @Nullable List<OperatorRequest.MoveReplicas.Target> moves) {
        if (moves == null
                || moves.size() > OperatorRequest.MoveReplicas.MAX_MOVE_COUNT
                || moves.stream()
                        .anyMatch(move -> move == null || move.partitionId() == null || move.replicas() == null)) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The field 'moves' must have at most %d entries, each with 'partitionId' and 'replicas'"
                            .formatted(OperatorRequest.MoveReplicas.MAX_MOVE_COUNT));
        }
        return metadata.callConfirmedController(new ControllerRequest.DeferMoves())
                .thenCompose(_ -> CompletableFuture.allOf(moves.stream()
                        .map(move -> metadata.callController(new ControllerRequest.ReassignPartition(
                                        move.partitionId(), move.replicas(), /* planned= */ true)
                                .withOrigin(origin)))
                        .toArray(CompletableFuture<?>[]::new)))
                .thenApply(_ -> true);
    }

    private CompletableFuture<FlushResult> flushPartitions(MetadataImage image, OperatorRequest.Flush request) {
        List<PartitionId> flushedPartitions = Collections.synchronizedList(new ArrayList<>());
        List<FlushResult.Failure> failures = Collections.synchronizedList(new ArrayList<>());
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (Topic topic : request.topic() == null
                ? image.topics().values()
                : List.of(ImageQueries.requireVisibleOrDeletedTopic(image, request.topic()))) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                if (topic.partitions().get(index).state().leaderId() == metadata.getBrokerId()) {
                    PartitionId partitionId = new PartitionId(topic.topicId(), index);
                    collector.addOperation(
                            () -> logService.flushPartition(
                                    partitionId, request.stopWrites(), Math.max(0, request.timeoutMs())),
                            _ -> flushedPartitions.add(partitionId),
                            (code, message) -> failures.add(
                                    new FlushResult.Failure(partitionId, topic.name(), Errors.forCode(code), message)));
                }
            }
        }
        return collector.completeWith(new FlushResult(flushedPartitions, failures));
    }

    private <R> CompletableFuture<R> callForPartition(
            @Nullable String topic, int partitionIndex, Function<PartitionId, ControllerRequest<R>> createRequest) {
        if (topic == null) {
            throw new RequestException(Errors.INVALID_REQUEST, "The request requires the field 'topic'");
        }
        return metadata.confirmImage()
                .thenCompose(image -> metadata.callController(createRequest.apply(ImageQueries.requirePartition(
                        ImageQueries.requireVisibleOrDeletedTopic(image, topic), partitionIndex))));
    }
}
