package io.tierlog.broker.control;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.control.ControllerStatus.State;
import io.tierlog.common.Backoff;
import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The permanent connection to one controller, which reports without delay that this controller has become active. It
 * reconnects automatically. Owned by the metadata client's loop.
 */
final class ControllerLink implements ConnectionHandler {
    /** The interval of {@link #handleTick}. The read timeout is counted in ticks, so that a pause of this broker does not count. */
    static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    private static final Logger LOG = LoggerFactory.getLogger(ControllerLink.class);
    private static final int READ_TIMEOUT_TICKS = 15;

    /** Receives the events of a link. */
    interface Listener {
        void onStatusChanged(ControllerLink link);

        void onSessionMessage(ControllerLink link, ControllerMessage message);

        /** Reports that the connection has ended, and with it any session on it. */
        void onDisconnected(ControllerLink link);
    }

    private final Network network;
    private final EventLoop loop;
    private final Endpoint address;
    private final Listener listener;
    private final Backoff backoff;
    private @Nullable Connection connection;
    private @Nullable ControllerMessage status;

    /** The frame of {@code status} on the heap, so that its periodic repetition need not be decoded. */
    private ByteBuf statusFrame = Unpooled.EMPTY_BUFFER;

    private int idleTickCount;

    ControllerLink(NodeEnvironment environment, EventLoop loop, Endpoint address, Listener listener) {
        this.network = environment.network();
        this.loop = loop;
        this.address = address;
        this.listener = listener;
        this.backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(250), environment.random());
    }

    /** Returns the link to the active controller of the highest generation and term that {@code isAcceptable}, or null. */
    static @Nullable ControllerLink selectActiveLink(
            List<ControllerLink> links, BiPredicate<ControllerLink, ControllerMessage.Active> isAcceptable) {
        ControllerLink bestLink = null;
        ControllerMessage.Active best = null;
        for (ControllerLink link : links) {
            if (link.status instanceof ControllerMessage.Active active
                    && isAcceptable.test(link, active)
                    && (best == null
                            || active.generation() > best.generation()
                            || (active.generation() == best.generation() && active.term() > best.term()))) {
                bestLink = link;
                best = active;
            }
        }
        return bestLink;
    }

    /** Returns the address and the last status of each controller, for a log message. */
    static List<String> formatStatuses(List<ControllerLink> links) {
        return links.stream()
                .map(link -> link.address + " is " + Objects.toString(link.status, "unreachable"))
                .toList();
    }

    /** Returns the state of the controller of each link. Callable from any thread. */
    static CompletableFuture<List<ControllerStatus>> describeControllers(EventLoop loop, List<ControllerLink> links) {
        CompletableFuture<List<ControllerStatus>> result = new CompletableFuture<>();
        loop.execute(() -> result.complete(
                links.stream().map(ControllerLink::describeController).toList()));
        return result;
    }

    Endpoint getAddress() {
        return address;
    }

    /** Returns the cluster's level, for a link that {@link #selectActiveLink} has returned. */
    int getFeatureLevel() {
        return ((ControllerMessage.Active) Objects.requireNonNull(status)).featureLevel();
    }

    ControllerMessage.@Nullable Claim getClaim() {
        return status instanceof ControllerMessage.Standby standby ? standby.claim() : null;
    }

    private ControllerStatus describeController() {

        if (status instanceof ControllerMessage.Standby(String haltReason, String waitReason, int _, var _)) {
            return haltReason != null
                    ? new ControllerStatus(address, State.HALTED, haltReason, null)
                    : new ControllerStatus(
                            address, waitReason == null ? State.STANDBY : State.WAITING, null, waitReason);
        }
        return status instanceof ControllerMessage.Active active
                ? new ControllerStatus(address, State.ACTIVE, null, active.bucketFailure(), active.moves())
                : new ControllerStatus(address, State.UNREACHABLE, null, null);
    }

    void connect() {
        idleTickCount = 0;
        connection = network.connect(address, 0, loop, this);
    }

    void sendMessage(BrokerMessage message) {
        if (connection != null) {
            BrokerMessage.CODEC.sendMessage(connection, message);
        }
    }

    void handleTick() {
        if (connection != null && ++idleTickCount > READ_TIMEOUT_TICKS) {
            resetConnection();
        }
    }

    /** Closes the connection, and opens a new one after a short delay. */
    void resetConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
            status = null;
            loop.schedule(backoff.computeNextDelay(), this::connect);
            listener.onDisconnected(this);
        }
    }

    @Override
    public void onPartialFrame() {
        idleTickCount = 0;
    }

    @Override
    public void onFrame(ByteBuf frame) {
        idleTickCount = 0;
        if (status != null && frame.equals(statusFrame)) {
            // Only a connection that lasts shortens the delay, so that a refused session is not repeated rapidly.
            backoff.reset();
            return;
        }
        ControllerMessage message;
        try {
            message = ControllerMessage.CODEC.decodeFrame(frame.duplicate());
        } catch (IOException e) {
            LOG.warn("Closing the connection to the controller at {}: {}", address, e.getMessage());
            resetConnection();
            return;
        }
        if (!(message instanceof ControllerMessage.Active || message instanceof ControllerMessage.Standby)) {
            listener.onSessionMessage(this, message);
        } else {
            status = message;
            statusFrame = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame));
            listener.onStatusChanged(this);
        }
    }

    @Override
    public void onClosed() {
        resetConnection();
    }
}
