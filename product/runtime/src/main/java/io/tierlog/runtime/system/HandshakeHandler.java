package io.tierlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.Network;
import io.tierlog.runtime.security.NodeSecurity;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the handshake of an accepted channel (magic, supported feature levels and service index, each a 32-bit big-endian
 * integer), answers with the own levels, authenticates the peer, and only then moves the channel to the event loop of that service.
 */
final class HandshakeHandler extends ChannelInboundHandlerAdapter {

    private static final Logger LOG = LoggerFactory.getLogger(HandshakeHandler.class);
    private static final int HANDSHAKE_BYTES = 3 * Integer.BYTES;

    private final List<Network.Service> services;
    private final ReceiveBufferAllocator receiveAllocator = new ReceiveBufferAllocator();
    private final ByteBuf handshake;
    private final NodeSecurity security;
    private final PendingChannels pendingChannels;
    private @Nullable PeerAuthenticator authenticator;
    private boolean isComplete;
    private int featureLevel;

    HandshakeHandler(
            Channel channel, List<Network.Service> services, NodeSecurity security, PendingChannels pendingChannels) {
        this.services = services;
        this.security = security;
        this.pendingChannels = pendingChannels;
        this.handshake = channel.alloc().ioBuffer(HANDSHAKE_BYTES, HANDSHAKE_BYTES);
        pendingChannels.addChannel(channel);
        // Reading exactly the handshake leaves all frames in the socket until the channel has moved.
        receiveAllocator.setTarget(handshake);
        channel.config().setRecvByteBufAllocator(receiveAllocator);
    }

    static ByteBuf encodeHandshake(ByteBufAllocator allocator, PeerMode mode, int serviceIndex) {
        return allocator
                .ioBuffer(HANDSHAKE_BYTES)
                .writeInt(mode.magic)
                .writeInt(FeatureLevels.SUPPORTED.encode())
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
        FeatureLevels peerLevels = FeatureLevels.decode(handshake.readInt());
        int serviceIndex = handshake.readInt();
        PeerMode mode = PeerMode.selectMode(security);
        if (magic != mode.magic) {
            refuseChannel(channel, mode.describeMismatch(magic));
            return;
        }
        channel.writeAndFlush(channel.alloc().ioBuffer(Integer.BYTES).writeInt(FeatureLevels.SUPPORTED.encode()));
        OptionalInt commonLevel = FeatureLevels.SUPPORTED.negotiateLevel(peerLevels);
        if (commonLevel.isEmpty()) {
            refuseChannel(channel, new HandshakeFailure(peerLevels).describeFailure(FeatureLevels.SUPPORTED));
        } else if (serviceIndex < 0 || serviceIndex >= services.size()) {
            refuseChannel(channel, "serviceIndex=%d, but serviceCount=%d".formatted(serviceIndex, services.size()));
        } else {
            featureLevel = commonLevel.getAsInt();
            // The task runs after the current read loop, which must deliver nothing to the next handler.
            channel.eventLoop().execute(() -> authenticatePeer(channel, serviceIndex));
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {

        receiveAllocator.setTarget(null);
        handshake.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        LOG.debug("The handshake of channel={} failed", context.channel(), error);
        context.close();
    }

    private void authenticatePeer(Channel channel, int serviceIndex) {
        if (!channel.isActive()) {
            return;
        }
        ClusterSecret secret = security.secret();
        Network.Service service = services.get(serviceIndex);
        if (secret == null) {
            moveChannel(channel, service);
            return;
        }
        channel.pipeline().remove(this);
        authenticator = new PeerAuthenticator(
                secret,
                security.findPeerIdentity(),
                true,
                serviceIndex,
                () -> moveChannel(channel, service),
                reason -> pendingChannels.reportFailure(channel, reason));
        authenticator.startAuthentication(channel);
        channel.config().setAutoRead(true);
    }

    private void moveChannel(Channel channel, Network.Service service) {
        pendingChannels.removeChannel(channel);
        channel.config().setAutoRead(false);
        channel.deregister().addListener(_ -> {
            if (!channel.isActive()) {
                return;
            }
            if (authenticator == null) {
                channel.pipeline().remove(this);
            }
            NettyEventLoop loop = (NettyEventLoop) service.loop();
            NettyEventLoop.unwrap(loop).register(channel).addListener(registration -> {
                if (registration.isSuccess()) {
                    loop.runTask(() -> acceptChannel(channel, service));
                }
            });
        });
    }

    private void acceptChannel(Channel channel, Network.Service service) {
        if (authenticator != null) {
            authenticator.sendServerProof(channel);
        }
        TcpConnection connection = new TcpConnection((NettyEventLoop) service.loop(), receiveAllocator);
        connection.attachChannel(channel, featureLevel);
        connection.setHandler(service.acceptor().apply(connection));
        channel.config().setAutoRead(true);
    }

    private void refuseChannel(Channel channel, String reason) {
        pendingChannels.reportFailure(channel, reason);
        channel.close();
    }
}
