package io.tierlog.tiering.upload;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.UploadPacer;
import io.tierlog.tiering.context.TieringInputs;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The calls that write one object under one key. Each is repeated unchanged until it succeeds, fails for good or is
 * cancelled. Owned by the shard's event loop, on which its futures complete.
 */
final class ObjectUpload {
    private final UploadClient client;
    private final TieringInputs replica;
    private final OpenUpload descriptor;
    private final String key;
    private boolean cancelled;
    private boolean hasFailedPut;

    /** Uses the key of {@code descriptor}, which is a committed one only for a repair. */
    ObjectUpload(UploadClient client, TieringInputs replica, OpenUpload descriptor) {
        this.client = client;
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
        return sendRequest(new ControllerRequest.BeginUpload(replica.getPartitionId(), descriptor));
    }

    /** Repeats {@code request} while its outcome is unknown. A refusal fails the upload, which releases its slots. */
    <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
        return retryCall(
                () -> client.sendRequest(replica.getPartitionId(), request),
                error -> !(error instanceof RequestException));
    }

    CompletableFuture<Void> putObject(ByteBuffer content) {
        return retryTransfer(content.remaining(), (store, pacer) -> store.putObject(key, content, pacer), _ -> {
            hasFailedPut = true;
            return true;
        });
    }

    /** Returns {@code entry}, of the written object, once the metadata log knows of any failed PUT, which may outlast its deletion. */
    CompletableFuture<RemoteSegment> reportFailedPut(RemoteSegment entry) {
        return hasFailedPut
                ? sendRequest(new ControllerRequest.ReportFailedPut(replica.getPartitionId(), entry))
                        .thenApply(_ -> entry)
                : CompletableFuture.completedFuture(entry);
    }

    /** {@code isRetriable} sees only the failures of calls that were sent; the others are always repeated. */
    <T> CompletableFuture<T> retryStoreCall(
            Function<ObjectStore, CompletableFuture<T>> call, Predicate<Throwable> isRetriable) {
        return retryWrite(() -> client.sendWrite(key, call), isRetriable);
    }

    /** Like {@link #retryStoreCall}, for a call with a body of {@code sizeBytes}, each attempt of which waits for spare bandwidth. */
    <T> CompletableFuture<T> retryTransfer(
            int sizeBytes,
            BiFunction<ObjectStore, UploadPacer, CompletableFuture<T>> call,
            Predicate<Throwable> isRetriable) {
        return retryWrite(
                () -> client.getGate()
                        .sendSegmentRequest(
                                replica.getEventLoop(),
                                replica.getPartitionId(),
                                sizeBytes,
                                pacer -> cancelled
                                        ? CompletableFuture.<T>failedFuture(createCancellation())
                                        : client.sendWrite(key, store -> call.apply(store, pacer))),
                isRetriable);
    }

    private <T> CompletableFuture<T> retryWrite(
            Supplier<CompletableFuture<T>> write, Predicate<Throwable> isRetriable) {
        return retryCall(
                write,
                error -> ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_SENT)
                        || isRetriable.test(error));
    }

    private <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call, Predicate<Throwable> isRetriable) {
        return Futures.retryOperation(
                replica.getEventLoop(),
                client.createBackoff(),
                () -> cancelled ? CompletableFuture.<T>failedFuture(createCancellation()) : call.get(),
                error -> !cancelled && isRetriable.test(error));
    }

    void abortMultipartUpload(ObjectStore.MultipartUpload upload) {
        client.abortMultipartUpload(upload);
    }

    CancellationException createCancellation() {
        return new CancellationException("The upload of key=%s was cancelled".formatted(key));
    }
}
