package io.tierlog.systemtests.harness;

import io.tierlog.cli.cluster.NodeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Edits the configuration files of a test cluster's nodes. A change takes effect at the next start of the node. */
public final class NodeSettings {
    private NodeSettings() {}

    public static void changeSetting(TestCluster cluster, String key, Object value, NodeName... nodes)
            throws IOException {
        for (NodeName node : nodes) {
            Path file = cluster.getDirectory().getNode(node).getConfigFile();
            Files.write(
                    file,
                    Stream.concat(
                                    Files.readAllLines(file).stream().filter(line -> !line.startsWith(key + "=")),
                                    Stream.of(key + "=" + value))
                            .toList());
        }
    }
}
