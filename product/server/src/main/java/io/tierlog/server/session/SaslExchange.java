package io.tierlog.server.session;

import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.ScramAlgorithm;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** The server's side of one SASL login. No failure carries a reason, since that could quote a secret. Used by one thread at a time. */
public interface SaslExchange {
    String PLAIN = "PLAIN";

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
        return new ScramExchange(
                new ScramAlgorithm(mechanism), userName -> policy.getCredential(access, userName, mechanism));
    }
}
