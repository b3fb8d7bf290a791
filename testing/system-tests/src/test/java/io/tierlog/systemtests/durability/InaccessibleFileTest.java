package io.tierlog.systemtests.durability;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeDirectory;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A symbolic link to itself stands in for a missing permission, because it also stops root from opening a file. */
class InaccessibleFileTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @TempDir
    Path hiddenDirectory;

    @Test
    void nodesRefuseToStartAndKeepEveryRecord() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        List<String> values =
                IntStream.range(0, 1000).mapToObj(index -> "value-" + index).toList();
        clients.produceValues(PARTITION, values);
        NodeName[] brokers = cluster.listNodes(NodeName.Kind.BROKER);
        NodeName controller = NodeName.nameController(1);
        cluster.killNodes(brokers);

        assertStartIsRefused("checkpoint", brokers);
        assertStartIsRefused(".*\\.wal", brokers);
        cluster.killNodes(controller);
        assertStartIsRefused("log_.*", controller);
        assertStartIsRefused("raft-meta", controller);

        cluster.startNodes(controller);
        cluster.startNodes(brokers);
        assertThat(clients.readValues(PARTITION)).isEqualTo(values);
        assertThat(findFiles(
                        "quarantine|quorum\\.discarded", cluster.getDirectory().getPath()))
                .isEmpty();
    }

    private void assertStartIsRefused(String namePattern, NodeName... nodes) throws Exception {
        List<Path> files = new ArrayList<>();
        for (NodeName node : nodes) {
            files.addAll(
                    findFiles(namePattern, cluster.getDirectory().getNode(node).getDataDirectory()));
        }
        assertThat(files).isNotEmpty();
        for (int index = 0; index < files.size(); index++) {
            Files.move(files.get(index), hiddenDirectory.resolve("file-" + index));
            Files.createSymbolicLink(files.get(index), files.get(index).getFileName());
        }

        cluster.launchNodes(nodes);
        for (NodeName node : nodes) {
            NodeDirectory directory = cluster.getDirectory().getNode(node);
            String fileName = files.getFirst().getFileName().toString();
            Conditions.waitUntil(
                    node + " has exited and named " + fileName,
                    () -> !directory.isRunning()
                            && Files.readAllLines(directory.getLogFile()).stream()
                                    .anyMatch(line -> line.contains("symbolic links") && line.contains(fileName)));
        }

        for (int index = 0; index < files.size(); index++) {
            Files.delete(files.get(index));
            Files.move(hiddenDirectory.resolve("file-" + index), files.get(index));
        }
    }

    private static List<Path> findFiles(String namePattern, Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }
}
