package io.tierlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.security.PrivateFiles;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No test here opens a socket. */
class SafeDefaultsTest {
    @TempDir
    Path directory;

    @Test
    void listensOnLoopbackByDefault() throws IOException {
        NodeConfig config = parseConfig(Map.of());
        assertThat(config.listenAddress().host()).isEqualTo("127.0.0.1");
        NodeSecurity.requireSafeListenAddress(config);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0:9092", "192.0.2.1:9092", "[::]:9092"})
    void refusesAnotherAddressWithoutAuthenticationOrAnExplicitSetting(String address) throws IOException {
        for (String role : new String[] {"broker", "controller"}) {
            Map<String, String> values =
                    new HashMap<>(Map.of("role", role, "listen.address", address, "advertised.host", "192.0.2.1"));
            assertThatThrownBy(() -> SystemEnvironment.createForNode(parseConfig(values)))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContainingAll("listen.address", "cluster.secret.file", "allow.unauthenticated=true");
            values.put("allow.unauthenticated", "true");
            NodeSecurity.requireSafeListenAddress(parseConfig(values));
            values.putAll(Map.of("allow.unauthenticated", "false", "cluster.secret.file", "secret"));
            NodeSecurity.requireSafeListenAddress(parseConfig(values));
        }
    }

    @ParameterizedTest
    @CsvSource({"external.listen.address,192.0.2.1:9093", "replication.advertised.host,192.0.2.1"})
    void refusesAnotherAddressForTheOtherListenersWithoutAuthentication(String key, String value) {
        assertThatThrownBy(() -> NodeSecurity.requireSafeListenAddress(parseConfig(Map.of(key, value))))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll(key + "=" + value, "cluster.secret.file");
    }

    @Test
    void refusesASecretThatIsShortOrReadableByOthersWithoutQuotingIt() throws IOException {
        Path file = directory.resolve("file");
        SecurityConfig config =
                parseConfig(Map.of("cluster.secret.file", file.toString())).security();
        PrivateFiles.createFile(file, "hunter2");
        assertThatThrownBy(() -> NodeSecurity.load(config))
                .hasMessageContaining("at least 32")
                .hasMessageNotContaining("hunter2");
        Files.writeString(file, "hunter2".repeat(5) + " \r\n");
        assertThat(NodeSecurity.load(config).secret()).isNotNull();
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw----r--"));
        assertThatThrownBy(() -> NodeSecurity.load(config)).hasMessageContainingAll("cluster.secret.file", "chmod 600");
    }

    @Test
    void namesTheSettingThatAnotherOneNeeds() {
        assertThatThrownBy(() -> parseConfig(Map.of("super.users", "User:admin")))
                .hasMessageContaining("Missing setting cluster.secret.file");
        assertThatThrownBy(() -> parseConfig(Map.of("tls.certificate.file", "node.pem")))
                .hasMessageContaining("Missing setting tls.key.file");
        assertThatThrownBy(() -> parseConfig(Map.of("tls.certificate.file", "node.pem", "tls.key.file", "node.key")))
                .hasMessageContaining("Missing setting tls.ca.file");
    }

    private static NodeConfig parseConfig(Map<String, String> overrides) {
        Map<String, String> values = new HashMap<>(Map.of(
                "role",
                "broker",
                "node.id",
                "1",
                "data.directory",
                "unused",
                "controllers",
                "1@127.0.0.1:9242",
                "store.bucket",
                "unused"));
        values.putAll(overrides);
        return NodeConfig.parse(values);
    }
}
