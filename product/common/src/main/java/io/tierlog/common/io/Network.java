package io.tierlog.common.io;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Ordered, framed connections between the nodes of one cluster. Kafka clients do not use it. */
public interface Network {
    /** The largest frame; a larger one closes the connection. */
    int MAX_FRAME_BYTES = 128 << 20;

    /** The time within which a connection must be established. */
    Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

    /** Accepts the connections to one service of a listener; {@code acceptor} and its handlers run on {@code loop}. */
    record Service(EventLoop loop, Function<Connection, ConnectionHandler> acceptor) {}

    /**
     * Connects to the service with index {@code serviceIndex} at {@code address}. Called on {@code loop}. Frames may be
     * sent at once. A refused connection, or one that is not established within a second, is reported through {@link
     * ConnectionHandler#onClosed}, never from within this call.
     */
    Connection connect(Endpoint address, int serviceIndex, EventLoop loop, ConnectionHandler handler);

    /** Listens on {@code address} until the node stops. Called during start-up. */
    void listen(Endpoint address, List<Service> services) throws IOException;
}
