package io.tierlog.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages;
import org.jspecify.annotations.Nullable;

/**
 * One SCRAM login. Kafka's SASL client would hash the password for each connection, which takes minutes for a whole
 * fleet; here all logins share that result. The broker's signature is not checked.
 */
final class FleetLogin {
    private static final short VERSION = 1;

    /** The user of all connections. Thread-safe. */
    static final class Credentials {
        private final ScramMechanism mechanism;
        private final String userName;
        private final String password;
        private byte[] salt = new byte[0];
        private byte[] saltedPassword = new byte[0];

        Credentials(ScramMechanism mechanism, String userName, String password) {
            this.mechanism = mechanism;
            this.userName = userName;
            this.password = password;
        }

        private synchronized byte[] hashPassword(ScramFormatter formatter, ScramMessages.ServerFirstMessage challenge)
                throws GeneralSecurityException {
            if (!Arrays.equals(salt, challenge.salt())) {
                saltedPassword = formatter.saltedPassword(password, challenge.salt(), challenge.iterations());
                salt = challenge.salt();
            }
            return saltedPassword;
        }
    }

    private final Credentials credentials;
    private final String firstMessage;
    private int responseCount;

    FleetLogin(Credentials credentials) {
        this.credentials = credentials;
        this.firstMessage = "n=%s,r=%s".formatted(ScramFormatter.saslName(credentials.userName), UUID.randomUUID());
    }

    ByteBuf createFirstRequest(ByteBufAllocator allocator) {
        return encodeRequest(
                allocator, new SaslHandshakeRequestData().setMechanism(credentials.mechanism.mechanismName()));
    }

    /** Returns the request that follows {@code response}, or null after a successful login. A refusal is an exception. */
    @Nullable
    ByteBuf createNextRequest(ByteBufAllocator allocator, ByteBuffer response) throws IOException {
        if (responseCount++ == 0) {
            requireSuccess(FleetProtocol.decodeResponse(response, new SaslHandshakeResponseData(), VERSION, 0)
                    .errorCode());
            return encodeMessage(allocator, "n,," + firstMessage);
        }
        SaslAuthenticateResponseData result =
                FleetProtocol.decodeResponse(response, new SaslAuthenticateResponseData(), VERSION, 0);
        requireSuccess(result.errorCode());
        return responseCount == 2 ? encodeMessage(allocator, createProof(result.authBytes())) : null;
    }

    /** Returns a handler that logs in when its channel connects, and holds all writes back until then. */
    ChannelHandler createHandler() {
        return new ChannelDuplexHandler() {
            private @Nullable PendingWriteQueue pendingWrites;

            @Override
            public void channelActive(ChannelHandlerContext context) {
                context.writeAndFlush(createFirstRequest(context.alloc()));
                context.fireChannelActive();
            }

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                pendingWrites = pendingWrites == null ? new PendingWriteQueue(context) : pendingWrites;
                pendingWrites.add(message, promise.unvoid());
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
                ByteBuf response = (ByteBuf) message;
                try {
                    ByteBuf request = createNextRequest(context.alloc(), response.nioBuffer());
                    if (request == null) {
                        context.pipeline().remove(this);
                    } else {
                        context.writeAndFlush(request);
                    }
                } finally {
                    response.release();
                }
            }

            @Override
            public void handlerRemoved(ChannelHandlerContext context) {
                // On a closed channel the writes fail, which releases them.
                if (pendingWrites != null) {
                    pendingWrites.removeAndWriteAll();
                    context.flush();
                }
            }
        };
    }

    private String createProof(byte[] serverMessage) throws IOException {
        ScramMessages.ServerFirstMessage challenge = new ScramMessages.ServerFirstMessage(serverMessage);
        String finalMessage = "c=biws,r=" + challenge.nonce();
        String transcript =
                String.join(",", firstMessage, new String(serverMessage, StandardCharsets.UTF_8), finalMessage);
        try {
            ScramFormatter formatter = new ScramFormatter(credentials.mechanism);
            byte[] clientKey = formatter.clientKey(credentials.hashPassword(formatter, challenge));
            byte[] signature =
                    formatter.hmac(formatter.storedKey(clientKey), transcript.getBytes(StandardCharsets.UTF_8));
            return finalMessage + ",p=" + Base64.getEncoder().encodeToString(ScramFormatter.xor(clientKey, signature));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static ByteBuf encodeMessage(ByteBufAllocator allocator, String message) {
        return encodeRequest(
                allocator, new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(StandardCharsets.UTF_8)));
    }

    private static ByteBuf encodeRequest(ByteBufAllocator allocator, ApiMessage request) {
        return FleetProtocol.encodeRequest(allocator, request, VERSION, 0);
    }

    private static void requireSuccess(short errorCode) {
        if (errorCode != Errors.NONE.code()) {
            throw new IllegalStateException("The SASL login failed with " + Errors.forCode(errorCode));
        }
    }
}
