package io.tierlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
    @TempDir
    Path directory;

    @Test
    void keepsPortsOfLargestClusterDistinctAndBelowReservationPort() {
        ClusterLayout layout = new ClusterLayout(50, 7, 9092, null, "bucket", List.of());
        assertThat(layout.listNodes().stream().flatMap(node -> layout.listPorts(node).stream()))
                .doesNotHaveDuplicates()
                .allMatch(port -> port >= 9092 && port < 9092 + ClusterLayout.PORT_COUNT - 1);
    }

    @Test
    void readsSavedLayoutAndRefusesNewerVersion() throws IOException {
        ClusterLayout layout =
                new ClusterLayout(2, 1, 9092, URI.create("http://127.0.0.1:9000"), "bucket", List.of("0-1", "2"));
        Path file = Files.writeString(directory.resolve("cluster.json"), layout.encodeJson());
        assertThat(ClusterLayout.readFile(file)).isEqualTo(layout);

        Files.writeString(file, "{\"version\": 2}");
        assertThatThrownBy(() -> ClusterLayout.readFile(file)).hasMessageContaining("version=2");
    }

    @Test
    void writesConfigurationThatNodeReadsWithSamePorts() throws IOException {
        ClusterLayout layout = new ClusterLayout(3, 3, 9092, null, "bucket", List.of());
        NodeDirectory node = new NodeDirectory(NodeName.nameBroker(2), directory.resolve("a b\\:c"));
        node.updateConfig(layout.createNodeSettings(node.name()));
        node.updateConfig(Map.of("data.directory", node.getDataDirectory().toString()));

        NodeConfig config = NodeConfig.load(node.getConfigFile());
        assertThat(config.dataDirectory()).isEqualTo(node.getDataDirectory());
        assertThat(layout.listPorts(node.name()))
                .containsExactly(
                        config.listenAddress().port(), config.replication().port(), config.httpPort());
    }

    @Test
    void ignoresPidOfAnotherProgram() throws IOException {
        Files.writeString(directory.resolve("pid"), ProcessHandle.current().pid() + "\n");
        assertThat(new NodeDirectory(NodeName.nameBroker(1), directory).isRunning())
                .isFalse();
    }
}
