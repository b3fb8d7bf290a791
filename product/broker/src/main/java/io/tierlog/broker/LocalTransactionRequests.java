package io.tierlog.broker;

import io.tierlog.broker.write.PartitionTransactions;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.TransactionService;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Passes a transaction request for a partition that this broker leads to its coordinator or its writer. Owned by one shard's event loop. */
final class LocalTransactionRequests implements TransactionRequest.Sender {
    private volatile List<Shard> shards = List.of();
    private final Supplier<MetadataImage> imageSupplier;
    private volatile @Nullable TransactionService coordinator;

    LocalTransactionRequests(Supplier<MetadataImage> imageSupplier) {

        this.imageSupplier = imageSupplier;
    }

    /** Called on any thread when every shard has an image. */
    void setCoordinator(TransactionService service, List<Shard> allShards) {
        shards = allShards;
        coordinator = service;
    }

    @Override
    public CompletableFuture<TransactionRequest.Response> sendRequest(TransactionRequest request) {
        TransactionService service = coordinator;
        Topic topic = service == null
                ? null
                : imageSupplier.get().getTopic(request.target().topicId());
        if (service != null && topic != null && topic.name().equals(Topic.OFFSETS_TOPIC_NAME)) {
            return service.handleRequest(request);
        }
        if (service != null
                && topic != null
                && request instanceof TransactionRequest.Complete(PartitionId target, Outcome outcome)) {
            return callPartition(target, transactions -> transactions.completeTransaction(outcome));
        }
        if (service != null && topic != null && request instanceof TransactionRequest.Persist persist) {
            return callPartition(persist.target(), transactions -> transactions.persistTransaction(persist));
        }
        return CompletableFuture.failedFuture(new RequestException(
                Errors.COORDINATOR_NOT_AVAILABLE,
                "The broker does not serve partition=%s yet".formatted(request.target())));
    }

    private CompletableFuture<TransactionRequest.Response> callPartition(
            PartitionId target,
            Function<PartitionTransactions, CompletableFuture<TransactionRequest.Response>> action) {
        Shard owner = shards.get(target.getShardIndex(shards.size()));
        return owner.callOnShard(
                () -> action.apply(owner.getReplica(target).requireWriter(-1).getTransactions()));
    }
}
