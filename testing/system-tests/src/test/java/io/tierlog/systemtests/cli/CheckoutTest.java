package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The script {@code ./tierlog} and the distribution that it builds, in a fresh copy whose path has a space. */
class CheckoutTest {
    @TempDir
    static Path workingDirectory;

    private static Path checkout;

    /** Supplies a directory and ports, and kills the nodes that the script starts. */
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @BeforeAll
    static void buildFreshCopyFromConcurrentCalls() throws Exception {
        checkout = Files.createDirectory(workingDirectory.resolve("fresh copy"));
        Programs.runProgram(
                        new ProcessBuilder(
                                        "sh",
                                        "-c",
                                        "tar -cf - tierlog scripts pom.xml .mvn */*/pom.xml */*/src/main | tar -xf - -C \"$0\"",
                                        checkout.toString())
                                .directory(Programs.REPOSITORY_ROOT.toFile()),
                        "")
                .requireSuccess();

        List<CommandResult> results =
                ParallelCalls.applyToAll(List.of(1, 2), _ -> Programs.runProgram(createScriptProcess("--version"), ""));
        assertThat(results)
                .allSatisfy(
                        result -> assertThat(result.requireSuccess().stdout()).matches("tierlog \\d\\S+\n"));
        assertThat(Programs.runProgram(createScriptProcess("--version"), "").stderr())
                .isEmpty();
    }

    @Test
    void runsDemoAndLeavesNothingBehind() throws Exception {
        CommandResult result = Programs.runProgram(
                        createScriptProcess("demo", "--json", "--base-port=" + cluster.getBasePort()), "")
                .requireSuccess();

        assertThat(result.parseJson().get("eventCount").asInt()).isPositive();
        assertThat(result.stderr())
                .contains("Kafka protocol on 127.0.0.1:" + cluster.getBasePort(), "SIGKILL", "The replay got all");
        String demoDirectory = findDemoDirectory(result.stderr());
        assertThat(Path.of(demoDirectory)).doesNotExist();
        assertThat(Programs.findProcesses(demoDirectory)).isEmpty();
    }

    /** The property stands for an older JDK, which the tests do not require. */
    @Test
    void namesTheRequiredJdkIfMavenRunsOnAnOlderOne() throws Exception {
        CommandResult result = Programs.runProgram(
                new ProcessBuilder("mvn", "-B", "-q", "-N", "validate", "-Djava.version=17.0.15")
                        .directory(checkout.toFile()),
                "");

        assertThat(result.requireExitCode(1).stdout()).contains("needs JDK 25 or later, but Maven runs on 17.0.15");
    }

    @Test
    void endsNodesOfKilledDemo() throws Exception {
        Path logFile = cluster.getDirectory().getPath().resolve("demo.log");
        String demoDirectory;
        List<ProcessHandle> children;
        try (ServiceProcess demo = new ServiceProcess(createScriptProcess("demo"), logFile)) {
            Conditions.waitUntil(
                    "the demo's cluster runs", () -> Files.readString(logFile).contains("serves the Kafka protocol"));
            demoDirectory = findDemoDirectory(Files.readString(logFile));
            assertThat(Programs.findProcesses("-Dtierlog.node=" + demoDirectory))
                    .hasSize(7);
            children = demo.getProcess().children().toList();
        }
        Conditions.waitUntil(
                "no process of the demo remains",
                () -> Programs.findProcesses(demoDirectory).isEmpty());
        // The watchdog still writes into the directory, and its command line is too long for findProcesses. A zombie
        // has no command.
        Conditions.waitUntil(
                "the watchdog has exited",
                () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
        Utils.delete(Path.of(demoDirectory).toFile());
    }

    @Test
    void keepsFormattedServersRunningThroughRebuild() throws Exception {
        int brokerPort = cluster.getBasePort();
        Path controllerConfig = writeConfig("controller", brokerPort + 10);
        Path brokerConfig = writeConfig("broker", brokerPort);
        Programs.runProgram(createScriptProcess("format", "--config=" + controllerConfig), "")
                .requireSuccess();
        Programs.runProgram(createScriptProcess("format", "--config=" + controllerConfig), "")
                .requireExitCode(1);
        Programs.runProgram(createScriptProcess("format", "--config=" + brokerConfig), "")
                .requireExitCode(1);

        // No store listens at the configured endpoint, which must not prevent a node from starting.
        startServer(controllerConfig);
        Process broker = startServer(brokerConfig);
        TestClients clients = cluster.addResource(new TestClients("127.0.0.1:" + brokerPort));
        Conditions.waitUntil(
                "the broker is healthy",
                () -> clients.fetchStatus().brokers().getFirst().usage() != null);
        assertThat(broker.info().commandLine().orElseThrow()).contains("-XX:MaxDirectMemorySize");

        Files.writeString(checkout.resolve("product/cli/src/main/resources/change.txt"), "change");
        assertThat(Programs.runProgram(createScriptProcess("--version"), "")
                        .requireSuccess()
                        .stderr())
                .contains("building");
        TopicPartition partition = new TopicPartition("events", 0);
        clients.createTopic(
                new NewTopic(partition.topic(), 1, (short) 1).configs(Map.of("remote.ack.enable", "false")));
        clients.produceValues(partition, List.of("value"));
        assertThat(clients.readValues(partition)).containsExactly("value");

        broker.destroy();
        assertThat(broker.waitFor(Conditions.TIMEOUT)).isTrue();
        assertThat(brokerConfig.resolveSibling("node.log")).content().contains("The store is unavailable", "Stopped");
    }

    private Path writeConfig(String role, int port) throws IOException {
        Path directory = Files.createDirectory(cluster.getDirectory().getPath().resolve(role));
        return Files.write(
                directory.resolve("node.properties"),
                List.of(
                        "role=" + role,
                        "node.id=1",
                        "data.directory=" + directory.resolve("data"),
                        "controllers=1@127.0.0.1:" + (cluster.getBasePort() + 10),
                        "listen.address=127.0.0.1:" + port,
                        "store.bucket=tierlog",
                        "store.endpoint=http://127.0.0.1:" + (cluster.getBasePort() + 20)));
    }

    private Process startServer(Path configFile) throws IOException {
        return cluster.addResource(new ServiceProcess(
                        createScriptProcess("server", "--config", configFile.toString()),
                        configFile.resolveSibling("node.log")))
                .getProcess();
    }

    private static ProcessBuilder createScriptProcess(String... arguments) {
        return Programs.createTierlogProcess()
                .command(Stream.concat(Stream.of(checkout.resolve("tierlog").toString()), Stream.of(arguments))
                        .toList())
                .directory(workingDirectory.toFile());
    }

    private static String findDemoDirectory(String output) {
        return Pattern.compile("S3 store in (.*)")
                .matcher(output)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
