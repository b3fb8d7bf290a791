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
 * Sends ranged GETs on a few event loops at cold priority. The SDK needs a thread for each, and several times the CPU time; see
 * journal/replay-cost.md. This client handles only success and overload, and declines the rest to the SDK. Thread-safe.
 */
final class RangeClient implements AutoCloseable {
    private static final int READ_BUFFER_BYTES = 256 << 10;
    private static final int PROCESSORS_PER_LOOP = 4;
    private static final int MAX_LOOP_COUNT = 8;

    private final RangeSigner signer;
    private final @Nullable TlsTrustManagersProvider trustManagers;
    private final Executor blockingExecutor;
    private final Semaphore connectionPermits;
    private final Deque<RangeConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Map<RangeDownload, CompletableFuture<Boolean>> pendingResults = new ConcurrentHashMap<>();
    private final Object tlsLock = new Object();
    private @Nullable EventLoopGroup loops;
    private @Nullable SslContext tlsContext;
    private boolean isDisabled;

    /** {@code trustManagers} is null for the JVM's trusted authorities; {@code blockingExecutor} resolves the host name. */
    RangeClient(
            RangeSigner signer,
            @Nullable TlsTrustManagersProvider trustManagers,
            Executor blockingExecutor,
            int maxConnectionCount) {
        this.signer = signer;
        this.trustManagers = trustManagers;
        this.blockingExecutor = blockingExecutor;
        this.connectionPermits = new Semaphore(maxConnectionCount);
    }

    /**
     * Completes with true when the target of {@code download} is filled, and with false if the SDK must send the request. After any
     * outcome the client no longer touches the target.
     */
    CompletableFuture<Boolean> downloadRange(RangeDownload download, Duration timeout) {
        EventLoopGroup group = signer.findEndpoint() == null ? null : startLoops();
        if (group == null) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        pendingResults.put(download, result);
        result.whenComplete((_, _) -> pendingResults.remove(download));
        // The last released connection goes first, so that the others expire.
        RangeConnection connection = idleConnections.pollLast();
        if (connection != null) {
            runStep(
                    connection.getChannel().eventLoop(),
                    result,
                    () -> sendRequest(connection, download, timeout, result));
        } else if (connectionPermits.tryAcquire()) {
            runStep(blockingExecutor, result, () -> openConnection(group, download, timeout, result));
        } else {
            result.complete(false);
        }
        return result;
    }

    /** Closes the connections, and completes the pending downloads. */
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

    /** Returns null after {@link #close}, and if the SDK's settings name a proxy. */
    private synchronized @Nullable EventLoopGroup startLoops() {
        if (loops == null && !isDisabled) {
            isDisabled = ProxyConfiguration.builder().build().host() != null;
        }
        if (loops == null && !isDisabled) {
            loops = new MultiThreadIoEventLoopGroup(
                    Math.clamp(Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_LOOP, 1, MAX_LOOP_COUNT),
                    new DefaultThreadFactory("store-download", /* daemon= */ true),
                    NettyTransport.createIoHandlerFactory());
            loops.forEach(loop -> loop.execute(() -> ThreadPriorities.applyPriority(Threads.Priority.COLD)));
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

    private void sendRequest(
            RangeConnection connection, RangeDownload download, Duration timeout, CompletableFuture<Boolean> result) {
        try {
            connection.sendRequest(signer.createRequest(download), download, timeout, result);
        } catch (RuntimeException failure) {
            connection.getChannel().close();
            result.completeExceptionally(failure);
        }
    }

    private void openConnection(
            EventLoopGroup group, RangeDownload download, Duration timeout, CompletableFuture<Boolean> result) {
        ChannelFuture connect;
        try {
            connect = connectChannel(group, Objects.requireNonNull(signer.findEndpoint()));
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
            RangeConnection connection = new RangeConnection(connect.channel(), idleConnections::addLast);
            connect.channel().pipeline().addLast(connection);
            connect.channel().closeFuture().addListener(_ -> {
                idleConnections.remove(connection);
                connectionPermits.release();
            });
            sendRequest(connection, download, timeout, result);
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
