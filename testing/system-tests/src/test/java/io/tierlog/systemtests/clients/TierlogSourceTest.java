package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.Topic;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A link whose source is another Tierlog cluster. */
class TierlogSourceTest {
    private static final TopicPartition EVENTS = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster sourceCluster = new TestCluster().setBrokerCount(1).setControllerCount(1);

    @RegisterExtension
    final TestCluster targetCluster = new TestCluster().setBrokerCount(1).setControllerCount(1);

    @Test
    void expiresByTimestampsAndReturnsRecordsAndGroupOffsets() throws Exception {
        TestClients source = sourceCluster.start();
        TestClients target = targetCluster.start();
        source.createTopic(new NewTopic(EVENTS.topic(), 1, (short) 1).configs(Map.of("retention.ms", "86400000")));
        try (var producer = source.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(EVENTS.topic(), 0, 1_000L, null, "old"))
                    .get();
        }
        targetCluster
                .runCommand(
                        "link",
                        "create",
                        "--name=move",
                        "--topics=events",
                        "--age-from-timestamps",
                        "--source-bootstrap-server=" + sourceCluster.getBootstrapServers())
                .requireSuccess();
        Conditions.waitUntil("the old record has expired", () -> {
            target.flushTopic(EVENTS.topic());
            return target.getOffset(EVENTS, OffsetSpec.earliest()) == 1;
        });
        // Without a group in the source, nothing else creates the coordinators, which abort imported transactions after
        // 'link delete'.
        Conditions.waitUntil(
                "the offsets topic exists",
                () -> target.fetchStatus()
                                .listPartitions(Topic.OFFSETS_TOPIC_NAME)
                                .size()
                        > 0);
        source.produceValues(EVENTS, List.of("imported"));
        runCutover("promote");
        target.produceValues(EVENTS, List.of("first", "second"));
        target.getAdmin()
                .alterConsumerGroupOffsets("billing", Map.of(EVENTS, new OffsetAndMetadata(3)))
                .all()
                .get();

        runCutover("reverse");

        assertThat(source.readValues(EVENTS)).containsExactly("old", "imported", "first", "second");
        assertThat(source.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(EVENTS)
                        .offset())
                .isEqualTo(3);
    }

    /** On a slow machine, the command can give up before a coordinator has loaded. */
    private void runCutover(String subcommand) throws Exception {
        Conditions.waitUntil(
                "link " + subcommand + " succeeds",
                () -> targetCluster
                                .runCommand("link", subcommand, "--name=move")
                                .exitCode()
                        == 0);
    }
}
