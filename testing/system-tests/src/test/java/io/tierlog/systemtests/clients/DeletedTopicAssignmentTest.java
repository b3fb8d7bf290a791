package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** confluent-kafka starts with an assignment of a live and a deleted topic, and with {@code auto.offset.reset=latest}. */
@Tag("external")
class DeletedTopicAssignmentTest {
    private static final TopicPartition LIVE = new TopicPartition("live", 0);
    private static final TopicPartition DELETED = new TopicPartition("deleted", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    void readsTheLiveTopicAtOnceAndTheBacklogOfTheOtherAfterItsUndelete(@TempDir Path directory) throws Exception {
        TestClients clients = cluster.start();
        for (TopicPartition partition : List.of(LIVE, DELETED)) {
            clients.createTopic(new NewTopic(partition.topic(), 1, (short) 1));
            clients.produceValues(partition, List.of("consumed", "backlog"));
        }
        clients.getAdmin()
                .alterConsumerGroupOffsets(
                        "billing", Map.of(LIVE, new OffsetAndMetadata(1), DELETED, new OffsetAndMetadata(1)))
                .all()
                .get();
        clients.getAdmin().deleteTopics(List.of(DELETED.topic())).all().get();
        Path output = directory.resolve("records");

        Process consumer = ClientProgram.CONFLUENT_KAFKA
                .createProcess(
                        "assign",
                        Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                        Map.of("topic", LIVE.topic() + "," + DELETED.topic(), "group", "billing"))
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.<AutoCloseable>addResource(() -> consumer.destroyForcibly().waitFor());

        Conditions.waitUntil(
                "the consumer has a record", () -> Files.readString(output).contains("backlog"));
        cluster.runCommand("topic", "undelete", "--topic", DELETED.topic()).requireSuccess();
        Conditions.waitUntil(
                "the consumer has the backlog of the undeleted topic",
                () -> Files.readString(output).contains("deleted 1 backlog"));
        assertThat(Files.readAllLines(output)).containsExactly("live 1 backlog", "deleted 1 backlog");
    }
}
