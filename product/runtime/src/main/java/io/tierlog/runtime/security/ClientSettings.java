package io.tierlog.runtime.security;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.config.SecurityConfig;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** The security settings of Kafka clients. */
public final class ClientSettings {
    private ClientSettings() {}

    /** Returns the settings with which a program that can read a node's files connects as the built-in super user. */
    public static Map<String, String> createForNode(SecurityConfig config) {
        Map<String, String> settings = new TreeMap<>();
        settings.put("security.protocol", config.getClientProtocol());
        Path secretFile = config.secretFile();
        if (secretFile != null) {
            settings.putAll(createForUser(
                    ClusterSecret.NODE_USER_NAME,
                    NodeSecurity.readSecretFile(secretFile).deriveNodePassword()));
        }
        SecurityConfig.TlsFiles tls = config.tls();
        if (tls != null) {
            settings.putAll(createForAuthority(tls.caFile()));
        }
        return settings;
    }

    public static Map<String, String> createForUser(String userName, String password) {
        return Map.of(
                "sasl.mechanism",
                "SCRAM-SHA-512",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                        .formatted(escapeText(userName), escapeText(password)));
    }

    public static Map<String, String> createForAuthority(Path certificateFile) {
        return Map.of(
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                certificateFile.toAbsolutePath().toString());
    }

    private static String escapeText(String text) {
        return text.replace("\\", "\\\\").replace("\"", "\\\"");
    }
}
