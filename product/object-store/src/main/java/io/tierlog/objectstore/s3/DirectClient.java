package io.tierlog.objectstore.s3;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierlog.common.io.Threads;
import io.tierlog.runtime.system.NettyTransport;
import io.tierlog.runtime.system.ThreadPriorities;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.TlsTrustManagersProvider;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Sends ranged GETs or PUTs on a few event loops of one priority. The SDK needs a thread for each, and several times the CPU time; see
 * journal/direct-requests.md. This client handles only success and overload, and declines the rest to the SDK. Thread-safe.
 */
final class DirectClient implements AutoCloseable {
    private static final int READ_BUFFER_BYTES = 256 << 10;
    private static final int PROCESSORS_PER_LOOP = 4;
    private static final int MAX_LOOP_COUNT = 8;

    private final String threadName;
    private final Threads.Priority priority;
    private final TemplateSigner signer;
    private final @Nullable TlsTrustManagersProvider trustManagers;
    private final Executor blockingExecutor;
    private final Semaphore connectionPermits;
    private final Deque<DirectConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Map<DirectRequest, CompletableFuture<Boolean>> pendingResults = new ConcurrentHashMap<>();
    private final Object tlsLock = new Object();
    private @Nullable EventLoopGroup loops;
    private @Nullable SslContext tlsContext;
    private boolean isDisabled;

    /** {@code trustManagers} is null for the JVM's trusted authorities; {@code blockingExecutor} resolves the host name. */
    DirectClient(
            String threadName,
            Threads.Priority priority,
            TemplateSigner signer,
            @Nullable TlsTrustManagersProvider trustManagers,
            Executor blockingExecutor,
            int maxConnectionCount) {
        this.threadName = threadName;
        this.priority = priority;
        this.signer = signer;
        this.trustManagers = trustManagers;
        this.blockingExecutor = blockingExecutor;
        this.connectionPermits = new Semaphore(maxConnectionCount);
    }

    /**
     * Completes with true when {@code request} has read its response, and with false if the SDK must send it. After any outcome the
     * client no longer touches its buffers.
     */
    CompletableFuture<Boolean> sendRequest(DirectRequest request, Duration timeout) {
        EventLoopGroup group = signer.findEndpoint(request.getMethod()) == null ? null : startLoops();
        if (group == null) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        pendingResults.put(request, result);
        result.whenComplete((_, _) -> pendingResults.remove(request));
        // The last released connection goes first, so that the others expire.
        DirectConnection connection = idleConnections.pollLast();
        if (connection != null) {
            runStep(
                    connection.getChannel().eventLoop(),
                    result,
                    () -> startExchange(connection, request, timeout, result));
        } else if (connectionPermits.tryAcquire()) {
            runStep(blockingExecutor, result, () -> openConnection(group, request, timeout, result));
        } else {
            result.complete(false);
        }
        return result;
    }

    /** Closes the connections, and completes the pending requests. */
    @Override
    public void close() {
        EventLoopGroup group;
        synchronized (this) {
            isDisabled = true;
            group = loops;
        }
        if (group != null) {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        }
        pendingResults.values().forEach(result -> result.complete(false));
    }

    /** The threads inherit the priority of the first caller. Returns null after {@link #close}, and if the SDK's settings name a proxy. */
    synchronized @Nullable EventLoopGroup startLoops() {
        if (loops == null && !isDisabled) {
            isDisabled = ProxyConfiguration.builder().build().host() != null;
        }
        if (loops == null && !isDisabled) {
            loops = new MultiThreadIoEventLoopGroup(
                    Math.clamp(Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_LOOP, 1, MAX_LOOP_COUNT),
                    new DefaultThreadFactory(threadName, /* daemon= */ true),
                    NettyTransport.createIoHandlerFactory());
            loops.forEach(loop -> loop.execute(() -> ThreadPriorities.applyPriority(priority)));
        }
        return isDisabled ? null : loops;
    }

    private static void runStep(Executor executor, CompletableFuture<Boolean> result, Runnable step) {
        try {
            executor.execute(step);
        } catch (RejectedExecutionException _) {
            // The store is being closed.
            result.complete(false);
        }
    }

    private void startExchange(
            DirectConnection connection, DirectRequest request, Duration timeout, CompletableFuture<Boolean> result) {
        try {
            connection.sendRequest(signer.createRequest(request), request, timeout, result);
        } catch (RuntimeException failure) {
            connection.getChannel().close();
            result.completeExceptionally(failure);
        }
    }

    private void openConnection(
            EventLoopGroup group, DirectRequest request, Duration timeout, CompletableFuture<Boolean> result) {
        ChannelFuture connect;
        try {
            connect = connectChannel(group, Objects.requireNonNull(signer.findEndpoint(request.getMethod())));
        } catch (SSLException | RuntimeException failure) {
            connectionPermits.release();
            result.completeExceptionally(failure);
            return;
        }
        connect.addListener(_ -> {
            if (!connect.isSuccess()) {
                connectionPermits.release();
                result.complete(false);
                return;
            }
            DirectConnection connection = new DirectConnection(connect.channel(), idleConnections::addLast);
            connect.channel().pipeline().addLast(connection);
            connect.channel().closeFuture().addListener(_ -> {
                idleConnections.remove(connection);
                connectionPermits.release();
            });
            startExchange(connection, request, timeout, result);
        });
    }

    private ChannelFuture connectChannel(EventLoopGroup group, SdkHttpRequest endpoint) throws SSLException {
        SslContext tls = endpoint.protocol().equals("https") ? getTlsContext() : null;
        return new Bootstrap()
                .group(group)
                .channelFactory(NettyTransport.CHANNEL_FACTORY)
                .disableResolver()
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BUFFER_BYTES))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(S3Clients.CONNECT_TIMEOUT.toMillis()))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), endpoint.host(), endpoint.port()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new IdleStateHandler(
                                                S3Clients.MAX_CONNECTION_IDLE_TIME.toMillis(),
                                                0,
                                                0,
                                                TimeUnit.MILLISECONDS),
                                        new HttpClientCodec(
                                                new HttpDecoderConfig().setMaxChunkSize(READ_BUFFER_BYTES),
                                                false,
                                                false));
                    }
                })
                .connect(new InetSocketAddress(endpoint.host(), endpoint.port()));
    }

    private SslContext getTlsContext() throws SSLException {
        synchronized (tlsLock) {
            if (tlsContext == null) {
                SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
                if (trustManagers != null) {
                    builder.trustManager(trustManagers.trustManagers()[0]);
                }
                tlsContext = builder.build();
            }
            return tlsContext;
        }
    }
}
