package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands that connect to a running cluster. */
class ClientCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @Test
    void createsAltersDescribesAndDeletesTopic() throws Exception {
        assertThat(runForJson("topic create --topic scans --partitions 2 --config retention.ms=86400000")
                        .get("replicationFactor")
                        .asInt())
                .isEqualTo(3);
        assertThat(runCommand("topic create --topic scans").requireExitCode(1).stderr())
                .contains("scans", "exists");
        assertThat(runCommand("topic alter --topic scans --config no.such.setting=1")
                        .requireExitCode(1)
                        .stderr())
                .contains("no.such.setting");
        runCommand("topic alter --topic scans --partitions 3 --config segment.ms=60000 --delete-config retention.ms")
                .requireSuccess();

        JsonNode description = runForJson("topic describe --topic scans");
        assertThat(description.get("settings")).hasToString("{\"segment.ms\":\"60000\"}");
        assertThat(description.get("partitions")).hasSize(3);
        assertThat(runCommand("topic list").requireSuccess().stdout().lines()).contains("scans");

        runCommand("topic delete --topic scans").requireSuccess();
        assertThat(runCommand("topic describe --topic scans --json")
                        .requireExitCode(1)
                        .parseJson()
                        .get("error")
                        .asText())
                .contains("does not exist");
    }

    @Test
    void describesThePartitionsInWhichAGroupHasNoOffset() throws Exception {
        clients.createTieredTopic("moved", 2);
        clients.getAdmin()
                .alterConsumerGroupOffsets("partial", Map.of(new TopicPartition("moved", 0), new OffsetAndMetadata(0)))
                .all()
                .get();

        assertThat(runForJson("group describe --group partial").get("partitions"))
                .hasSize(2);
    }

    @Test
    void describesProducersWithoutAnOpenTransaction() throws Exception {
        TopicPartition partition = new TopicPartition("written", 0);
        clients.createTieredTopic(partition.topic(), 1);
        clients.produceValues(partition, List.of("value"));

        var producers = clients.getAdmin()
                .describeProducers(List.of(partition))
                .partitionResult(partition)
                .get()
                .activeProducers();

        assertThat(producers)
                .hasSize(1)
                .allMatch(producer -> producer.currentTransactionStartOffset().isEmpty());
    }

    @Test
    void producesFlushesAndConsumesFromStore() throws Exception {
        clients.createTieredTopic("lines", 1);
        String lines = "truck-1=Gdańsk\ntruck-2=\n=a=b\n";
        CLUSTER.runCommandWithInput(lines, "produce", "--topic=lines", "--key-separator==")
                .requireSuccess();
        assertThat(runForJson("flush --topic lines")
                        .get("flushedPartitionCount")
                        .asInt())
                .isEqualTo(1);
        assertThat(runForJson("topic describe --topic lines")
                        .at("/partitions/0/remoteEndOffset")
                        .asLong())
                .isEqualTo(3);
        clients.flushAndEvict("lines");

        assertThat(runCommand("consume --topic lines --key-separator==")
                        .requireSuccess()
                        .stdout())
                .isEqualTo(lines);
        assertThat(runForJson("consume --topic lines --from 1").findValuesAsText("key"))
                .containsExactly("truck-2", "");
        assertThat(runCommand("consume --topic lines --follow --max-records 1")
                        .requireSuccess()
                        .stdout())
                .isEqualTo("Gdańsk\n");
        assertThat(runCommand("consume --topic lines --from 4")
                        .requireExitCode(1)
                        .stderr())
                .contains("ends at 3");
        assertThat(runCommand("status --topic lines").requireSuccess().stdout()).contains("[0, 3)");
    }

    @Test
    void consumesFromTime() throws Exception {
        clients.createTieredTopic("times", 1);
        Instant firstTime = Instant.parse("2026-05-01T08:00:00Z");
        try (var producer = clients.createProducer(Map.of())) {
            for (int minute = 0; minute < 3; minute++) {
                producer.send(new ProducerRecord<>(
                                "times",
                                0,
                                firstTime.plusSeconds(60L * minute).toEpochMilli(),
                                "key",
                                "minute " + minute))
                        .get();
            }
        }
        assertThat(runCommand("consume --topic times --from 2026-05-01T10:00:30+02:00")
                        .requireSuccess()
                        .stdout())
                .isEqualTo("minute 1\nminute 2\n");
        assertThat(runCommand("consume --topic times --from 2026-05-02T00:00:00Z")
                        .requireSuccess()
                        .stdout())
                .isEmpty();
    }

    @Test
    void reportsLineThatCannotBeProduced() throws Exception {
        clients.createTieredTopic("partial", 1);
        assertThat(CLUSTER.runCommandWithInput("a:1\nb\nc:3\n", "produce", "--topic=partial", "--key-separator=:")
                        .requireExitCode(1)
                        .stderr())
                .contains("Line 2", "1 records were acknowledged");
        assertThat(clients.readValues(new TopicPartition("partial", 0))).containsExactly("1");
        assertThat(runCommand("produce --topic missing").requireExitCode(1).stderr())
                .contains("missing does not exist");
        assertThat(runCommand("flush --topic missing").requireExitCode(1).stderr())
                .contains("missing does not exist");
    }

    @Test
    void reportsStoppedBrokerAndFailingStoreUntilTheyRecover() throws Exception {
        clients.createTieredTopic("health", 1);
        // The record must be acknowledged while the store fails.
        runCommand("topic alter --topic health --config remote.ack.enable=false")
                .requireSuccess();
        TopicPartition partition = new TopicPartition("health", 0);
        Conditions.waitUntil(
                "status is healthy", () -> runForJson("status").get("healthy").asBoolean());
        CLUSTER.killNodes(NodeName.nameBroker(1));
        CLUSTER.getStoreFaults().setRules(FaultRule.injectFault(Fault.ACCESS_DENIED));
        try {
            clients.produceValues(partition, List.of("value"));
            assertThat(runCommand("flush --topic health --timeout-seconds 2")
                            .requireExitCode(1)
                            .stderr())
                    .contains("health-0");
            Conditions.waitUntil("status reports every problem", () -> {
                String text = runCommand("status").requireSuccess().stdout();
                return Stream.of("Broker 1 is down", "under-replicated", "AccessDenied")
                        .allMatch(text::contains);
            });
        } finally {
            CLUSTER.getStoreFaults().setRules();
            CLUSTER.startNodes();
        }
        runCommand("flush").requireSuccess();
        assertThat(clients.describePartition(partition).remoteEndOffset()).isEqualTo(1);
        Conditions.waitUntil(
                "status is healthy again",
                () -> runForJson("status").get("healthy").asBoolean());
    }

    @Test
    void skipsFrozenBootstrapBroker() throws Exception {
        CLUSTER.pauseNodes(NodeName.nameBroker(1));
        try {
            assertThat(runCommand("status").requireSuccess().stdout())
                    .containsPattern("Broker 1 (is down|does not answer)");
        } finally {
            CLUSTER.resumeNodes(NodeName.nameBroker(1));
            CLUSTER.startNodes();
        }
    }

    @Test
    void listsDescribesAndResetsGroup() throws Exception {
        clients.createTieredTopic("invoices", 1);
        clients.produceValues(new TopicPartition("invoices", 0), List.of("a", "b", "c"));
        assertThat(runCommand("consume --topic invoices --group billing --max-records 2")
                        .requireSuccess()
                        .stdout())
                .isEqualTo("a\nb\n");
        assertThat(runForJson("group list").findValuesAsText("group")).contains("billing");

        runCommand("group reset-offsets --group billing --topic invoices --to earliest --dry-run")
                .requireSuccess();
        assertThat(runForJson("group describe --group billing")
                        .at("/partitions/0/lag")
                        .asLong())
                .isEqualTo(1);
        runCommand("group reset-offsets --group billing --topic invoices --to 1")
                .requireSuccess();
        assertThat(runCommand("consume --topic invoices --group billing")
                        .requireSuccess()
                        .stdout())
                .isEqualTo("b\nc\n");
        assertThat(runCommand("group describe --group missing")
                        .requireExitCode(1)
                        .stderr())
                .contains("missing");
    }

    private static CommandResult runCommand(String commandLine) throws Exception {
        return CLUSTER.runCommand(commandLine.split(" "));
    }

    private static JsonNode runForJson(String commandLine) throws Exception {
        return runCommand(commandLine + " --json").requireSuccess().parseJson();
    }
}
