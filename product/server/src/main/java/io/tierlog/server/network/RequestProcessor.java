package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;

/** Interprets the frames of the connections of one shard. Called on that shard. */
public interface RequestProcessor {
    /**
     * Parses one request without side effects. An exception closes the connection.
     *
     * @param frame the request without its size prefix; valid until {@link Exchange#start} returns, unless retained
     */
    Exchange parseRequest(ClientConnection connection, ByteBuf frame);

    /** Returns whether a request may start now. Otherwise the connection asks again after a short delay. */
    default boolean isReady() {
        return true;
    }

    /**
     * Returns a monotonic time since which the event loop has read every socket that had input, unless reading was turned off. A
     * processor without administrative changes returns 0.
     */
    default long getPollNanos() {
        return 0;
    }
}
