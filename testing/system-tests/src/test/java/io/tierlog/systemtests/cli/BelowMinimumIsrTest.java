package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads from a partition whose two followers are down. */
class BelowMinimumIsrTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final NodeName LEADER = NodeName.nameBroker(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void servesTheCommittedRecordsWhetherOrNotTheLatestOffsetIsProvable() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2, 3))));
        clients.produceValues(PARTITION, List.of("first", "second"));
        cluster.killNodes(NodeName.nameBroker(2), NodeName.nameBroker(3));
        Conditions.waitUntil(
                "the leader is alone",
                () -> clients.describePartition(PARTITION).isr().size() == 1);
        try (var producer = clients.createProducer(Map.of("acks", "1"))) {
            producer.send(new ProducerRecord<>(PARTITION.topic(), "uncommitted"))
                    .get();
        }

        // The leader has committed its epoch.
        assertThat(clients.getOffset(PARTITION, OffsetSpec.latest())).isEqualTo(2);
        assertThat(clients.readValues(PARTITION)).containsExactly("first", "second");
        CommandResult proven = consumeFrom("earliest").requireSuccess();
        assertThat(proven.stdout()).isEqualTo("first\nsecond\n");
        assertThat(proven.stderr()).doesNotContain("Warning");

        // In a new epoch, nothing proves that the last record is uncommitted.
        int leaderEpoch = clients.describePartition(PARTITION).leaderEpoch();
        cluster.pauseNodes(LEADER);
        Path controllerLog =
                cluster.getDirectory().getNode(NodeName.nameController(1)).getLogFile();
        Conditions.waitUntil(
                "the leader is fenced",
                () -> Files.readAllLines(controllerLog).stream()
                        .anyMatch(line -> line.contains("Broker 1 ") && line.contains("FENCED")));
        cluster.resumeNodes(LEADER);
        Conditions.waitUntil("it leads again", () -> {
            var partition = clients.describePartition(PARTITION);
            return partition.leaderId() == 1 && partition.leaderEpoch() > leaderEpoch;
        });

        CommandResult unproven = consumeFrom("earliest");
        assertThat(unproven.exitCode()).isOne();
        assertThat(unproven.stdout()).isEqualTo("first\nsecond\n");
        assertThat(unproven.stderr()).contains("events-0 is below min.insync.replicas and readable up to offset 2");
        assertThat(consumeFrom("1").stdout()).isEqualTo("second\n");
        assertThat(consumeFrom("2020-01-01T00:00:00Z").stdout()).isEqualTo("first\nsecond\n");
        CommandResult unmatched = consumeFrom("2200-01-01T00:00:00Z");
        assertThat(unmatched.stdout()).isEmpty();
        assertThat(unmatched.stderr()).contains("may lack the latest committed records of [events-0]");
        JsonNode description = cluster.runCommand("topic", "describe", "--topic", PARTITION.topic(), "--json")
                .requireSuccess()
                .parseJson()
                .at("/partitions/0");
        assertThat(description.get("leaderId").asInt()).isEqualTo(1);
        assertThat(description.hasNonNull("endOffset")).isFalse();
    }

    private CommandResult consumeFrom(String position) throws Exception {
        return cluster.runCommand("consume", "--topic", PARTITION.topic(), "--from", position);
    }
}
