package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.PortRange;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.runtime.http.HttpServer;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.security.PrivateFiles;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SecuredCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bad input and silent clients on the HTTP port of a node that authenticates. */
class HttpPortTest {
    private static final String METRIC_NAME = "tierlog_ready";
    private static final String BLOCKING_PASSWORD = "blocks the check";

    private final CompletableFuture<Void> checkStarted = new CompletableFuture<>();
    private final CompletableFuture<Void> checkMayEnd = new CompletableFuture<>();
    private PortRange ports;
    private SystemEnvironment system;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        ports = PortRange.reserveRange();
        Path secretFile = directory.resolve("secret");
        PrivateFiles.createFile(secretFile, SecuredCluster.SECRET);
        NodeConfig config = NodeConfig.parse(Map.of(
                "role", "broker",
                "node.id", "1",
                "data.directory", "unused",
                "controllers", "1@127.0.0.1:9242",
                "store.bucket", "unused",
                "cluster.secret.file", secretFile.toString(),
                "http.port", Integer.toString(ports.getBasePort())));
        system = SystemEnvironment.create(NodeSecurity.load(config.security()));
        HttpServer.start(system.getEnvironment(), config, system.getSecurity())
                .setAuthorizer((userName, password, _) -> {
                    if (password.equals(BLOCKING_PASSWORD)) {
                        checkStarted.complete(null);
                        checkMayEnd.join();
                    }
                    return userName.equals("admin") && password.equals(SecuredCluster.PASSWORD);
                });
    }

    @AfterEach
    void stopServer() throws Exception {
        system.close();
        ports.close();
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void servesNoMetricsForAMutatedRequestWithAWrongPassword() throws Exception {
        AtomicLong refusalCount = new AtomicLong();
        FuzzRunner.runSeeds(500, seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] request =
                    createRequest(random.nextBoolean() ? "/metrics" : "/health/../metrics?path=/ready", "wrong");
            String response = sendRequest(Mutations.mutateBytes(request, random));
            assertThat(response).doesNotContain(METRIC_NAME).doesNotStartWith("HTTP/1.1 500");
            refusalCount.addAndGet(response.startsWith("HTTP/1.1 401") ? 1 : 0);
        });
        assertThat(refusalCount).hasPositiveValue();
        assertThat(sendRequest(createRequest("/metrics", SecuredCluster.PASSWORD)))
                .contains(METRIC_NAME);
    }

    @Test
    void answersAProbeWhileSilentClientsExceedTheConnectionLimit() throws Exception {
        List<Socket> silentClients = new ArrayList<>();
        try {
            for (int count = 0; count < 300; count++) {
                silentClients.add(new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort()));
            }
            assertThat(sendRequest(createRequest("/health", ""))).startsWith("HTTP/1.1 200");
        } finally {
            for (Socket socket : silentClients) {
                socket.close();
            }
        }
    }

    @Test
    void answersAProbeWhileAPasswordIsBeingChecked() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort())) {
            socket.getOutputStream().write(createRequest("/metrics", BLOCKING_PASSWORD));
            checkStarted.get();

            assertThat(sendRequest(createRequest("/health", ""))).startsWith("HTTP/1.1 200");
        } finally {
            checkMayEnd.complete(null);
        }
    }

    private static byte[] createRequest(String path, String password) {
        String credentials = Base64.getEncoder().encodeToString(("admin:" + password).getBytes(StandardCharsets.UTF_8));
        return ("GET " + path + " HTTP/1.1\r\nAuthorization: Basic " + credentials + "\r\nContent-Length: 0\r\n\r\n")
                .getBytes(StandardCharsets.UTF_8);
    }

    private String sendRequest(byte[] request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort())) {
            socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
            socket.getOutputStream().write(request);
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (SocketException _) {
            // A close with unread input is a reset.
            return "";
        }
    }
}
