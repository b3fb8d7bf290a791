package io.tierlog.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.Endpoint;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.runtime.system.NettyTransport;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class SystemEnvironmentTest extends EnvironmentContract {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int MAGIC = 0x544C4E50;

    @TempDir
    Path directory;

    private final Map<NodeEnvironment, SystemEnvironment> nodes = new HashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopNodes() {
        nodes.values().forEach(SystemEnvironment::close);
    }

    @Test
    void reassemblesStreamThatArrivesByteByByte() throws IOException {
        try (Socket socket = openSocket(startEchoServer(startNode()))) {
            byte[] stream = ByteBuffer.allocate(28)
                    .putInt(MAGIC)
                    .putInt(FeatureLevels.SUPPORTED.encode())
                    .putInt(1)
                    .putInt(8)
                    .putLong(-77)
                    .putInt(0)
                    .array();
            for (byte value : stream) {
                socket.getOutputStream().write(value);
                LockSupport.parkNanos(2_000_000);
            }
            DataInputStream input = new DataInputStream(socket.getInputStream());
            assertThat(FeatureLevels.decode(input.readInt())).isEqualTo(FeatureLevels.SUPPORTED);
            assertThat(input.readNBytes(16)).isEqualTo(Arrays.copyOfRange(stream, 12, 28));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, 1, 1,",
        "0x544C4E50, 1, 1,",
        "0x544C4E50, 0x630064, 1,",
        "0x544C4E50, 0x40004, -1,",
        "0x544C4E50, 0x40004, 1, -1",
        "0x544C4E50, 0x40004, 1, 0x8000001"
    })
    void closesConnectionOnInvalidHandshakeOrLength(int magic, int version, int serviceIndex, Integer length)
            throws IOException {
        try (Socket socket = openSocket(startEchoServer(startNode()))) {
            ByteBuffer stream =
                    ByteBuffer.allocate(16).putInt(magic).putInt(version).putInt(serviceIndex);
            if (length != null) {
                stream.putInt(length);
            }
            socket.getOutputStream().write(stream.array(), 0, stream.position());
            byte[] ownLevels = ByteBuffer.allocate(4)
                    .putInt(FeatureLevels.SUPPORTED.encode())
                    .array();
            assertThat(socket.getInputStream().readAllBytes()).isEqualTo(magic == MAGIC ? ownLevels : new byte[0]);
        }
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0x30004, 4", "0x40004, 4", "0x40005, 5", "0x50006, 5"})
    void negotiatesTheHighestCommonLevelAtBothEnds(int peerLevels, int expectedLevel) throws Exception {
        NodeEnvironment node = startNode();
        EventLoop loop = node.threads().createEventLoop("test");
        Endpoint address = allocateAddress();
        CompletableFuture<Integer> acceptedLevel = new CompletableFuture<>();
        node.network().listen(address, List.of(new Network.Service(loop, connection -> {
            acceptedLevel.complete(connection.getFeatureLevel());
            return new RecordingHandler();
        })));
        try (Socket socket = openSocket(address)) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(12)
                            .putInt(MAGIC)
                            .putInt(peerLevels)
                            .array());
            assertThat(acceptedLevel.get()).isEqualTo(expectedLevel);
        }

        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            loop.execute(() -> node.network()
                    .connect(new Endpoint("127.0.0.1", server.getLocalPort()), 0, loop, new RecordingHandler())
                    .sendEncoded(Unpooled::copyInt));
            try (Socket socket = server.accept()) {
                DataInputStream input = new DataInputStream(socket.getInputStream());
                input.skipNBytes(12);
                socket.getOutputStream()
                        .write(ByteBuffer.allocate(4).putInt(peerLevels).array());
                assertThat(List.of(input.readInt(), input.readInt())).containsExactly(Integer.BYTES, expectedLevel);
            }
        }
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(ints = 0x630064)
    void reportsWhyAHandshakeHasFailed(Integer peerLevels) throws Exception {
        NodeEnvironment node = startNode();
        EventLoop loop = node.threads().createEventLoop("test");
        RecordingHandler client = new RecordingHandler();
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Connection> connection = CompletableFuture.supplyAsync(
                    () -> node.network().connect(new Endpoint("127.0.0.1", server.getLocalPort()), 0, loop, client),
                    loop);
            try (Socket socket = server.accept()) {
                socket.getInputStream().skipNBytes(12);
                if (peerLevels != null) {
                    socket.getOutputStream()
                            .write(ByteBuffer.allocate(4).putInt(peerLevels).array());
                }
            }
            waitUntil(() -> client.closureCount.get() > 0);
            assertThat(connection
                            .thenApplyAsync(Connection::getHandshakeFailure, loop)
                            .get())
                    .isEqualTo(new HandshakeFailure(peerLevels == null ? null : new FeatureLevels(99, 100)));
        }
    }

    @Test
    void connectsByHostName() throws IOException {
        Endpoint address =
                new Endpoint("localhost", startEchoServer(startNode()).port());
        RecordingHandler client = connectAndSend(address, 1, List.of(new byte[] {5}));
        waitUntil(() -> !client.frames.isEmpty() || client.closureCount.get() > 0);
        assertThat(client.frames).containsExactly(new byte[] {5});
    }

    @Test
    void servesSocketsWhileTaskResubmitsItself() throws IOException {
        NodeEnvironment node = startNode();
        EventLoop loop = node.threads().createEventLoop("busy");
        RecordingHandler server = new RecordingHandler();
        Endpoint address = allocateAddress();
        node.network().listen(address, List.of(new Network.Service(loop, _ -> server)));
        loop.execute(new Runnable() {
            @Override
            public void run() {
                loop.execute(this);
            }
        });
        connectAndSend(address, 0, List.of(new byte[] {5}));
        waitUntil(() -> !server.frames.isEmpty());
        assertThat(server.frames).containsExactly(new byte[] {5});
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void usesEpollAndLowersWorkerPriorities() throws Exception {
        assertThat(NettyTransport.IS_EPOLL).isTrue();
        Threads threads = startNode().threads();
        int baseValue = readNiceValue();
        List<Integer> niceValues = new ArrayList<>();
        for (Threads.Priority priority : Threads.Priority.values()) {
            niceValues.add(threads.createWorker("worker", 1, priority)
                    .submit(SystemEnvironmentTest::readNiceValue)
                    .get());
        }
        assertThat(niceValues)
                .containsExactly(
                        baseValue,
                        Math.min(19, baseValue + 5),
                        Math.min(19, baseValue + 6),
                        Math.min(19, baseValue + 9),
                        Math.min(19, baseValue + 12));
    }

    @Override
    NodeEnvironment startNode() {
        SystemEnvironment node = SystemEnvironment.create(fatalErrors::add);
        nodes.put(node.getEnvironment(), node);
        return node.getEnvironment();
    }

    @Override
    void stopNode(NodeEnvironment node) {
        nodes.get(node).close();
    }

    @Override
    Path prepareDirectory(Disk disk) {
        return directory;
    }

    /** Chooses a port below the ephemeral range, which no outgoing connection takes in the meantime. */
    @Override
    Endpoint allocateAddress() {
        Random random = new Random();
        for (int attempt = 1; ; attempt++) {
            try (ServerSocket socket =
                    new ServerSocket(random.nextInt(20_000, 32_768), 1, InetAddress.getLoopbackAddress())) {
                return new Endpoint("127.0.0.1", socket.getLocalPort());
            } catch (IOException e) {
                if (attempt == 100) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time after timeout=%s; fatalErrors=%s", TIMEOUT, fatalErrors)
                    .isNegative();
            LockSupport.parkNanos(1_000_000);
        }
    }

    @Override
    List<Throwable> getFatalErrors() {
        return fatalErrors;
    }

    private static Socket openSocket(Endpoint address) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ")[16]);
    }
}
