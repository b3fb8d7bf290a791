package io.tierlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class JvmOptionsTest {
    @Test
    void givesBrokersFourGibibytesIfTheMachineHasThem() {
        JvmOptions options = new JvmOptions(Map.of());
        assertThat(options.chooseBrokerMemoryMib(23_000, 3)).isEqualTo(4096);
        assertThat(options.chooseBrokerMemoryMib(8000, 3)).isEqualTo(1600);
        assertThat(options.chooseBrokerMemoryMib(8000, 45)).isEqualTo(512);
    }

    @Test
    void appliesEnvironmentOverrides() {
        JvmOptions options = new JvmOptions(
                Map.of(JvmOptions.BROKER_MEMORY_VARIABLE, "4096", JvmOptions.EXTRA_OPTIONS_VARIABLE, " -Da=1  -Db=2"));
        assertThat(options.getBrokerOptions(3))
                .endsWith("-Xmx1536m", "-XX:MaxDirectMemorySize=2560m", "-Da=1", "-Db=2");
        assertThatThrownBy(() -> new JvmOptions(Map.of(JvmOptions.BROKER_MEMORY_VARIABLE, "4g")).getBrokerOptions(3))
                .hasMessageContainingAll(JvmOptions.BROKER_MEMORY_VARIABLE, "'4g'");
    }

    @Test
    void readsTheRoleFromEveryFormOfTheServerCommand(@TempDir Path directory) throws IOException {
        Path configFile = Files.writeString(
                directory.resolve("node.properties"),
                "role=broker\nnode.id=1\ndata.directory=/data\ncontrollers=1@127.0.0.1:9200\nstore.bucket=tierlog\n");
        JvmOptions options = new JvmOptions(Map.of());
        assertThat(options.isBrokerCommand("server", "--config", configFile.toString()))
                .isTrue();
        assertThat(options.isBrokerCommand("server", "--config=" + configFile)).isTrue();
        assertThat(options.isBrokerCommand("verify", "--config=" + configFile)).isFalse();
        assertThat(options.isBrokerCommand("server", "--help")).isFalse();
        assertThat(new JvmOptions(Map.of("TIERLOG_ROLE", "controller"))
                        .isBrokerCommand("server", "--config=" + configFile))
                .isFalse();
        assertThat(new JvmOptions(Map.of(
                                "TIERLOG_ROLE",
                                "broker",
                                "TIERLOG_NODE_ID",
                                "1",
                                "TIERLOG_DATA_DIRECTORY",
                                "/data",
                                "TIERLOG_CONTROLLERS",
                                "1@127.0.0.1:9200",
                                "TIERLOG_STORE_BUCKET",
                                "tierlog"))
                        .isBrokerCommand("server"))
                .isTrue();
        assertThat(new CommandLine(new ServerCommand()).getCommandSpec().optionsMap())
                .as("isBrokerCommand takes the last argument for the configuration file")
                .containsOnlyKeys("--config");
    }
}
