package io.tierlog.server.session;

import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AccessPolicy;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Map;
import java.util.function.Function;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.sasl.SaslException;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;
import org.jspecify.annotations.Nullable;

/** The server's side of one SASL login. No failure carries a reason, since that could quote a secret. Used by one thread at a time. */
public interface SaslExchange {
    String PLAIN = "PLAIN";

    /** Also bounds the recursion of the regular expressions that parse SCRAM messages. */
    int MAX_MESSAGE_BYTES = 1024;

    /** The answer to one message; {@code userName} is set when the login has succeeded. */
    record Step(byte[] response, @Nullable String userName) {}

    /** Returns the next step, or null if the login has failed. */
    @Nullable
    Step evaluateMessage(byte[] message);

    /** Returns the exchange of RFC 4616, whose only step takes milliseconds. */
    static SaslExchange createPlain(AccessPolicy policy, AccessControl access) {
        return message -> {
            String[] fields = new String(message, StandardCharsets.UTF_8).split("\0", -1);
            boolean valid = message.length <= MAX_MESSAGE_BYTES
                    && fields.length == 3
                    && (fields[0].isEmpty() || fields[0].equals(fields[1]))
                    && policy.verifyPassword(access, fields[1], fields[2]);
            return valid ? new Step(new byte[0], fields[1]) : null;
        };
    }

    /** Returns the exchange of RFC 5802. */
    static SaslExchange createScram(AccessPolicy policy, AccessControl access, ScramMechanism mechanism) {
        ScramSaslServer server;
        try {
            server = new ScramSaslServer(
                    org.apache.kafka.common.security.scram.internals.ScramMechanism.forMechanismName(
                            mechanism.mechanismName()),
                    Map.of(),
                    callbacks -> provideCredential(
                            callbacks, userName -> policy.getCredential(access, userName, mechanism)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        return message -> {
            if (message.length > MAX_MESSAGE_BYTES) {
                return null;
            }
            try {
                byte[] response = server.evaluateResponse(message);
                return new Step(response, server.isComplete() ? server.getAuthorizationID() : null);
            } catch (SaslException | RuntimeException | StackOverflowError _) {
                // The library reports some malformed messages with unchecked exceptions, and its regular expressions
                // recurse once per character of a user name.
                return null;
            }
        };
    }

    private static void provideCredential(
            Callback[] callbacks, Function<String, io.tierlog.metadata.access.ScramCredential> credentials)
            throws UnsupportedCallbackException {
        // A subclass of the callback asks for a delegation token, whose owner the client could choose.
        if (!(callbacks[0] instanceof NameCallback name) || callbacks[1].getClass() != ScramCredentialCallback.class) {
            throw new UnsupportedCallbackException(callbacks[1]);
        }
        var credential = credentials.apply(name.getDefaultName());
        Base64.Decoder decoder = Base64.getDecoder();
        ((ScramCredentialCallback) callbacks[1])
                .scramCredential(new org.apache.kafka.common.security.scram.ScramCredential(
                        decoder.decode(credential.salt()),
                        decoder.decode(credential.storedKey()),
                        decoder.decode(credential.serverKey()),
                        credential.iterationCount()));
    }
}
