package io.tierlog.localstore;

import static io.tierlog.localstore.proxy.FaultRule.injectFault;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Futures;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.objectstore.UploadPacer;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The PUTs that follow the first one, which the client sends without the SDK. */
class S3UploadTest {
    private static final String BUCKET = "bucket";
    private static final String KEY = "a/object";

    private final byte[] content = new byte[3_000_000];
    private final Metrics metrics = new Metrics();
    private EmbeddedStore server;
    private FaultProxy proxy;
    private S3ObjectStore store;

    @BeforeEach
    void sendTheFirstPut(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(content);
        server = EmbeddedStore.start(directory, BUCKET, 0);
        proxy = FaultProxy.start(0, List.of(server.getEndpoint()));
        S3Config config = S3Config.createForEndpoint(proxy.getEndpoint(), BUCKET, "test", "test");
        store = new S3ObjectStore(config.withBaseTimeout(Duration.ofSeconds(8)), metrics);
        store.putObject("first", ByteBuffer.allocate(0)).join();
    }

    @AfterEach
    void stopServers() throws IOException {
        store.close();
        proxy.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 32 << 10, 256 << 10, (256 << 10) + 1, 2_999_000})
    void writesAnAbsentKeyOnce(int sizeBytes) {
        ByteBuffer body = ByteBuffer.allocateDirect(content.length)
                .put(content)
                .position(7)
                .limit(7 + sizeBytes);

        assertThat(store.putObjectIfAbsent(KEY, body).join()).isTrue();
        assertThat(countSdkUploads()).isEqualTo(1);
        assertThat(store.putObjectIfAbsent(KEY, ByteBuffer.wrap(content)).join())
                .isFalse();

        assertThat(ByteBuffer.wrap(store.getObject(KEY).join())).isEqualTo(body);
        assertThat(metrics.getValue("store_uploaded_bytes_total")).isEqualTo(sizeBytes);
        assertThat(metrics.getValue("store_requests_in_flight")).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "THROTTLE, THROTTLED, 0",
        "SERVER_ERROR, UNAVAILABLE, 0",
        "ERROR_AFTER_SUCCESS_STATUS, UNAVAILABLE, 0",
        "STALL, TIMED_OUT, 0",
        "ACCESS_DENIED, ACCESS_DENIED, 1",
        "CONFLICT, UNAVAILABLE, 1",
        "RESET, UNAVAILABLE, 1"
    })
    void classifiesAFailureAndRecovers(Fault fault, Reason expectedReason, int expectedRepetitionCount) {
        proxy.setRules(injectFault(fault));
        assertThat(awaitReason(store.putObjectIfAbsent(KEY, ByteBuffer.allocate(1000))))
                .isEqualTo(expectedReason);

        proxy.setRules();
        assertThat(store.putObjectIfAbsent("other", ByteBuffer.wrap(content)).join())
                .isTrue();
        assertThat(metrics.getValue("store_errors_total")).isEqualTo(1);
        assertThat(countSdkUploads()).isEqualTo(1 + expectedRepetitionCount);
    }

    @Test
    void repeatsAPutWhoseConnectionIsClosedBeforeTheResponse() {
        proxy.setRules(injectFault(Fault.RESET).withMaxCount(1));

        store.putObject(KEY, ByteBuffer.wrap(content)).join();

        assertThat(proxy.getStatistics().getFaultCount(Fault.RESET)).isEqualTo(1);
        assertThat(store.getObject(KEY).join()).isEqualTo(content);
    }

    @Test
    void sendsAPacedBodyAndWritesNothingOfAnAbandonedOne() {
        AtomicInteger callCount = new AtomicInteger();
        assertThat(awaitReason(store.putObject(
                        KEY,
                        ByteBuffer.wrap(content),
                        _ -> callCount.incrementAndGet() > 20 ? UploadPacer.ABANDON : 0)))
                .isEqualTo(Reason.NOT_SENT);
        assertThat(store.findObjectSize(KEY).join()).isEmpty();

        AtomicInteger reservedBytes = new AtomicInteger();
        store.putObject(KEY, ByteBuffer.wrap(content), sizeBytes -> {
                    boolean waits = callCount.incrementAndGet() % 5 < 2;
                    reservedBytes.addAndGet(waits ? 0 : sizeBytes);
                    return waits ? 1_000 : 0;
                })
                .join();

        assertThat(store.getObject(KEY).join()).isEqualTo(content);
        assertThat(reservedBytes).hasValue(content.length);
        assertThat(countSdkUploads()).isEqualTo(1);
    }

    @Test
    void endsAWaitingPutWhenItIsClosed() throws InterruptedException {
        proxy.setRules(FaultRule.addLatency(Duration.ofHours(1)));
        CompletableFuture<Void> upload = store.putObject(KEY, ByteBuffer.allocate(64 << 20));
        while (proxy.getStatistics().getFaultCount(Fault.LATENCY) == 0 && !upload.isDone()) {
            Thread.sleep(10);
        }

        store.close();

        assertThat(upload).isCompletedExceptionally();
    }

    private double countSdkUploads() {
        return metrics.getValue("store_sdk_upload_requests_total");
    }

    private static Reason awaitReason(CompletableFuture<?> call) {
        return call.handle((_, error) -> ((ObjectStoreException) Futures.unwrapCause(error)).getReason())
                .join();
    }
}
