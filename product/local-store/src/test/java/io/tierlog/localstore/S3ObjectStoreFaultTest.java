package io.tierlog.localstore;

import static io.tierlog.localstore.proxy.FaultRule.injectFault;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.Metrics;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultControl;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.ProxyStatistics.Traffic;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.objectstore.UploadPacer;
import io.tierlog.objectstore.s3.S3Clients;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** The S3 client, behind the fault proxy, on the embedded store. */
class S3ObjectStoreFaultTest {
    private static final String BUCKET = "bucket";
    private static final String KEY = "a/segment";

    @TempDir
    Path directory;

    private final byte[] content = new byte[600_000];
    private final Metrics metrics = new Metrics();
    private EmbeddedStore server;
    private FaultProxy proxy;
    private S3ObjectStore store;

    @BeforeEach
    void startServers() throws IOException {
        new Random(1).nextBytes(content);
        server = EmbeddedStore.start(directory, BUCKET, 0);
        proxy = FaultProxy.start(0, List.of(server.getEndpoint()));
        store = new S3ObjectStore(createConfig(proxy.getEndpoint(), BUCKET), metrics);
    }

    @AfterEach
    void stopServers() throws IOException {
        store.close();
        proxy.close();
        server.close();
    }

    @Test
    void storesOnePlainFilePerObjectAndCountsTraffic() {
        putContent().join();
        store.getRange(KEY, 10, ByteBuffer.allocateDirect(1000)).join();

        assertThat(directory.resolve(BUCKET).resolve(KEY)).hasBinaryContent(content);
        assertThat(proxy.getStatistics().trafficByPath())
                .containsExactly(Map.entry("/bucket/" + KEY, new Traffic(2, 1, 1, content.length, 1000)));
        assertThat(metrics.getValue("store_requests_total")).isEqualTo(2);
        assertThat(metrics.getValue("store_uploaded_bytes_total")).isEqualTo(content.length);
        assertThat(metrics.getValue("store_downloaded_bytes_total")).isEqualTo(1000);
        assertThat(metrics.getValue("store_errors_total")).isZero();
    }

    @Test
    void sendsAPacedBodyAndWritesNothingOfAnAbandonedOne() {
        AtomicInteger callCount = new AtomicInteger();
        assertThat(store.putObject(
                                KEY,
                                ByteBuffer.wrap(content),
                                _ -> callCount.incrementAndGet() > 5 ? UploadPacer.ABANDON : 0)
                        .handle((_, error) -> ObjectStoreException.hasReason(error.getCause(), Reason.NOT_SENT))
                        .join())
                .isTrue();
        assertThat(store.listObjects("", null).join().objects()).isEmpty();

        AtomicInteger reservedBytes = new AtomicInteger();
        store.putObject(KEY, ByteBuffer.wrap(content), sizeBytes -> {
                    boolean waits = callCount.incrementAndGet() % 2 == 0;
                    reservedBytes.addAndGet(waits ? 0 : sizeBytes);
                    return waits ? 1_000 : 0;
                })
                .join();
        assertThat(directory.resolve(BUCKET).resolve(KEY)).hasBinaryContent(content);
        assertThat(reservedBytes).hasValue(content.length);
        assertThat(metrics.getValue("store_errors_total")).isZero();
    }

    @Test
    void keepsTheTimeoutWhileOnlyWritesHang() {
        var config = createConfig(proxy.getEndpoint(), BUCKET).withBaseTimeout(Duration.ofSeconds(1));
        proxy.setRules(FaultRule.addLatency(Duration.ofHours(1)).withMethod("PUT"));
        try (S3ObjectStore hangingStore = new S3ObjectStore(config, new Metrics())) {
            for (int attempt = 0; attempt < 5; attempt++) {
                assertThat(hangingStore.putObject(KEY, ByteBuffer.allocate(10)))
                        .failsWithin(Duration.ofSeconds(20))
                        .withThrowableOfType(ExecutionException.class);
            }
        }
    }

