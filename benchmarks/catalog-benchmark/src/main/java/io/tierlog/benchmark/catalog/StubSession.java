package io.tierlog.benchmark.catalog;

import io.netty.buffer.ByteBuf;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A broker's connections to the controllers, without a data directory. Only the session that feeds the {@link SharedImage} decodes
 * snapshots and deltas. Owned by its event loop.
 */
final class StubSession {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
    private static final long HEAP_BYTES = 8L << 30;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final int brokerId;
    private final SharedImage sharedImage;
    private final boolean feedsImage;
    private final LongAdder receivedBytes;
    private final UUID startId = UUID.randomUUID();
    private final List<Link> links = new ArrayList<>();
    private final Map<Long, CompletableFuture<Object>> resultsByRequestId = new HashMap<>();
    private @Nullable Link activeLink;
    private boolean isSynchronized;
    private boolean isClosed;
    private long sessionNumber;
    private long nextRequestId;

    StubSession(
            NodeEnvironment environment,
            EventLoop loop,
            int brokerId,
            SharedImage sharedImage,
            boolean feedsImage,
            LongAdder receivedBytes) {
        this.environment = environment;
        this.loop = loop;
        this.brokerId = brokerId;
        this.sharedImage = sharedImage;
        this.feedsImage = feedsImage;
        this.receivedBytes = receivedBytes;
    }

    static String formatRack(int brokerId) {
        return "rack-" + brokerId % 3;
    }

    void connectLinks(List<Endpoint> controllers) {
        controllers.forEach(address -> links.add(new Link(address)));
        sendHeartbeats();
    }

    /** Closes the connections, as the end of a process does. */
    void closeLinks() {
        isClosed = true;
        isSynchronized = false;
        links.forEach(link -> link.connection.close());
    }

    /** Returns the broker epoch, or -1 without a registration or a session. */
    long getBrokerEpoch() {
        BrokerRegistration broker = sharedImage.getImage().getBroker(brokerId);
        return isSynchronized && broker != null && broker.startId().equals(startId) ? broker.brokerEpoch() : -1;
    }

    /** The future fails without a session, at the end of the session and for a refusal. */
    CompletableFuture<Object> sendRequest(ControllerRequest<?> request) {
        if (activeLink == null || !isSynchronized) {
            return CompletableFuture.failedFuture(new IOException("brokerId=%d has no session".formatted(brokerId)));
        }
        CompletableFuture<Object> result = new CompletableFuture<>();
        resultsByRequestId.put(nextRequestId, result);
        activeLink.sendMessage(new BrokerMessage.Request(nextRequestId++, request, System.nanoTime()));
        return result;
    }

    private void sendHeartbeats() {
        if (!isClosed) {
            loop.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeats);
            links.forEach(link -> link.sendMessage(
                    new BrokerMessage.Heartbeat(System.currentTimeMillis(), false, BrokerCondition.HEALTHY)));
        }
    }

    private void handleMessage(Link link, ControllerMessage message) {
        switch (message) {
            case ControllerMessage.Active _ when activeLink == null -> openSession(link);
            case ControllerMessage.SnapshotChunk chunk -> sharedImage.applyChunk(chunk);
            case ControllerMessage.Delta delta -> sharedImage.applyDelta(delta);
            case ControllerMessage.Synchronized _ -> register(link);
            case ControllerMessage.ConfirmImage(long round) ->
                link.sendMessage(new BrokerMessage.ImageConfirmed(round));
            case ControllerMessage.Result(long requestId, byte[] result) ->
                Objects.requireNonNull(resultsByRequestId.remove(requestId))
                        .complete(MetadataCodec.decodeResult(result));
            case ControllerMessage.Rejection(long requestId, short _, String reason) ->
                Objects.requireNonNull(resultsByRequestId.remove(requestId))
                        .completeExceptionally(new IOException(reason));
            default -> {}
        }
    }

    private void openSession(Link link) {
        SharedImage.State state = sharedImage.getState();
        activeLink = link;
        link.sendMessage(new BrokerMessage.Hello(
                brokerId,
                startId,
                ++sessionNumber,
                state == null ? null : state.position(),
                state != null,
                System.currentTimeMillis(),
                environment.release()));
    }

    private void register(Link link) {
        isSynchronized = true;
        if (!feedsImage && getBrokerEpoch() < 0) {
            Endpoint address = new Endpoint(ClusterLayout.HOST, 1);
            BrokerRegistration previous = sharedImage.getImage().getBroker(brokerId);
            link.sendMessage(new BrokerMessage.Register(
                    new BrokerStart(
                            sharedImage.getImage().clusterId(),
                            brokerId,
                            startId,
                            new UUID(0, brokerId),
                            address,
                            null,
                            address,
                            formatRack(brokerId),
                            1,
                            false,
                            HEAP_BYTES),
                    previous == null ? -1 : previous.brokerEpoch(),
                    null));
        }
    }

    private final class Link implements ConnectionHandler {
        private final Endpoint address;
        private Connection connection;

        Link(Endpoint address) {
            this.address = address;
            this.connection = environment.network().connect(address, 0, loop, this);
        }

        void sendMessage(BrokerMessage message) {
            BrokerMessage.CODEC.sendMessage(connection, message);
        }

        @Override
        public void onFrame(ByteBuf frame) {
            receivedBytes.add(frame.readableBytes());
            String typeName = frame.toString(
                    frame.readerIndex() + 1, frame.getUnsignedByte(frame.readerIndex()), StandardCharsets.US_ASCII);
            if (feedsImage || !(typeName.equals("Delta") || typeName.equals("SnapshotChunk"))) {
                try {
                    handleMessage(this, ControllerMessage.CODEC.decodeFrame(frame));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }

        @Override
        public void onClosed() {
            if (equals(activeLink)) {
                activeLink = null;
                isSynchronized = false;
                List<CompletableFuture<Object>> results = List.copyOf(resultsByRequestId.values());
                resultsByRequestId.clear();
                results.forEach(result -> result.completeExceptionally(new IOException("The session has ended")));
            }
            loop.schedule(RECONNECT_DELAY, () -> {
                if (!isClosed) {
                    connection = environment.network().connect(address, 0, loop, this);
                }
            });
        }
    }
}
