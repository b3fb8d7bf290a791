package io.tierlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a TCP connection, owned by its event loop. A frame is a 32-bit big-endian length and that many bytes.
 *
 * <p>A frame that lies within one read is delivered as a slice of the read buffer. For any other frame a buffer of its
 * exact size is allocated once, and an unencrypted socket is read straight into it.
 */
final class TcpConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);

    private final NettyEventLoop loop;
    private final ReceiveBufferAllocator receiveAllocator;
    private final List<IntFunction<ByteBuf>> encodersBeforeConnect = new ArrayList<>();

    /** The frames that {@link #encodersBeforeConnect} hold, which {@link #close} releases. */
    private final List<ByteBuf> framesBeforeConnect = new ArrayList<>();

    private @Nullable HandshakeFailure handshakeFailure;
    private int featureLevel;
    private @Nullable ConnectionHandler handler;
    private @Nullable Channel channel;
    private @Nullable ByteBuf partialFrame;
    private int partialLength;
    private int partialLengthBytes;
    private boolean isEncrypted;
    private boolean isClosed;

    TcpConnection(NettyEventLoop loop, ReceiveBufferAllocator receiveAllocator) {
        this.loop = loop;
        this.receiveAllocator = receiveAllocator;
    }

    void setHandler(ConnectionHandler handler) {
        this.handler = handler;
    }

    /** Takes over an established channel, and sends the frames that have waited for it. */
    void attachChannel(Channel established, int negotiatedLevel) {
        featureLevel = negotiatedLevel;
        channel = established;
        isEncrypted = established.pipeline().get(SslHandler.class) != null;
        established.pipeline().addLast(this);
        encodersBeforeConnect.forEach(encoder -> writeFrame(established, encoder.apply(negotiatedLevel)));
        encodersBeforeConnect.clear();
        framesBeforeConnect.clear();
        established.flush();
    }

    boolean isClosed() {
        return isClosed;
    }

    void failHandshake(HandshakeFailure failure) {
        handshakeFailure = failure;
        failConnection();
    }

    /** Closes the connection and calls {@link ConnectionHandler#onClosed}, unless it is closed already. */
    void failConnection() {
        if (!isClosed) {
            close();
            if (handler != null) {
                loop.runTask(handler::onClosed);
            }
        }
    }

    @Override
    public void send(ByteBuf frame) {
        if (isClosed) {
            frame.release();
        } else if (channel == null) {
            framesBeforeConnect.add(frame);
            encodersBeforeConnect.add(_ -> frame);
        } else {
            writeFrame(channel, frame);
            channel.flush();
        }
    }

    @Override
    public void sendEncoded(IntFunction<ByteBuf> encoder) {
        if (channel != null) {
            send(encoder.apply(featureLevel));
        } else if (!isClosed) {
            encodersBeforeConnect.add(encoder);
        }
    }

    @Override
    public int getFeatureLevel() {
        if (channel == null) {
            throw new IllegalStateException("The connection has not negotiated a feature level yet");
        }
        return featureLevel;
    }

    @Override
    public @Nullable HandshakeFailure getHandshakeFailure() {
        return handshakeFailure;
    }

    @Override
    public String getRemoteHost() {
        return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getHostString()
                : Connection.super.getRemoteHost();
    }

    @Override
    public void close() {
        isClosed = true;
        encodersBeforeConnect.clear();
        framesBeforeConnect.forEach(ByteBuf::release);
        framesBeforeConnect.clear();
        ByteBuf incompleteFrame = takePartialFrame();
        if (incompleteFrame != null) {
            incompleteFrame.release();
        }
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares contents.
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (input == partialFrame) {
            input.release();
            deliverPartialFrameIfComplete();
            return;
        }
        try {
            while (input.isReadable() && !isClosed) {
                decodeInput(context, input);
            }
        } finally {
            input.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (partialFrame != null && handler != null) {
            loop.runTask(handler::onPartialFrame);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        // This may run within send, so onClosed is called later, from channelInactive.
        context.close();
        if (error instanceof IOException || error.getCause() instanceof SSLException) {
            LOG.debug("channel={} failed: {}", context.channel(), error.toString());
        } else {
            loop.reportFatalError(error);
        }
    }

    private void decodeInput(ChannelHandlerContext context, ByteBuf input) {
        if (partialFrame != null) {
            partialFrame.writeBytes(input, Math.min(input.readableBytes(), partialFrame.writableBytes()));
            deliverPartialFrameIfComplete();
        } else if (partialLengthBytes == 0 && input.readableBytes() >= Integer.BYTES) {
            beginFrame(context, input.readInt(), input);
        } else {
            // After four shifts no bit of an earlier length remains.
            partialLength = (partialLength << Byte.SIZE) | input.readUnsignedByte();
            if (++partialLengthBytes == Integer.BYTES) {
                partialLengthBytes = 0;
                beginFrame(context, partialLength, input);
            }
        }
    }

    private void beginFrame(ChannelHandlerContext context, int length, ByteBuf input) {
        if (length < 0 || length > Network.MAX_FRAME_BYTES) {
            logInvalidLength(context.channel(), length);
            failConnection();
        } else if (length <= input.readableBytes()) {
            deliverFrame(input.readSlice(length));
        } else {
            partialFrame = context.alloc().ioBuffer(length, length);
            receiveAllocator.setTarget(isEncrypted ? null : partialFrame);
        }
    }

    private void deliverPartialFrameIfComplete() {
        ByteBuf frame = partialFrame;
        if (frame != null && !frame.isWritable()) {
            takePartialFrame();
            deliverFrame(frame);
            frame.release();
        }
    }

    private @Nullable ByteBuf takePartialFrame() {
        ByteBuf frame = partialFrame;
        partialFrame = null;
        receiveAllocator.setTarget(null);
        return frame;
    }

    private void deliverFrame(ByteBuf frame) {
        if (handler != null && !loop.isStopped()) {
            try {
                handler.onFrame(frame);
            } catch (Throwable error) {
                close();
                loop.reportFatalError(error);
            }
        }
    }

    /** Queues the length and the frame, which the next flush passes to one gathering write. */
    private static void writeFrame(Channel channel, ByteBuf frame) {
        int length = frame.readableBytes();
        if (length > Network.MAX_FRAME_BYTES) {
            logInvalidLength(channel, length);
            frame.release();
            channel.close();
            return;
        }
        channel.write(channel.alloc().ioBuffer(Integer.BYTES).writeInt(length), channel.voidPromise());
        channel.write(frame, channel.voidPromise());
    }

    private static void logInvalidLength(Channel channel, int length) {
        LOG.warn(
                "Closing channel={}: frameLength={} is outside the range from 0 to {}",
                channel,
                length,
                Network.MAX_FRAME_BYTES);
    }
}
