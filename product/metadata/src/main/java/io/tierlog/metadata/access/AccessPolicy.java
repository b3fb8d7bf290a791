package io.tierlog.metadata.access;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.config.SecurityConfig;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/** Authenticates and authorizes users, from the metadata and a node's own settings. Thread-safe. */
public final class AccessPolicy {
    public static final List<ScramMechanism> MECHANISMS =
            List.of(ScramMechanism.SCRAM_SHA_512, ScramMechanism.SCRAM_SHA_256);
    public static final String PRINCIPAL_PREFIX = "User:";

    private static final int ITERATION_COUNT = 4096;
    private static final int SALT_ENTROPY_BYTES = 16;

    private final ClusterSecret secret;
    private final Set<String> superUsers;
    private final WriterIndex writers = new WriterIndex();
    private final SubjectIndex subjects = new SubjectIndex();
    private final Map<ScramMechanism, ScramCredential> nodeCredentials = new EnumMap<>(ScramMechanism.class);

    private volatile Consumer<AuditAction> denialListener = _ -> {};

    public AccessPolicy(ClusterSecret secret, List<String> superUsers) {
        this.secret = secret;
        this.superUsers = new HashSet<>(superUsers);
        this.superUsers.add(PRINCIPAL_PREFIX + ClusterSecret.NODE_USER_NAME);
        byte[] salt = deriveSalt(secret, ClusterSecret.NODE_USER_NAME);
        for (ScramMechanism mechanism : MECHANISMS) {
            nodeCredentials.put(
                    mechanism, createCredential(mechanism, secret.deriveNodePassword(), salt, ITERATION_COUNT));
        }
    }

    /** Returns the policy of a node, or null if the node does not authenticate. */
    public static @Nullable AccessPolicy createForNode(SecurityConfig config, @Nullable ClusterSecret secret) {
        return secret == null ? null : new AccessPolicy(secret, config.superUsers());
    }

    public static ScramCredential createCredential(
            ScramMechanism mechanism, String password, byte[] salt, int iterationCount) {
        try {
            return deriveCredential(
                    mechanism,
                    new ScramAlgorithm(mechanism).computeSaltedPassword(password, salt, iterationCount),
                    salt,
                    iterationCount);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns what is stored for {@code saltedPassword}, which must not be empty. */
    public static ScramCredential deriveCredential(
            ScramMechanism mechanism, byte[] saltedPassword, byte[] salt, int iterationCount) {
        return new ScramAlgorithm(mechanism).deriveCredential(saltedPassword, salt, iterationCount);
    }

    /** Returns the credential of a user. An unknown user gets one that no password matches, so that a login does not reveal who exists. */
    public ScramCredential getCredential(AccessControl access, String userName, ScramMechanism mechanism) {
        ScramCredential credential = findCredential(access, userName, mechanism);
        if (credential != null) {
            return credential;
        }
        byte[] saltedPassword = secret.computeProof("password of an unknown user", new byte[0]);
        return deriveCredential(mechanism, saltedPassword, deriveSalt(secret, userName + mechanism), ITERATION_COUNT);
    }

    /** Returns the credentials of a user, the strongest first; none if it does not exist. */
    public List<ScramCredential> listCredentials(AccessControl access, String userName) {
        return MECHANISMS.stream()
                .map(mechanism -> findCredential(access, userName, mechanism))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Checks a password against the user's strongest SCRAM credential. It takes milliseconds, so it runs on a worker. */
    public boolean verifyPassword(AccessControl access, String userName, String password) {
        if (password.isEmpty()) {
            return false;
        }
        ScramMechanism mechanism = MECHANISMS.stream()
                .filter(candidate -> findCredential(access, userName, candidate) != null)
                .findFirst()
                .orElse(MECHANISMS.getFirst());
        ScramCredential expected = getCredential(access, userName, mechanism);
        ScramCredential actual = createCredential(
                mechanism, password, Base64.getDecoder().decode(expected.salt()), expected.iterationCount());
        return MessageDigest.isEqual(
                expected.storedKey().getBytes(StandardCharsets.US_ASCII),
                actual.storedKey().getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns whether a user may read metrics and the status page. It takes as long as {@link #verifyPassword}. */
    public boolean allowsMonitoring(AccessControl access, String userName, String password, String host) {
        if (!verifyPassword(access, userName, password)) {
            recordFailedLogin(host, "Invalid user name or password on the HTTP port");
            return false;
        }
        return createPermissions(access, userName, host).allowsCluster(AclOperation.DESCRIBE);
    }

    /** Sets the receiver of denied attempts, before the first client connects. */
    public void setDenialListener(Consumer<AuditAction> listener) {
        denialListener = listener;
    }

    /** The event omits the user name, where people also type their password. */
    public void recordFailedLogin(String host, String reason) {
        denialListener.accept(
                AuditAction.createDenial(new Requester("(unauthenticated)", host), "Login", "cluster", reason));
    }

    public boolean isSuperUser(String principal) {
        return superUsers.contains(principal);
    }

    public Permissions createPermissions(AccessControl access, String userName, String host) {
        String principal = PRINCIPAL_PREFIX + userName;
        return isSuperUser(principal)
                ? Permissions.createUnrestricted(principal, host)
                : new Permissions(access.acls(), writers, subjects, principal, host, denialListener);
    }

    private @Nullable ScramCredential findCredential(AccessControl access, String userName, ScramMechanism mechanism) {
        return userName.equals(ClusterSecret.NODE_USER_NAME)
                ? nodeCredentials.get(mechanism)
                : access.credentials().get(new ScramIdentity(userName, mechanism));
    }

    /** The salt has the form of those that Kafka's admin client chooses. */
    private static byte[] deriveSalt(ClusterSecret secret, String name) {
        byte[] entropy =
                Arrays.copyOf(secret.computeProof("salt", name.getBytes(StandardCharsets.UTF_8)), SALT_ENTROPY_BYTES);
        return new BigInteger(1, entropy).toString(Character.MAX_RADIX).getBytes(StandardCharsets.US_ASCII);
    }
}
