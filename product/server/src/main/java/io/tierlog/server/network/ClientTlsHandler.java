package io.tierlog.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tierlog.runtime.security.TlsIdentitySource;
import java.time.Duration;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.kafka.common.errors.InvalidRequestException;

/** Authenticates a client by its certificate, and reports TLS failures. Owned by the connection's shard. */
final class ClientTlsHandler extends ChannelInboundHandlerAdapter {
    private final ClientConnection connection;
    private final SslHandler sslHandler;

    private ClientTlsHandler(ClientConnection connection, SslHandler sslHandler) {
        this.connection = connection;
        this.sslHandler = sslHandler;
    }

    /** Appends TLS to the pipeline of {@code channel}. */
    static void addToPipeline(
            Channel channel, ClientConnection connection, TlsIdentitySource tls, Duration handshakeTimeout) {
        SslHandler sslHandler = tls.getIdentity().publicContext().newHandler(channel.alloc());
        sslHandler.setHandshakeTimeoutMillis(handshakeTimeout.toMillis());
        channel.pipeline().addLast(sslHandler, new ClientTlsHandler(connection, sslHandler));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            try {
                String principalName =
                        sslHandler.engine().getSession().getPeerPrincipal().getName();
                connection.getSession().acceptCertificate(principalName);
                connection.markAuthenticated();
            } catch (SSLPeerUnverifiedException _) {
                // A client without a certificate uses SASL.
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause.getCause() instanceof SSLException failure)) {
            context.fireExceptionCaught(cause);
            return;
        }
        // The message about a record that is not TLS can quote the input.
        connection.reportInvalidRequest(new InvalidRequestException(
                failure instanceof NotSslRecordException
                        ? "This port requires TLS"
                        : "TLS failed: " + failure.getMessage()));
        context.close();
    }
}
