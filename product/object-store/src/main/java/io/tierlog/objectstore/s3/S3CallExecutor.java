package io.tierlog.objectstore.s3;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Threads;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.runtime.system.ThreadPriorities;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.TlsTrustManagersProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Runs each blocking SDK call on its own thread with a timeout, and classifies and counts its failure. */
final class S3CallExecutor implements AutoCloseable {
    /** SDK requests, each of which must carry {@code timeout}. */
    interface Call<T> {
        T execute(S3Client client, AwsRequestOverrideConfiguration timeout) throws IOException;
    }

    /** A {@link Call} without a result. */
    interface Action {
        void execute(S3Client client, AwsRequestOverrideConfiguration timeout) throws IOException;
    }

    private static final String ABSENT_UPLOAD_ID = "probe";

    private interface StoreProbe {
        boolean isStoreAnswering() throws IOException;
    }

    private static final Set<String> UNSUPPORTED_ERROR_CODES =
            Set.of("InvalidRequest", "InvalidArgument", "NotImplemented", "ExcessHeaderValues");

    private static final int READ_PROBE_TIMEOUT_DIVISOR = 5;

    private final S3Config config;
    private final Metrics metrics;
    private final @Nullable TlsTrustManagersProvider trustManagers;
    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("object-store").factory());

    /** Virtual threads share their carriers, so only platform threads can have a priority of their own. */
    private final ExecutorService coldExecutor = Executors.newCachedThreadPool(
            task -> Thread.ofPlatform().name("store-download").daemon().unstarted(() -> {
                ThreadPriorities.applyPriority(Threads.Priority.COLD);
                task.run();
            }));

    private final RangeSigner signer;
    private final RangeClient rangeClient;
    private final LongAdder requestCount;
    private final LongAdder errorCount;
    private final LongAdder throttledCount;
    private final LongAdder timeoutCount;
    private final LongAdder sdkRangeCount;
    private final LongAdder replacedConnectionCount;
    private final LongAdder inFlightCount = new LongAdder();

    private final TransferTimeouts uploadTimeouts;
    private final TransferTimeouts downloadTimeouts;

    /** A client's socket timeout limits the wait for a response, so transfers with an extended timeout have a client without one. */
    private final Map<Duration, S3Client> clientsBySocketTimeout = new HashMap<>();

    S3CallExecutor(S3Config config, Metrics metrics) {
        this.config = config;
        this.metrics = metrics;
        this.uploadTimeouts = new TransferTimeouts(config);
        this.downloadTimeouts = new TransferTimeouts(config);
        this.trustManagers = S3Clients.loadTrustManagers(config.store().caFile());
        this.signer = new RangeSigner(S3Clients.createAuthScheme(config), config.credentialsProvider());
        this.rangeClient = new RangeClient(signer, trustManagers, executor, config.getMaxRangeConnections());
        requestCount = metrics.createCounter("store_requests_total", "Object store calls.");
        errorCount = metrics.createCounter("store_errors_total", "Failed object store calls.");
        throttledCount = metrics.createCounter("store_throttled_total", "Object store calls that were throttled.");
        timeoutCount = metrics.createCounter("store_timeouts_total", "Object store calls that timed out.");
        sdkRangeCount = metrics.createCounter(
                "store_sdk_range_requests_total",
                "Ranged GETs that the SDK sent, at several times the CPU time: the first ones, failed ones, and all through an HTTP proxy.");
        replacedConnectionCount = metrics.createCounter(
                "store_replaced_connections_total",
                "Connections to the object store that were closed after a slow PUT.");
        metrics.registerGauge("store_requests_in_flight", "Object store calls in flight.", inFlightCount::doubleValue);
        // The metric exists before the first call.
        getCallDurations("PutObject");
    }

    private Histogram getCallDurations(String operation) {
        return metrics.createHistogram(
                "store_call_seconds",
                Metrics.formatLabel("operation", operation),
                "Duration of object store calls, failed ones included.");
    }

    /** The future completes only after {@code call} has returned, so {@code call} no longer touches its buffers. */
    <T> CompletableFuture<T> submitCall(String operation, String key, Duration timeout, Call<T> call) {
        return submitTask(executor, operation, key, () -> executeCall(timeout, call));
    }

    /**
     * As {@link #submitCall}, for a call that receives {@code bodyBytes}, with a timeout of {@link TransferTimeouts}.
     *
     * @param hasProgress whether the response has begun
     */
    <T> CompletableFuture<T> submitDownload(String key, int bodyBytes, BooleanSupplier hasProgress, Call<T> call) {
        return submitTask(
                executor,
                "GetObject",
                key,
                () -> executeTransfer(downloadTimeouts, bodyBytes, hasProgress::getAsBoolean, call));
    }

    /**
     * Downloads a range on threads that yield the CPU to live traffic: by the {@link RangeClient}, or if that declines, by {@code
     * sdkAction}. The callers bound the number of such calls.
     */
    CompletableFuture<Void> submitRange(RangeDownload download, Action sdkAction) {
        int bodyBytes = download.getTarget().limit();
        Duration timeout = downloadTimeouts.getTimeout(bodyBytes);
        long startNanos = System.nanoTime();
        CompletableFuture<Void> result = new CompletableFuture<>();
        inFlightCount.increment();
        rangeClient.downloadRange(download, timeout).whenComplete((isDownloaded, failure) -> {
            inFlightCount.decrement();
            if (failure == null && !isDownloaded) {
                Futures.forwardOutcome(submitSdkRange(download, sdkAction), result);
                return;
            }
            Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
            requestCount.increment();
            getCallDurations("GetObject").recordDuration(duration.toNanos());
            if (failure == null) {
                downloadTimeouts.recordSuccess(bodyBytes, duration);
                result.complete(null);
                return;
            }
            if (classifyFailure(failure) == Reason.TIMED_OUT) {
                downloadTimeouts.recordTimeout(bodyBytes, timeout, download.hasResponse());
            }
            result.completeExceptionally(recordFailure("GetObject", download.getKey(), failure));
        });
        return result;
    }

    private CompletableFuture<Void> submitSdkRange(RangeDownload download, Action action) {
        sdkRangeCount.increment();
        Call<Boolean> call = (client, timeout) -> {
            action.execute(client, timeout);
            signer.adoptLastRequest(download.getKey());
            return true;
        };
        int bodyBytes = download.getTarget().limit();
        return submitTask(
                        coldExecutor,
                        "GetObject",
                        download.getKey(),
                        () -> executeTransfer(downloadTimeouts, bodyBytes, download::hasResponse, call))
                .thenAccept(_ -> {});
    }

    /** As {@link #submitCall}, for a call that sends {@code bodyBytes}, with a timeout of {@link TransferTimeouts}. */
    <T> CompletableFuture<T> submitUpload(String operation, String key, int bodyBytes, Call<T> call) {
        return submitTask(
                executor,
                operation,
                key,
                () -> executeTransfer(uploadTimeouts, bodyBytes, () -> isStoreAnswering(key), call));
    }

    private <T> T executeTransfer(TransferTimeouts timeouts, int bodyBytes, StoreProbe probe, Call<T> call)
            throws IOException {
        Duration timeout = timeouts.getTimeout(bodyBytes);
        boolean isExtended = timeout.compareTo(config.computeTimeout(bodyBytes)) > 0;
        long startNanos = System.nanoTime();
        try {
            T result = executeCall(isExtended ? Duration.ZERO : config.getSocketTimeout(), timeout, call);
            timeouts.recordSuccess(bodyBytes, Duration.ofNanos(System.nanoTime() - startNanos));
            return result;
        } catch (IOException | SdkException failure) {
            if (classifyFailure(failure) == Reason.TIMED_OUT) {
                timeouts.recordTimeout(bodyBytes, timeout, probe.isStoreAnswering());
            }
            throw failure;
        }
    }

    /** Distinguishes a slow store from an unreachable one, after whose return a long timeout would delay the next attempt. */
    private boolean isStoreAnswering(String key) throws IOException {
        String bucket = config.store().bucket();
        // The read ends an outage's probe early. The write has no body or effect, but queues behind the other uploads.
        return isAnswered(
                        config.baseTimeout().dividedBy(READ_PROBE_TIMEOUT_DIVISOR),
                        (client, timeout) -> client.headObject(
                                request -> request.bucket(bucket).key(key).overrideConfiguration(timeout)))
                && isAnswered(
                        config.baseTimeout(),
                        (client, timeout) -> client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .uploadId(ABSENT_UPLOAD_ID)
                                        .partNumber(1)
                                        .overrideConfiguration(timeout),
                                RequestBody.empty()));
    }

    /**
     * Closes the connection of the call that has just returned, so that a later one opens another, perhaps to another address. The SDK
     * offers no access to it, but its pool hands out the last released connection first, unless a concurrent call takes that.
     */
    void closeLastConnection(String key) {
        String bucket = config.store().bucket();
        replacedConnectionCount.increment();
        try {
            var _ = executor.submit(() -> isAnswered(
                    config.baseTimeout(),
                    (client, timeout) -> client.headObject(request -> request.bucket(bucket)
                            .key(key)
                            .overrideConfiguration(timeout.toBuilder()
                                    .putHeader("Connection", "close")
                                    .build()))));
        } catch (RejectedExecutionException _) {
            // The client is closed, and so are its connections.
        }
    }

    private boolean isAnswered(Duration timeout, Call<?> probe) throws IOException {
        requestCount.increment();
        try {
            executeCall(timeout, probe);
            return true;
        } catch (SdkException failure) {
            return failure instanceof S3Exception response && response.statusCode() < 500;
        }
    }

    private <T> CompletableFuture<T> submitTask(
            ExecutorService threads, String operation, String key, Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        requestCount.increment();
        Histogram duration = getCallDurations(operation);
        long startNanos = System.nanoTime();
        try {
            threads.execute(() -> {
                try {
                    result.complete(measureCall(task, duration, startNanos));
                } catch (Throwable failure) {
                    result.completeExceptionally(recordFailure(operation, key, failure));
                }
            });
        } catch (RejectedExecutionException closed) {
            result.completeExceptionally(recordFailure(operation, key, closed));
        }
        return result;
    }

    private static <T> T measureCall(Callable<T> task, Histogram duration, long startNanos) throws Exception {
        try {
            return task.call();
        } finally {
            duration.recordDuration(System.nanoTime() - startNanos);
        }
    }

    CompletableFuture<Void> submitAction(String operation, String key, Duration timeout, Action action) {
        return submitCall(operation, key, timeout, (client, callTimeout) -> {
                    action.execute(client, callTimeout);
                    return true;
                })
                .thenAccept(_ -> {});
    }

    ObjectStoreException recordFailure(String operation, String key, Throwable failure) {
        Reason reason = classifyFailure(failure);
        String message = "%s failed (bucket=%s, key=%s, reason=%s): %s"
                .formatted(operation, config.store().bucket(), key, reason, describeFailure(failure));
        errorCount.add(reason == Reason.NOT_SENT ? 0 : 1);
        if (reason == Reason.THROTTLED) {
            throttledCount.increment();
        } else if (reason == Reason.TIMED_OUT) {
            timeoutCount.increment();
        }

        return new ObjectStoreException(reason, message, failure);
    }

    /** Interrupts the calls in flight, closes their sockets, and waits until their futures are complete. */
    @Override
    public void close() {
        executor.shutdownNow();
        coldExecutor.shutdownNow();
        rangeClient.close();
        // An interrupt does not end a platform thread's read of a socket.
        closeClient();
        executor.close();
        coldExecutor.close();
    }

    private synchronized void closeClient() {
        clientsBySocketTimeout.values().forEach(S3Client::close);
    }

    private <T> T executeCall(Duration timeout, Call<T> call) throws IOException {
        return executeCall(config.getSocketTimeout(), timeout, call);
    }

    private <T> T executeCall(Duration socketTimeout, Duration timeout, Call<T> call) throws IOException {
        inFlightCount.increment();
        try {
            return call.execute(
                    getClient(socketTimeout),
                    AwsRequestOverrideConfiguration.builder()
                            .apiCallTimeout(timeout)
                            .build());
        } finally {
            inFlightCount.decrement();
        }
    }

    /** The client is built by the first call: loading the SDK takes about a second, which must not delay start-up. */
    private synchronized S3Client getClient(Duration socketTimeout) {
        if (executor.isShutdown()) {
            throw new IllegalStateException("The store client is closed");
        }
        return clientsBySocketTimeout.computeIfAbsent(
                socketTimeout, _ -> S3Clients.createClient(config, signer, trustManagers, socketTimeout));
    }

    static Reason classifyFailure(Throwable failure) {
        if (failure instanceof ObjectStoreException classified) {
            return classified.getReason();
        }
        if (failure instanceof S3Exception response) {
            return switch (response.statusCode()) {
                case 404 -> classifyNotFound(response);
                case 416 -> Reason.OBJECT_TOO_SHORT;
                case 401, 403 ->
                    getErrorCode(response).equals("RequestTimeTooSkewed") ? Reason.CLOCK_SKEWED : Reason.ACCESS_DENIED;
                case 400 ->
                    UNSUPPORTED_ERROR_CODES.contains(getErrorCode(response))
                            ? Reason.UNSUPPORTED
                            : classifyOther(response);
                case 501 -> Reason.UNSUPPORTED;
                case 429, 503 -> Reason.THROTTLED;
                default -> classifyOther(response);
            };
        }
        if (failure instanceof ApiCallTimeoutException || failure instanceof InterruptedIOException) {
            return Reason.TIMED_OUT;
        }
        return failure.getCause() == null ? Reason.UNAVAILABLE : classifyFailure(failure.getCause());
    }

    private static Reason classifyOther(S3Exception response) {
        return response.isThrottlingException() ? Reason.THROTTLED : Reason.UNAVAILABLE;
    }

    /** A 404 without S3's code for a missing key or upload may come from a proxy, and proves no absence. */
    private static Reason classifyNotFound(S3Exception response) {
        return switch (getErrorCode(response)) {
            case "NoSuchKey", "NoSuchUpload" -> Reason.NOT_FOUND;
            case "NoSuchBucket" -> Reason.BUCKET_NOT_FOUND;
            default -> Reason.UNAVAILABLE;
        };
    }

    static String getErrorCode(S3Exception response) {
        return response.awsErrorDetails() == null
                ? ""
                : Objects.requireNonNullElse(response.awsErrorDetails().errorCode(), "");
    }

    private static String describeFailure(Throwable failure) {
        if (failure instanceof SdkClientException && failure.getCause() instanceof SSLHandshakeException handshake) {
            return "The TLS handshake failed; store.ca.file names a private certificate authority: "
                    + handshake.getMessage();
        }
        if (failure instanceof S3Exception response && response.awsErrorDetails() != null) {
            return "HTTP %d %s: %s"
                    .formatted(
                            response.statusCode(),
                            response.awsErrorDetails().errorCode(),
                            response.awsErrorDetails().errorMessage());
        }
        return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }
}
