package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.SecuredCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLSocket;

/** The timeouts after which broker 1 closes a silent connection. */
record TimeLimits(SecuredCluster cluster) {
    /** Far below the idle timeout, which would also close a connection. */
    private static final Duration MAX_EXCESS = Duration.ofSeconds(30);

    void verifyLimits() throws Exception {
        List<Integer> ports = cluster.cluster().getLayout().listPorts(NodeName.nameBroker(1));
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var result : executor.invokeAll(List.of(
                    createProbe("TLS handshake", ports.get(0), false, Duration.ofSeconds(20)),
                    createProbe("login", ports.get(0), true, Duration.ofSeconds(20)),
                    createProbe("node handshake", ports.get(1), false, Duration.ofSeconds(10)),
                    createProbe("HTTP request", ports.get(2), true, Duration.ofSeconds(30))))) {
                result.get();
            }
        }
    }

    private Callable<Duration> createProbe(String name, int port, boolean startsTls, Duration timeout) {
        return () -> assertThat(measureLifetime(port, startsTls, timeout.plus(MAX_EXCESS)))
                .as(name)
                .isGreaterThanOrEqualTo(timeout)
                .actual();
    }

    private Duration measureLifetime(int port, boolean startsTls, Duration readTimeout) throws IOException {
        long startNanos = System.nanoTime();
        try (Socket socket = startsTls
                ? cluster.createTlsContext().getSocketFactory().createSocket(ClusterLayout.HOST, port)
                : new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout((int) readTimeout.toMillis());
            if (socket instanceof SSLSocket tlsSocket) {
                tlsSocket.startHandshake();
            }
            socket.getInputStream().readAllBytes();
        } catch (SocketException _) {
            // A reset also ends the connection.
        }
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
