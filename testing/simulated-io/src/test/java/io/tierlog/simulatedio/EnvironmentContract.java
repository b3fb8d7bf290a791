package io.tierlog.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.Disk.Mode;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The behavior that the simulated and the real environment share. */
abstract class EnvironmentContract {
    private static final int BLOCK = Disk.BLOCK_SIZE;

    /** Returns the environment of a new node. */
    abstract NodeEnvironment startNode();

    abstract void stopNode(NodeEnvironment node);

    /** Returns an existing, empty directory. */
    abstract Path prepareDirectory(Disk disk) throws IOException;

    abstract Endpoint allocateAddress();

    abstract void waitUntil(BooleanSupplier condition);

    abstract List<Throwable> getFatalErrors();

    @Test
    void readsWrittenBytesAndZerosInHoles() throws IOException {
        Disk disk = startNode().disk();
        Path path = prepareDirectory(disk).resolve("file");
        try (DiskFile file = disk.openFile(path, Mode.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), 0);
            file.truncate(1);
            file.truncate(100);
            file.write(ByteBuffer.wrap(new byte[] {4}), 4);
            file.sync();
            assertThat(file.read(ByteBuffer.allocate(10), 3)).isEqualTo(2);
            assertThat(file.read(ByteBuffer.allocate(10), 50)).isZero();
        }
        assertThat(disk.readFile(path)).containsExactly(1, 0, 0, 0, 4);
        assertThat(disk.getFileSize(path)).isEqualTo(5);
    }

    @Test
    void listsRenamesAndDeletesEntries() throws IOException {
        Disk disk = startNode().disk();
        Path directory = prepareDirectory(disk).resolve("first/second");
        assertThat(disk.listDirectory(directory)).isEmpty();
        assertThatThrownBy(() -> disk.openFile(directory.resolve("a"), Mode.WRITE))
                .isInstanceOf(NoSuchFileException.class);
        disk.createDirectoriesDurably(directory);
        for (String name : List.of("c", "a", "b")) {
            disk.replaceFile(directory.resolve(name), name.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(disk.listDirectory(directory)).containsExactly("a", "b", "c");
        disk.rename(directory.resolve("c"), directory.resolve("a"));
        assertThat(disk.readFile(directory.resolve("a"))).asString().isEqualTo("c");
        assertThatThrownBy(() -> disk.delete(directory)).isInstanceOf(DirectoryNotEmptyException.class);
        try (DiskFile file = disk.openFile(directory.resolve("b"), Mode.READ)) {
            disk.delete(directory.resolve("b"));
            disk.delete(directory.resolve("b"));
            assertThat(file.read(ByteBuffer.allocate(8), 0)).isEqualTo(1);
        }
        assertThat(disk.exists(directory.resolve("b"))).isFalse();
        assertThat(disk.getUsableBytes(directory)).isBetween(1L, disk.getTotalBytes(directory));
    }

    @Test
    void rejectsMissingReadOnlyAndClosedFiles() throws IOException {
        Disk disk = startNode().disk();
        Path path = prepareDirectory(disk).resolve("file");
        assertThatThrownBy(() -> disk.openFile(path, Mode.READ)).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> disk.openFile(path, Mode.READ_DIRECT)).isInstanceOf(NoSuchFileException.class);
        disk.replaceFile(path, new byte[1]);
        DiskFile file = disk.openFile(path, Mode.READ);
        assertThatThrownBy(() -> file.write(ByteBuffer.allocate(1), 0)).isInstanceOf(NonWritableChannelException.class);
        file.close();
        assertThatThrownBy(() -> file.read(ByteBuffer.allocate(1), 0)).isInstanceOf(ClosedChannelException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE_DIRECT", "WRITE_DIRECT_SYNCED"})
    void transfersOnlyAlignedBlocksInDirectModes(Mode mode) throws IOException {
        Disk disk = startNode().disk();
        Path path = prepareDirectory(disk).resolve("file");
        ByteBuffer buffer = disk.allocateAlignedBuffer(3 * BLOCK);
        try (DiskFile file = disk.openFile(path, mode)) {
            file.write(buffer.put(5, (byte) 7).limit(BLOCK), BLOCK);
            assertThatThrownBy(() -> file.write(buffer.clear(), 512)).hasMessageContaining("position=512");
            assertThatThrownBy(() -> file.write(buffer.clear().limit(512), 0)).hasMessageContaining("length=512");
            assertThatThrownBy(() -> file.write(buffer.clear().slice(1, BLOCK), 0))
                    .hasMessageContaining("bufferOffset=1");
            file.truncate(BLOCK + 10);
        }
        try (DiskFile file = disk.openFile(path, Mode.READ_DIRECT)) {
            assertThat(file.read(buffer.clear(), 0)).isEqualTo(BLOCK + 10);
            assertThat(buffer.get(BLOCK + 5)).isEqualTo((byte) 7);
        }
    }

    @Test
    void runsTasksInOrderAndSkipsCancelledTimers() {
        NodeEnvironment node = startNode();
        EventLoop loop = node.threads().createEventLoop("loop");
        Worker worker = node.threads().createWorker("worker", 1, Threads.Priority.BACKGROUND);
        List<Integer> results = new CopyOnWriteArrayList<>();
        IntStream.range(0, 100).forEach(index -> worker.execute(() -> loop.execute(() -> results.add(index))));
        waitUntil(() -> results.size() == 100);
        loop.execute(() -> {
            loop.schedule(Duration.ofMillis(1), () -> results.add(-1)).cancel();
            loop.schedule(Duration.ofMillis(5), () -> results.add(100));
        });
        waitUntil(() -> results.size() > 100);
        assertThat(results).isEqualTo(IntStream.rangeClosed(0, 100).boxed().toList());
    }

    @Test
    void treatsEscapingExceptionsAsFatal() {
        RuntimeException error = new IllegalStateException("injected");
        Runnable failingTask = () -> {
            throw error;
        };
        startNode().threads().createEventLoop("loop").execute(failingTask);
        startNode().threads().createWorker("worker", 2, Threads.Priority.COLD).execute(failingTask);
        EventLoop loop = startNode().threads().createEventLoop("timers");
        loop.execute(() -> loop.schedule(1, failingTask));
        waitUntil(() -> getFatalErrors().size() == 3);
        assertThat(getFatalErrors()).containsOnly(error);
    }

    @Test
    void treatsHandlerExceptionAsFatal() throws IOException {
        Endpoint address = startServer(startNode(), _ -> new RecordingHandler() {
            @Override
            public void onFrame(ByteBuf frame) {
                throw new IllegalStateException("injected");
            }
        });
        RecordingHandler client = connectAndSend(address, 1, List.of(new byte[1]));
        waitUntil(() -> !getFatalErrors().isEmpty() && client.closureCount.get() == 1);
        assertThat(getFatalErrors().getFirst()).hasMessage("injected");
    }

    @Test
    void echoesFramesOfAllSizesInOrder() throws IOException {
        Random random = new Random(1);
        List<byte[]> frames = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            byte[] frame = new byte[index == 200 ? 9 << 20 : random.nextInt(1 << random.nextInt(18))];
            random.nextBytes(frame);
            frames.add(frame);
        }
        RecordingHandler client = connectAndSend(startEchoServer(startNode()), 1, frames);
        waitUntil(() -> client.frames.size() == frames.size() || client.closureCount.get() > 0);
        assertThat(Arrays.deepEquals(client.frames.toArray(), frames.toArray())).isTrue();
        assertThat(getFatalErrors()).isEmpty();
    }

    @Test
    void deliversLastFrameBeforeClosureAndNothingToClosedEnd() throws IOException {
        List<byte[]> serverFrames = new CopyOnWriteArrayList<>();
        AtomicInteger serverClosureCount = new AtomicInteger();
        Endpoint address = startServer(startNode(), connection -> new ConnectionHandler() {
            @Override
            public void onFrame(ByteBuf frame) {
                serverFrames.add(ByteBufUtil.getBytes(frame));
                connection.send(frame.retain());
                connection.close();
                connection.send(Unpooled.buffer().writeByte(9));
            }

            @Override
            public void onClosed() {
                serverClosureCount.incrementAndGet();
            }
        });
        RecordingHandler client = connectAndSend(address, 1, List.of(new byte[] {1}, new byte[] {2}));
        waitUntil(() -> client.closureCount.get() == 1);
        assertThat(client.frames).containsExactly(new byte[] {1});
        assertThat(serverFrames).hasSize(1);
        assertThat(serverClosureCount).hasValue(0);
    }

    @Test
    void reportsClosureWhenPeerStopsOrRefuses() throws IOException {
        NodeEnvironment server = startNode();
        Endpoint address = startEchoServer(server);
        RecordingHandler unknownService = connectAndSend(address, 2, List.of(new byte[1]));
        RecordingHandler established = connectAndSend(address, 1, List.of(new byte[1]));
        waitUntil(() -> unknownService.closureCount.get() == 1 && established.frames.size() == 1);
        stopNode(server);
        RecordingHandler refused = connectAndSend(address, 1, List.of(new byte[1]));
        waitUntil(() -> established.closureCount.get() == 1 && refused.closureCount.get() == 1);
        assertThat(refused.frames).isEmpty();
        assertThat(getFatalErrors()).isEmpty();
    }

    @Test
    void refusesSecondListenerOnOneAddress() throws IOException {
        Endpoint address = startEchoServer(startNode());
        assertThatThrownBy(() -> startNode().network().listen(address, List.of()))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(address.toString());
    }

    /** Serves {@code acceptor} as the service with index 1, and checks that it runs on that service's loop. */
    Endpoint startServer(NodeEnvironment node, Function<Connection, ConnectionHandler> acceptor) throws IOException {
        Endpoint address = allocateAddress();
        EventLoop loop = node.threads().createEventLoop("service-1");
        AtomicReference<Thread> loopThread = new AtomicReference<>();
        loop.execute(() -> loopThread.set(Thread.currentThread()));
        waitUntil(() -> loopThread.get() != null);
        node.network()
                .listen(
                        address,
                        List.of(
                                new Network.Service(
                                        node.threads().createEventLoop("service-0"), _ -> new RecordingHandler()),
                                new Network.Service(loop, connection -> {
                                    assertThat(Thread.currentThread()).isSameAs(loopThread.get());
                                    return acceptor.apply(connection);
                                })));
        return address;
    }

    Endpoint startEchoServer(NodeEnvironment node) throws IOException {
        return startServer(node, connection -> {
            Thread acceptorThread = Thread.currentThread();
            return new RecordingHandler() {
                @Override
                public void onFrame(ByteBuf frame) {
                    assertThat(Thread.currentThread()).isSameAs(acceptorThread);
                    connection.send(frame.retain());
                }
            };
        });
    }

    RecordingHandler connectAndSend(Endpoint address, int serviceIndex, List<byte[]> frames) {
        NodeEnvironment node = startNode();
        EventLoop loop = node.threads().createEventLoop("client");
        RecordingHandler handler = new RecordingHandler();
        loop.execute(() -> {
            Connection connection = node.network().connect(address, serviceIndex, loop, handler);
            assertThat(handler.closureCount).hasValue(0);
            frames.forEach(frame -> connection.send(node.allocator().buffer().writeBytes(frame)));
        });
        return handler;
    }
}
