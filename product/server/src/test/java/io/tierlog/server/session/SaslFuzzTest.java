package io.tierlog.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.ScramIdentity;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMessages;
import org.junit.jupiter.api.Test;

class SaslFuzzTest {
    private static final String PASSWORD = "the password";
    private static final byte[] SALT = {1, 2, 3};
    private static final int ITERATION_COUNT = 4096;

    private final Map<String, byte[]> saltedPasswords = new HashMap<>();

    /** What the client sends before the nonce of the challenge. */
    private String noncePrefix = "";

    private final AccessPolicy policy = new AccessPolicy(new ClusterSecret("s".repeat(32)), List.of());
    private final AccessControl access = AccessControl.EMPTY.withCredential(
            new ScramIdentity("alice", ScramMechanism.SCRAM_SHA_256),
            AccessPolicy.createCredential(ScramMechanism.SCRAM_SHA_256, PASSWORD, SALT, ITERATION_COUNT));

    @Test
    void acceptsOnlyTheRightPassword() throws Exception {
        assertThat(performScram("alice", PASSWORD, "", UnaryOperator.identity()))
                .isEqualTo("alice");
        assertThat(performScram("alice", "another", "", UnaryOperator.identity()))
                .isNull();
        assertThat(performScram("bob", PASSWORD, "", UnaryOperator.identity())).isNull();
        assertThat(performScram("alice", PASSWORD, ",tokenauth=true", UnaryOperator.identity()))
                .isNull();
        assertThat(performScram(
                        "a".repeat(SaslExchange.MAX_MESSAGE_BYTES - 20), PASSWORD, "", UnaryOperator.identity()))
                .isNull();
        assertThat(performPlain("\0alice\0" + PASSWORD, UnaryOperator.identity()))
                .isEqualTo("alice");
        for (String message :
                List.of("\0alice\0", "\0alice\0other", "root\0alice\0" + PASSWORD, "\0bob\0" + PASSWORD, "")) {
            assertThat(performPlain(message, UnaryOperator.identity())).isNull();
        }
    }

    @Test
    void neitherThrowsNorAcceptsMutatedLoginsWithAWrongPassword() {
        FuzzRunner.runSeeds(3000, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            UnaryOperator<byte[]> mutation =
                    message -> random.nextBoolean() ? Mutations.mutateBytes(message, random) : message;
            assertThat(performScram("alice", "another", random.nextBoolean() ? "" : ",key=value", mutation))
                    .isNull();
            assertThat(performScram("alice", PASSWORD, "", mutation)).isIn("alice", null);
            if (seed % 20 == 0) {
                assertThat(performPlain("alice\0alice\0another", mutation)).isNull();
            }
        });
    }

    private String performPlain(String message, UnaryOperator<byte[]> mutation) {
        SaslExchange.Step step = SaslExchange.createPlain(policy, access)
                .evaluateMessage(mutation.apply(message.getBytes(StandardCharsets.UTF_8)));
        return step == null ? null : step.userName();
    }

    /** Returns the authenticated user, or null. */
    private String performScram(String userName, String password, String extensions, UnaryOperator<byte[]> mutation)
            throws Exception {
        SaslExchange exchange = SaslExchange.createScram(policy, access, ScramMechanism.SCRAM_SHA_256);
        String clientFirst = "n=" + userName + ",r=nonce" + extensions;
        SaslExchange.Step first =
                exchange.evaluateMessage(mutation.apply(("n,," + clientFirst).getBytes(StandardCharsets.UTF_8)));
        if (first == null) {
            return null;
        }
        assertThat(first.userName()).isNull();
        String clientFinal = "c=biws,r=" + noncePrefix + new ScramMessages.ServerFirstMessage(first.response()).nonce();
        ScramFormatter formatter =
                new ScramFormatter(org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_256);
        if (!saltedPasswords.containsKey(password)) {
            saltedPasswords.put(password, formatter.saltedPassword(password, SALT, ITERATION_COUNT));
        }
        byte[] clientKey = formatter.clientKey(saltedPasswords.get(password));
        String transcript =
                String.join(",", clientFirst, new String(first.response(), StandardCharsets.UTF_8), clientFinal);
        byte[] proof = ScramFormatter.xor(
                clientKey, formatter.hmac(formatter.storedKey(clientKey), transcript.getBytes(StandardCharsets.UTF_8)));
        SaslExchange.Step last = exchange.evaluateMessage(mutation.apply(
                (clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof)).getBytes(StandardCharsets.UTF_8)));
        return last == null ? null : last.userName();
    }

    @Test
    void refusesALongUserNameWithoutAnErrorOnASmallStack() throws Exception {
        String userName = "a".repeat(SaslExchange.MAX_MESSAGE_BYTES - 20);
        FutureTask<String> login =
                new FutureTask<>(() -> performScram(userName, PASSWORD, "", UnaryOperator.identity()));

        Thread.ofPlatform().stackSize(200 << 10).start(login);
        assertThat(login.get()).isNull();
    }

    @Test
    void acceptsTheRepeatedNonceOfOldLibrdkafkaAndNoOther() throws Exception {
        noncePrefix = "nonce";
        assertThat(performScram("alice", PASSWORD, "", UnaryOperator.identity()))
                .isEqualTo("alice");
        assertThat(performScram("alice", "another", "", UnaryOperator.identity()))
                .isNull();
        noncePrefix = "other";
        assertThat(performScram("alice", PASSWORD, "", UnaryOperator.identity()))
                .isNull();
    }

    @Test
    void refusesAReplayedLogin() throws Exception {
        List<byte[]> messages = new ArrayList<>();
        assertThat(performScram("alice", PASSWORD, "", message -> {
                    messages.add(message);
                    return message;
                }))
                .isEqualTo("alice");
        assertThat(performScram("alice", PASSWORD, "", _ -> messages.removeFirst()))
                .isNull();
        assertThat(messages).isEmpty();
    }
}
