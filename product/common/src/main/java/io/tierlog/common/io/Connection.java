package io.tierlog.common.io;

import io.netty.buffer.ByteBuf;

/**
 * One end of a connection, used only on its event loop. A peer that is paused or cut off sends nothing, so each protocol
 * has its own timeout, and bounds the bytes that it has in flight.
 */
public interface Connection {
    /** Sends one frame without delay and releases {@code frame}. On a closed connection the frame is dropped. */
    void send(ByteBuf frame);

    /** Closes the connection. Its handler receives no further call. Frames that the socket has not accepted are dropped. */
    void close();

    /** Returns the IP address of the peer, for the audit log. */
    default String getRemoteHost() {
        return "unknown";
    }
}
