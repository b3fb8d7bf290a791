package io.tierlog.server.session;

import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.access.ScramCredential;
import java.util.List;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/** The identity of one client connection, and what follows from it. Owned by the connection's shard. */
public final class ClientSession {
    private static final String ANONYMOUS_USER_NAME = "ANONYMOUS";

    private final @Nullable AccessPolicy policy;
    private final String host;
    private @Nullable String userName;
    /** The {@link ScramCredential#userId} of a login with a password. */
    private @Nullable Long userId;

    /** The credentials against which the pending login is verified. */
    private AccessControl loginAccess = AccessControl.EMPTY;

    private boolean loginStarted;
    private boolean usesRawMessages;
    private boolean librdkafka;
    private @Nullable SaslExchange saslExchange;
    private @Nullable AccessControl permissionSource;
    private @Nullable Permissions permissions;
    private ClientQuotas.@Nullable Selection quotaSelection;

    /** Creates the session of a client at the IP address {@code host}; without a {@code policy}, it may do everything. */
    public ClientSession(@Nullable AccessPolicy policy, String host) {
        this.policy = policy;
        this.host = host;
        this.userName = policy == null ? ANONYMOUS_USER_NAME : null;
    }

    /** Records the name from ApiVersions. Confluent's bindings replace librdkafka's with their own. */
    public void setSoftwareName(String name) {
        librdkafka = name.equals("librdkafka") || name.startsWith("confluent-kafka-");
    }

    public boolean isLibrdkafka() {
        return librdkafka;
    }

    public boolean isAuthenticated() {
        return userName != null;
    }

    /** Returns whether the listener authenticates and authorizes its clients. */
    public boolean hasAccessPolicy() {
        return policy != null;
    }

    /** Returns whether ACLs decide what the authenticated client may do. */
    public boolean isSubjectToAcls() {
        return policy != null && !policy.isSuperUser(AccessPolicy.PRINCIPAL_PREFIX + requireUserName());
    }

    /** Takes the identity of a verified client certificate. */
    public void acceptCertificate(String subjectName) {
        if (!loginStarted) {
            userName = subjectName;
        }
    }

    /** Starts the connection's only login, which replaces the identity of a certificate. Returns false if it has had one. */
    public boolean startLogin(boolean rawMessages) {
        if (loginStarted) {
            return false;
        }
        loginStarted = true;
        usesRawMessages = rawMessages;
        userName = null;
        permissions = null;
        quotaSelection = null;
        return true;
    }

    /** Returns whether the next frame is a SASL message without a request header. */
    public boolean expectsRawMessage() {
        return usesRawMessages && saslExchange != null;
    }

    public void setSaslExchange(SaslExchange exchange) {
        saslExchange = exchange;
    }

    /** Removes and returns the exchange that awaits a message, so that a failed step cannot be repeated. */
    public @Nullable SaslExchange takeSaslExchange() {
        SaslExchange exchange = saslExchange;
        saslExchange = null;
        return exchange;
    }

    public void setLoginAccess(AccessControl access) {
        loginAccess = access;
    }

    /** Returns whether the user's credentials in {@code access} are still those that the pending login was verified against. */
    public boolean isLoginCurrent(String name, AccessControl access) {
        return policy != null && policy.listCredentials(loginAccess, name).equals(policy.listCredentials(access, name));
    }

    public void recordFailedLogin(String reason) {
        if (policy != null) {
            policy.recordFailedLogin(host, reason);
        }
    }

    public void completeLogin(String name) {
        userName = name;
        userId = findUserId(loginAccess, name);
        loginAccess = AccessControl.EMPTY;
    }

    /** Returns the client's permissions; throws, which closes the connection, unless it is a user that still exists. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public Permissions getPermissions(AccessControl access) {
        if (policy == null) {
            if (permissions == null) {
                permissions = Permissions.createUnrestricted(AccessPolicy.PRINCIPAL_PREFIX + ANONYMOUS_USER_NAME, host);
            }
            return permissions;
        }
        if (permissions == null || access != permissionSource) {
            String name = requireUserName();
            if (userId != null && !userId.equals(findUserId(access, name))) {
                throw new InvalidRequestException("The client's user has been deleted");
            }
            permissions = policy.createPermissions(access, name, host);
            permissionSource = access;
        }
        return permissions;
    }

    /** Returns the quotas that apply to this user with {@code clientId}. */
    public ClientQuotas.Selection selectQuotas(AccessControl access, String clientId) {
        if (quotaSelection == null || !quotaSelection.isCurrent(access, clientId)) {
            quotaSelection = ClientQuotas.selectQuotas(access, requireUserName(), clientId);
        }
        return quotaSelection;
    }

    private @Nullable Long findUserId(AccessControl access, String name) {
        List<ScramCredential> credentials = policy == null ? List.of() : policy.listCredentials(access, name);
        return credentials.isEmpty() ? null : credentials.getFirst().userId();
    }

    public String requireUserName() {
        if (userName == null) {
            throw new InvalidRequestException(
                    "The client has not authenticated; it needs SASL or a client certificate");
        }
        return userName;
    }
}
