package io.tierlog.server.network;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.tierlog.common.Endpoint;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.security.TlsIdentitySource;
import io.tierlog.runtime.system.NettyEventLoop;
import io.tierlog.runtime.system.NettyTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts client connections on its own thread and distributes them over the shards' event loops. TLS handshakes run
 * before that, on event loops of background priority.
 */
public final class KafkaListener implements AutoCloseable {
    /** One shard's event loop and the processor of its requests. */
    public record Shard(EventLoop eventLoop, RequestProcessor processor) {}

    private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);

    /** The kernel lowers this to {@code net.core.somaxconn}. */
    private static final int ACCEPT_BACKLOG = 65_535;

    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(500);

    private final ListenerConfig config;
    private final ListenerMetrics metrics;
    private final ByteBufAllocator allocator;
    private final EventLoop acceptorLoop;
    private final int shardCount;
    private final FrameBudget frameBudget;

    /** The shards, followed by their connection loops. */
    private final List<ListenerShard> shards = new ArrayList<>();

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final List<Channel> serverChannels = new ArrayList<>();

    /** One for each shard, or none without TLS. */
    private final List<TlsHandshake.Loop> handshakeLoops = new ArrayList<>();

    private KafkaListener(
            NodeEnvironment environment,
            ListenerConfig config,
            ListenerSecurity security,
            List<Shard> requestShards,
            List<Shard> connectionLoops) {
        this.config = config;
        this.metrics = ListenerMetrics.register(environment.metrics());
        this.allocator = environment.allocator();
        this.acceptorLoop = environment.threads().createEventLoop("client-acceptor");
        this.shardCount = requestShards.size();
        this.frameBudget = new FrameBudget(config.maxFrameBytes());
        ResponseBudget responseBudget = new ResponseBudget(config.maxUnwrittenBytes());
        for (Shard shard :
                Stream.concat(requestShards.stream(), connectionLoops.stream()).toList()) {
            shards.add(new ListenerShard(
                    shards.size(),
                    shardCount,
                    shards,
                    shard,
                    environment,
                    config,
                    security,
                    metrics,
                    frameBudget,
                    responseBudget));
        }
        TlsIdentitySource tls = security.tls();
        for (int index = 0; tls != null && index < shardCount; index++) {
            EventLoop loop = environment.threads().createEventLoop("tls-handshake-" + index);
            handshakeLoops.add(
                    new TlsHandshake.Loop(loop, tls, new PendingLogins(security, environment.clock()), metrics));
            handshakeLoops.getLast().start(config.getSweepInterval());
        }
        registerGauges(environment.metrics(), responseBudget);
    }

    /**
     * Listens on {@code address}, and on {@code externalAddress} if there is one.
     *
     * @param shards in shard order
     * @param connectionLoops none, or for each shard the loop to which its infrequent writers move
     */
    public static KafkaListener start(
            NodeEnvironment environment,
            ListenerConfig config,
            ListenerSecurity security,
            Endpoint address,
            @Nullable Endpoint externalAddress,
            List<Shard> shards,
            List<Shard> connectionLoops)
            throws IOException {
        KafkaListener listener = new KafkaListener(environment, config, security, shards, connectionLoops);
        listener.shards.forEach(ListenerShard::start);
        listener.bind(address, false);
        if (externalAddress != null) {
            listener.bind(externalAddress, true);
        }
        return listener;
    }

    public int getPort() {
        return ((InetSocketAddress) serverChannels.getFirst().localAddress()).getPort();
    }

    /** Sends the responses that are ready and closes every connection. Blocks, so it must not run on an event loop. */
    @Override
    public void close() {
        serverChannels.forEach(serverChannel -> serverChannel.close().awaitUninterruptibly());
        handshakeLoops.forEach(TlsHandshake.Loop::close);
        for (ListenerShard shard : shards) {
            NettyEventLoop.unwrap(shard.getEventLoop()).submit(shard::close).awaitUninterruptibly();
        }
    }

    /** Returns the producers that their own window has limited since the previous call. Thread-safe. */
    public List<LimitedProducer> takeLimitedProducers() {
        return metrics.limitedProducers().takeProducers();
    }

    private void registerGauges(Metrics registry, ResponseBudget responseBudget) {
        registry.registerGauge("client_connections", "Open client connections", connectionCount::get);
        registry.registerGauge(
                ListenerMetrics.REQUEST_BYTES_NAME, ListenerMetrics.REQUEST_BYTES_HELP, frameBudget::getUsedBytes);
        registry.registerGauge(
                "client_queued_frames", "Incomplete frames that wait for memory", frameBudget::getQueuedFrameCount);
        registry.registerGauge(
                "client_unwritten_bytes",
                "Response bytes that sockets have not accepted",
                responseBudget::getUsedBytes);
    }

    private void bind(Endpoint address, boolean external) throws IOException {
        Channel serverChannel = NettyTransport.SERVER_CHANNEL_FACTORY.newChannel();
        serverChannels.add(serverChannel);
        serverChannel.config().setOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG);
        serverChannel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        serverChannel.pipeline().addLast(new Acceptor(external));
        NettyEventLoop.unwrap(acceptorLoop).register(serverChannel).syncUninterruptibly();
        ChannelFuture bound = serverChannel
                .bind(new InetSocketAddress(address.host(), address.port()))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "Cannot listen on %slisten.address=%s: %s"
                            .formatted(external ? "external." : "", address, bound.cause()),
                    bound.cause());
        }
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private final boolean external;
        private int nextShardIndex;
        private boolean atLimit;

        Acceptor(boolean external) {
            this.external = external;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            Channel channel = (Channel) message;
            if (connectionCount.get() >= config.maxConnections()) {
                if (!atLimit) {
                    LOG.warn("Refusing client connections: maxConnections={} are open", config.maxConnections());
                }
                atLimit = true;
                metrics.rejectedConnections().increment();
                channel.unsafe().closeForcibly();
                return;
            }
            atLimit = false;
            connectionCount.incrementAndGet();
            frameBudget.addConnectionBytes(config.connectionInputBytes());
            channel.config().setAllocator(allocator);
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
            channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
            channel.closeFuture().addListener(_ -> {
                connectionCount.decrementAndGet();
                frameBudget.addConnectionBytes(-config.connectionInputBytes());
            });
            ListenerShard shard = shards.get(nextShardIndex);
            ClientConnection connection =
                    new ClientConnection(channel, (InetSocketAddress) channel.remoteAddress(), external, shard);
            if (handshakeLoops.isEmpty()) {
                connection.register(null);
            } else {
                handshakeLoops.get(nextShardIndex).startHandshake(connection);
            }
            nextShardIndex = (nextShardIndex + 1) % shardCount;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // Without a pause, a persistent failure such as the open file limit would occupy a core.
            LOG.warn("Cannot accept a client connection: {}", cause.toString());
            context.channel().config().setAutoRead(false);
            acceptorLoop.schedule(
                    ACCEPT_RETRY_DELAY, () -> context.channel().config().setAutoRead(true));
        }
    }
}
