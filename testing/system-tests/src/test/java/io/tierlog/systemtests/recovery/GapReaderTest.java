package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads a partition that ends in a gap, because nothing was written after its recovery. */
class GapReaderTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final List<String> VALUES = List.of("first", "second");

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster().useLocalAcknowledgements().setControllerCount(1);

    private static TestClients clients;

    @BeforeAll
    static void recoverLostTail() throws Exception {
        clients = CLUSTER.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        clients.produceValues(PARTITION, VALUES);
        clients.flushTopic(PARTITION.topic());
        CLUSTER.refuseTailObjects();
        clients.produceValues(PARTITION, List.of("lost"));
        CLUSTER.eraseNodes(CLUSTER.listNodes(NodeName.Kind.BROKER));
        CLUSTER.getStoreFaults().setRules();
        CLUSTER.startNodes();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());
        CLUSTER.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();
    }

    @Test
    void skipsOnlyTheReservedOffsets() throws Exception {
        assertThat(clients.getOffset(PARTITION, OffsetSpec.latest())).isEqualTo(VALUES.size() + (1L << 24));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 0", "100000, 0"})
    void groupDescribeOmitsTheGapFromTheLag(long committedOffset, long expectedLag) throws Exception {
        String group = "group-" + committedOffset;
        clients.getAdmin()
                .alterConsumerGroupOffsets(group, Map.of(PARTITION, new OffsetAndMetadata(committedOffset)))
                .all()
                .get();
        assertThat(CLUSTER.runCommand("group", "describe", "--group", group, "--json")
                        .requireSuccess()
                        .parseJson()
                        .at("/partitions/0/lag")
                        .asLong(-1))
                .isEqualTo(expectedLag);
    }

    @Test
    void javaConsumersReachTheEndOffset() throws Exception {
        assertThat(CLUSTER.runCommand("consume", "--topic", PARTITION.topic(), "--timeout-seconds=30")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .isEqualTo(VALUES);

        long endOffset = clients.getOffset(PARTITION, OffsetSpec.latest());
        try (var consumer = clients.createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 100_000);
            Conditions.waitUntil("a position inside the gap reaches the end offset", () -> {
                assertThat(consumer.poll(Duration.ofMillis(200))).isEmpty();
                return consumer.position(PARTITION) == endOffset;
            });
        }
    }

    @Test
    @Tag("external")
    void librdkafkaReachesTheEndOffset() throws Exception {
        CommandResult result = Programs.runProgram(
                "",
                "timeout",
                "60",
                Programs.findProgram("kcat"),
                "-C",
                "-e",
                "-b",
                CLUSTER.getBootstrapServers(),
                "-t",
                PARTITION.topic());
        assertThat(result.requireSuccess().stdout().lines()).isEqualTo(VALUES);
    }
}
