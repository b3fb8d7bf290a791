package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the main classes behind Kafka's {@code bin/kafka-*.sh} scripts, and checks their output and their effect. */
@Tag("external")
class KafkaToolsTest {
    private static final String TOPICS = "TopicCommand";
    private static final String CONFIGS = "ConfigCommand";
    private static final String GROUPS = "consumer.group.ConsumerGroupCommand";
    private static final String OFFSETS = "GetOffsetShell";
    private static final String REASSIGN = "reassign.ReassignPartitionsCommand";
    private static final String CONSUMER = "consumer.ConsoleConsumer";
    private static final long FIRST_TIMESTAMP =
            Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @Test
    void createsAltersDescribesAndDeletesTopic() throws Exception {
        assertThat(runTool(
                        TOPICS,
                        "--create --topic scans --partitions 2 --replication-factor 3 --config retention.ms=86400000"))
                .isEqualTo("Created topic scans.");
        runTool(TOPICS, "--alter --topic scans --partitions 4");
        clients.waitForFullIsr("scans");
        assertThat(runTool(TOPICS, "--list").lines()).contains("scans");
        assertThat(runTool(TOPICS, "--describe --topic scans"))
                .contains("PartitionCount: 4 ReplicationFactor: 3", "retention.ms=86400000")
                .containsPattern("Partition: 3 Leader: [1-3] Replicas: \\d,\\d,\\d Isr: \\d,\\d,\\d");
        assertThat(runTool(TOPICS, "--describe --topic scans --under-min-isr-partitions"))
                .isEmpty();
        runTool(TOPICS, "--delete --topic scans");
        assertThat(runTool(TOPICS, "--list").lines()).doesNotContain("scans");
        assertRefused(TOPICS, "--create --topic state --config remote.storage.enable=false", "every topic is tiered");
    }

    @Test
    void altersAndDescribesSettings() throws Exception {
        clients.createTopic(new NewTopic("settings", 1, (short) 3).configs(Map.of("segment.ms", "60000")));
        runTool(CONFIGS, "--alter --topic settings --add-config local.retention.ms=5000 --delete-config segment.ms");
        assertThat(runTool(CONFIGS, "--describe --topic settings"))
                .contains("local.retention.ms=5000")
                .doesNotContain("segment.ms");
        assertThat(runTool(CONFIGS, "--describe --all --broker 2")).contains("node.id=2", "min.insync.replicas=2");
        assertThat(runTool(CONFIGS, "--describe --entity-type brokers --entity-default"))
                .startsWith("Default configs for brokers");
        assertRefused(CONFIGS, "--alter --topic settings --add-config compression.type=brotli", "compression.type");
        assertRefused(CONFIGS, "--alter --broker 1 --add-config log.retention.ms=1000", "no dynamic settings");
    }

