package io.tierlog.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigTest {
    private final Map<String, String> values = new HashMap<>(Map.of(
            "role",
            "broker",
            "node.id",
            "2",
            "data.directory",
            "/data",
            "controllers",
            "1@one:7000, 2@[::1]:7000",
            "store.bucket",
            "logs"));

    @TempDir
    Path directory;

    @Test
    void appliesBrokerDefaults() {
        NodeConfig config = NodeConfig.parse(values);
        assertThat(config.advertisedAddress()).isEqualTo(config.listenAddress()).hasToString("127.0.0.1:9092");
        assertThat(config.replication().port()).isEqualTo(9142);
        assertThat(config.httpPort()).isEqualTo(9192);
        assertThat(config.localCapacityBytes()).isEqualTo(Long.MAX_VALUE);
        assertThat(config.producerIdExpiration()).hasDays(7);
        assertThat(config.shardCount()).isBetween(1, 8);
        assertThat(config.store().endpoint()).isNull();
    }

    @Test
    void derivesControllerAddressFromItsEntry() {
        values.put("role", "controller");
        assertThat(NodeConfig.parse(values).listenAddress())
                .isEqualTo(new Endpoint("::1", 7000))
                .hasToString("[::1]:7000");
        assertThat(NodeConfig.parse(values).httpPort()).isEqualTo(7002);
        values.put("node.id", "3");
        assertThatThrownBy(() -> NodeConfig.parse(values)).hasMessageContaining("node.id=3");
    }

    @Test
    void readsFileWithByteOrderMarkCrlfSpacesAndUpperCase() throws IOException {
        Path file = Files.writeString(
                directory.resolve("node.properties"),
                String.join(
                        "\r\n",
                        "\uFEFFrole = Broker  ",
                        "# comment",
                        "node.id=1 ",
                        "data.directory=/data\t",
                        "controllers=1@one:7000",
                        "store.bucket=logs",
                        "store.endpoint=HTTP://store:9000 ",
                        "rack="));
        NodeConfig config =
                NodeConfig.load(file, Map.of("TIERLOG_NODE_ID", "5", "TIERLOG_SERVICE_HOST", "x", "PATH", "/bin"));
        assertThat(config.role()).isEqualTo(NodeConfig.Role.BROKER);
        assertThat(config.nodeId()).isEqualTo(5);
        assertThat(config.dataDirectory()).isEqualTo(Path.of("/data"));
        assertThat(config.store().endpoint()).hasToString("http://store:9000");
        assertThat(config.rack()).isNull();
    }

    @Test
    void namesCauseOfUnreadableFile() throws IOException {
        Path file = directory.resolve("node.properties");
        assertThatThrownBy(() -> NodeConfig.load(file)).hasMessageContaining(file + " does not exist");
        Files.writeString(file, "role=broker", StandardCharsets.UTF_16);
        assertThatThrownBy(() -> NodeConfig.load(file)).hasMessageContaining("not encoded in UTF-8");
    }

    @Test
    void rejectsUnknownVariableWithoutPrintingSecrets() {
        assertThatThrownBy(() -> NodeConfig.load(null, Map.of("TIERLOG_NODEID", "1")))
                .hasMessageContaining("TIERLOG_NODEID=1");
        assertThatThrownBy(() -> NodeConfig.load(null, Map.of("TIERLOG_HTTPP_PORT", "1")))
                .hasMessageContaining("TIERLOG_HTTPP_PORT=1");
        assertThatThrownBy(() -> NodeConfig.validateSetting("store.secret", "hunter2"))
                .hasMessageContaining("store.secret")
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"role", "node.id", "data.directory", "controllers", "store.bucket"})
    void namesMissingSetting(String key) {
        values.remove(key);
        assertThatThrownBy(() -> NodeConfig.parse(values)).hasMessageStartingWith("Missing setting " + key);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "role|leader",
                "node.id|0",
                "node.id|4294967297",
                "nodeid|1",
                "data.directory|/a,/b",
                "controllers|one:7000",
                "controllers|1@a:1,1@b:1",
                "controllers|1@a:7000,2@a:7001",
                "listen.address|9092",
                "listen.address|a:65536",
                "listen.address|a:65500",
                "listen.address|0.0.0.0:9092",
                "listen.address|[::]:9092",
                "advertised.host|a:9092",
                "external.listen.address|127.0.0.1:9092",
                "external.listen.address|0.0.0.0:9093",
                "external.advertised.address|public.example.com:9093",
                "replication.advertised.host|0.0.0.0",
                "http.port|9142",
                "store.bucket|s3://logs",
                "store.endpoint|store:9000",
                "local.capacity.bytes|10G",
                "shard.count|-1"
            })
    void namesInvalidSettingAndValue(String key, String value) {
        values.put(key, value);
        assertThatThrownBy(() -> NodeConfig.parse(values))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(key + "=" + value);
    }
}