    @Test
    void refusesBodyWithWrongChecksum() {
        try (S3Client client = S3Clients.createClient(createConfig(server.getEndpoint(), BUCKET))) {
            assertThatThrownBy(() -> client.putObject(
                            request -> request.bucket(BUCKET).key(KEY).checksumCRC32C("AAAAAA=="),
                            RequestBody.fromBytes(content)))
                    .hasMessageContaining("400");
        }
        assertThat(directory.resolve(BUCKET).resolve(KEY)).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({
        "THROTTLE, THROTTLED",
        "SERVER_ERROR, UNAVAILABLE",
        "ACCESS_DENIED, ACCESS_DENIED",
        "CONFLICT, UNAVAILABLE",
        "RESET, UNAVAILABLE"
    })
    void classifiesFailureAndRecovers(Fault fault, Reason expectedReason) {
        proxy.setRules(injectFault(fault));
        assertFailure(store.putObjectIfAbsent(KEY, ByteBuffer.wrap(content)), expectedReason);

        assertThat(metrics.getValue("store_errors_total")).isEqualTo(1);

        proxy.setRules();
        assertThat(store.putObjectIfAbsent(KEY, ByteBuffer.wrap(content)).join())
                .isTrue();
    }

    @Test
    void timesOutOnStalledRequestAndSlowBody() {
        putContent().join();
        try (var shortTimeoutStore = new S3ObjectStore(
                createConfig(proxy.getEndpoint(), BUCKET).withBaseTimeout(Duration.ofMillis(300)), metrics)) {
            proxy.setRules(injectFault(Fault.STALL));
            assertFailure(shortTimeoutStore.putObject(KEY, ByteBuffer.allocate(10)), Reason.TIMED_OUT);
            proxy.setRules(FaultRule.limitDownloads(20_000));
            assertFailure(shortTimeoutStore.getRange(KEY, 0, ByteBuffer.allocate(100_000)), Reason.TIMED_OUT);
        }
    }

    @Test
    void completesARepeatedDownloadFromASlowStore() {
        putContent().join();
        try (var shortTimeoutStore = new S3ObjectStore(
                createConfig(proxy.getEndpoint(), BUCKET).withBaseTimeout(Duration.ofMillis(300)), metrics)) {
            proxy.setRules(FaultRule.limitDownloads(40_000));

            boolean isDownloaded = IntStream.range(0, 4)
                    .anyMatch(_ -> shortTimeoutStore
                            .getRange(KEY, 0, ByteBuffer.allocate(100_000))
                            .handle((_, error) -> error == null)
                            .join());

            assertThat(isDownloaded).as("one of four attempts succeeds").isTrue();
        }
    }

    @Test
    void reportsTheLostResponseOfAMultipartCreation() {
        proxy.setRules(injectFault(Fault.LOSE_RESPONSE).withMethod("POST").withMaxCount(1));

        assertThat(store.createMultipartUpload(KEY)).failsWithin(Duration.ofSeconds(30));

        assertThat(store.listMultipartUploads(KEY).join()).hasSize(1);
    }

    @Test
    void deliversHeldPutAfterItsCallerTimedOut() throws Exception {
        FaultControl control = new FaultProxyClient(proxy.getEndpoint());
        control.setRules(injectFault(Fault.HOLD).withMethod("PUT"));
        CompletableFuture<Void> put = putContent();
        while (control.getStatistics().heldRequestCount() == 0 && !put.isDone()) {
            Thread.sleep(10);
        }
        store.close();
        assertThat(put).isCompletedExceptionally();
        assertThat(directory.resolve(BUCKET).resolve(KEY)).doesNotExist();

        assertThat(control.deliverHeldRequests()).containsExactly(200);
        assertThat(directory.resolve(BUCKET).resolve(KEY)).hasBinaryContent(content);
    }

    @Test
    void endsAWaitingDownloadWhenItIsClosed() throws InterruptedException {
        putContent().join();
        proxy.setRules(FaultRule.addLatency(Duration.ofHours(1)));
        CompletableFuture<Void> download = store.getRange(KEY, 0, ByteBuffer.allocate(1000));
        while (proxy.getStatistics().getFaultCount(Fault.LATENCY) == 0 && !download.isDone()) {
            Thread.sleep(10);
        }

        store.close();

        assertThat(download).isCompletedExceptionally();
        assertThat(metrics.getValue("store_timeouts_total")).isZero();
    }

    @Test
    void completesMultipartUploadDespiteErrorBodyAndLostResponse() {
        MultipartUpload upload = store.createMultipartUpload(KEY).join();
        List<UploadedPart> parts =
                List.of(store.uploadPart(upload, 1, ByteBuffer.wrap(content)).join());

        proxy.setRules(injectFault(Fault.ERROR_AFTER_SUCCESS_STATUS));
        assertFailure(store.completeMultipartUpload(upload, parts), Reason.UNAVAILABLE);
        proxy.setRules(injectFault(Fault.LOSE_RESPONSE));
        assertFailure(store.completeMultipartUpload(upload, parts), Reason.UNAVAILABLE);
        assertThat(directory.resolve(BUCKET).resolve(KEY)).hasBinaryContent(content);
        proxy.setRules();
        store.completeMultipartUpload(upload, parts).join();
    }

    @Test
    void doesNotTakeErrorBodyForEmptyListingOrSuccessfulDeletion() {
        proxy.setRules(injectFault(Fault.ERROR_AFTER_SUCCESS_STATUS));
        assertFailure(store.listObjects("", null), Reason.UNAVAILABLE);
        assertFailure(store.deleteObjects(List.of(KEY)), Reason.UNAVAILABLE);
    }

    @Test
    void failsOnTruncatedResponseAndPassesCorruptedOneOn() {
        putContent().join();
        proxy.setRules(injectFault(Fault.TRUNCATE_RESPONSE));
        assertFailure(store.getRange(KEY, 0, ByteBuffer.allocate(content.length)), Reason.UNAVAILABLE);
        assertFailure(store.getObject(KEY), Reason.UNAVAILABLE);

        proxy.setRules(injectFault(Fault.CORRUPT_RESPONSE));
        content[content.length / 2] ^= (byte) 0xff;
        assertThat(store.getObject(KEY).join()).isEqualTo(content);
    }

    @Test
    void selectsRequestsByMethodKeyIntervalAndCount() {
        proxy.setRules(injectFault(Fault.SERVER_ERROR)
                .withMethod("PUT")
                .withUriPattern("/a/")
                .withInterval(3)
                .withMaxCount(2));
        List<Integer> failedIndexes = new ArrayList<>();
        for (int index = 1; index <= 10; index++) {
            store.putObject("b/other", ByteBuffer.allocate(1)).join();
            if (putContent().handle((_, failure) -> failure != null).join()) {
                failedIndexes.add(index);
            }
            store.getObject(KEY).join();
        }
        assertThat(failedIndexes).containsExactly(3, 6);
    }

    @Test
    void appliesLatencyAndSharesUploadBandwidth() {
        putContent().join();
        proxy.setRules(FaultRule.addLatency(Duration.ofMillis(200)), FaultRule.limitUploads(4L * content.length));
        long startNanos = System.nanoTime();
        CompletableFuture.allOf(putContent(), store.putObject("b", ByteBuffer.wrap(content)))
                .join();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(650));
    }

