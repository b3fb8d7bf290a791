package io.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.PortRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Usage and failures that need no running cluster. */
class TierlogCommandTest {
    private final StringWriter stdout = new StringWriter();
    private final StringWriter stderr = new StringWriter();

    @TempDir
    Path directory;

    static Stream<String> listCommands() {
        return listCommands(TierlogCommand.createCommandLine());
    }

    private static Stream<String> listCommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command.getCommandSpec().qualifiedName()),
                command.getSubcommands().values().stream().flatMap(TierlogCommandTest::listCommands));
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void printsHelp(String qualifiedName) {
        assertThat(runCommand(qualifiedName.substring("tierlog".length()) + " --help"))
                .isZero();
        assertThat(stdout.toString()).startsWith("Usage: " + qualifiedName).doesNotContain("${", "null");
        assertThat(stderr.toString()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        stats | tierlog status
        cluster | subcommand
        cluster start | --directory
        cluster start --directory DIR --brokers 0 | --brokers must be from 1 to 50, but is 0
        cluster start --directory DIR --base-port 65500 | --base-port
        cluster start --directory DIR --broker-cpus 0-1,2-3 | each of the 3 brokers
        cluster start --directory DIR --s3-bucket b | --s3-endpoint
        cluster start --directory DIR --s3-bucket b --s3-endpoint localhost | localhost
        cluster start --directory DIR --set no.such.key=1 | no.such.key
        cluster start --directory DIR --set shard.count=many | shard.count=many
        cluster start --directory DIR --set node.id=7 | node.id
        cluster stop --directory DIR --node ../other | broker-N
        status --bootstrap-server localhost | HOST:PORT
        consume --topic t --from yesterday | 2026-05-01T08:00:00Z
        consume --topic t --follow --json | --max-records
        cluster stop --directory=~/cluster                                   | absolute path
            topic alter --topic t                                                | --config
        store faults --endpoint http://127.0.0.1:1 --error-percent 101 | probability
        """)
    void refusesWrongUsageWithoutCreatingFiles(String commandLine, String expectedMessage) {
        assertThat(runCommand(commandLine)).isEqualTo(2);
        assertThat(stderr.toString()).contains(expectedMessage);
        assertThat(stdout.toString()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"status", "flush", "topic list", "group list", "consume --topic t", "produce --topic t"})
    void reportsUnreachableClusterAsJson(String commandLine) throws IOException {
        try (PortRange ports = PortRange.reserveRange()) {
            assertThat(runCommand(commandLine + " --json --bootstrap-server 127.0.0.1:" + ports.getBasePort()))
                    .isEqualTo(1);
        }
        assertThat(stdout.toString())
                .startsWith("{\"error\":\"No broker is reachable")
                .hasLineCount(1);
        assertThat(stderr.toString()).hasLineCount(1);
    }

    @Test
    void usesBootstrapServersOfCommandConfigAndNamesWrongEncoding() throws IOException {
        Path file = directory.resolve("client.properties");
        try (PortRange ports = PortRange.reserveRange()) {
            String address = "127.0.0.1:" + ports.getBasePort();
            Files.writeString(file, "\uFEFFbootstrap.servers = " + address + " \r\n");
            assertThat(runCommand("status --command-config " + file)).isEqualTo(1);
            assertThat(stderr.toString()).contains("No broker is reachable", address);

            Files.writeString(file, "client.id=a", StandardCharsets.UTF_16);
            assertThat(runCommand("status --bootstrap-server " + address + " --command-config " + file))
                    .isEqualTo(1);
            assertThat(stderr.toString()).contains(file + " is not encoded in UTF-8");
        }
    }

    @Test
    void reportsPortInUseWithoutCreatingCluster() throws IOException {
        try (PortRange ports = PortRange.reserveRange();
                ServerSocket occupied =
                        new ServerSocket(ports.getBasePort() + 1, 1, InetAddress.getLoopbackAddress())) {
            assertThat(runCommand("cluster start --directory DIR --base-port " + ports.getBasePort()))
                    .isEqualTo(1);
            assertThat(stderr.toString()).contains("Port " + occupied.getLocalPort() + ", which broker-2 needs");
        }
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({
        "cluster stop --directory DIR, holds no cluster",
        "server --config DIR, does not exist",
        "format --config DIR, does not exist"
    })
    void reportsMissingFile(String commandLine, String expectedMessage) {
        assertThat(runCommand(commandLine)).isEqualTo(1);
        assertThat(stderr.toString()).contains(expectedMessage).hasLineCount(1);
    }

    private int runCommand(String commandLine) {
        String[] arguments = Arrays.stream(commandLine.strip().split(" "))
                .map(argument ->
                        argument.equals("DIR") ? directory.resolve("cluster").toString() : argument)
                .toArray(String[]::new);
        return TierlogCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(stdout, true))
                .setErr(new PrintWriter(stderr, true))
                .execute(arguments);
    }
}
