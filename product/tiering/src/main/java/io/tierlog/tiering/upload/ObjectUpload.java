package io.tierlog.tiering.upload;

import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.tiering.context.TieringContext;
import io.tierlog.tiering.context.TieringInputs;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The calls that write one object under one key. Each is repeated unchanged until it succeeds, fails for good or is
 * cancelled. Owned by the shard's event loop, on which its futures complete.
 */
final class ObjectUpload {
    private final TieringContext context;
    private final TieringInputs replica;
    private final OpenUpload descriptor;
    private final String key;
    private boolean cancelled;

    /** Chooses a new object id, and so a key that has never been used. */
    ObjectUpload(
            TieringContext context, TieringInputs replica, OpenUpload.Kind kind, int leaderEpoch, long startOffset) {
        this(context, replica, new OpenUpload(kind, context.environment().generateId(), leaderEpoch, startOffset));
    }

    /** Uses the key of {@code descriptor}; only a repair does so for a committed object. */
    ObjectUpload(TieringContext context, TieringInputs replica, OpenUpload descriptor) {
        this.context = context;
        this.replica = replica;
        this.descriptor = descriptor;
        this.key = ObjectKeys.formatKey(replica.getImage().clusterId(), replica.getPartitionId(), descriptor);
    }

    OpenUpload getDescriptor() {
        return descriptor;
    }

    String getKey() {
        return key;
    }

    /** Prevents further calls. Those in flight still complete. */
    void cancelUpload() {
        cancelled = true;
    }

    boolean isCancelled() {
        return cancelled;
    }

    /** Records the object in the metadata log, which must precede any store call. */
    CompletableFuture<ControllerRequest.Done> beginUpload() {
        ControllerRequest.BeginUpload request = new ControllerRequest.BeginUpload(replica.getPartitionId(), descriptor);
        // A rejection is temporary (too many open uploads), or is followed by the loss of leadership.
        return retryCall(() -> context.controller().sendRequest(request), _ -> true);
    }

    CompletableFuture<Void> putObject(ByteBuffer content) {
        return retryStoreCall(() -> context.store().putObject(key, content), _ -> true);
    }

    /** {@code isRetriable} sees only the failures of calls that were sent; the others are always repeated. */
    <T> CompletableFuture<T> retryStoreCall(Supplier<CompletableFuture<T>> call, Predicate<Throwable> isRetriable) {
        return retryCall(
                () -> context.health().sendWrite(key, call),
                error -> ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_SENT)
                        || isRetriable.test(error));
    }

    <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call, Predicate<Throwable> isRetriable) {
        return Futures.retryOperation(
                replica.getEventLoop(),
                context.createBackoff(),
                () -> cancelled ? CompletableFuture.<T>failedFuture(createCancellation()) : call.get(),
                error -> !cancelled && isRetriable.test(error));
    }

    CancellationException createCancellation() {
        return new CancellationException("The upload of key=%s was cancelled".formatted(key));
    }
}
