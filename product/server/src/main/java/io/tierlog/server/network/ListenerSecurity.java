package io.tierlog.server.network;

import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.runtime.security.TlsIdentitySource;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How the client listener protects its connections.
 *
 * @param tls null for plaintext
 * @param policy null if clients do not authenticate
 * @param maxUnauthenticatedConnections for each event loop; see {@link PendingLogins}
 * @param authenticationTimeout the time for the TLS handshake, and again for the login
 */
public record ListenerSecurity(
        @Nullable TlsIdentitySource tls,
        @Nullable AccessPolicy policy,
        int maxUnauthenticatedConnections,
        Duration authenticationTimeout) {
    public static final ListenerSecurity DISABLED = createDefault(null, null);

    public static ListenerSecurity createDefault(@Nullable TlsIdentitySource tls, @Nullable AccessPolicy policy) {
        return new ListenerSecurity(tls, policy, 2048, Duration.ofSeconds(20));
    }
}
