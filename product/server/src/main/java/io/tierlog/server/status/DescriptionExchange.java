package io.tierlog.server.status;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.Broker;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets brokers fetch each other's descriptions for the status page, over the replication port, where they are already
 * authenticated. The service answers each connection with one frame, the operator API's response to DescribeBroker. Owned by
 * one event loop.
 */
public final class DescriptionExchange {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Network network;
    private final EventLoop loop;
    private volatile Supplier<CompletableFuture<BrokerDescription>> localDescription =
            () -> CompletableFuture.failedFuture(new IOException("The broker is starting"));

    public DescriptionExchange(Network network, EventLoop loop) {
        this.network = network;
        this.loop = loop;
    }

    /** Returns the service, the first extra one of the broker's replication port. Thread-safe. */
    public Network.Service getService() {
        return new Network.Service(loop, connection -> {
            FrameReceiver receiver = new FrameReceiver();
            receiver.closeAfterCompletion(connection);
            loop.handleCompletion(
                    localDescription.get(),
                    description -> connection.send(Unpooled.wrappedBuffer(OperatorProtocol.encodeResult(description))),
                    _ -> connection.close());
            return receiver;
        });
    }

    /** Sets the thread-safe source of this broker's description. */
    void setLocalDescription(Supplier<CompletableFuture<BrokerDescription>> source) {
        localDescription = source;
    }

    /** Returns the description of {@code broker}, or nothing if it does not answer in time. */
    CompletableFuture<Optional<BrokerDescription>> fetchDescription(BrokerRegistration broker) {
        FrameReceiver receiver = new FrameReceiver();
        receiver.closeAfterCompletion(network.connect(
                broker.replicationAddress(), Broker.getExtraServiceIndex(broker.shardCount()), loop, receiver));
        return receiver.frame.thenApply(frame -> frame.flatMap(DescriptionExchange::decodeDescription));
    }

    private static Optional<BrokerDescription> decodeDescription(ByteBuffer frame) {
        try {
            return Optional.of(OperatorProtocol.decodeResponse(new OperatorRequest.DescribeBroker(), frame));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Waits for one frame, the end of the connection or the timeout. */
    private final class FrameReceiver implements ConnectionHandler {
        final CompletableFuture<Optional<ByteBuffer>> frame = new CompletableFuture<>();

        void closeAfterCompletion(Connection connection) {
            Timer timeout = loop.schedule(TIMEOUT, this::onClosed);
            frame.thenRun(() -> {
                timeout.cancel();
                connection.close();
            });
        }

        @Override
        public void onFrame(ByteBuf content) {
            frame.complete(Optional.of(ByteBuffer.wrap(ByteBufUtil.getBytes(content))));
        }

        @Override
        public void onClosed() {
            frame.complete(Optional.empty());
        }
    }
}
