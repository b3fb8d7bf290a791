package io.tierlog.localstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tierlog.common.Metrics;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The S3 client against a server on which one connection becomes slow. */
class S3ConnectionTest {
    private static final int MAX_ROUND_COUNT = 8;

    private volatile int lastPort;
    private volatile int slowPort;
    private volatile long delayNanos;

    @Test
    void replacesTheConnectionOfASlowPut() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleRequest);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        Metrics metrics = new Metrics();
        try (S3ObjectStore store =
                new S3ObjectStore(S3Config.createForEndpoint(endpoint, "bucket", "id", "secret"), metrics)) {
            // Concurrent calls leave several connections in the pool.
            Stream.generate(() -> store.putObject("key", ByteBuffer.allocate(1000)))
                    .limit(8)
                    .toList()
                    .forEach(CompletableFuture::join);
            // On a busy machine, the median is higher, or another PUT has just caused a replacement.
            boolean isReplaced = false;
            for (int round = 0; round < MAX_ROUND_COUNT && !isReplaced; round++) {
                slowPort = 0;
                for (int count = 0; count < 40; count++) {
                    putObject(store);
                }
                delayNanos = Duration.ofMillis(500L * (round + 1)).toNanos();
                int previousPort = lastPort;
                slowPort = previousPort;
                double previousCount = metrics.getValue("store_replaced_connections_total");
                putObject(store);
                isReplaced = lastPort == previousPort
                        && metrics.getValue("store_replaced_connections_total") > previousCount;
            }
            putObject(store);

            assertThat(isReplaced).isTrue();
            // A connection that is kept takes the next request.
            assertThat(lastPort).isNotEqualTo(slowPort);
            assertThat(metrics.getValue("store_errors_total")).isZero();
        } finally {
            server.stop(0);
        }
    }

    private static void putObject(S3ObjectStore store) {
        assertThat(store.putObjectIfAbsent("key", ByteBuffer.allocate(1000)).join())
                .isTrue();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            int port = exchange.getRemoteAddress().getPort();
            lastPort = port;
            LockSupport.parkNanos(port == slowPort ? delayNanos : 0);
            exchange.getResponseHeaders().add("ETag", "tag");
            exchange.sendResponseHeaders(200, -1);
        }
    }
}
