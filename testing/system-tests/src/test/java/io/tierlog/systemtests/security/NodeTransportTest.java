package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.systemtests.harness.Conditions;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The authentication and encryption of the transport under the replication, controller and Raft ports. */
class NodeTransportTest {
    private static final String SECRET = "first secret ".repeat(3);
    private static final String OTHER_SECRET = "other secret ".repeat(3);

    private final List<SystemEnvironment> systems = new ArrayList<>();
    private final AtomicInteger acceptedCount = new AtomicInteger();
    private PortRange ports;
    private TestAuthority authority;
    private int listenerCount;

    @BeforeEach
    void createAuthority(@TempDir Path directory) throws Exception {
        authority = new TestAuthority(directory);
        ports = PortRange.reserveRange();
    }

    @AfterEach
    void stopNodes() throws Exception {
        systems.forEach(SystemEnvironment::close);
        ports.close();
    }

    @Test
    void connectsOnlyNodesWithTheSameSecretAndMode() throws Exception {
        for (boolean encrypted : List.of(false, true)) {
            Endpoint address = startEchoService(createNode(SECRET, encrypted));
            acceptedCount.set(0);
            assertThat(exchangeFrames(createNode(null, false), address)).isFalse();
            assertThat(exchangeFrames(createNode(OTHER_SECRET, encrypted), address))
                    .isFalse();
            assertThat(exchangeFrames(createNode(SECRET, !encrypted), address)).isFalse();
            assertThat(acceptedCount).hasValue(0);
            NodeEnvironment client = createNode(SECRET, encrypted);
            Conditions.waitUntil("the node connects", () -> exchangeFrames(client, address));
        }
    }

    @Test
    void carriesTheLargestFrameAndClosesTheConnectionOfALargerOne() throws Exception {
        Endpoint address = startEchoService(createNode(SECRET, false));
        NodeEnvironment client = createNode(SECRET, false);

        Conditions.waitUntil("the largest frame returns", () -> exchangeFrames(client, address, List.of(128 << 20)));
        assertThat(exchangeFrames(client, address, List.of((128 << 20) + 1))).isFalse();
    }

    @Test
    void refusesAServerThatAcceptsTheClientButLacksItsSecret() throws Exception {
        Endpoint address = startEchoService(createNode(OTHER_SECRET + "\n" + SECRET, true));
        assertThat(exchangeFrames(createNode(SECRET, true), address)).isFalse();
        NodeEnvironment rotatingClient = createNode(SECRET + "\r\n" + OTHER_SECRET, true);
        Conditions.waitUntil("a node with both secrets connects", () -> exchangeFrames(rotatingClient, address));
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void acceptsNoMutatedHandshake() throws Exception {
        List<Endpoint> addresses =
                List.of(startEchoService(createNode(SECRET, false)), startEchoService(createNode(SECRET, true)));
        byte[] tlsHello = createTlsHello();
        FuzzRunner.runSeeds(500, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            boolean encrypted = random.nextBoolean();
            byte[] body = encrypted ? tlsHello.clone() : new byte[100];
            byte[] input = ByteBuffer.allocate(12 + body.length)
                    .putInt(encrypted ? 0x544C4E53 : 0x544C4E41)
                    .putInt(FeatureLevels.SUPPORTED.encode())
                    .putInt(0)
                    .put(body)
                    .array();
            Endpoint address = addresses.get(encrypted ? 1 : 0);
            try (Socket socket = new Socket(address.host(), address.port())) {
                // A reset leaves no port in TIME_WAIT.
                socket.setSoLinger(true, 0);
                socket.setSoTimeout(5);
                socket.getOutputStream().write(Mutations.mutateBytes(input, random));
                socket.getInputStream().readAllBytes();
            } catch (SocketException | SocketTimeoutException _) {
                // The node has refused the input, or waits for more.
            }
            assertThat(acceptedCount).hasValue(0);
        });
        NodeEnvironment client = createNode(SECRET, true);
        Conditions.waitUntil("a node still connects", () -> exchangeFrames(client, addresses.getLast()));
    }