    @Test
    void servesHundredsOfConcurrentReadsPastStoppedBackend(@TempDir Path otherDirectory) throws IOException {
        putContent().join();
        URI stoppedEndpoint;
        try (EmbeddedStore stopped = EmbeddedStore.start(otherDirectory, BUCKET, 0)) {
            stoppedEndpoint = stopped.getEndpoint();
        }
        try (FaultProxy balancer = FaultProxy.start(0, List.of(stoppedEndpoint, server.getEndpoint()));
                var reader = new S3ObjectStore(createConfig(balancer.getEndpoint(), BUCKET), metrics)) {
            List<ByteBuffer> ranges =
                    Stream.generate(() -> ByteBuffer.allocate(1000)).limit(300).toList();
            IntStream.range(0, ranges.size())
                    .mapToObj(index -> reader.getRange(KEY, index, ranges.get(index)))
                    .toList()
                    .forEach(CompletableFuture::join);
            for (int index = 0; index < ranges.size(); index++) {
                assertThat(ranges.get(index)).isEqualTo(ByteBuffer.wrap(content, index, 1000));
            }
        }
    }

    @Test
    void doesNotTakeMissingBucketForMissingObject() {
        assertFailure(store.getObject(KEY), Reason.NOT_FOUND);
        try (var misdirectedStore = new S3ObjectStore(createConfig(proxy.getEndpoint(), "other-bucket"), metrics)) {
            assertFailure(misdirectedStore.getObject(KEY), Reason.BUCKET_NOT_FOUND);
            assertFailure(misdirectedStore.getRange(KEY, 0, ByteBuffer.allocate(1)), Reason.BUCKET_NOT_FOUND);
        }
    }

