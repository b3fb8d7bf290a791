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
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ranged GETs that follow the first one, which the client sends without the SDK. */
class S3RangeTest {
    private static final String BUCKET = "bucket";
    private static final String KEY = "a/segment";
    private static final int MAX_CONNECTIONS = 64;

    private final byte[] content = new byte[600_000];
    private final Metrics metrics = new Metrics();
    private EmbeddedStore server;
    private FaultProxy proxy;
    private S3ObjectStore store;

    @BeforeEach
    void sendTheFirstRange(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(content);
        server = EmbeddedStore.start(directory, BUCKET, 0);
        proxy = FaultProxy.start(0, List.of(server.getEndpoint()));
        S3Config config = S3Config.createForEndpoint(proxy.getEndpoint(), BUCKET, "test", "test");
        store = new S3ObjectStore(
                new S3Config(config.store(), config.credentialsProvider(), Duration.ofSeconds(8), MAX_CONNECTIONS),
                metrics);
        store.putObject(KEY, ByteBuffer.wrap(content)).join();
        checkRange(0, 10);
    }

    @AfterEach
    void stopServers() throws IOException {
        store.close();
        proxy.close();
        server.close();
    }

    @Test
    void readsAndCountsRangesOfEverySize() {
        checkRange(0, content.length);
        checkRange(content.length - 1, 1);
        checkRange(7, 300_000);

        assertThat(countSdkRanges()).isEqualTo(1);
        assertThat(metrics.getValue("store_requests_total")).isEqualTo(5);
        assertThat(metrics.getValue("store_requests_in_flight")).isZero();
        assertThat(metrics.getValue("store_downloaded_bytes_total")).isEqualTo(content.length + 300_011);
    }

    @ParameterizedTest
    @CsvSource({
        "THROTTLE, THROTTLED, 0",
        "SERVER_ERROR, UNAVAILABLE, 0",
        "TRUNCATE_RESPONSE, UNAVAILABLE, 0",
        "STALL, TIMED_OUT, 0",
        "ACCESS_DENIED, ACCESS_DENIED, 1",
        "RESET, UNAVAILABLE, 1"
    })
    void classifiesAFailureAndRecovers(Fault fault, Reason expectedReason, int expectedRepetitionCount) {
        checkRange(0, 10);
        proxy.setRules(injectFault(fault));

        assertThat(awaitReason(store.getRange(KEY, 0, ByteBuffer.allocate(100_000))))
                .isEqualTo(expectedReason);

        proxy.setRules();
        checkRange(5, 100_000);
        assertThat(metrics.getValue("store_errors_total")).isEqualTo(1);
        assertThat(countSdkRanges()).isEqualTo(1 + expectedRepetitionCount);
    }

    @Test
    void distinguishesAMissingObjectFromAShortOne() {
        assertThat(awaitReason(store.getRange("a/missing", 0, ByteBuffer.allocate(1))))
                .isEqualTo(Reason.NOT_FOUND);
        assertThat(awaitReason(store.getRange(KEY, content.length - 1, ByteBuffer.allocate(2))))
                .isEqualTo(Reason.OBJECT_TOO_SHORT);
        assertThat(awaitReason(store.getRange(KEY, content.length, ByteBuffer.allocate(1))))
                .isEqualTo(Reason.OBJECT_TOO_SHORT);
    }

    @Test
    void repeatsARequestWhoseConnectionIsClosedBeforeTheResponse() {
        checkRange(0, 10);
        proxy.setRules(injectFault(Fault.RESET).withMaxCount(1));

        checkRange(3, 1000);

        assertThat(proxy.getStatistics().getFaultCount(Fault.RESET)).isEqualTo(1);
        assertThat(metrics.getValue("store_errors_total")).isZero();
    }

    @Test
    void servesMoreConcurrentRangesThanItHasConnections() {
        proxy.setRules(FaultRule.addLatency(Duration.ofMillis(100)));
        List<ByteBuffer> ranges = Stream.generate(() -> ByteBuffer.allocate(1000))
                .limit(MAX_CONNECTIONS)
                .toList();

        IntStream.range(0, ranges.size())
                .mapToObj(index -> store.getRange(KEY, index, ranges.get(index)))
                .toList()
                .forEach(CompletableFuture::join);

        for (int index = 0; index < ranges.size(); index++) {
            assertThat(ranges.get(index)).isEqualTo(ByteBuffer.wrap(content, index, 1000));
        }
    }

    @Test
    void endsAWaitingRangeWhenItIsClosed() throws InterruptedException {
        proxy.setRules(FaultRule.addLatency(Duration.ofHours(1)));
        CompletableFuture<Void> download = store.getRange(KEY, 0, ByteBuffer.allocate(1000));
        while (proxy.getStatistics().getFaultCount(Fault.LATENCY) == 0 && !download.isDone()) {
            Thread.sleep(10);
        }

        store.close();

        assertThat(download).isCompletedExceptionally();
        assertThat(store.getRange(KEY, 0, ByteBuffer.allocate(1000))).isCompletedExceptionally();
    }

    private void checkRange(int position, int length) {
        ByteBuffer destination = ByteBuffer.allocateDirect(length);
        store.getRange(KEY, position, destination).join();
        assertThat(destination).isEqualTo(ByteBuffer.wrap(content, position, length));
    }

    private double countSdkRanges() {
        return metrics.getValue("store_sdk_range_requests_total");
    }

    private static Reason awaitReason(CompletableFuture<?> call) {
        return call.handle((_, error) -> ((ObjectStoreException) Futures.unwrapCause(error)).getReason())
                .join();
    }
}
