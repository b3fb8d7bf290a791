package io.tierlog.systemtests.durability;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The Java client limits its batches in flight per connection, so a retry can be older than any number of batches. */
class LateRetryTest {
    private static final String OTHER_TOPIC = "other";
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final int LATER_BATCH_COUNT = 40;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void completesBatchThatIsRetriedAfterManyLaterOnes() throws Exception {
        TestClients clients = cluster.setControllerCount(1).start();
        clients.createTopic(new NewTopic(OTHER_TOPIC, Map.of(0, List.of(1), 1, List.of(2), 2, List.of(3))));
        boolean wasRetriedLate = false;
        // On a slow machine the first batch may miss the followers. Its retry is then an ordinary one.
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !wasRetriedLate; attempt++) {
            TopicPartition partition = new TopicPartition("events-" + attempt, 0);
            clients.createTopic(new NewTopic(partition.topic(), 1, (short) 3));
            try (var producer =
                    clients.createProducer(Map.of("metadata.max.age.ms", 200, "linger.ms", 0, "batch.size", 0))) {
                wasRetriedLate = !overtakeBatch(clients, producer, partition).hasOffset();
            }
            assertThat(clients.readValues(partition))
                    .isEqualTo(IntStream.range(0, LATER_BATCH_COUNT + 2)
                            .mapToObj(Integer::toString)
                            .toList());
        }
        assertThat(wasRetriedLate).isTrue();
    }

    /** Leaves a replicated batch unanswered on the old leader's connection while later ones go to the new leader. */
    private RecordMetadata overtakeBatch(
            TestClients clients, KafkaProducer<String, String> producer, TopicPartition partition) throws Exception {
        // The client asks for metadata on a connection that it already has, so it needs one to every broker.
        for (int index = 0; index < 3; index++) {
            producer.send(new ProducerRecord<>(OTHER_TOPIC, index, null, "")).get();
        }
        String topic = partition.topic();
        producer.send(new ProducerRecord<>(topic, "0")).get();
        NodeName leader = clients.findLeader(partition);
        NodeName[] followers = Stream.of(cluster.listNodes(NodeName.Kind.BROKER))
                .filter(broker -> !broker.equals(leader))
                .toArray(NodeName[]::new);
        cluster.pauseNodes(followers);
        Future<RecordMetadata> overtakenSend = producer.send(new ProducerRecord<>(topic, "1"));
        Thread.sleep(150);
        cluster.pauseNodes(leader);
        cluster.resumeNodes(followers);
        Conditions.waitUntil(
                "the producer knows the new leader",
                () -> producer.partitionsFor(topic).getFirst().leader().id() != leader.id());
        for (int index = 0; index < LATER_BATCH_COUNT; index++) {
            producer.send(new ProducerRecord<>(topic, Integer.toString(index + 2)))
                    .get();
        }
        cluster.killNodes(leader);
        cluster.startNodes(leader);
        return overtakenSend.get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
}
