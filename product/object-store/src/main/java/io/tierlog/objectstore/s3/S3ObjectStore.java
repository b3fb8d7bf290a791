package io.tierlog.objectstore.s3;

import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.UploadPacer;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An {@link ObjectStore} on Amazon S3 or a compatible service. Creating one sends no request. */
public final class S3ObjectStore implements ObjectStore {
    private static final SdkPlugin NO_RETRIES =
            client -> client.overrideConfiguration(override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
    private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";
    private static final int COPY_BUFFER_BYTES = 128 << 10;

    /** Some services copy the whole object while they complete a multipart upload. */
    private static final int COMPLETION_TIMEOUT_FACTOR = 12;

    /** The body size assumed for a response whose size is unknown in advance: a small object or a listing. */
    private static final int UNKNOWN_BODY_BYTES = 4 << 20;

    private static final int MIN_EXTENDED_CONDITIONAL_BYTES = 1 << 20;
    private static final int MAX_CONTENDED_BODY_BYTES = 64;

    private final S3Config config;
    private final String bucket;
    private final S3CallExecutor executor;
    private final SlowPutDetector slowPuts;
    private final LongAdder uploadedBytes;
    private final LongAdder downloadedBytes;

    public S3ObjectStore(S3Config config, Metrics metrics) {
        this.config = config;
        bucket = config.store().bucket();
        executor = new S3CallExecutor(config, metrics);
        slowPuts = new SlowPutDetector(metrics);
        uploadedBytes = metrics.createCounter("store_uploaded_bytes_total", "Bytes written to the object store.");
        downloadedBytes = metrics.createCounter("store_downloaded_bytes_total", "Bytes read from the object store.");
    }

    /** Returns the store of a node, with credentials from the AWS SDK's usual sources. */
    public static S3ObjectStore create(NodeConfig nodeConfig, Metrics metrics) {
        return create(nodeConfig, metrics, S3Config.DEFAULT_MAX_CONNECTIONS);
    }

    /** As {@link #create(NodeConfig, Metrics)}, for a process that budgets its file descriptors. */
    public static S3ObjectStore create(NodeConfig nodeConfig, Metrics metrics, int maxConnections) {
        S3ObjectStore store =
                new S3ObjectStore(S3Config.createForNode(nodeConfig.store(), System.getenv(), maxConnections), metrics);
        store.executor.startThreads();
        return store;
    }

    /** As {@link #create(NodeConfig, Metrics)}, for any bucket. */
    public static S3ObjectStore create(NodeConfig.Store settings, Metrics metrics) {
        return new S3ObjectStore(
                S3Config.createForNode(settings, System.getenv(), S3Config.DEFAULT_MAX_CONNECTIONS), metrics);
    }

    @Override
    public SortedMap<String, String> describeLocation() {
        return config.store().describeLocation();
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuffer content) {
        return putObject(key, content, UploadPacer.NONE);
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuffer content, UploadPacer pacer) {
        return writeObject(key, content, false, pacer).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> putObjectIfAbsent(String key, ByteBuffer content) {
        return writeObject(key, content, true, UploadPacer.NONE);
    }

    @Override
    public CompletableFuture<MultipartUpload> createMultipartUpload(String key) {
        return executor.submitCall("CreateMultipartUpload", key, config.baseTimeout(), (client, timeout) -> {
            String uploadId = client.createMultipartUpload(request -> request.bucket(bucket)
                            .key(key)
                            .checksumAlgorithm(ChecksumAlgorithm.CRC32_C)
                            .serverSideEncryption(config.store().encryption())
                            // A repeated call would create a second upload, unknown to the caller.
                            .overrideConfiguration(
                                    timeout.toBuilder().addPlugin(NO_RETRIES).build()))
                    .uploadId();
            return new MultipartUpload(key, requireField(uploadId, "UploadId"));
        });
    }

    @Override
    public CompletableFuture<UploadedPart> uploadPart(MultipartUpload upload, int partNumber, ByteBuffer content) {
        return uploadPart(upload, partNumber, content, UploadPacer.NONE);
    }

    @Override
    public CompletableFuture<UploadedPart> uploadPart(
            MultipartUpload upload, int partNumber, ByteBuffer content, UploadPacer pacer) {
        BodyUpload part = new BodyUpload(
                upload.key(),
                content,
                pacer,
                request -> request.putRawQueryParameter("partNumber", Integer.toString(partNumber))
                        .putRawQueryParameter("uploadId", upload.uploadId()),
                null);
        S3CallExecutor.Action sdkAction = (client, timeout) -> part.recordEntityTag(client.uploadPart(
                        request -> request.bucket(bucket)
                                .key(upload.key())
                                .uploadId(upload.uploadId())
                                .partNumber(partNumber)
                                .checksumCRC32C(BodyUpload.encodeChecksum(part.getChecksum()))
                                .overrideConfiguration(timeout),
                        createRequestBody(part))
                .eTag());
        return executor.submitUpload("UploadPart", part, /* extendsTimeout= */ true, sdkAction)
                .thenApply(_ -> {
                    uploadedBytes.add(part.getTransferBytes());
                    return new UploadedPart(
                            partNumber, Objects.requireNonNull(part.findEntityTag()), part.getChecksum());
                });
    }

    @Override
    public CompletableFuture<Void> completeMultipartUpload(MultipartUpload upload, List<UploadedPart> parts) {
        boolean hasPartChecksums = config.store().api() == NodeConfig.StoreApi.S3;
        List<CompletedPart> completedParts = parts.stream()
                .map(part -> CompletedPart.builder()
                        .partNumber(part.partNumber())
                        .eTag(part.entityTag())
                        .checksumCRC32C(hasPartChecksums ? BodyUpload.encodeChecksum(part.crc32c()) : null)
                        .build())
                .toList();
        Duration callTimeout = config.baseTimeout().multipliedBy(COMPLETION_TIMEOUT_FACTOR);
        return executor.submitAction("CompleteMultipartUpload", upload.key(), callTimeout, (client, timeout) -> {
            try {
                // The status line precedes the outcome. The SDK throws on an error body, but not on an empty one.
                String entityTag = client.completeMultipartUpload(request -> request.bucket(bucket)
                                .key(upload.key())
                                .uploadId(upload.uploadId())
                                .multipartUpload(multipartUpload -> multipartUpload.parts(completedParts))
                                .overrideConfiguration(timeout))
                        .eTag();
                requireField(entityTag, "ETag");
            } catch (S3Exception failure) {
                if (!S3Failures.getErrorCode(failure).equals("NoSuchUpload")) {
                    throw failure;
                }
                // An upload's key is new, so an existing object is the result of an earlier completion. A repair reads
                // its object back.
                client.headObject(
                        request -> request.bucket(bucket).key(upload.key()).overrideConfiguration(timeout));
            }
        });
    }

    @Override
    public CompletableFuture<Void> abortMultipartUpload(MultipartUpload upload) {
        return executor.submitAction("AbortMultipartUpload", upload.key(), config.baseTimeout(), (client, timeout) -> {
            try {
                client.abortMultipartUpload(request -> request.bucket(bucket)
                        .key(upload.key())
                        .uploadId(upload.uploadId())
                        .overrideConfiguration(timeout));
            } catch (S3Exception failure) {
                if (!S3Failures.getErrorCode(failure).equals("NoSuchUpload")) {
                    throw failure;
                }
            }
        });
    }

    @Override
    public CompletableFuture<List<MultipartUpload>> listMultipartUploads(String key) {
        return listUploadPages(key)
                .thenApply(uploads -> uploads.stream()
                        .filter(upload -> upload.key().equals(key))
                        .toList());
    }

    @Override
    public CompletableFuture<List<MultipartUpload>> listAllMultipartUploads() {
        return listUploadPages(null);
    }

    @Override
    public CompletableFuture<byte[]> getObject(String key) {
        AtomicBoolean hasResponse = new AtomicBoolean();
        return executor.submitDownload(key, UNKNOWN_BODY_BYTES, hasResponse::get, (client, timeout) -> {
            byte[] content = client.getObject(
                    request -> request.bucket(bucket).key(key).overrideConfiguration(timeout), (response, body) -> {
                        hasResponse.set(true);
                        return ResponseTransformer.<GetObjectResponse>toBytes()
                                .transform(response, body)
                                .asByteArrayUnsafe();
                    });
            downloadedBytes.add(content.length);
            return content;
        });
    }

    @Override
    public CompletableFuture<Void> getRange(String key, long position, ByteBuffer destination) {
        if (!destination.hasRemaining()) {
            return CompletableFuture.completedFuture(null);
        }
        RangeDownload download = new RangeDownload(key, position, destination);
        CompletableFuture<Void> result = executor.submitRange(
                download,
                // The timeout covers the body only if a response transformer reads it.
                (client, timeout) -> client.getObject(
                        request -> request.bucket(bucket)
                                .key(key)
                                .range(download.getRangeHeader())
                                .overrideConfiguration(timeout),
                        (response, body) -> {
                            readRange(response, download, body);
                            return null;
                        }));
        return result.thenRun(() -> downloadedBytes.add(download.getTarget().limit()));
    }

    @Override
    public CompletableFuture<OptionalLong> findObjectSize(String key) {
        // The response to a HEAD has no error code, so its 404 may come from a proxy.
        return executor.submitCall("GetObject", key, config.baseTimeout(), (client, timeout) -> {
            try {
                GetObjectResponse response = client.getObject(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .range("bytes=0-0")
                                        .overrideConfiguration(timeout),
                                ResponseTransformer.toBytes())
                        .response();
                String contentRange = response.contentRange();
                return OptionalLong.of(
                        contentRange == null
                                ? requireField(response.contentLength(), "Content-Length")
                                : Long.parseLong(contentRange.substring(contentRange.indexOf('/') + 1)));
            } catch (S3Exception failure) {
                return switch (S3Failures.classifyFailure(failure)) {
                    case NOT_FOUND -> OptionalLong.empty();
                    case OBJECT_TOO_SHORT -> OptionalLong.of(0);
                    default -> throw failure;
                };
            }
        });
    }

    @Override
    public CompletableFuture<ObjectPage> listObjectsAfter(
            String prefix, @Nullable String startAfterKey, @Nullable String continuationToken) {
        Duration callTimeout = config.computeTimeout(UNKNOWN_BODY_BYTES);
        return executor.submitCall("ListObjectsV2", prefix, callTimeout, (client, timeout) -> {
            ObjectPage page = listPage(client, timeout, prefix, startAfterKey, continuationToken);
            while (page.objects().isEmpty() && page.continuationToken() != null) {
                page = listPage(client, timeout, prefix, startAfterKey, page.continuationToken());
            }
            return page;
        });
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<String> requestedKeys = List.copyOf(keys);
        Duration callTimeout = config.computeTimeout(UNKNOWN_BODY_BYTES);
        return executor.submitCall("DeleteObjects", requestedKeys.getFirst(), callTimeout, (client, timeout) -> {
            List<ObjectIdentifier> identifiers = requestedKeys.stream()
                    .map(key -> ObjectIdentifier.builder().key(key).build())
                    .toList();
            var response = client.deleteObjects(request -> request.bucket(bucket)
                    .delete(delete -> delete.objects(identifiers))
                    .overrideConfiguration(timeout));
            // Only a key with its own positive result counts as deleted.
            Set<String> remainingKeys = new LinkedHashSet<>(requestedKeys);
            response.deleted().forEach(deleted -> remainingKeys.remove(deleted.key()));
            for (S3Error error : response.errors()) {
                if ("NoSuchKey".equals(error.code())) {
                    remainingKeys.remove(error.key());
                } else {
                    executor.recordFailure(
                            "DeleteObjects", error.key(), new IOException(error.code() + ": " + error.message()));
                }
            }
            return List.copyOf(remainingKeys);
        });
    }

    @Override
    public void close() {
        executor.close();
    }

    private ObjectPage listPage(
            S3Client client,
            AwsRequestOverrideConfiguration timeout,
            String prefix,
            @Nullable String startAfterKey,
            @Nullable String continuationToken)
            throws IOException {
        ListObjectsV2Response response = client.listObjectsV2(request -> request.bucket(bucket)
                .prefix(prefix)
                .startAfter(continuationToken == null ? startAfterKey : null)
                .continuationToken(continuationToken)
                .overrideConfiguration(timeout));
        // A response with an empty body must not be taken for an empty bucket.
        String nextToken = requireField(response.isTruncated(), "IsTruncated")
                ? requireField(response.nextContinuationToken(), "NextContinuationToken")
                : null;
        if (nextToken != null && nextToken.equals(continuationToken)) {
            throw new IOException("The response repeats continuationToken=" + continuationToken);
        }
        return new ObjectPage(
                response.contents().stream()
                        .map(object -> new ObjectSummary(object.key(), object.size()))
                        .toList(),
                nextToken);
    }

    private CompletableFuture<List<MultipartUpload>> listUploadPages(@Nullable String prefix) {
        return executor.submitCall(
                "ListMultipartUploads", prefix == null ? "" : prefix, config.baseTimeout(), (client, timeout) -> {
                    List<MultipartUpload> uploads = new ArrayList<>();
                    for (var page : client.listMultipartUploadsPaginator(
                            request -> request.bucket(bucket).prefix(prefix).overrideConfiguration(timeout))) {
                        // The paginator takes an empty body for the last page, and without a marker it repeats the
                        // first one forever.
                        if (requireField(page.isTruncated(), "IsTruncated")) {
                            requireField(page.nextKeyMarker(), "NextKeyMarker");
                        }
                        page.uploads()
                                .forEach(upload -> uploads.add(new MultipartUpload(upload.key(), upload.uploadId())));
                    }
                    return uploads;
                });
    }

    /** Returns false if the precondition {@code ifNoneMatch} failed. A 409 is a failure: no concurrent write has completed yet. */
    private CompletableFuture<Boolean> writeObject(
            String key, ByteBuffer content, boolean isConditional, UploadPacer pacer) {
        String encryption = config.store().encryption();
        BodyUpload upload = new BodyUpload(
                key,
                content,
                pacer,
                request ->
                        Optional.ofNullable(encryption).ifPresent(value -> request.putHeader(ENCRYPTION_HEADER, value)),
                isConditional ? slowPuts : null);
        int sizeBytes = upload.getTransferBytes();
        S3CallExecutor.Action sdkAction = (client, timeout) -> {
            // After a 412, MinIO closes the connection without a Connection: close header, which would fail a later
            // call.
            // Only probes, claims and seals expect a 412; tail objects are larger and keep their connection.
            var override = isConditional && sizeBytes <= MAX_CONTENDED_BODY_BYTES
                    ? timeout.toBuilder().putHeader("Connection", "close").build()
                    : timeout;
            try {
                upload.recordEntityTag(client.putObject(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .ifNoneMatch(isConditional ? "*" : null)
                                        .serverSideEncryption(encryption)
                                        .checksumCRC32C(BodyUpload.encodeChecksum(upload.getChecksum()))
                                        .overrideConfiguration(override),
                                createRequestBody(upload))
                        .eTag());
            } catch (S3Exception failure) {
                if (!upload.isRefusal(failure.statusCode())) {
                    throw failure;
                }
            }
        };
        // Acknowledgements and elections wait for the small conditional PUTs, so the timeout of a lost one must not
        // grow.
        boolean extendsTimeout = !isConditional || sizeBytes >= MIN_EXTENDED_CONDITIONAL_BYTES;
        return executor.submitUpload("PutObject", upload, extendsTimeout, sdkAction)
                .thenApply(_ -> {
                    boolean isWritten = upload.findEntityTag() != null;
                    uploadedBytes.add(isWritten ? sizeBytes : 0);
                    return isWritten;
                });
    }

    private static void readRange(GetObjectResponse response, RangeDownload download, InputStream body)
            throws IOException {
        download.recordResponse();
        String range = download.getRangeHeader();
        String contentRange = response.contentRange();
        if (!download.matchesContentRange(contentRange)) {
            throw new ObjectStoreException(
                    download.matchesRangeStart(contentRange)
                            ? ObjectStoreException.Reason.OBJECT_TOO_SHORT
                            : ObjectStoreException.Reason.UNAVAILABLE,
                    "Requested range=%s, but received Content-Range=%s".formatted(range, contentRange),
                    null);
        }
        ByteBuffer target = download.getTarget().duplicate();
        byte[] copyBuffer = new byte[Math.min(COPY_BUFFER_BYTES, target.remaining())];
        while (target.hasRemaining()) {
            int byteCount = body.read(copyBuffer, 0, Math.min(copyBuffer.length, target.remaining()));
            if (byteCount < 0) {
                throw new EOFException("The response for range=%s lacks %d bytes".formatted(range, target.remaining()));
            }
            target.put(copyBuffer, 0, byteCount);
        }
    }

    /** Streams the body; the SDK's own factory for buffers would copy all of it to the heap first. */
    private static RequestBody createRequestBody(BodyUpload upload) {
        return RequestBody.fromContentProvider(
                () -> new PacedInputStream(upload.getBody(), upload.getPacer()),
                upload.getTransferBytes(),
                BodyUpload.CONTENT_TYPE);
    }

    private static <T> T requireField(@Nullable T value, String fieldName) throws IOException {
        if (value == null) {
            throw new IOException("The response lacks the field " + fieldName);
        }
        return value;
    }
}
