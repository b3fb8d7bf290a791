package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The commands {@code cluster start} and {@code cluster stop}, run as a user runs them. */
class ClusterLauncherTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final List<String> VALUES = List.of("first", "second", "third");

    @RegisterExtension
    final TestCluster cluster = new TestCluster().useLocalAcknowledgements();

    @Test
    void startsNodesWithSavedSettingsAndFlushesOnFullStop() throws Exception {
        JsonNode started = createCluster("--set", "local.capacity.bytes=1000000000", "--json")
                .requireSuccess()
                .parseJson();
        int basePort = cluster.getBasePort();
        assertThat(started.get("bootstrapServers").asText())
                .isEqualTo("127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d", basePort, basePort + 1, basePort + 2);
        for (String name : List.of("broker-1", "broker-3", "controller-1", "controller-3")) {
            Path nodePath = cluster.getDirectory().getPath().resolve(name);
            assertThat(nodePath.resolve("node.properties")).content().contains("local.capacity.bytes=1000000000\n");
            assertThat(nodePath.resolve("node.log")).isRegularFile();
            assertThat(nodePath.resolve("data")).isNotEmptyDirectory();
            assertThat(ProcessHandle.of(readPid(name))
                            .orElseThrow()
                            .info()
                            .command()
                            .orElseThrow())
                    .endsWith("/java");
        }
        TestClients clients = cluster.getClients();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        clients.produceValues(PARTITION, VALUES);

        long firstBrokerPid = readPid("broker-1");
        runClusterCommand("stop", "--node", "broker-2").requireSuccess();
        assertThat(PortRange.isPortListening(basePort + 1)).isFalse();
        runClusterCommand("start").requireSuccess();
        assertThat(PortRange.isPortListening(basePort + 1)).isTrue();
        assertThat(readPid("broker-1")).isEqualTo(firstBrokerPid);
        assertThat(runClusterCommand("start", "--controllers", "5")
                        .requireExitCode(2)
                        .stderr())
                .contains("created with 3");

        assertThat(runClusterCommand("stop", "--json")
                        .requireSuccess()
                        .parseJson()
                        .get("flushed")
                        .asBoolean())
                .isTrue();
        assertNoNodeRuns();
        assertThat(runClusterCommand("stop").requireSuccess().stdout()).contains("Already stopped");
        runClusterCommand("start").requireSuccess();
        assertThat(clients.describePartition(PARTITION).remoteEndOffset()).isEqualTo(VALUES.size());
        assertThat(cluster.listObjects("data/"))
                .isNotEmpty()
                .allSatisfy(object ->
                        assertThat(cluster.getObjectFile(object.key())).hasSize(object.sizeBytes()));
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES);
        assertThat(clients.produceValues(PARTITION, List.of("fourth"))).containsExactly(3L);
    }

    @Test
    void rejoinsErasedNodesAndAddsBroker() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        clients.produceValues(PARTITION, VALUES);
        NodeName leader = clients.findLeader(PARTITION);
        cluster.eraseNodes(leader, NodeName.nameController(2));

        runClusterCommand("start", "--brokers", "4").requireSuccess();
        clients.waitForFullIsr(PARTITION.topic());
        assertThat(clients.fetchStatus().brokers()).hasSize(4);
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES);
    }

    @Test
    void refusesToFormatErasedQuorum() throws Exception {
        cluster.setBrokerCount(1).setControllerCount(1).start();
        cluster.killNodes();
        cluster.eraseNodes(NodeName.nameController(1));

        assertThat(runClusterCommand("start").requireExitCode(1).stderr()).contains("tierlog restore");
        assertThat(cluster.getDirectory().getNode(NodeName.nameController(1)).getDataDirectory())
                .doesNotExist();
        assertNoNodeRuns();
    }

    @Test
    void stopsAndSaysSoIfFlushIsImpossible() throws Exception {
        TestClients clients = cluster.setBrokerCount(1).setControllerCount(1).start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, VALUES);
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));

        assertThat(runClusterCommand("stop", "--flush-timeout-seconds", "2")
                        .requireExitCode(1)
                        .stderr())
                .contains("Could not flush", "events-0");
        assertNoNodeRuns();
        runClusterCommand("start").requireSuccess();
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES);
    }

    @Test
    void failsAStopThatCannotFlush() throws Exception {
        TestClients clients = cluster.setBrokerCount(1).setControllerCount(1).start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, VALUES);
        cluster.killNodes(NodeName.nameController(1));

        CommandResult result = runClusterCommand("stop", "--flush-timeout-seconds=2", "--json");

        assertThat(result.requireExitCode(1).parseJson().get("flushed").asBoolean())
                .isFalse();
        assertNoNodeRuns();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void pinsBrokerOnLaterStartsToo() throws Exception {
        String ownCpus = readAllowedCpus(ProcessHandle.current().pid());
        String firstCpu = ownCpus.split("[-,]")[0];
        createCluster("--brokers", "1", "--controllers", "1", "--broker-cpus", firstCpu)
                .requireSuccess();
        runClusterCommand("stop", "--node", "broker-1").requireSuccess();
        runClusterCommand("start", "--node", "broker-1").requireSuccess();

        assertThat(readAllowedCpus(readPid("broker-1"))).isEqualTo(firstCpu);
        assertThat(readAllowedCpus(readPid("controller-1"))).isEqualTo(ownCpus);
    }

    @Test
    void showsLogOfNodeThatExitsAndLeavesNoProcess() throws Exception {
        ProcessBuilder start = Programs.createTierlogProcess(
                "cluster",
                "start",
                "--directory=" + cluster.getDirectory().getPath(),
                "--base-port=" + cluster.getBasePort());
        start.environment().put(JvmOptions.EXTRA_OPTIONS_VARIABLE, "-XX:+NoSuchOption");

        assertThat(Programs.runProgram(start, "").requireExitCode(1).stderr())
                .contains("exited with code 1", "NoSuchOption");
        assertNoNodeRuns();
    }

    @Test
    void checksBucketOfExternalStore(@TempDir Path storeDirectory) throws Exception {
        try (EmbeddedStore store = EmbeddedStore.start(storeDirectory, "existing", 0)) {
            String endpoint = "--s3-endpoint=" + store.getEndpoint();
            assertThat(createCluster(endpoint, "--s3-bucket=missing")
                            .requireExitCode(1)
                            .stderr())
                    .contains("does not exist", "missing");

            createCluster(endpoint, "--s3-bucket=existing", "--brokers=1", "--controllers=1")
                    .requireSuccess();
            cluster.getClients().createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
            cluster.getClients().produceValues(PARTITION, VALUES);
            runClusterCommand("stop").requireSuccess();
            assertThat(storeDirectory.resolve("existing/data")).isNotEmptyDirectory();
            assertThat(cluster.getDirectory().getObjectStoreDirectory()).doesNotExist();
        }
    }

    private CommandResult createCluster(String... options) throws Exception {
        return runClusterCommand(
                "start",
                Stream.concat(Stream.of("--base-port=" + cluster.getBasePort()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private CommandResult runClusterCommand(String subcommand, String... options) throws Exception {
        ProcessBuilder builder = Programs.createTierlogProcess(
                "cluster", subcommand, "--directory=" + cluster.getDirectory().getPath());
        builder.command().addAll(List.of(options));
        return Programs.runProgram(builder, "");
    }

    private long readPid(String nodeName) throws IOException {
        return Long.parseLong(Files.readString(
                        cluster.getDirectory().getPath().resolve(nodeName).resolve("pid"))
                .strip());
    }

    private void assertNoNodeRuns() {
        assertThat(Programs.findProcesses(
                        "-Dtierlog.node=" + cluster.getDirectory().getPath()))
                .isEmpty();
    }

    private static String readAllowedCpus(long pid) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow()
                .split("\\s+")[1];
    }
}
