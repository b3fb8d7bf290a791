package io.tierlog.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.tierlog.common.io.EventLoop;
import io.tierlog.runtime.security.TlsIdentitySource;
import io.tierlog.runtime.system.NettyEventLoop;
import io.tierlog.runtime.system.ThreadPriorities;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS handshake of one client, after which the channel moves to its shard with the input that has been decrypted
 * meanwhile. Owned by the handshake loop until the channel is deregistered.
 */
final class TlsHandshake extends ChannelInboundHandlerAdapter {
    /** An event loop of background priority for handshakes, whose key operations would otherwise delay live requests. */
    record Loop(EventLoop eventLoop, TlsIdentitySource tls, PendingLogins pendingLogins, ListenerMetrics metrics) {
        void start(Duration sweepInterval) {
            ThreadPriorities.moveToBackground(eventLoop);
            eventLoop.execute(() -> closeExpiredChannels(sweepInterval));
        }

        /** Takes over the unregistered channel of {@code connection}. Callable from any thread. */
        void startHandshake(ClientConnection connection) {
            Channel channel = connection.getChannel();
            channel.pipeline().addLast(new TlsHandshake(this, connection));
            NettyEventLoop.unwrap(eventLoop).register(channel);
        }

        /** Blocks, so it must not run on an event loop. */
        void close() {
            NettyEventLoop.unwrap(eventLoop)
                    .submit(pendingLogins::closeAllChannels)
                    .awaitUninterruptibly();
        }

        private void closeExpiredChannels(Duration sweepInterval) {
            pendingLogins.closeExpiredChannels();
            eventLoop.schedule(sweepInterval, () -> closeExpiredChannels(sweepInterval));
        }
    }

    private final Loop loop;
    private final ClientConnection connection;
    private final List<Object> earlyInput = new ArrayList<>();
    private boolean complete;

    private TlsHandshake(Loop loop, ClientConnection connection) {
        this.loop = loop;
        this.connection = connection;
    }

    static InvalidRequestException describeFailure(SSLException failure) {
        // The message about a record that is not TLS can quote the input.
        return new InvalidRequestException(
                failure instanceof NotSslRecordException
                        ? "This port requires TLS"
                        : "TLS failed: " + failure.getMessage());
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        if (complete) {
            context.fireChannelRegistered();
            earlyInput.forEach(context::fireChannelRead);
            earlyInput.clear();
            context.pipeline().remove(this);
        } else if (loop.pendingLogins().addChannel(context.channel())) {
            SslHandler sslHandler = loop.tls().getIdentity().publicContext().newHandler(context.alloc());
            // PendingLogins enforces the timeout.
            sslHandler.setHandshakeTimeoutMillis(0);
            context.pipeline().addFirst(sslHandler);
        } else {
            loop.metrics().rejectedConnections().increment();
            context.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!complete && event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            SSLSession session =
                    context.pipeline().get(SslHandler.class).engine().getSession();
            if (hasExpiredCertificate(session)) {
                session.invalidate();
                loop.metrics()
                        .reportInvalidRequest(
                                connection.getRemoteAddress(),
                                describeFailure(new SSLException("the client certificate has expired")));
                context.close();
                return;
            }
            complete = true;
            Channel channel = context.channel();
            String certificateName = findCertificateName(channel.pipeline().get(SslHandler.class));
            loop.pendingLogins().removeChannel(channel);
            channel.config().setAutoRead(false);
            channel.deregister().addListener(_ -> {
                if (channel.isActive()) {
                    connection.register(certificateName);
                } else {
                    releaseInput();
                }
            });
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        earlyInput.add(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!complete) {
            loop.pendingLogins().recordProgress(context.channel());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!complete) {
            loop.pendingLogins().removeChannel(context.channel());
        }
        releaseInput();
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException failure) {
            loop.metrics().reportInvalidRequest(connection.getRemoteAddress(), describeFailure(failure));
        }
        context.close();
    }

    private void releaseInput() {
        earlyInput.forEach(ReferenceCountUtil::release);
        earlyInput.clear();
    }

    /** A resumed session skips the validation. A further certificate that had expired before the session was not part of its path. */
    private static boolean hasExpiredCertificate(SSLSession session) {
        try {
            Certificate[] chain = session.getPeerCertificates();
            return IntStream.range(0, chain.length).anyMatch(index -> {
                long expiryMs = ((X509Certificate) chain[index])
                        .getNotAfter()
                        .toInstant()
                        .toEpochMilli();
                return expiryMs < System.currentTimeMillis() && (index == 0 || expiryMs >= session.getCreationTime());
            });
        } catch (SSLPeerUnverifiedException _) {
            return false;
        }
    }

    private static @Nullable String findCertificateName(SslHandler sslHandler) {
        try {
            return sslHandler.engine().getSession().getPeerPrincipal().getName();
        } catch (SSLPeerUnverifiedException _) {
            // A client without a certificate uses SASL.
            return null;
        }
    }
}
