package io.tierlog.objectstore.s3;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Threads;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.objectstore.UploadPacer;
import io.tierlog.runtime.system.ThreadPriorities;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.TlsTrustManagersProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Runs each call with a timeout, and counts it: a transfer on a {@link DirectClient}, and a blocking SDK call on its own thread. */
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

    /** How one kind of transfer is sent, if the SDK sends it, and how its timeout grows. */
    private record Route(
            String operation,
            DirectClient client,
            ExecutorService sdkThreads,
            LongAdder sdkCount,
            TransferTimeouts timeouts,
            StoreProbe probe) {}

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

    private final TemplateSigner signer;
    private final DirectClient downloadClient;
    private final DirectClient uploadClient;
    private final DirectClient pacedUploadClient;
    private final LongAdder requestCount;
    private final LongAdder errorCount;
    private final LongAdder throttledCount;
    private final LongAdder timeoutCount;
    private final LongAdder sdkRangeCount;
    private final LongAdder sdkUploadCount;
    private final LongAdder inFlightCount = new LongAdder();

    private final TransferTimeouts uploadTimeouts;
    private final TransferTimeouts downloadTimeouts;
    private final TransferTimeouts fixedTimeouts;

    /** A client's socket timeout limits the wait for a response, so transfers with an extended timeout have a client without one. */
    private final Map<Duration, S3Client> clientsBySocketTimeout = new HashMap<>();

    S3CallExecutor(S3Config config, Metrics metrics) {
        this.config = config;
        this.metrics = metrics;
        this.uploadTimeouts = new TransferTimeouts(config);
        this.downloadTimeouts = new TransferTimeouts(config);
        this.fixedTimeouts = new TransferTimeouts(config);
        this.trustManagers = S3Clients.loadTrustManagers(config.store().caFile());
        this.signer = new TemplateSigner(S3Clients.createAuthScheme(config), config.credentialsProvider());
        this.downloadClient = new DirectClient(
                "store-download",
                Threads.Priority.COLD,
                signer,
                trustManagers,
                executor,
                config.getMaxDownloadConnections());
        this.uploadClient = new DirectClient(
                "store-put", Threads.Priority.LIVE, signer, trustManagers, executor, config.getMaxUploadConnections());
        this.pacedUploadClient = new DirectClient(
                "store-upload",
                Threads.Priority.BACKGROUND,
                signer,
                trustManagers,
                executor,
                config.getMaxUploadConnections());
        requestCount = metrics.createCounter("store_requests_total", "Object store calls.");
        errorCount = metrics.createCounter("store_errors_total", "Failed object store calls.");
        throttledCount = metrics.createCounter("store_throttled_total", "Object store calls that were throttled.");
        timeoutCount = metrics.createCounter("store_timeouts_total", "Object store calls that timed out.");
        sdkRangeCount = metrics.createCounter(
                "store_sdk_range_requests_total",
                "Ranged GETs that the SDK sent, at several times the CPU time: the first ones, failed ones, and all through an HTTP proxy.");
        sdkUploadCount = metrics.createCounter(
                "store_sdk_upload_requests_total",
                "PUTs that the SDK sent, at several times the CPU time: the first ones, failed ones, and all through an HTTP proxy.");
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
        return submitTask(executor, operation, key, System.nanoTime(), () -> executeCall(timeout, call));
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
                System.nanoTime(),
                () -> executeTransfer(downloadTimeouts, bodyBytes, hasProgress::getAsBoolean, call));
    }

    /**
     * Downloads a range on threads that yield the CPU to live traffic: by the {@link DirectClient}, or if that declines, by {@code
     * sdkAction}. The callers bound the number of such calls.
     */
    CompletableFuture<Void> submitRange(RangeDownload download, Action sdkAction) {
        return submitTransfer(
                new Route(
                        "GetObject",
                        downloadClient,
                        coldExecutor,
                        sdkRangeCount,
                        downloadTimeouts,
                        download::hasResponse),
                download,
                sdkAction);
    }

    /** Sends a body by a {@link DirectClient}, or if that declines, by {@code sdkAction}. With {@code extendsTimeout}, see {@link TransferTimeouts}. */
    CompletableFuture<Void> submitUpload(
            String operation, BodyUpload upload, boolean extendsTimeout, Action sdkAction) {
        return submitTransfer(
                new Route(
                        operation,
                        upload.getPacer().equals(UploadPacer.NONE) ? uploadClient : pacedUploadClient,
                        executor,
                        sdkUploadCount,
                        extendsTimeout ? uploadTimeouts : fixedTimeouts,
                        () -> extendsTimeout && isStoreAnswering(upload.getKey())),
                upload,
                sdkAction);
    }

    /** Starts the threads of the transfers, whose priorities are relative to that of the calling thread. */
    void startThreads() {
        List.of(downloadClient, uploadClient, pacedUploadClient).forEach(DirectClient::startLoops);
    }

    private CompletableFuture<Void> submitTransfer(Route route, DirectRequest request, Action sdkAction) {
        String key = request.getKey();
        int bodyBytes = request.getTransferBytes();
        Duration timeout = route.timeouts().getTimeout(bodyBytes);
        long startNanos = System.nanoTime();
        inFlightCount.increment();
        CompletableFuture<Void> result = new CompletableFuture<>();
        route.client().sendRequest(request, timeout).whenComplete((isComplete, failure) -> {
            inFlightCount.decrement();
            Executor threads = Runnable::run;
            Callable<Boolean> remainder;
            if (failure != null) {
                boolean isTimeout = S3Failures.classifyFailure(failure) == Reason.TIMED_OUT;
                threads = isTimeout ? executor : threads;
                remainder = () -> {
                    if (isTimeout) {
                        route.timeouts()
                                .recordTimeout(bodyBytes, timeout, route.probe().isStoreAnswering());
                    }
                    throw failure instanceof Exception exception ? exception : new IOException(failure);
                };
            } else if (isComplete) {
                remainder = () -> {
                    route.timeouts().recordSuccess(bodyBytes, Duration.ofNanos(System.nanoTime() - startNanos));
                    return true;
                };
            } else {
                route.sdkCount().increment();
                threads = route.sdkThreads();
                remainder = () -> executeTransfer(route.timeouts(), bodyBytes, route.probe(), (client, callTimeout) -> {
                    sdkAction.execute(client, callTimeout);
                    signer.adoptLastRequest(key);
                    return true;
                });
            }
            Futures.forwardOutcome(
                    submitTask(threads, route.operation(), key, startNanos, remainder)
                            .thenAccept(_ -> {}),
                    result);
        });
        return result;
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
            if (S3Failures.classifyFailure(failure) == Reason.TIMED_OUT) {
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
            Executor threads, String operation, String key, long startNanos, Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        requestCount.increment();
        Histogram duration = getCallDurations(operation);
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
        Reason reason = S3Failures.classifyFailure(failure);
        String message = "%s failed (bucket=%s, key=%s, reason=%s): %s"
                .formatted(operation, config.store().bucket(), key, reason, S3Failures.describeFailure(failure));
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
        List.of(downloadClient, uploadClient, pacedUploadClient).forEach(DirectClient::close);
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
}