    @Test
    void bucketCheckRepeatsAFailedAbort() {
        proxy.setRules(injectFault(Fault.SERVER_ERROR).withMethod("DELETE").withMaxCount(4));

        assertThat(BucketCheck.findProblems(store, "broker-1")).hasSize(1);

        assertThat(store.listMultipartUploads(BucketCheck.KEY_PREFIX + "broker-1.multipart")
                        .join())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "1000, 2"})
    void bucketCheckReportsOnlyPersistentCorruption(int corruptedCount, int expectedProblemCount) {
        proxy.setRules(injectFault(Fault.CORRUPT_RESPONSE)
                .withMethod("GET")
                .withUriPattern("/node(.multipart)?$")
                .withMaxCount(corruptedCount));

        assertThat(BucketCheck.findProblems(store, "node")).hasSize(expectedProblemCount);
    }

    @Test
    void bucketCheckPassesAndLeavesNoFile() throws IOException {
        assertThat(BucketCheck.findProblems(store, "node")).isEmpty();
        try (Stream<Path> paths = Files.walk(directory)) {
            assertThat(paths.filter(Files::isRegularFile)).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "PUT, ., s3:PutObject",
        "GET, /node$, s3:GetObject",
        "GET, list-type, s3:ListBucket:",
        "GET, uploads, s3:ListBucketMultipartUploads",
        "DELETE, uploadId, s3:AbortMultipartUpload",
        "POST, delete, s3:DeleteObject"
    })
    void bucketCheckNamesMissingPermission(String method, String uriPattern, String permission) {
        proxy.setRules(injectFault(Fault.ACCESS_DENIED).withMethod(method).withUriPattern(uriPattern));
        assertThat(BucketCheck.findProblems(store, "node")).singleElement().satisfies(problem -> {
            assertThat(problem.severity()).isEqualTo(BucketCheck.Severity.ERROR);
            assertThat(problem.message()).contains(permission);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /node$, ranged GET",
        "GET, list-type, ListObjectsV2",
        "POST, uploads, multipart upload",
        "POST, uploadId, multipart upload",
        "POST, delete, DeleteObjects"
    })
    void bucketCheckNamesFailingFeature(String method, String uriPattern, String feature) {
        proxy.setRules(injectFault(Fault.SERVER_ERROR).withMethod(method).withUriPattern(uriPattern));
        assertThat(BucketCheck.findProblems(store, "node"))
                .singleElement()
                .satisfies(problem -> assertThat(problem.message()).contains("feature '" + feature + "'"));
    }

    @Test
    void bucketCheckDistinguishesMissingBucketFromOutage() {
        try (var missing = new S3ObjectStore(createConfig(proxy.getEndpoint(), "missing"), metrics)) {
            assertThat(BucketCheck.findProblems(missing, "node"))
                    .singleElement()
                    .matches(problem -> problem.severity() == BucketCheck.Severity.ERROR);
        }
        proxy.setRules(injectFault(Fault.RESET));
        assertThat(BucketCheck.findProblems(store, "node"))
                .singleElement()
                .matches(problem -> problem.severity() == BucketCheck.Severity.WARNING);
    }

    private CompletableFuture<Void> putContent() {
        return store.putObject(KEY, ByteBuffer.wrap(content));
    }

    private static S3Config createConfig(URI endpoint, String bucket) {
        return S3Config.createForEndpoint(endpoint, bucket, "test", "test");
    }

    private static void assertFailure(CompletableFuture<?> call, Reason expectedReason) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        failure -> assertThat(failure.getReason())
                                .as(failure.getMessage())
                                .isEqualTo(expectedReason));
    }
}
