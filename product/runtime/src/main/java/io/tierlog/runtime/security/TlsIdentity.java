package io.tierlog.runtime.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * One version of a node's certificate, and the TLS contexts that use it. Thread-safe.
 *
 * @param publicContext for the client port; it requests a client certificate if there is a client CA
 * @param acceptContext for the other ports
 * @param connectContext for connections to other nodes. It accepts every certificate, because the peer then proves with
 *     the cluster secret that this certificate is its own.
 */
public record TlsIdentity(
        SslContext publicContext, SslContext acceptContext, SslContext connectContext, X509Certificate certificate) {
    private static final int MAX_HANDSHAKE_ROUND_TRIPS = 4;

    /** Parses PEM files, and checks that the key belongs to the certificate. {@code clientCa} is empty if there is none. */
    static TlsIdentity create(byte[] certificates, byte[] key, byte[] clientCa) throws SSLException {
        SslContextBuilder builder = SslContextBuilder.forServer(
                        new ByteArrayInputStream(certificates), new ByteArrayInputStream(key))
                .protocols("TLSv1.3", "TLSv1.2");
        SslContext acceptContext = builder.build();
        SslContext publicContext = clientCa.length == 0
                ? acceptContext
                : builder.trustManager(new ByteArrayInputStream(clientCa))
                        .clientAuth(ClientAuth.OPTIONAL)
                        .build();
        SslContext connectContext = SslContextBuilder.forClient()
                .protocols("TLSv1.3")
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
        return new TlsIdentity(
                publicContext, acceptContext, connectContext, performHandshake(acceptContext, connectContext));
    }

    /** Returns the certificate that a client receives. Building a context does not compare it with the key. */
    private static X509Certificate performHandshake(SslContext serverContext, SslContext clientContext)
            throws SSLException {
        SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        try {
            for (int count = 0; count < MAX_HANDSHAKE_ROUND_TRIPS; count++) {
                transferOutput(client, server);
                transferOutput(server, client);
            }
            return (X509Certificate) clientHandler.engine().getSession().getPeerCertificates()[0];
        } catch (RuntimeException | SSLException e) {
            throw new SSLException("a TLS handshake with them fails; the key must belong to the first certificate", e);
        } finally {
            for (EmbeddedChannel channel : List.of(client, server)) {
                channel.pipeline().close();
                channel.releaseOutbound();
            }
        }
    }

    private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
            target.writeInbound(message);
        }
    }
}