    @Test
    void answersATlsHandshakeWithoutTheEventLoopOfTheService() throws Exception {
        NodeEnvironment server = createNode(SECRET, true);
        Endpoint address = new Endpoint("127.0.0.1", ports.getBasePort());
        EventLoop serviceLoop = server.threads().createEventLoop("blocked");
        CompletableFuture<Void> loopMayRun = new CompletableFuture<>();
        serviceLoop.execute(loopMayRun::join);
        server.network()
                .listen(address, List.of(new Network.Service(serviceLoop, _ -> createHandler(_ -> {}, () -> {}))));

        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
            socket.getOutputStream().write(encodeHandshake(0x544C4E53));
            socket.getInputStream().skipNBytes(Integer.BYTES);
            socket.getOutputStream().write(createTlsHello());

            assertThat(socket.getInputStream().read())
                    .as("the type of a TLS handshake record")
                    .isEqualTo(22);
        } finally {
            loopMayRun.complete(null);
        }
    }

    @Test
    void reportsEachPartOfAnIncompleteFrame() throws Exception {
        NodeEnvironment server = createNode(null, false);
        Endpoint address = new Endpoint("127.0.0.1", ports.getBasePort());
        var events = new LinkedBlockingQueue<String>();
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onPartialFrame() {
                events.add("part");
            }

            @Override
            public void onFrame(ByteBuf frame) {
                events.add("frame");
            }

            @Override
            public void onClosed() {}
        };
        server.network()
                .listen(
                        address,
                        List.of(new Network.Service(server.threads().createEventLoop("service"), _ -> handler)));

        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream().write(encodeHandshake(0x544C4E50));
            socket.getOutputStream().write(ByteBuffer.allocate(5).putInt(3).array());
            for (String expectedEvent : List.of("part", "part")) {
                assertThat(events.take()).isEqualTo(expectedEvent);
                socket.getOutputStream().write(0);
            }
            Conditions.waitUntil("the frame is complete", () -> events.contains("frame"));
        }
    }

    private static byte[] encodeHandshake(int magic) {
        return ByteBuffer.allocate(12)
                .putInt(magic)
                .putInt(FeatureLevels.SUPPORTED.encode())
                .putInt(0)
                .array();
    }

    private static byte[] createTlsHello() throws Exception {
        var engine = javax.net.ssl.SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), hello);
        return Arrays.copyOf(hello.array(), hello.position());
    }

    private NodeEnvironment createNode(String secret, boolean encrypted) throws Exception {
        String name = "node-" + systems.size();
        SystemEnvironment system = SystemEnvironment.create(NodeSecurity.load(new SecurityConfig(
                secret == null ? null : authority.replaceFile(name + ".secret", secret),
                List.of(),
                encrypted ? authority.issueCertificate(name) : null,
                encrypted,
                false)));
        systems.add(system);
        return system.getEnvironment();
    }

    private Endpoint startEchoService(NodeEnvironment node) throws IOException {
        Endpoint address = new Endpoint("127.0.0.1", ports.getBasePort() + listenerCount++);
        node.network()
                .listen(address, List.of(new Network.Service(node.threads().createEventLoop("echo"), connection -> {
                    acceptedCount.incrementAndGet();
                    return createHandler(frame -> connection.send(frame.retain()), () -> {});
                })));
        return address;
    }

    /** Returns whether frames of several sizes come back unchanged, or false if the connection closes. */
    private static boolean exchangeFrames(NodeEnvironment node, Endpoint address) throws InterruptedException {
        return exchangeFrames(node, address, List.of(1, 20_000, 3 << 20, 7));
    }

    private static boolean exchangeFrames(NodeEnvironment node, Endpoint address, List<Integer> frameSizes)
            throws InterruptedException {
        List<byte[]> frames = frameSizes.stream().map(byte[]::new).toList();
        frames.forEach(new Random(1)::nextBytes);
        var replies = new LinkedBlockingQueue<Optional<byte[]>>();
        EventLoop loop = node.threads().createEventLoop("client");
        loop.execute(() -> {
            Connection connection = node.network()
                    .connect(
                            address,
                            0,
                            loop,
                            createHandler(
                                    frame -> replies.add(Optional.of(ByteBufUtil.getBytes(frame))),
                                    () -> replies.add(Optional.empty())));
            frames.forEach(frame -> connection.send(Unpooled.wrappedBuffer(frame)));
        });
        for (byte[] expected : frames) {
            Optional<byte[]> reply = replies.take();
            if (reply.isEmpty()) {
                return false;
            }
            assertThat(Arrays.mismatch(reply.get(), expected)).isEqualTo(-1);
        }
        return true;
    }

    private static ConnectionHandler createHandler(Consumer<ByteBuf> onFrame, Runnable onClosed) {
        return new ConnectionHandler() {
            @Override
            public void onFrame(ByteBuf frame) {
                onFrame.accept(frame);
            }

            @Override
            public void onClosed() {
                onClosed.run();
            }
        };
    }
}
