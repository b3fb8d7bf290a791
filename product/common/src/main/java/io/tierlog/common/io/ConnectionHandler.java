package io.tierlog.common.io;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection} on its event loop. */
public interface ConnectionHandler {
    /** Handles one frame, which is valid only during the call unless it is retained. A retained frame may pin a larger read buffer. */
    void onFrame(ByteBuf frame);

    /** Reports that a part of a frame has arrived. A timeout on silence must restart, or a large frame never crosses a slow link. */
    default void onPartialFrame() {}

    /** Reports, once, that the peer closed the connection or that it failed. */
    void onClosed();
}
