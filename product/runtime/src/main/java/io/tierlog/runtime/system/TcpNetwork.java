package io.tierlog.runtime.system;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.HandshakeFailure;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import io.tierlog.runtime.security.NodeSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} over TCP. Thread-safe. */
final class TcpNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(TcpNetwork.class);
    private static final int RESOLVER_THREAD_COUNT = 2;

    private final Threads threads;
    private final ByteBufAllocator allocator;
    private final Worker resolver;
    private final NodeSecurity security;
    private final PendingChannels outboundChannels = new PendingChannels(PendingChannels.DEFAULT_MAX_COUNT);
    private final int maxPendingChannels;
    /** At most one lookup per host is queued, however often a connection is retried while DNS is down. */
    private final Map<String, CompletableFuture<InetAddress>> pendingLookups = new ConcurrentHashMap<>();

    TcpNetwork(Threads threads, ByteBufAllocator allocator, NodeSecurity security, int maxPendingChannels) {
        this.maxPendingChannels = maxPendingChannels;
        this.security = security;
        this.threads = threads;
        this.allocator = allocator;
        this.resolver = threads.createWorker("resolver", RESOLVER_THREAD_COUNT, Threads.Priority.LIVE);
    }

    @Override
    public Connection connect(Endpoint address, int serviceIndex, EventLoop loop, ConnectionHandler handler) {
        ConnectAttempt attempt = new ConnectAttempt(address, serviceIndex, (NettyEventLoop) loop);
        attempt.connection.setHandler(handler);
        loop.handleCompletion(resolveHost(address.host()), attempt::openChannel, attempt::handleFailure);
        return attempt.connection;
    }

    @Override
    public void listen(Endpoint address, List<Service> services) throws IOException {
        List<Service> copiedServices = List.copyOf(services);
        PendingChannels inboundChannels = new PendingChannels(maxPendingChannels);
        EventLoop acceptorLoop = threads.createEventLoop("acceptor");
        if (security.secret() != null) {
            // Anyone who reaches the port can cause TLS handshakes and proof checks.
            ThreadPriorities.moveToBackground(acceptorLoop);
        }
        ChannelFuture binding = new ServerBootstrap()
                .group(NettyEventLoop.unwrap(acceptorLoop))
                .channelFactory(NettyTransport.SERVER_CHANNEL_FACTORY)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, allocator)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(new HandshakeHandler(channel, copiedServices, security, inboundChannels));
                    }
                })
                .bind(new InetSocketAddress(InetAddress.getByName(address.host()), address.port()))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot listen on address=" + address + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
    }

    /** Resolves a name on a worker, because a lookup blocks. */
    @SuppressWarnings("AddressSelection")
    private CompletableFuture<InetAddress> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(literal);
        }
        CompletableFuture<InetAddress> lookup =
                pendingLookups.computeIfAbsent(host, _ -> resolver.submit(() -> InetAddress.getByName(host)));
        lookup.whenComplete((_, _) -> pendingLookups.remove(host, lookup));
        return lookup;
    }

    /** The steps from a resolved address to an established connection, on the connection's event loop. */
    private final class ConnectAttempt {
        final TcpConnection connection;
        private final Endpoint address;
        private final int serviceIndex;
        private final NettyEventLoop loop;
        private final ReceiveBufferAllocator receiveAllocator = new ReceiveBufferAllocator();
        private final Timer timeout;

        ConnectAttempt(Endpoint address, int serviceIndex, NettyEventLoop loop) {
            this.address = address;
            this.serviceIndex = serviceIndex;
            this.loop = loop;
            this.connection = new TcpConnection(loop, receiveAllocator);
            this.timeout = loop.schedule(CONNECT_TIMEOUT, connection::failConnection);
        }

        void openChannel(InetAddress host) {
            if (connection.isClosed()) {
                return;
            }
            ChannelFuture result = new Bootstrap()
                    .group(NettyEventLoop.unwrap(loop))
                    .channelFactory(NettyTransport.CHANNEL_FACTORY)
                    .disableResolver()
                    .option(ChannelOption.ALLOCATOR, allocator)
                    .option(ChannelOption.RECVBUF_ALLOCATOR, receiveAllocator)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .option(ChannelOption.SO_KEEPALIVE, true)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(new InetSocketAddress(host, address.port()));
            result.addListener(_ -> {
                if (result.isSuccess()) {
                    loop.runTask(() -> handleSuccess(result.channel()));
                } else {
                    // Netty reports a failure to create the socket on a thread of its own.
                    loop.execute(() -> handleFailure(result.cause()));
                }
            });
        }

        void handleFailure(Throwable error) {
            LOG.debug("Cannot connect to address={}: {}", address, error.toString());
            timeout.cancel();
            connection.failConnection();
        }

        private void handleSuccess(Channel channel) {
            timeout.cancel();
            if (connection.isClosed()) {
                channel.close();
                return;
            }
            outboundChannels.addChannel(channel);
            channel.pipeline()
                    .addLast(new HandshakeAnswerHandler(
                            allocator,
                            receiveAllocator,
                            peerLevels -> loop.runTask(() -> handleAnswer(channel, peerLevels))));
            channel.writeAndFlush(
                    HandshakeHandler.encodeHandshake(allocator, PeerMode.selectMode(security), serviceIndex),
                    channel.voidPromise());
        }

        private void handleAnswer(Channel channel, @Nullable FeatureLevels peerLevels) {
            OptionalInt commonLevel =
                    peerLevels == null ? OptionalInt.empty() : FeatureLevels.SUPPORTED.negotiateLevel(peerLevels);
            if (commonLevel.isEmpty()) {
                HandshakeFailure failure = new HandshakeFailure(peerLevels);
                if (!connection.isClosed()) {
                    outboundChannels.reportFailure(channel, failure.describeFailure(FeatureLevels.SUPPORTED));
                }
                channel.close();
                connection.failHandshake(failure);
                return;
            }
            int featureLevel = commonLevel.getAsInt();
            ClusterSecret secret = security.secret();
            if (secret == null) {
                completeHandshake(channel, featureLevel);
                return;
            }
            new PeerAuthenticator(
                            secret,
                            security.findPeerIdentity(),
                            false,
                            serviceIndex,
                            () -> loop.runTask(() -> completeHandshake(channel, featureLevel)),
                            reason -> {
                                outboundChannels.reportFailure(channel, reason);
                                connection.failConnection();
                            })
                    .startAuthentication(channel);
        }

        private void completeHandshake(Channel channel, int featureLevel) {
            outboundChannels.removeChannel(channel);
            if (connection.isClosed()) {
                channel.close();
            } else {
                connection.attachChannel(channel, featureLevel);
            }
        }
    }
}
