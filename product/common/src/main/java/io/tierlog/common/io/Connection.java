package io.tierlog.common.io;

import io.netty.buffer.ByteBuf;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection, used only on its event loop. A peer that is paused or cut off sends nothing, so each protocol
 * has its own timeout, and bounds the bytes that it has in flight.
 */
public interface Connection {
    /** Sends one frame without delay and releases {@code frame}. On a closed connection the frame is dropped. */
    void send(ByteBuf frame);

    /** Like {@link #send}, for the frame that {@code encoder} returns for {@link #getFeatureLevel}, which may not be known yet. */
    void sendEncoded(IntFunction<ByteBuf> encoder);

    /**
     * Returns the highest feature level that both ends support, which is the version of every protocol on this connection. An
     * accepted connection has it from the start, and an opened one from its first received frame on.
     */
    int getFeatureLevel();

    /** Returns why the peer's port was reached but no level was negotiated, or null. */
    @Nullable
    HandshakeFailure getHandshakeFailure();

    /** Closes the connection. Its handler receives no further call. Frames that the socket has not accepted are dropped. */
    void close();

    /** Returns the IP address of the peer, for the audit log. */
    default String getRemoteHost() {
        return "unknown";
    }
}
