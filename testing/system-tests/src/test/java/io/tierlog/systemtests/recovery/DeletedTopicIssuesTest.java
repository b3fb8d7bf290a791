package io.tierlog.systemtests.recovery;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;

import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug of consumers that are assigned a deleted topic. */
class DeletedTopicIssuesTest {
    private static final TopicPartition LIVE = new TopicPartition("live", 0);
    private static final TopicPartition RETIRED = new TopicPartition("retired", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    @ExpectedFailure("A consumer that is assigned a deleted topic waits for the offsets of its other topics too")
    void deliversTheRecordsOfAnotherAssignedTopic() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(LIVE.topic(), 1, (short) 1));
        clients.createTopic(new NewTopic(RETIRED.topic(), 1, (short) 1));
        clients.produceValues(LIVE, List.of("first"));
        clients.getAdmin()
                .alterConsumerGroupOffsets(
                        "billing", Map.of(LIVE, new OffsetAndMetadata(0), RETIRED, new OffsetAndMetadata(0)))
                .all()
                .get();
        clients.getAdmin().deleteTopics(List.of(RETIRED.topic())).all().get();

        try (var consumer = clients.createConsumer(
                Map.of("group.id", "billing", "enable.auto.commit", false, "allow.auto.create.topics", false))) {
            consumer.assign(List.of(LIVE, RETIRED));

            assertPromise(() -> Conditions.waitUntil(
                    "the record arrives",
                    Duration.ofSeconds(8),
                    () -> !consumer.poll(Duration.ofMillis(200)).isEmpty()));
        }
    }
}
