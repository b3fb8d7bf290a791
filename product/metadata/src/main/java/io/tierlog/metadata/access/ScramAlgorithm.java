package io.tierlog.metadata.access;

import java.security.GeneralSecurityException;
import java.util.Base64;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;

/** The computations of RFC 5802 for one mechanism. This is the product's only use of Kafka's internal SCRAM classes. Not thread-safe. */
public final class ScramAlgorithm {
    private final ScramFormatter formatter;

    public ScramAlgorithm(ScramMechanism mechanism) {
        try {
            this.formatter =
                    new ScramFormatter(org.apache.kafka.common.security.scram.internals.ScramMechanism.forMechanismName(
                            mechanism.mechanismName()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code saslName} has an invalid escape. */
    public static String decodeUserName(String saslName) {
        return ScramFormatter.username(saslName);
    }

    public String generateNonce() {
        return formatter.secureRandomString();
    }

    public byte[] computeHmac(byte[] key, byte[] message) throws GeneralSecurityException {
        return formatter.hmac(key, message);
    }

    /** Returns the stored key that {@code proof} implies; throws {@link IllegalArgumentException} if the lengths differ. */
    public byte[] recoverStoredKey(byte[] proof, byte[] clientSignature) {
        return formatter.storedKey(ScramFormatter.xor(proof, clientSignature));
    }

    byte[] computeSaltedPassword(String password, byte[] salt, int iterationCount) throws GeneralSecurityException {
        return formatter.saltedPassword(password, salt, iterationCount);
    }

    ScramCredential deriveCredential(byte[] saltedPassword, byte[] salt, int iterationCount) {
        var keys = formatter.generateCredential(salt, saltedPassword, iterationCount);
        Base64.Encoder encoder = Base64.getEncoder();
        return new ScramCredential(
                encoder.encodeToString(salt),
                encoder.encodeToString(keys.storedKey()),
                encoder.encodeToString(keys.serverKey()),
                iterationCount,
                0);
    }
}
