package io.tierlog.server.network;

/**
 * The unparsed frame of a {@link RequestKind#INDEPENDENT} request behind others. It starts when they have been answered, so its
 * response is current and takes no memory while it waits. A closed connection drops it.
 */
final class DeferredRequest extends Exchange {
    private final byte[] frame;

    DeferredRequest(ClientConnection connection, byte[] frame) {
        super(connection);
        this.frame = frame;
    }

    byte[] getFrame() {
        return frame;
    }

    @Override
    protected void start() {}

    @Override
    protected void writeResponse(ResponseWriter writer) {}
}
