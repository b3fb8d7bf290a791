package io.tierlog.localstore.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;

/**
 * Blocking HTTP/1.1 on a socket, with Netty's codec as the parser. Body bytes stay in the direct buffer that they were
 * read into. Owned by one thread.
 */
final class HttpConnection implements Closeable {
    /** Small, because an idle connection holds this buffer while it waits. */
    private static final int HEADER_BUFFER_BYTES = 8 << 10;

    private static final int BODY_BUFFER_BYTES = 256 << 10;
    private static final int CONNECT_TIMEOUT_MS = 2000;

    private final SocketChannel socket;
    private final EmbeddedChannel codec;
    private boolean readingBody;

    private HttpConnection(SocketChannel socket, ChannelHandler handler) throws IOException {
        socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
        this.socket = socket;
        codec = new EmbeddedChannel(handler);
    }

    static HttpConnection acceptClient(SocketChannel socket) throws IOException {
        return new HttpConnection(socket, new HttpServerCodec(createDecoderConfig()));
    }

    static HttpConnection connectToServer(SocketAddress address) throws IOException {
        SocketChannel socket = SocketChannel.open();
        try {
            socket.socket().connect(address, CONNECT_TIMEOUT_MS);
            return new HttpConnection(socket, new HttpClientCodec(createDecoderConfig(), false, false));
        } catch (IOException failure) {
            socket.close();
            throw failure;
        }
    }

    /** Returns the next message header or body fragment. The caller releases a fragment, or writes it. */
    HttpObject readObject() throws IOException {
        HttpObject object;
        while ((object = codec.readInbound()) == null) {
            readFromSocket();
        }
        if (object.decoderResult().isFailure()) {
            ReferenceCountUtil.release(object);
            throw new IOException(
                    "Malformed HTTP message", object.decoderResult().cause());
        }
        readingBody = !(object instanceof LastHttpContent);
        return object;
    }

    HttpContent readContent() throws IOException {
        return (HttpContent) readObject();
    }

    /** Writes and releases {@code object}. */
    void writeObject(HttpObject object) throws IOException {
        codec.writeOutbound(object);
        ByteBuf encoded;
        while ((encoded = codec.readOutbound()) != null) {
            try {
                while (encoded.isReadable()) {
                    encoded.readBytes(socket, encoded.readableBytes());
                }
            } finally {
                encoded.release();
            }
        }
    }

    /** Makes {@link #close} send a TCP reset. */
    void enableReset() throws IOException {
        socket.setOption(StandardSocketOptions.SO_LINGER, 0);
    }

    @Override
    public void close() throws IOException {
        codec.finishAndReleaseAll();
        socket.close();
    }

    private void readFromSocket() throws IOException {
        int capacity = readingBody ? BODY_BUFFER_BYTES : HEADER_BUFFER_BYTES;
        ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(capacity);
        try {
            if (buffer.writeBytes(socket, capacity) < 0) {
                throw new EOFException("The peer closed the connection");
            }
            codec.writeInbound(buffer.retain());
        } finally {
            buffer.release();
        }
    }

    private static HttpDecoderConfig createDecoderConfig() {
        return new HttpDecoderConfig().setMaxChunkSize(BODY_BUFFER_BYTES).setMaxInitialLineLength(16 << 10);
    }
}
