package io.tierlog.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TypedInputTest {
    private static final String SETTINGS =
            "role=broker\nnode.id=1\ncontrollers=1@one:7000\nstore.bucket=logs\ndata.directory=";

    @TempDir
    Path directory;

    @Test
    void refusesNodeSettingWithTwoValues() throws IOException {
        assertThat(loadConfig(SETTINGS + "/data\nnode.id = 1 ").nodeId()).isOne();
        assertThatThrownBy(() -> loadConfig(SETTINGS + "/data\nstore.bucket: other"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("sets store.bucket twice");
    }

    @Test
    void refusesUnexpandedHomeDirectory() {
        assertThatThrownBy(() -> loadConfig(SETTINGS + "~/data"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("data.directory=~/data", "absolute path");
    }

    private NodeConfig loadConfig(String text) throws IOException {
        return NodeConfig.load(Files.writeString(directory.resolve("node.properties"), text));
    }
}
