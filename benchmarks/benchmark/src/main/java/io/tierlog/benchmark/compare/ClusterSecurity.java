package io.tierlog.benchmark.compare;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.runtime.security.ClientSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** TLS and authentication on every port of a Tierlog cluster or on the client port of Kafka, and a SCRAM user. */
final class ClusterSecurity {
    private static final String USER_NAME = "benchmark";
    private static final int ITERATION_COUNT = 4096;

    private final String secret = UUID.randomUUID().toString();
    private final String password = UUID.randomUUID().toString();
    private final TestAuthority authority;
    private final SecurityConfig.TlsFiles files;
    private final Map<String, String> nodeSettings;

    /** Writes the cluster secret and the certificates into {@code directory}. */
    ClusterSecurity(Path directory) throws IOException {
        authority = new TestAuthority(directory);
        files = authority.issueCertificate("node");
        nodeSettings = Map.of(
                "cluster.secret.file",
                authority.replaceFile("secret", secret).toString(),
                "tls.certificate.file",
                files.certificateFile().toString(),
                "tls.ca.file",
                files.caFile().toString(),
                "tls.key.file",
                files.keyFile().toString());
    }

    Map<String, String> getNodeSettings() {
        return nodeSettings;
    }

    /** Returns the settings of a Kafka broker whose listener {@code SASL_SSL} accepts the user. */
    Map<String, String> createKafkaSettings() throws IOException {
        return Map.of(
                "ssl.keystore.type",
                "PEM",
                "ssl.keystore.certificate.chain",
                Files.readString(files.certificateFile()),
                "ssl.keystore.key",
                Files.readString(files.keyFile()),
                "sasl.enabled.mechanisms",
                "SCRAM-SHA-512",
                "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config",
                ScramLoginModule.class.getName() + " required;");
    }

    /** Returns the options with which Kafka's storage tool creates the user. */
    List<String> getKafkaFormatOptions() {
        return List.of("--add-scram", "SCRAM-SHA-512=[name=%s,password=%s]".formatted(USER_NAME, password));
    }

    Map<String, String> getUserSettings() {
        return createClientSettings(USER_NAME, password);
    }

    /** Creates the user in a running Tierlog cluster, and allows it everything on topics. */
    void createUser(String bootstrapServers) throws IOException, InterruptedException {
        Map<String, Object> settings = new HashMap<>(
                createClientSettings(ClusterSecret.NODE_USER_NAME, new ClusterSecret(secret).deriveNodePassword()));
        settings.put("bootstrap.servers", bootstrapServers);
        try (Admin admin = Admin.create(settings)) {
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                            USER_NAME,
                            new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, ITERATION_COUNT),
                            password)))
                    .all()
                    .get();
            admin.createAcls(List.of(new AclBinding(
                            new ResourcePattern(
                                    ResourceType.TOPIC, ResourcePattern.WILDCARD_RESOURCE, PatternType.LITERAL),
                            new AccessControlEntry(
                                    "User:" + USER_NAME, "*", AclOperation.ALL, AclPermissionType.ALLOW))))
                    .all()
                    .get();
        } catch (ExecutionException e) {
            throw new IOException("Cannot create user=%s: %s".formatted(USER_NAME, e.getCause()), e);
        }
    }

    private Map<String, String> createClientSettings(String userName, String password) {
        Map<String, String> settings = new HashMap<>(ClientSettings.createForUser(userName, password));
        settings.putAll(ClientSettings.createForAuthority(authority.getAuthorityFile()));
        settings.put("security.protocol", "SASL_SSL");
        return settings;
    }
}
