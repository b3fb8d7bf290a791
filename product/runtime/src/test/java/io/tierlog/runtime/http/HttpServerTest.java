package io.tierlog.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpServerTest {
    private final SystemEnvironment system = SystemEnvironment.create(Throwable::printStackTrace);
    private NodeConfig config;
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            config = NodeConfig.parse(Map.of(
                    "role",
                    "broker",
                    "node.id",
                    "1",
                    "data.directory",
                    "unused",
                    "controllers",
                    "1@127.0.0.1:9242",
                    "store.bucket",
                    "unused",
                    "http.port",
                    Integer.toString(probe.getLocalPort())));
        }
        server = HttpServer.start(system.getEnvironment(), config, system.getSecurity());
    }

    @AfterEach
    void stopServer() {
        system.close();
    }

    @Test
    void reportsHealthAndReadinessSeparately() throws IOException {
        assertThat(getPath("/health")).startsWith("HTTP/1.1 200");
        assertThat(getPath("/ready")).startsWith("HTTP/1.1 503").endsWith("not ready: the node is starting\n");
        server.setReadinessCheck(Optional::empty);
        assertThat(getPath("/ready?probe=1")).startsWith("HTTP/1.1 200");
    }

    @Test
    void formatsLabelsInfinityAndCumulativeBuckets() throws IOException {
        Metrics metrics = system.getEnvironment().metrics();
        metrics.createCounter("calls_total{api=\"a\"}", "Calls").add(3_000_000_000L);
        metrics.createCounter("calls_total{api=\"b\"}", "Calls").increment();
        metrics.registerGauge("remaining_seconds", "Time", () -> Double.POSITIVE_INFINITY);
        metrics.createHistogram("call_seconds", "Latency")
                .recordDuration(Duration.ofMillis(2).toNanos());
        metrics.createHistogram("call_seconds", "Latency")
                .recordDuration(Duration.ofSeconds(60).toNanos());
        metrics.createHistogram("stage_seconds", "stage=\"a\"", "Stages").recordDurations(1_000_000, 2);
        metrics.createHistogram("stage_seconds", "stage=\"b\"", "Stages");

        assertThat(getPath("/metrics"))
                .contains(
                        """
                # TYPE tierlog_calls_total counter
                tierlog_calls_total{api="a"} 3000000000
                tierlog_calls_total{api="b"} 1
                """,
                        "tierlog_remaining_seconds +Inf\n",
                        """
                tierlog_stage_seconds_bucket{stage="a",le="+Inf"} 2
                tierlog_stage_seconds_sum{stage="a"} 0.002
                tierlog_stage_seconds_count{stage="a"} 2
                tierlog_stage_seconds_bucket{stage="b",le="1.0E-4"} 0
                """,
                        "tierlog_call_seconds_bucket{le=\"0.0015\"} 0\ntierlog_call_seconds_bucket{le=\"0.002\"} 1\n",
                        """
                tierlog_call_seconds_bucket{le="10"} 1
                tierlog_call_seconds_bucket{le="+Inf"} 2
                tierlog_call_seconds_sum 60.002
                tierlog_call_seconds_count 2
                """);
    }

    @Test
    void refusesOtherRequestsAndKeepsServing() throws IOException {
        server.addRoute("/failing", () -> {
            throw new IllegalStateException("expected by the test");
        });

        assertThat(getPath("/failing")).startsWith("HTTP/1.1 500");
        assertThat(getPath("/%zz<script>")).startsWith("HTTP/1.1 404").doesNotContain("<script>");
        assertThat(getPath("/" + "a".repeat(5000))).startsWith("HTTP/1.1 400");
        assertThat(sendRequest("DELETE /metrics HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 405");
        assertThat(sendRequest("GET /health HTTP/1.1\r\nConnection: close\r\nContent-Length: 1000000000\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
        assertThat(sendRequest("HEAD /health HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n");
    }

    @Test
    void namesTheSettingWhenThePortIsInUse() {
        assertThatThrownBy(() -> HttpServer.start(system.getEnvironment(), config, system.getSecurity()))
                .hasMessageContaining("http.port=" + config.httpPort());
    }

    @Test
    void keepsASlowDownloadWhileSilentClientsExceedTheConnectionLimit() throws IOException {
        String body = "x".repeat(16 << 20);
        server.addRoute(
                "/large", () -> CompletableFuture.completedFuture(HttpContent.createText(HttpResponseStatus.OK, body)));
        List<Socket> silentClients = new ArrayList<>();
        try (Socket download = new Socket(InetAddress.getLoopbackAddress(), config.httpPort())) {
            download.getOutputStream().write("GET /large HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(download.getInputStream().read()).isEqualTo('H');
            for (int count = 0; count < 300; count++) {
                silentClients.add(new Socket(InetAddress.getLoopbackAddress(), config.httpPort()));
            }
            assertThat(getPath("/health")).startsWith("HTTP/1.1 200");

            assertThat(download.getInputStream().readAllBytes().length).isGreaterThan(body.length());
        } finally {
            for (Socket socket : silentClients) {
                socket.close();
            }
        }
    }

    private String getPath(String path) throws IOException {
        return sendRequest("GET " + path + " HTTP/1.1\r\n\r\n");
    }

    private String sendRequest(String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), config.httpPort())) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
