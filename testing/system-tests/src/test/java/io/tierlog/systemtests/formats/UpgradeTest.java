package io.tierlog.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.format.Release;
import io.tierlog.runtime.system.DirectoryLock;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.Releases;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands of {@code docs/upgrading.md}, and the nodes that a cluster refuses. */
class UpgradeTest {
    private static final NodeName CONTROLLER = NodeName.nameController(1);
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final NodeName READER = NodeName.nameReader(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void finalizesOnlyWithEveryNodeAndThenRefusesThePreviousRelease() throws Exception {
        Releases.selectPrevious(cluster);
        TestClients clients = cluster.setBrokerCount(1).setReaderCount(1).start();
        TopicPartition partition = new TopicPartition("events", 0);
        clients.createTopic(new NewTopic(partition.topic(), 1, (short) 1));
        clients.produceValues(partition, List.of("before"));

        Releases.selectCurrent(cluster);
        restartNodes(BROKER);
        assertThat(cluster.runCommand("upgrade", "finalize").requireExitCode(1).stderr())
                .contains("featureLevel=5", "controller 1 has release", "reader 1 has release")
                .doesNotContain("broker 1");
        restartNodes(CONTROLLER);
        Conditions.waitUntil(
                "only the reader blocks the level",
                () -> cluster.runCommand("upgrade", "status", "--json")
                                .parseJson()
                                .get("blockers")
                                .size()
                        == 1);
        assertThat(cluster.runCommand("upgrade", "status").requireSuccess().stdout())
                .contains("Feature level: 4", "Level 5 is blocked", "reader 1 has release");
        restartNodes(READER);

        JsonNode status = cluster.runCommand("upgrade", "status", "--json")
                .requireSuccess()
                .parseJson();
        assertThat(status.get("featureLevel").asInt()).isEqualTo(4);
        assertThat(status.get("nodes"))
                .extracting(JsonNode::toString)
                .containsExactlyElementsOf(Stream.of("broker", "controller", "reader")
                        .map(role ->
                                "{\"role\":\"%s\",\"nodeId\":1,\"release\":\"%s\",\"minFeatureLevel\":4,\"maxFeatureLevel\":5}"
                                        .formatted(role, Release.CURRENT.version()))
                        .toList());

        // The copy stands for a broker that misses the finalization, so that only the controller can refuse its
        // rollback.
        cluster.stopNodes(BROKER);
        Path dataDirectory = cluster.getDirectory().getNode(BROKER).getDataDirectory();
        Path copy = dataDirectory.resolveSibling("level-4");
        Programs.runProgram("", "cp", "-a", dataDirectory.toString(), copy.toString())
                .requireSuccess();
        cluster.startNodes(BROKER);
        assertThat(cluster.runCommand("upgrade", "finalize").requireSuccess().stdout())
                .contains("feature level 5");
        cluster.runCommand("upgrade", "finalize").requireSuccess();
        assertThat(cluster.runCommand("audit").requireSuccess().stdout()).containsOnlyOnce("FinalizeUpgrade");
        cluster.stopNodes(BROKER, READER);
        Path currentDirectory = Files.move(dataDirectory, dataDirectory.resolveSibling("level-5"));
        Files.move(copy, dataDirectory);

        Releases.selectPrevious(cluster);
        assertRefusal(BROKER, "The cluster has featureLevel=5, but this release supports the levels 4 to 4");
        assertRefusal(READER, "The cluster has featureLevel=5");

        // Without a running controller, the directories themselves refuse it.
        Utils.delete(dataDirectory.toFile());
        Files.move(currentDirectory, dataDirectory);
        cluster.stopNodes(CONTROLLER);
        assertRefusal(CONTROLLER, "identity has format version=5");
        assertRefusal(BROKER, "metadata-position has format version=5");

        Releases.selectCurrent(cluster);
        cluster.startNodes();
        clients.produceValues(partition, List.of("after"));
        assertThat(clients.readValues(partition)).containsExactly("before", "after");
    }

    /** A controller of 0.2.0 closes the connection of a later release without an answer. */
    @Test
    void leavesTheDirectoriesOfRelease020UnchangedWhileItsControllersRun() throws Exception {
        FormatFixture.unpackCluster(
                LoadedFixture.DIRECTORY.resolve("0.2.0-kill.tar.gz"), cluster, LoadedFixture.NODE_COUNT);
        ServerSocket oldController = cluster.addResource(new ServerSocket(
                cluster.getLayout().getAddress(NodeName.nameController(2)).port(),
                50,
                InetAddress.getLoopbackAddress()));
        Thread.startVirtualThread(() -> {
            while (!oldController.isClosed()) {
                try (Socket socket = oldController.accept()) {
                    socket.getInputStream().skipNBytes(12);
                } catch (IOException _) {
                    // The node or the test has ended.
                }
            }
        });
        for (NodeName node : List.of(BROKER, CONTROLLER)) {
            Map<Path, String> expectedFiles = describeFiles(node);
            cluster.launchNodes(node);
            Conditions.waitUntil(node + " waits", () -> readLog(node).contains("featureLevel=3, and stays unchanged"));
            cluster.stopNodes(node);
            assertThat(describeFiles(node)).isNotEmpty().isEqualTo(expectedFiles);
        }
    }

    @Test
    void allowsAStopOnlyIfEveryPartitionStaysWritable() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("events", 2, (short) 3));
        Conditions.waitUntil("broker 1 can stop", () -> checkStop(1).exitCode() == 0);
        assertThat(checkStop(9).requireExitCode(1).stderr()).contains("No broker with node.id=9");

