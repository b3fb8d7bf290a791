package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.Endpoint;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A real listener with two shards, whose requests complete when the test says so. A request is an API key, a request id
 * and a payload; its response is the request id and the bytes that the test supplies.
 */
final class ScriptedServer implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** A Produce request whose payload is this key and one byte, its record count, allows pacing. */
    static final long PACED_PAYLOAD_KEY = 0x7061636564L;

    /** A request that the listener has started. */
    final class Request extends Exchange {
        final int shardIndex;
        final boolean produce;
        final int requestId;
        final byte[] payload;
        final Runnable orderListener;
        private byte[] response = new byte[0];

        Request(int shardIndex, ClientConnection connection, ByteBuf frame) {
            super(connection);
            this.shardIndex = shardIndex;
            this.produce = frame.readShort() == 0;
            this.requestId = frame.readInt();
            this.payload = ByteBufUtil.getBytes(frame);
            this.orderListener = connection.createOrderListener();
        }

        /** Completes the request; a null {@code body} writes no response. */
        void respond(byte[] body) {
            runOnShard(_ -> {
                response = body;
                markComplete();
            });
        }

        void respondWithError() {
            runOnShard(_ -> {
                disablePacing();
                markComplete();
            });
        }

        void runOnShard(Consumer<ClientConnection> action) {
            loops.get(shardIndex).execute(() -> action.accept(getConnection()));
        }

        @Override
        protected void start() {
            if (produce
                    && payload.length == Long.BYTES + 1
                    && ByteBuffer.wrap(payload).getLong() == PACED_PAYLOAD_KEY) {
                int recordCount = payload[Long.BYTES];
                enablePacing(new BatchSummary(recordCount, 100 * recordCount, recordCount));
            }
            startedRequests.add(this);
        }

        @Override
        protected boolean allowsPipelining() {
            return produce || super.allowsPipelining();
        }

        @Override
        protected void writeResponse(ResponseWriter writer) {
            if (response == null) {
                return;
            }
            writer.beginFrame(requestId, false);
            writer.writeRecords(
                    new BufferRecords(allocator.directBuffer(response.length).writeBytes(response)));
            writer.endFrame();
        }
    }

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final SystemEnvironment system = SystemEnvironment.create(fatalErrors::add);
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final Metrics metrics = new Metrics();
    private final List<EventLoop> loops = new ArrayList<>();
    private final BlockingQueue<Request> startedRequests = new LinkedBlockingQueue<>();
    private final KafkaListener listener;

    ScriptedServer(ListenerConfig config) throws IOException {
        this(config, ListenerSecurity.DISABLED);
    }

    ScriptedServer(ListenerConfig config, ListenerSecurity security) throws IOException {
        this(config, security, false);
    }

    /** With {@code hasConnectionLoops}, the shard indexes 2 and 3 are the connection loops of the shards 0 and 1. */
    ScriptedServer(ListenerConfig config, ListenerSecurity security, boolean hasConnectionLoops) throws IOException {
        this(config, security, hasConnectionLoops, null);
    }

    /** The listener reads {@code clock}, unless that is null. Its timers always run in real time. */
    ScriptedServer(ListenerConfig config, ListenerSecurity security, boolean hasConnectionLoops, Clock clock)
            throws IOException {
        NodeEnvironment real = system.getEnvironment();
        NodeEnvironment environment = new NodeEnvironment(
                clock != null ? clock : real.clock(),
                real.random(),
                real.threads(),
                real.disk(),
                real.network(),
                allocator,
                metrics,
                real.fatalErrorHandler(),
                real.release());
        List<KafkaListener.Shard> shards = new ArrayList<>();
        for (int index = 0; index < (hasConnectionLoops ? 4 : 2); index++) {
            int shardIndex = index;
            loops.add(real.threads().createEventLoop("shard-" + index));
            shards.add(new KafkaListener.Shard(
                    loops.get(index), (connection, frame) -> new Request(shardIndex, connection, frame)));
        }
        listener = listenOnFreePort(environment, config, security, shards);
    }

    static void waitUntil(BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new AssertionError("The condition did not hold within " + TIMEOUT);
            }
            LockSupport.parkNanos(1_000_000);
        }
    }

    int getPort() {
        return listener.getPort();
    }

    void closeListener() {
        listener.close();
    }

    long getMetric(String name) {
        return (long) metrics.getValue(name);
    }

    Request takeRequest() throws InterruptedException {
        return Objects.requireNonNull(
                startedRequests.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS), "No request started");
    }

    /** Returns whether a request starts within a period that a correct listener lets pass. */
    boolean startsAnotherRequest() throws InterruptedException {
        Thread.sleep(150);
        return !startedRequests.isEmpty();
    }

    /** Also checks that no buffer and no budget has leaked. Every started request must have been answered. */
    @Override
    public void close() {
        try {
            listener.close();
            waitUntil(() -> getMetric("client_connections") == 0);
            waitUntil(() -> getMetric("client_request_bytes") == 0 && getMetric("client_unwritten_bytes") == 0);
            waitUntil(() -> allocator.metric().usedDirectMemory() == 0);
        } finally {
            system.close();
        }
        if (!fatalErrors.isEmpty()) {
            throw new AssertionError(fatalErrors.getFirst());
        }
    }

    private static KafkaListener listenOnFreePort(
            NodeEnvironment environment,
            ListenerConfig config,
            ListenerSecurity security,
            List<KafkaListener.Shard> shards)
            throws IOException {
        for (int attempt = 0; ; attempt++) {
            try {
                return KafkaListener.start(
                        environment,
                        config,
                        security,
                        new Endpoint("127.0.0.1", ThreadLocalRandom.current().nextInt(5000, 9000)),
                        null,
                        shards.subList(0, 2),
                        shards.subList(2, shards.size()));
            } catch (IOException e) {
                if (attempt == 10) {
                    throw e;
                }
            }
        }
    }
}
