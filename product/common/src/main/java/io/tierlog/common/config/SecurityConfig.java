package io.tierlog.common.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The security settings of a node. They name files and hold no secret.
 *
 * @param secretFile the secret that all nodes share; if set, every port requires authentication
 * @param superUsers principals to which ACLs do not apply
 * @param tlsBetweenNodes whether the replication, controller and Raft ports use {@code tls} too
 * @param allowUnauthenticated whether the node may listen outside loopback without {@code secretFile}
 */
public record SecurityConfig(
        @Nullable Path secretFile,
        List<String> superUsers,
        @Nullable TlsFiles tls,
        boolean tlsBetweenNodes,
        boolean allowUnauthenticated) {
    public static final SecurityConfig DISABLED = new SecurityConfig(null, List.of(), null, false, false);

    /**
     * PEM files.
     *
     * @param caFile the authorities of the brokers' certificates, for the commands that read a node's configuration
     * @param clientCaFile the authorities whose certificates authenticate clients
     */
    public record TlsFiles(
            Path certificateFile,
            Path keyFile,
            Path caFile,
            @Nullable Path clientCaFile) {}

    static SecurityConfig parse(Map<String, String> values) {
        requireSetting(values, Settings.TLS_CERTIFICATE_FILE, Settings.TLS_KEY_FILE);
        requireSetting(values, Settings.TLS_KEY_FILE, Settings.TLS_CERTIFICATE_FILE);
        requireSetting(values, Settings.TLS_CERTIFICATE_FILE, Settings.TLS_CA_FILE);
        requireSetting(values, Settings.TLS_CA_FILE, Settings.TLS_CERTIFICATE_FILE);
        requireSetting(values, Settings.TLS_CLIENT_CA_FILE, Settings.TLS_CERTIFICATE_FILE);
        requireSetting(values, Settings.TLS_CLIENT_CA_FILE, Settings.CLUSTER_SECRET_FILE);
        requireSetting(values, Settings.SUPER_USERS, Settings.CLUSTER_SECRET_FILE);
        Path secretFile = Settings.CLUSTER_SECRET_FILE.findValue(values).orElse(null);
        TlsFiles tls = Settings.TLS_CERTIFICATE_FILE
                .findValue(values)
                .map(file -> new TlsFiles(
                        file,
                        Settings.TLS_KEY_FILE.getRequiredValue(values),
                        Settings.TLS_CA_FILE.getRequiredValue(values),
                        Settings.TLS_CLIENT_CA_FILE.findValue(values).orElse(null)))
                .orElse(null);
        return new SecurityConfig(
                secretFile,
                Settings.SUPER_USERS.findValue(values).orElse(List.of()),
                tls,
                tls != null
                        && secretFile != null
                        && Settings.TLS_BETWEEN_NODES.findValue(values).orElse(true),
                Settings.ALLOW_UNAUTHENTICATED.findValue(values).orElse(false));
    }

    /** Returns the {@code security.protocol} of a Kafka client that has no certificate. */
    public String getClientProtocol() {
        return (secretFile == null ? "" : "SASL_") + (tls == null ? "PLAINTEXT" : "SSL");
    }

    private static void requireSetting(Map<String, String> values, Setting<?> dependent, Setting<?> required) {
        if (dependent.findValue(values).isPresent()
                && required.findValue(values).isEmpty()) {
            throw new ConfigException("Missing setting %s: %s needs it".formatted(required.key(), dependent.key()));
        }
    }
}