        cluster.killNodes(NodeName.nameBroker(3));
        CommandResult refusal = checkStop(1).requireExitCode(1);
        assertThat(refusal.parseJson().get("canStop").asBoolean()).isFalse();
        assertThat(refusal.stderr()).contains("events-0 needs 2 in-sync replicas", "events-1");
        Conditions.waitUntil(
                "the stopped broker blocks nothing", () -> checkStop(3).exitCode() == 0);

        cluster.startNodes();
        Conditions.waitUntil("broker 1 can stop again", () -> checkStop(1).exitCode() == 0);
        cluster.killNodes(CONTROLLER);
        assertThat(checkStop(1).requireExitCode(1).stderr()).contains("No active controller");
    }

    private CommandResult checkStop(int brokerId) throws Exception {
        return cluster.runCommand("broker", "check-stop", "--broker=" + brokerId, "--json");
    }

    private void restartNodes(NodeName... nodes) throws Exception {
        cluster.stopNodes(nodes);
        cluster.startNodes(nodes);
    }

    private void assertRefusal(NodeName node, String expectedMessage) throws Exception {
        Map<Path, String> expectedFiles = describeFiles(node);
        int logLength = readLog(node).length();
        cluster.launchNodes(node);
        Conditions.waitUntil(
                node + " has been refused",
                () -> readLog(node).substring(logLength).contains(expectedMessage)
                        && !cluster.getDirectory().getNode(node).isRunning());
        assertThat(describeFiles(node)).isEqualTo(expectedFiles);
    }

    private String readLog(NodeName node) throws IOException {
        return Files.readString(cluster.getDirectory().getNode(node).getLogFile());
    }

    /** Returns the size and the modification time of each file but the lock. */
    private Map<Path, String> describeFiles(NodeName node) throws IOException {
        Path directory = cluster.getDirectory().getNode(node).getDataDirectory();
        Map<Path, String> descriptions = new TreeMap<>();
        try (Stream<Path> paths = Files.exists(directory) ? Files.walk(directory) : Stream.empty()) {
            for (Path file : paths.filter(path -> Files.isRegularFile(path) && !path.endsWith(DirectoryLock.FILE_NAME))
                    .toList()) {
                descriptions.put(file, Files.size(file) + " " + Files.getLastModifiedTime(file));
            }
        }
        return descriptions;
    }
}
