package io.tierlog.tiering.upload;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.schedule.UploadGate;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends the controller requests and the store writes of one broker's uploads. Thread-safe. */
public final class UploadClient {
    private final ObjectStore store;
    private final StoreHealth health;
    private final UploadGate gate;
    private final ControllerClient controller;
    private final RetryPolicy retryPolicy;
    private final Supplier<UUID> idGenerator;

    public UploadClient(
            ObjectStore store,
            StoreHealth health,
            UploadGate gate,
            ControllerClient controller,
            RetryPolicy retryPolicy,
            Supplier<UUID> idGenerator) {
        this.store = store;
        this.health = health;
        this.gate = gate;
        this.controller = controller;
        this.retryPolicy = retryPolicy;
        this.idGenerator = idGenerator;
    }

    /** Chooses a new object id, and so a key that has never been used. */
    ObjectUpload createUpload(TieringInputs replica, OpenUpload.Kind kind, int leaderEpoch, long startOffset) {
        return new ObjectUpload(this, replica, new OpenUpload(kind, idGenerator.get(), leaderEpoch, startOffset));
    }

    UploadGate getGate() {
        return gate;
    }

    Backoff createBackoff() {
        return retryPolicy.createBackoff();
    }

    /** Sends {@code request} once, and logs its failure, which the caller retries. */
    <R> CompletableFuture<R> sendRequest(PartitionId partitionId, ControllerRequest<R> request) {
        CompletableFuture<R> response = controller.sendRequest(request);
        response.whenComplete((_, error) -> {
            if (error != null) {
                retryPolicy.recordFailure(request.getClass().getSimpleName(), partitionId, error);
            }
        });
        return response;
    }

    /** Makes one call that writes {@code key}, unless the circuit breaker rejects it. */
    <T> CompletableFuture<T> sendWrite(String key, Function<ObjectStore, CompletableFuture<T>> call) {
        return health.sendWrite(key, () -> call.apply(store));
    }

    /** Makes one attempt, whose outcome is ignored. */
    void abortMultipartUpload(ObjectStore.MultipartUpload upload) {
        store.abortMultipartUpload(upload);
    }
}
