package io.tierlog.systemtests.scenarios;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;

import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug through which the replicas can evict the last copies of a missing object. */
class ReaderDamageIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().setControllerCount(1).setBrokerCount(1).setReaderCount(1);

    @Test
    @ExpectedFailure(
            value = "A missing object that only a reader has found is neither recorded nor repaired",
            timingDependent = true)
    void recordsOrRepairsAnObjectThatAReaderFindsMissing() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, List.of("first"));
        clients.flushTopic(PARTITION.topic());
        String key = cluster.listObjects("data/").getFirst().key();
        Path file = cluster.getObjectFile(key);
        Files.delete(file);
        try (var consumer = cluster.createReaderClients().createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            Conditions.waitUntil("status names key=" + key, () -> {
                consumer.poll(Duration.ofMillis(200));
                return Files.exists(file)
                        || clients.fetchStatus().problems().stream()
                                .anyMatch(problem -> problem.description().contains(key));
            });

            assertPromise(() -> Conditions.waitUntil(
                    "the damage is recorded or repaired",
                    Duration.ofSeconds(5),
                    () -> Files.exists(file)
                            || !clients.describePartition(PARTITION)
                                    .damagedRanges()
                                    .isEmpty()));
        }
    }
}
