package io.tierlog.tiering.health;

import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.UploadPacer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A broker's store, which sends no write before it has found the cluster's marker. Otherwise a broker with another
 * {@code store.bucket} would commit segments that no other broker can read. Thread-safe.
 */
public final class IdentifiedBucket implements ObjectStore {
    private final ObjectStore store;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile MetadataImage image = MetadataImage.EMPTY;

    /** The running or last check; null before the first. */
    private @Nullable CompletableFuture<Void> check;

    /** {@code fatalErrorHandler} is called if the bucket has nothing of the cluster, so that other brokers lead and upload. */
    public IdentifiedBucket(ObjectStore store, Consumer<Throwable> fatalErrorHandler) {
        this.store = store;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Starts the first check as soon as an image names the marker. Called by one thread. */
    public void applyImage(MetadataImage newImage) {
        boolean namesMarker = image.bucketId() == null && newImage.bucketId() != null;
        image = newImage;
        if (namesMarker) {
            checkMarker();
        }
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuffer content) {
        return putObject(key, content, UploadPacer.NONE);
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuffer content, UploadPacer pacer) {
        return checkMarker().thenCompose(_ -> store.putObject(key, content, pacer));
    }

    @Override
    public CompletableFuture<Boolean> putObjectIfAbsent(String key, ByteBuffer content) {
        return checkMarker().thenCompose(_ -> store.putObjectIfAbsent(key, content));
    }

    @Override
    public CompletableFuture<MultipartUpload> createMultipartUpload(String key) {
        return checkMarker().thenCompose(_ -> store.createMultipartUpload(key));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        return checkMarker().thenCompose(_ -> store.deleteObjects(keys));
    }

    @Override
    public CompletableFuture<UploadedPart> uploadPart(MultipartUpload upload, int partNumber, ByteBuffer content) {
        return store.uploadPart(upload, partNumber, content);
    }

    @Override
    public CompletableFuture<UploadedPart> uploadPart(
            MultipartUpload upload, int partNumber, ByteBuffer content, UploadPacer pacer) {
        return store.uploadPart(upload, partNumber, content, pacer);
    }

    @Override
    public CompletableFuture<Void> completeMultipartUpload(MultipartUpload upload, List<UploadedPart> parts) {
        return store.completeMultipartUpload(upload, parts);
    }

    @Override
    public CompletableFuture<Void> abortMultipartUpload(MultipartUpload upload) {
        return store.abortMultipartUpload(upload);
    }

    @Override
    public CompletableFuture<List<MultipartUpload>> listMultipartUploads(String key) {
        return store.listMultipartUploads(key);
    }

    @Override
    public CompletableFuture<List<MultipartUpload>> listAllMultipartUploads() {
        return store.listAllMultipartUploads();
    }

    @Override
    public CompletableFuture<byte[]> getObject(String key) {
        return store.getObject(key);
    }

    @Override
    public CompletableFuture<Void> getRange(String key, long position, ByteBuffer destination) {
        return store.getRange(key, position, destination);
    }

    @Override
    public CompletableFuture<OptionalLong> findObjectSize(String key) {
        return store.findObjectSize(key);
    }

    @Override
    public CompletableFuture<ObjectPage> listObjectsAfter(
            String prefix, @Nullable String startAfterKey, @Nullable String continuationToken) {
        return store.listObjectsAfter(prefix, startAfterKey, continuationToken);
    }

    @Override
    public void close() {
        store.close();
    }

    /** Concurrent writes share one check, and a success is final. */
    private synchronized CompletableFuture<Void> checkMarker() {
        UUID clusterId = image.clusterId();
        UUID bucketId = image.bucketId();
        if (bucketId == null) {
            return rejectWrite("No write is sent before the active controller has marked the cluster's bucket");
        }
        if (check == null || check.isCompletedExceptionally()) {
            String markerKey = MetadataListing.formatMarkerKey(clusterId, bucketId);
            check = store.findObjectSize(markerKey)
                    .thenCompose(size -> size.isPresent()
                            ? CompletableFuture.completedFuture(List.of(markerKey))
                            : ObjectListings.listKeys(store, MetadataListing.formatPrefix(clusterId)))
                    .handle((keys, error) -> error == null
                            ? requireMarker(keys, clusterId, bucketId)
                            : rejectWrite("Cannot check that store.bucket is the cluster's: "
                                    + Futures.unwrapCause(error).getMessage()))
                    .thenCompose(Function.identity());
        }
        return check;
    }

    private CompletableFuture<Void> requireMarker(List<String> keys, UUID clusterId, UUID bucketId) {
        if (keys.contains(MetadataListing.formatMarkerKey(clusterId, bucketId))) {
            return CompletableFuture.allOf();
        }
        String message = MetadataListing.describeMissingMarker(clusterId, bucketId);
        // If other metadata is there, the marker may have been deleted, and the active controller writes it again.
        if (keys.isEmpty()) {
            fatalErrorHandler.accept(new IllegalStateException(message));
        }
        return rejectWrite(message);
    }

    private static CompletableFuture<Void> rejectWrite(String message) {
        return CompletableFuture.failedFuture(
                new ObjectStoreException(ObjectStoreException.Reason.NOT_SENT, message, null));
    }
}