    @Test
    void producesAndConsumesOnConsole() throws Exception {
        clients.createTopic(new NewTopic("console", 1, (short) 3));
        runToolWithInput("ConsoleProducer", "--topic console --reader-property parse.key=true", "a\tfirst\nb\tsecond\n")
                .requireSuccess();
        assertThat(runTool(
                        CONSUMER,
                        "--topic console --from-beginning --max-messages 2 --formatter-property print.key=true"))
                .isEqualTo("a first\nb second");
        assertThat(runTool(CONSUMER, "--topic console --partition 0 --offset 1 --max-messages 1"))
                .isEqualTo("second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void describesResetsAndDeletesGroup(String protocol) throws Exception {
        String name = "billing-" + protocol;
        createTopicWithRecords(new NewTopic(name, 1, (short) 3));
        String consumerArguments =
                "--topic %s --group %s --command-property group.protocol=%s".formatted(name, name, protocol);
        assertThat(runTool(CONSUMER, consumerArguments + " --from-beginning --max-messages 30")
                        .lines())
                .hasSize(30);
        assertThat(runTool(GROUPS, "--list --state --type"))
                .containsIgnoringCase("%s %s Empty".formatted(name, protocol));
        assertThat(runTool(GROUPS, "--describe --group " + name)).contains("%s %s 0 30 100 70".formatted(name, name));

        String resetArguments = "--reset-offsets --execute --group %s --topic %s ".formatted(name, name);
        runTool(GROUPS, resetArguments + "--to-datetime 2026-01-01T00:00:50.000Z");
        runTool(GROUPS, resetArguments + "--shift-by -5");
        assertThat(runTool(CONSUMER, consumerArguments + " --max-messages 1")).isEqualTo("45");
        assertThat(runTool(GROUPS, resetArguments + "--to-earliest")).endsWith(name + " 0 0");
        assertThat(runTool(GROUPS, "--delete --group " + name)).contains("was successful");
        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets(name)
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEmpty();
    }

    @Test
    void showsOffsetsOfBothTiersAndDeletesRecords() throws Exception {
        TopicPartition partition = createTopicWithRecords(
                new NewTopic("offsets", 1, (short) 3).configs(Map.of("local.retention.ms", "1")));
        clients.flushAndEvict("offsets");
        for (var expected : Map.of(
                        "earliest",
                        0,
                        "latest",
                        100,
                        "max-timestamp",
                        99,
                        "earliest-local",
                        100,
                        "latest-tiered",
                        99,
                        Long.toString(FIRST_TIMESTAMP + 41_500),
                        42)
                .entrySet()) {
            assertThat(runTool(OFFSETS, "--topic offsets --time " + expected.getKey()))
                    .as(expected.getKey())
                    .isEqualTo("offsets:0:" + expected.getValue());
        }
        Path file = writeJson("{'version':1,'partitions':[{'topic':'offsets','partition':0,'offset':60}]}");
        assertThat(runTool("DeleteRecordsCommand", "--offset-json-file " + file))
                .contains("offsets-0 low_watermark: 60");
        assertThat(clients.readValues(partition)).hasSize(40).startsWith("60");
    }

    @Test
    void showsSizeOfEachReplica() throws Exception {
        createTopicWithRecords(new NewTopic("sizes", 1, (short) 3));
        JsonNode report = new ObjectMapper()
                .readTree(runTool("LogDirsCommand", "--describe --topic-list sizes")
                        .lines()
                        .toList()
                        .getLast());
        assertThat(report.findValuesAsText("broker")).containsExactlyInAnyOrder("1", "2", "3");
        assertThat(report.findValuesAsText("partition")).containsExactly("sizes-0", "sizes-0", "sizes-0");
        assertThat(report.findValues("size")).hasSize(3).allMatch(size -> size.asLong() > 500);
    }

    @Test
    void reassignsPartitionAndElectsPreferredLeader() throws Exception {
        TopicPartition partition = createTopicWithRecords(new NewTopic("moved", Map.of(0, List.of(1, 2))));
        Path topicsFile = writeJson("{'version':1,'topics':[{'topic':'moved'}]}");
        assertThat(runTool(REASSIGN, "--generate --broker-list 2,3 --topics-to-move-json-file " + topicsFile))
                .containsPattern("(?s)Proposed.*\"replicas\":\\[(2,3|3,2)]");

        String plan = " --reassignment-json-file "
                + writeJson("{'version':1,'partitions':[{'topic':'moved','partition':0,'replicas':[3,1]}]}");
        assertRefused(REASSIGN, "--execute --throttle 1000000" + plan, "no dynamic settings");
        assertThat(runTool(REASSIGN, "--execute" + plan)).contains("Successfully started");
        Conditions.waitUntil(
                "the move is complete",
                () -> runTool(REASSIGN, "--verify" + plan).contains("moved-0 is completed"));
        assertThat(runTool(REASSIGN, "--list")).isEqualTo("No partition reassignments found.");
        assertThat(clients.describePartition(partition).replicas()).containsExactly(3, 1);

        CLUSTER.stopNodes(NodeName.nameBroker(3));
        CLUSTER.startNodes(NodeName.nameBroker(3));
        clients.waitForFullIsr("moved");
        // On a slow machine, the controller restores the preferred leader before the tool has started.
        assertThat(runTool("LeaderElectionCommand", "--election-type preferred --topic moved --partition 0"))
                .containsPattern("(Successfully completed leader election|Valid replica already elected).*moved-0");
        Conditions.waitUntil(
                "broker 3 leads", () -> clients.describePartition(partition).leaderId() == 3);
        assertThat(clients.readValues(partition)).hasSize(100);
    }

    @Test
    void runsBothPerformanceTests() throws Exception {
        clients.createTopic(new NewTopic("load", 1, (short) 3));
        assertThat(runTool("ProducerPerformance", "--topic load --num-records 20000 --record-size 100 --throughput -1"))
                .containsPattern("20000 records sent, .* 99.9th");
        assertThat(clients.getOffset(new TopicPartition("load", 0), OffsetSpec.latest()))
                .isEqualTo(20_000);
        String[] result = runTool("ConsumerPerformance", "--topic load --num-records 20000 --timeout 120000")
                .lines()
                .toList()
                .getLast()
                .split(", ");
        assertThat(result[4]).as("data.consumed.in.nMsg").isEqualTo("20000");
    }

    /** Writes the values 0 to 99, with timestamps one second apart. */
    private static TopicPartition createTopicWithRecords(NewTopic topic) throws Exception {
        clients.createTopic(topic);
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < 100; index++) {
                producer.send(new ProducerRecord<>(
                        topic.name(), 0, FIRST_TIMESTAMP + index * 1000L, null, Integer.toString(index)));
            }
        }
        return new TopicPartition(topic.name(), 0);
    }

    private Path writeJson(String singleQuotedJson) throws IOException {
        return Files.writeString(
                Files.createTempFile(directory, "input", ".json"), singleQuotedJson.replace('\'', '"'));
    }

    /** Returns the stdout of a successful run, with each sequence of spaces and tabs reduced to one space. */
    private static String runTool(String className, String arguments) throws Exception {
        CommandResult result = runToolWithInput(className, arguments, "").requireSuccess();
        // Several tools exit with 0 after a failure.
        assertThat(result.stderr()).doesNotContain("Exception", "ERROR");
        return result.stdout().replaceAll("[ \t]+", " ").strip();
    }

    private static void assertRefused(String className, String arguments, String expectedMessage) throws Exception {
        CommandResult result = runToolWithInput(className, arguments, "");
        assertThat(result.stdout() + result.stderr()).contains(expectedMessage);
    }

    private static CommandResult runToolWithInput(String className, String arguments, String stdin) throws Exception {
        ProcessBuilder builder = KafkaRelease.KAFKA_4.createJavaProcess("org.apache.kafka.tools." + className);
        builder.command().addAll(List.of("--bootstrap-server", CLUSTER.getBootstrapServers()));
        builder.command().addAll(List.of(arguments.split(" ")));
        return Programs.runProgram(builder, stdin);
    }
}
