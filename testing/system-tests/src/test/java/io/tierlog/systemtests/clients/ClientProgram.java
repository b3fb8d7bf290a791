package io.tierlog.systemtests.clients;

import io.tierlog.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A stock client behind a command line that all of them share: {@code PROGRAM COMMAND name=value...}.
 *
 * <ul>
 *   <li>{@code produce topic= codec=} sends each line {@code TIMESTAMP KEY VALUE} of stdin with acks=all, and exits with 0
 *       when all are acknowledged. {@code failover=true} selects the settings that the client needs to survive a broker kill.
 *   <li>{@code consume topic= count= [timestamp=]} reads all partitions from their start or from the timestamp, and prints
 *       {@code count} lines {@code PARTITION OFFSET TIMESTAMP KEY VALUE}. KafkaJS also takes {@code rack=}.
 *   <li>{@code group topic= count= group= protocol=} does the same as a group member, commits and leaves.
 *   <li>{@code assign topic= group= [added_topic=]} (only confluent-kafka) reads partition 0 of each comma-separated topic from the
 *       group's offset, and prints {@code TOPIC OFFSET VALUE} until it is killed. It assigns {@code added_topic} after the first record.
 *   <li>{@code send topic=} (only KafkaJS) sends each line of stdin to partitions 0 and 1 in one call, and prints {@code resolved}.
 * </ul>
 *
 * <p>The connection settings have librdkafka's names: {@code bootstrap.servers}, {@code security.protocol}, {@code
 * ssl.ca.location}, {@code sasl.mechanism}, {@code sasl.username} and {@code sasl.password}.
 */
public enum ClientProgram {
    JAVA_4,
    JAVA_3,
    CONFLUENT_KAFKA,
    KCAT,
    KAFKAJS,
    KAFKA_PYTHON,
    SARAMA;

    private static final String SOURCE_DIRECTORY = "src/test/resources/clients/";

    public List<String> listCodecs() {
        return switch (this) {
            case KAFKAJS -> List.of("none", "gzip");
            // This release sends zstd in Produce version 3, which Kafka refuses too.
            case SARAMA -> List.of("none", "gzip", "snappy", "lz4");
            default -> List.of("none", "gzip", "snappy", "lz4", "zstd");
        };
    }

    public List<String> listGroupProtocols() {
        return switch (this) {
            case JAVA_4, JAVA_3, CONFLUENT_KAFKA -> List.of("classic", "consumer");
            default -> List.of("classic");
        };
    }

    public boolean isIdempotent() {
        return this != KAFKA_PYTHON;
    }

    public boolean canSetTimestamps() {
        return this != KCAT;
    }

    public ProcessBuilder createProcess(String command, Map<String, String> connectionSettings, Map<String, ?> options)
            throws IOException, InterruptedException {
        ProcessBuilder builder = switch (this) {
            case JAVA_4 -> KafkaRelease.KAFKA_4.createJavaProcess(JavaClient.class.getName());
            case JAVA_3 -> KafkaRelease.KAFKA_3.createJavaProcess(JavaClient.class.getName());
            case CONFLUENT_KAFKA -> createScriptProcess("python", "confluent_client.py");
            case KCAT -> createScriptProcess("bash", "kcat_client.sh");
            case KAFKAJS -> createScriptProcess("node", "kafkajs_client.js");
            // Only Debian's own interpreter finds Debian's Python packages.
            case KAFKA_PYTHON -> createScriptProcess("/usr/bin/python3", "kafka_python_client.py");
            case SARAMA -> new ProcessBuilder(SaramaBuild.getExecutable());
        };
        builder.environment()
                .put(
                        "NODE_PATH",
                        Programs.TOOLS_DIRECTORY.resolve("npm/node_modules").toString());
        builder.command().add(command);
        connectionSettings.forEach((name, value) -> builder.command().add(name + "=" + value));
        options.forEach((name, value) -> builder.command().add(name + "=" + value));
        return builder;
    }

    private static ProcessBuilder createScriptProcess(String interpreter, String script) {
        return new ProcessBuilder(Programs.findProgram(interpreter), SOURCE_DIRECTORY + script);
    }

    /** Compiles the Go program once per test JVM, against Debian's source packages. */
    private static final class SaramaBuild {
        private static String executable;

        static synchronized String getExecutable() throws IOException, InterruptedException {
            if (executable == null) {
                Path outputFile = Path.of(
                                "target",
                                "sarama-client-" + ProcessHandle.current().pid())
                        .toAbsolutePath();
                outputFile.toFile().deleteOnExit();
                ProcessBuilder builder = new ProcessBuilder(
                        Programs.findProgram("go"),
                        "build",
                        "-o",
                        outputFile.toString(),
                        SOURCE_DIRECTORY + "sarama_client.go");
                builder.environment()
                        .putAll(Map.of(
                                "GO111MODULE", "off",
                                "GOPATH", "/usr/share/gocode",
                                "GOCACHE",
                                        Programs.TOOLS_DIRECTORY
                                                .resolve("go-cache")
                                                .toString(),
                                "CGO_ENABLED", "0"));
                Programs.runProgram(builder, "").requireSuccess();
                executable = outputFile.toString();
            }
            return executable;
        }
    }
}
