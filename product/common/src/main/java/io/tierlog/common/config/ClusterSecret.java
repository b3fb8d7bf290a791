package io.tierlog.common.config;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secret that all nodes share. It never leaves the node: only values derived with HMAC-SHA-256 do. During a rotation
 * there are several; the first is used and each is accepted. Thread-safe.
 */
public final class ClusterSecret {
    /** The built-in super user, whose password is derived from the secret. */
    public static final String NODE_USER_NAME = "tierlog-node";

    public static final int PROOF_BYTES = 32;

    private static final int MIN_LENGTH = 32;
    private static final String ALGORITHM = "HmacSHA256";

    private final List<SecretKeySpec> keys;

    /** Parses one secret per line. */
    public ClusterSecret(String text) {
        List<String> lines =
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
        if (lines.isEmpty() || lines.stream().anyMatch(line -> line.length() < MIN_LENGTH)) {
            throw new ConfigException(
                    "Each line of cluster.secret.file needs at least %d random characters; create one with 'openssl rand -hex 32'"
                            .formatted(MIN_LENGTH));
        }
        keys = lines.stream()
                .map(line -> new SecretKeySpec(line.getBytes(StandardCharsets.UTF_8), ALGORITHM))
                .toList();
    }

    /** Returns the proof of {@code message}; proofs of different {@code purpose}s are independent. */
    public byte[] computeProof(String purpose, byte[] message) {
        return computeMac(keys.getFirst(), purpose, message);
    }

    public boolean verifyProof(String purpose, byte[] message, byte[] proof) {
        return keys.stream().anyMatch(key -> MessageDigest.isEqual(computeMac(key, purpose, message), proof));
    }

    public String deriveNodePassword() {
        return HexFormat.of().formatHex(computeProof("node user password", new byte[0]));
    }

    private static byte[] computeMac(SecretKeySpec key, String purpose, byte[] message) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.update((purpose + "\0").getBytes(StandardCharsets.UTF_8));
            return mac.doFinal(message);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
