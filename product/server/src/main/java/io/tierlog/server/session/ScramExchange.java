package io.tierlog.server.session;

import io.tierlog.metadata.access.ScramAlgorithm;
import io.tierlog.metadata.access.ScramCredential;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of RFC 5802, without channel binding. Kafka's own SCRAM server refuses librdkafka before 2.6.1, and
 * overflows the stack on a long user name; see journal/security.md.
 */
final class ScramExchange implements SaslExchange {
    // Only character classes are repeated, so matching does not recurse.
    private static final Pattern FIRST_MESSAGE = Pattern.compile(
            "(?<header>[ny],(?:a=(?<authorizationName>[^,]+))?,)(?<bare>n=(?<name>[^,]+),r=(?<nonce>[!-~&&[^,]]+)(?<extensions>,.*)?)");
    private static final Pattern FINAL_MESSAGE =
            Pattern.compile("(?<signed>c=(?<header>[^,]+),r=(?<nonce>[^,]+)(?:,.*)?),p=(?<proof>[^,]+)");

    /** What the first message has established; {@code nonce} is the client's nonce followed by the server's. */
    private record Challenge(
            String userName,
            ScramCredential credential,
            String header,
            String clientNonce,
            String nonce,
            String transcript) {}

    private final ScramAlgorithm algorithm;
    private final Function<String, ScramCredential> credentials;
    private @Nullable Challenge challenge;

    ScramExchange(ScramAlgorithm algorithm, Function<String, ScramCredential> credentials) {
        this.algorithm = algorithm;
        this.credentials = credentials;
    }

    @Override
    public @Nullable Step evaluateMessage(byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            return null;
        }
        String text = new String(message, StandardCharsets.UTF_8);
        try {
            return challenge == null ? createChallenge(text) : verifyProof(challenge, text);
        } catch (IllegalArgumentException _) {
            // A name has an invalid escape, or the proof is not Base64 or has the wrong length.
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private @Nullable Step createChallenge(String text) {
        Matcher message = FIRST_MESSAGE.matcher(text);
        if (!message.matches()) {
            return null;
        }
        String authorizationName = message.group("authorizationName");
        boolean usesDelegationToken =
                String.valueOf(message.group("extensions")).contains(",tokenauth=true");
        if (usesDelegationToken || (authorizationName != null && !authorizationName.equals(message.group("name")))) {
            return null;
        }
        String userName = ScramAlgorithm.decodeUserName(message.group("name"));
        ScramCredential credential = credentials.apply(userName);
        String nonce = message.group("nonce") + algorithm.generateNonce();
        String response = "r=%s,s=%s,i=%s".formatted(nonce, credential.salt(), credential.iterationCount());
        challenge = new Challenge(
                userName,
                credential,
                message.group("header"),
                message.group("nonce"),
                nonce,
                message.group("bare") + "," + response);
        return new Step(encodeText(response), null);
    }

    private @Nullable Step verifyProof(Challenge expected, String text) throws GeneralSecurityException {
        Matcher message = FINAL_MESSAGE.matcher(text);
        if (!message.matches()
                || !message.group("header").equals(Base64.getEncoder().encodeToString(encodeText(expected.header())))) {
            return null;
        }
        // librdkafka before 2.6.1 repeats its own nonce. The proof covers the server's nonce either way.
        String nonce = message.group("nonce");
        if (!nonce.equals(expected.nonce()) && !nonce.equals(expected.clientNonce() + expected.nonce())) {
            return null;
        }
        Base64.Decoder decoder = Base64.getDecoder();
        byte[] transcript = encodeText(expected.transcript() + "," + message.group("signed"));
        byte[] storedKey = decoder.decode(expected.credential().storedKey());
        byte[] provenKey = algorithm.recoverStoredKey(
                decoder.decode(message.group("proof")), algorithm.computeHmac(storedKey, transcript));
        if (!MessageDigest.isEqual(provenKey, storedKey)) {
            return null;
        }
        byte[] signature =
                algorithm.computeHmac(decoder.decode(expected.credential().serverKey()), transcript);
        return new Step(encodeText("v=" + Base64.getEncoder().encodeToString(signature)), expected.userName());
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
