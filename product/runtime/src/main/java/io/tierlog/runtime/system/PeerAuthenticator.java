package io.tierlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.runtime.security.TlsIdentity;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Proves to another node that this one has the cluster secret, and checks the same of it. The server sends a nonce, the
 * client a nonce and its proof, and the server its proof. A proof covers its direction, both nonces, the service index
 * and the server's TLS certificate, so it can neither be replayed nor relayed through another TLS connection.
 */
final class PeerAuthenticator extends ByteToMessageDecoder {
    static final int NONCE_BYTES = 32;

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final String CLIENT_PURPOSE = "client proof";
    private static final String SERVER_PURPOSE = "server proof";

    private final ClusterSecret secret;
    private final @Nullable TlsIdentity identity;
    private final boolean isServer;
    private final int serviceIndex;
    private final Runnable onSuccess;
    private final Consumer<String> onFailure;
    private final byte[] ownNonce = new byte[NONCE_BYTES];
    /** What the proofs cover; known once the peer's nonce has arrived. */
    private byte @Nullable [] transcript;

    private boolean isFinished;

    /** {@code onSuccess} adds the handler that receives all further input; {@code onFailure} receives the reason. */
    PeerAuthenticator(
            ClusterSecret secret,
            @Nullable TlsIdentity identity,
            boolean isServer,
            int serviceIndex,
            Runnable onSuccess,
            Consumer<String> onFailure) {
        this.secret = secret;
        this.identity = identity;
        this.isServer = isServer;
        this.serviceIndex = serviceIndex;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
        RANDOM.nextBytes(ownNonce);
    }

    /** Starts on an established channel, on its event loop. */
    void startAuthentication(Channel channel) {
        channel.pipeline().addLast(this);
        if (identity != null) {
            channel.pipeline()
                    .addFirst((isServer ? identity.acceptContext() : identity.connectContext())
                            .newHandler(channel.alloc()));
        }
        if (isServer) {
            channel.writeAndFlush(Unpooled.wrappedBuffer(ownNonce));
        }
    }

    /** Sends the server's proof after {@code onSuccess}. The client sends no frame before it has received the proof. */
    void sendServerProof(Channel channel) {
        channel.writeAndFlush(
                Unpooled.wrappedBuffer(secret.computeProof(SERVER_PURPOSE, Objects.requireNonNull(transcript))));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws GeneralSecurityException, SSLException {
        if (isFinished) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (transcript == null && input.readableBytes() >= NONCE_BYTES) {
            transcript = createTranscript(context, ByteBufUtil.getBytes(input.readSlice(NONCE_BYTES)));
            if (!isServer) {
                context.writeAndFlush(
                        Unpooled.wrappedBuffer(ownNonce, secret.computeProof(CLIENT_PURPOSE, transcript)));
            }
        }
        if (transcript == null || input.readableBytes() < ClusterSecret.PROOF_BYTES) {
            return;
        }
        byte[] proof = ByteBufUtil.getBytes(input.readSlice(ClusterSecret.PROOF_BYTES));
        if (!secret.verifyProof(isServer ? CLIENT_PURPOSE : SERVER_PURPOSE, transcript, proof)) {
            failAuthentication(context, "it does not have the secret of cluster.secret.file");
            return;
        }
        isFinished = true;
        onSuccess.run();
        context.pipeline().remove(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        failAuthentication(
                context,
                "the connection ended during authentication; compare cluster.secret.file and the tls settings of both nodes");
        super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        // The message of a TLS error can quote the input.
        failAuthentication(
                context,
                "the authentication failed with "
                        + Objects.requireNonNullElse(error.getCause(), error)
                                .getClass()
                                .getSimpleName());
    }

    private void failAuthentication(ChannelHandlerContext context, String reason) {
        if (!isFinished) {
            isFinished = true;
            onFailure.accept(reason);
        }
        context.close();
    }

    private byte[] createTranscript(ChannelHandlerContext context, byte[] peerNonce)
            throws GeneralSecurityException, SSLException {
        byte[] certificate = new byte[0];
        if (identity != null) {
            certificate = (isServer
                            ? identity.certificate()
                            : context.pipeline()
                                    .get(SslHandler.class)
                                    .engine()
                                    .getSession()
                                    .getPeerCertificates()[0])
                    .getEncoded();
        }
        return ByteBuffer.allocate(2 * NONCE_BYTES + Integer.BYTES + certificate.length)
                .put(isServer ? ownNonce : peerNonce)
                .put(isServer ? peerNonce : ownNonce)
                .putInt(serviceIndex)
                .put(certificate)
                .array();
    }
}
