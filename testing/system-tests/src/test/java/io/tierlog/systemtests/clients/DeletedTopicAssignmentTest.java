package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** confluent-kafka starts with an assignment of a live and a deleted topic, and with {@code auto.offset.reset=latest}. */
@Tag("external")
class DeletedTopicAssignmentTest {
    private static final TopicPartition LIVE = new TopicPartition("live", 0);
    private static final TopicPartition DELETED = new TopicPartition("deleted", 0);
    private static final TopicPartition ADDED = new TopicPartition("added", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private Path output;

    @BeforeEach
    void setOutputPath(@TempDir Path directory) {
        output = directory.resolve("records");
    }

    @Test
    void readsTheLiveTopicAtOnceAndTheBacklogOfTheOtherAfterItsUndelete() throws Exception {
        startClusterWithDeletedTopic();
        startConsumer(cluster.getBootstrapServers(), Map.of("topic", "live,deleted", "group", "billing"));

        waitForBacklog(LIVE);
        cluster.runCommand("topic", "undelete", "--topic", DELETED.topic()).requireSuccess();
        waitForBacklog(DELETED);
        assertThat(Files.readAllLines(output)).containsExactly("live 1 backlog", "deleted 1 backlog");
    }

    @Test
    void readsTheBacklogAfterAnUndeleteIfTheAssignmentHasChanged() throws Exception {
        startClusterWithDeletedTopic();
        startConsumer(
                cluster.getBootstrapServers(),
                Map.of("topic", "live,deleted", "group", "billing", "added_topic", ADDED.topic()));

        // The client requests the offset of ADDED only after it has stopped retrying the request for DELETED.
        waitForBacklog(ADDED);
        cluster.runCommand("topic", "undelete", "--topic", DELETED.topic()).requireSuccess();
        waitForBacklog(DELETED);
        assertThat(Files.readAllLines(output))
                .containsExactly("live 1 backlog", "added 1 backlog", "deleted 1 backlog");
    }

    @Test
    @ExpectedFailure(
            "On a reader, librdkafka waits for the offsets of all topics of an assignment with a deleted topic")
    void readsTheLiveTopicAtOnceFromAReader() throws Exception {
        cluster.setReaderCount(1);
        startClusterWithDeletedTopic();
        cluster.runCommand("flush").requireSuccess();
        String readerServers = cluster.getLayout().getReaderServers();
        // The control: without DELETED, the reader serves the group's offset and the record.
        startConsumer(readerServers, Map.of("topic", ADDED.topic(), "group", "billing"));
        waitForBacklog(ADDED);

        startConsumer(readerServers, Map.of("topic", "live,deleted", "group", "billing"));

        assertPromise(() -> Conditions.waitUntil(
                "the consumer has the backlog of " + LIVE, Duration.ofSeconds(10), () -> hasBacklog(LIVE)));
    }

    private void startClusterWithDeletedTopic() throws Exception {
        TestClients clients = cluster.start();
        for (TopicPartition partition : List.of(LIVE, DELETED, ADDED)) {
            clients.createTopic(new NewTopic(partition.topic(), 1, (short) 1));
            clients.produceValues(partition, List.of("consumed", "backlog"));
        }
        var offset = new OffsetAndMetadata(1);
        clients.getAdmin()
                .alterConsumerGroupOffsets("billing", Map.of(LIVE, offset, DELETED, offset, ADDED, offset))
                .all()
                .get();
        clients.getAdmin().deleteTopics(List.of(DELETED.topic())).all().get();
    }

    private void startConsumer(String bootstrapServers, Map<String, String> options) throws Exception {
        Process consumer = ClientProgram.CONFLUENT_KAFKA
                .createProcess("assign", Map.of("bootstrap.servers", bootstrapServers), options)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.<AutoCloseable>addResource(() -> consumer.destroyForcibly().waitFor());
    }

    private void waitForBacklog(TopicPartition partition) throws Exception {
        Conditions.waitUntil("the consumer has the backlog of " + partition, () -> hasBacklog(partition));
    }

    private boolean hasBacklog(TopicPartition partition) throws IOException {
        return Files.readString(output).contains(partition.topic() + " 1 backlog");
    }
}
