package io.tierlog.runtime.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.security.TlsIdentitySource;
import io.tierlog.runtime.system.NettyEventLoop;
import io.tierlog.runtime.system.NettyTransport;
import io.tierlog.runtime.system.ThreadPriorities;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The read-only HTTP port of a node: {@code /metrics}, {@code /health}, {@code /ready} and the routes that the node's role
 * adds. It has its own event loop of background priority, answers one request per connection, and ends with the node's threads. Thread-safe.
 */
public final class HttpServer {
    private static final int DEFAULT_MAX_CONNECTIONS = 256;

    /** Produces the response to a GET of one path. Called on the server's event loop. */
    public interface Route {
        CompletableFuture<HttpContent> createContent();
    }

    /** Decides whether a client may read the routes other than the probes. Called on a worker thread. */
    public interface Authorizer {
        boolean allowsUser(String userName, String password, String host);
    }

    private final EventLoop loop;
    private final Worker passwordWorker;
    private final FailedLogins failedLogins;
    private final HttpConnections connections;
    private final NodeSecurity security;
    private volatile Authorizer authorizer = (_, _, _) -> false;
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private volatile Supplier<Optional<String>> readinessCheck = () -> Optional.of("the node is starting");

    private HttpServer(NodeEnvironment environment, NodeSecurity security, int maxConnections) {
        this.security = security;
        this.loop = environment.threads().createEventLoop("http");
        ThreadPriorities.moveToBackground(loop);
        this.passwordWorker = environment.threads().createWorker("http-password", 1, Threads.Priority.BACKGROUND);
        this.failedLogins = new FailedLogins(environment.clock(), environment.metrics());
        this.connections = new HttpConnections(maxConnections);
        addRoute(
                "/metrics",
                () -> CompletableFuture.completedFuture(PrometheusFormat.formatMetrics(environment.metrics())));
        addRoute(
                "/health",
                () -> CompletableFuture.completedFuture(HttpContent.createText(HttpResponseStatus.OK, "ok")));
        addRoute(
                "/ready",
                () -> CompletableFuture.completedFuture(readinessCheck
                        .get()
                        .map(reason ->
                                HttpContent.createText(HttpResponseStatus.SERVICE_UNAVAILABLE, "not ready: " + reason))
                        .orElseGet(() -> HttpContent.createText(HttpResponseStatus.OK, "ready"))));
        environment
                .metrics()
                .registerGauge(
                        "ready",
                        "1 while the readiness endpoint reports success",
                        () -> readinessCheck.get().isEmpty() ? 1 : 0);
        ProcessMetrics.registerMetrics(environment.metrics());
    }

    /** Listens on {@code http.port}. The node is not ready until the check of {@link #setReadinessCheck} passes. */
    public static HttpServer start(NodeEnvironment environment, NodeConfig config, NodeSecurity security)
            throws IOException {
        return start(environment, config, security, DEFAULT_MAX_CONNECTIONS);
    }

    /** Like {@link #start(NodeEnvironment, NodeConfig, NodeSecurity)}, with another limit on open connections. */
    public static HttpServer start(
            NodeEnvironment environment, NodeConfig config, NodeSecurity security, int maxConnections)
            throws IOException {
        HttpServer server = new HttpServer(environment, security, maxConnections);
        ChannelFuture binding = new ServerBootstrap()
                .group(NettyEventLoop.unwrap(server.loop))
                .channelFactory(NettyTransport.SERVER_CHANNEL_FACTORY)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, environment.allocator())
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.initializeChannel(channel);
                    }
                })
                .bind(new InetSocketAddress(
                        InetAddress.getByName(config.listenAddress().host()), config.httpPort()))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot listen on http.port=%d: %s"
                            .formatted(config.httpPort(), binding.cause().getMessage()),
                    binding.cause());
        }
        return server;
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    public void addRoute(String path, Route route) {
        routes.put(path, route);
    }

    /** Replaces the readiness check, which returns why the node is not ready. It is thread-safe and does not block. */
    public void setReadinessCheck(Supplier<Optional<String>> check) {
        readinessCheck = check;
    }

    /** Sets who may log in to a node that authenticates. Until then, every login is refused. */
    public void setAuthorizer(Authorizer newAuthorizer) {
        authorizer = newAuthorizer;
    }

    private void initializeChannel(Channel channel) {
        TlsIdentitySource tls = security.tls();
        if (tls != null) {
            channel.pipeline().addLast(tls.getIdentity().acceptContext().newHandler(channel.alloc()));
        }
        // No route takes a request body.
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(),
                        new HttpContentCompressor(StandardCompressionOptions.gzip()),
                        new HttpObjectAggregator(0),
                        connections.addChannel(channel));
        if (security.secret() != null) {
            channel.pipeline()
                    .addLast(new AuthenticationHandler(authorizer, failedLogins, passwordWorker, tls != null));
        }
        channel.pipeline().addLast(new RouteHandler(routes));
    }
}
