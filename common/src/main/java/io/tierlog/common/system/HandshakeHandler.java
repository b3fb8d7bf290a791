package io.tierlog.common.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import io.tierlog.common.io.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the handshake of an accepted channel (magic, protocol version and service index, each a 32-bit big-endian
 * integer), and then moves the channel to the event loop of that service.
 */
final class HandshakeHandler extends ChannelInboundHandlerAdapter {
    static final int MAGIC = 0x544C4E50;
    static final int PROTOCOL_VERSION = 1;

    private static final Logger LOGGER = LoggerFactory.getLogger(HandshakeHandler.class);
    private static final int HANDSHAKE_BYTES = 3 * Integer.BYTES;
    private static final long TIMEOUT_SECONDS = 10;

    private final List<Network.Service> services;
    private final ReceiveBufferAllocator receiveAllocator = new ReceiveBufferAllocator();
    private final ByteBuf handshake;
    private final Future<?> timeout;
    private boolean isComplete;

    HandshakeHandler(Channel channel, List<Network.Service> services) {
        this.services = services;
        this.handshake = channel.alloc().ioBuffer(HANDSHAKE_BYTES, HANDSHAKE_BYTES);
        this.timeout = channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
        // Reading exactly the handshake leaves all frames in the socket until the channel has moved.
        receiveAllocator.setTarget(handshake);
        channel.config().setRecvByteBufAllocator(receiveAllocator);
    }

    static ByteBuf encodeHandshake(ByteBufAllocator allocator, int serviceIndex) {
        return allocator
                .ioBuffer(HANDSHAKE_BYTES)
                .writeInt(MAGIC)
                .writeInt(PROTOCOL_VERSION)
                .writeInt(serviceIndex);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ((ByteBuf) message).release();
        Channel channel = context.channel();
        if (isComplete) {
            // Netty drains a socket whose peer has closed it, even with autoRead off; the stream now has a gap.
            channel.close();
            return;
        }
        if (handshake.isWritable()) {
            return;
        }
        isComplete = true;
        receiveAllocator.setTarget(null);
        channel.config().setAutoRead(false);
        int magic = handshake.readInt();
        int version = handshake.readInt();
        int serviceIndex = handshake.readInt();
        if (magic != MAGIC) {
            refuseChannel(
                    channel,
                    "magic=0x%08x is not that of a Tierlog node; this port does not serve Kafka clients"
                            .formatted(magic));
        } else if (version != PROTOCOL_VERSION) {
            refuseChannel(
                    channel,
                    "protocolVersion=%d, but this release supports only version %d"
                            .formatted(version, PROTOCOL_VERSION));
        } else if (serviceIndex < 0 || serviceIndex >= services.size()) {
            refuseChannel(channel, "serviceIndex=%d, but serviceCount=%d".formatted(serviceIndex, services.size()));
        } else {
            channel.deregister().addListener(_ -> moveChannel(channel, services.get(serviceIndex)));
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        timeout.cancel(false);
        receiveAllocator.setTarget(null);
        handshake.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        LOGGER.debug("The handshake of channel={} failed", context.channel(), error);
        context.close();
    }

    private void moveChannel(Channel channel, Network.Service service) {
        if (!channel.isActive()) {
            return;
        }
        channel.pipeline().remove(this);
        NettyEventLoop loop = (NettyEventLoop) service.loop();
        NettyEventLoop.unwrap(loop).register(channel).addListener(registration -> {
            if (registration.isSuccess()) {
                loop.runTask(() -> {
                    TcpConnection connection = new TcpConnection(loop, receiveAllocator);
                    connection.attachChannel(channel);
                    connection.setHandler(service.acceptor().apply(connection));
                    channel.config().setAutoRead(true);
                });
            }
        });
    }

    private static void refuseChannel(Channel channel, String reason) {
        LOGGER.warn(
                "Refused the connection from {} to {}: {}", channel.remoteAddress(), channel.localAddress(), reason);
        channel.close();
    }
}
