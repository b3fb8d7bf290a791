package io.tierlog.objectstore;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One bucket of an S3-compatible store. Thread-safe and non-blocking; a future completes on an arbitrary thread.
 *
 * <p>Every call has its own timeout, so every future completes. A call fails with {@link ObjectStoreException}, and the
 * caller retries with backoff. A failed write has an unknown outcome: it may be applied at any later time. The store
 * does not touch a buffer after the call's future has completed, and never changes the buffer's position. The caller
 * bounds the number of calls in flight.
 */
public interface ObjectStore extends AutoCloseable {
    /** The smallest size of each part but the last in a multipart upload to S3. */
    int MIN_PART_BYTES = 5 << 20;

    /** One uploaded part; {@code partNumber} starts at 1. */
    record UploadedPart(int partNumber, String entityTag, int crc32c) {}

    /** A multipart upload that is neither completed nor aborted. */
    record MultipartUpload(String key, String uploadId) {}

    /** One listed object. */
    record ObjectSummary(String key, long sizeBytes) {}

    /** Objects in key order; {@code continuationToken} is null on the last page, and no other page is empty. */
    record ObjectPage(List<ObjectSummary> objects, @Nullable String continuationToken) {}

    CompletableFuture<Void> putObject(String key, ByteBuffer content);

    /** Like {@link #putObject(String, ByteBuffer)}. A store without a network ignores {@code pacer}. */
    default CompletableFuture<Void> putObject(String key, ByteBuffer content, UploadPacer pacer) {
        return putObject(key, content);
    }

    /** Writes the object unless {@code key} exists. A retry of one's own successful write also returns false. */
    CompletableFuture<Boolean> putObjectIfAbsent(String key, ByteBuffer content);

    CompletableFuture<MultipartUpload> createMultipartUpload(String key);

    CompletableFuture<UploadedPart> uploadPart(MultipartUpload upload, int partNumber, ByteBuffer content);

    /** Like {@link #uploadPart(MultipartUpload, int, ByteBuffer)}. A store without a network ignores {@code pacer}. */
    default CompletableFuture<UploadedPart> uploadPart(
            MultipartUpload upload, int partNumber, ByteBuffer content, UploadPacer pacer) {
        return uploadPart(upload, partNumber, content);
    }

    /** Completes the upload. It also succeeds if an earlier call completed it and the response was lost. */
    CompletableFuture<Void> completeMultipartUpload(MultipartUpload upload, List<UploadedPart> parts);

    /** Aborts the upload. It also succeeds if the upload does not exist. */
    CompletableFuture<Void> abortMultipartUpload(MultipartUpload upload);

    /** Returns every incomplete multipart upload of {@code key}. */
    CompletableFuture<List<MultipartUpload>> listMultipartUploads(String key);

    /** Returns every incomplete multipart upload in the bucket. Not every store can list them by prefix. */
    CompletableFuture<List<MultipartUpload>> listAllMultipartUploads();

    /** Returns the contents of a small object. */
    CompletableFuture<byte[]> getObject(String key);

    /** Fills the remaining bytes of {@code destination} from {@code position} on; a shorter response is a failure. */
    CompletableFuture<Void> getRange(String key, long position, ByteBuffer destination);

    /** Returns the size of the object, or nothing if {@code key} does not exist. It reads the object, and needs no listing. */
    CompletableFuture<OptionalLong> findObjectSize(String key);

    default CompletableFuture<ObjectPage> listObjects(String prefix, @Nullable String continuationToken) {
        return listObjectsAfter(prefix, null, continuationToken);
    }

    /** Lists the keys above {@code startAfterKey}, so that the store does not scan the delete markers of lower ones. */
    CompletableFuture<ObjectPage> listObjectsAfter(
            String prefix, @Nullable String startAfterKey, @Nullable String continuationToken);

    /** Deletes up to 1,000 objects and returns the keys that were not deleted. A missing key counts as deleted. */
    CompletableFuture<List<String>> deleteObjects(List<String> keys);

    /** Returns the {@code store.*} settings with which a process on another machine finds this bucket, if there are any. */
    default SortedMap<String, String> describeLocation() {
        return new TreeMap<>();
    }

    @Override
    void close();
}
