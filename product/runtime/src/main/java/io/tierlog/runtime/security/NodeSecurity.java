package io.tierlog.runtime.security;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.common.config.TypedInput;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The secrets of a node, loaded from the files of its {@link SecurityConfig}. Thread-safe.
 *
 * @param secret null if no port requires authentication
 * @param tls null if no port is encrypted
 */
public record NodeSecurity(
        SecurityConfig config,
        @Nullable ClusterSecret secret,
        @Nullable TlsIdentitySource tls) {
    public static final NodeSecurity DISABLED = new NodeSecurity(SecurityConfig.DISABLED, null, null);

    /** Reads the files, or throws {@link ConfigException}. */
    public static NodeSecurity load(SecurityConfig config) {
        Path secretFile = config.secretFile();
        SecurityConfig.TlsFiles tlsFiles = config.tls();
        return new NodeSecurity(
                config,
                secretFile == null ? null : readSecretFile(secretFile),
                tlsFiles == null ? null : new TlsIdentitySource(tlsFiles));
    }

    public static ClusterSecret readSecretFile(Path file) {
        return new ClusterSecret(TypedInput.removeByteOrderMark(
                new String(PrivateFiles.readFile("cluster.secret.file", file), StandardCharsets.UTF_8)));
    }

    /** Throws {@link ConfigException} if the node would accept unauthenticated connections from other machines by accident. */
    public static void requireSafeListenAddress(NodeConfig config) throws UnknownHostException {
        if (config.security().secretFile() != null || config.security().allowUnauthenticated()) {
            return;
        }
        requireLoopback("listen.address=" + config.listenAddress(), config.listenAddress());
        if (config.role() == NodeConfig.Role.BROKER) {
            requireLoopback(
                    "replication.advertised.host=" + config.replication().advertisedHost(),
                    config.replicationListenAddress());
        }
        NodeConfig.External external = config.external();
        if (external != null) {
            requireLoopback("external.listen.address=" + external.listenAddress(), external.listenAddress());
        }
    }

    private static void requireLoopback(String setting, Endpoint address) throws UnknownHostException {
        if (!Arrays.stream(InetAddress.getAllByName(address.host())).allMatch(InetAddress::isLoopbackAddress)) {
            throw new ConfigException(
                    ("Refusing %s, which is not loopback, without authentication: set cluster.secret.file, or"
                                    + " allow.unauthenticated=true to let everyone who reaches this node read and delete all data")
                            .formatted(setting));
        }
    }

    /** Returns the identity for a new connection between nodes, or null if these are not encrypted. */
    public @Nullable TlsIdentity findPeerIdentity() {
        return tls != null && config.tlsBetweenNodes() ? tls.getIdentity() : null;
    }
}
