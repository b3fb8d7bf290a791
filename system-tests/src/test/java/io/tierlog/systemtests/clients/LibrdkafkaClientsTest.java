package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** kcat and confluent-kafka write with each codec, and both read all records from both tiers. */
@Tag("external")
class LibrdkafkaClientsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void readsOwnAndOtherClientsRecordsFromBothTiers(String codec) throws Exception {
        String topic = "events-" + codec;
        clients.createTopic(new NewTopic(topic, 1, (short) 3).configs(Map.of("segment.bytes", "65536")));
        String kcatLines = createLines("kcat");
        String confluentLines = createLines("confluent");
        runKcat(kcatLines, topic, "-P", "-z", codec, "-X", "acks=all");
        runConfluentKafka(confluentLines, "produce", CLUSTER.getBootstrapServers(), topic, codec);

        assertEachClientReads(topic, kcatLines + confluentLines);
        assertThat(clients.getOffset(new TopicPartition(topic, 0), OffsetSpec.earliestLocal()))
                .isZero();
        CLUSTER.runCommand("topic", "alter", "--topic", topic, "--config", "local.retention.ms=1000")
                .requireSuccess();
        clients.flushAndEvict(topic);
        assertEachClientReads(topic, kcatLines + confluentLines);
    }

    private static void assertEachClientReads(String topic, String expectedLines) throws Exception {
        assertThat(runKcat("", topic, "-C", "-e", "-o", "beginning", "-X", "check.crcs=true"))
                .isEqualTo(expectedLines);
        assertThat(runConfluentKafka("", "consume", CLUSTER.getBootstrapServers(), topic))
                .isEqualTo(expectedLines);
    }

    private static String runKcat(String stdin, String topic, String... arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                Programs.findProgram("kcat"), "-b", CLUSTER.getBootstrapServers(), "-t", topic, "-p", "0", "-K", ":");
        builder.command().addAll(List.of(arguments));
        return Programs.runProgram(builder, stdin).requireSuccess().stdout();
    }

    private static String runConfluentKafka(String stdin, String... arguments) throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder(Programs.findProgram("python"), "src/test/resources/clients/confluent_client.py");
        builder.command().addAll(List.of(arguments));
        return Programs.runProgram(builder, stdin).requireSuccess().stdout();
    }

    private static String createLines(String producerName) {
        return IntStream.range(0, 2000)
                .mapToObj(index ->
                        "truck-" + index % 50 + ":" + (producerName + " event " + index + ";").repeat(5) + "\n")
                .collect(Collectors.joining());
    }
}
