package io.tierlog.systemtests.scenarios;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The brokers learn of the damage that a reader finds, and so do not evict the last copies. */
class ReaderDamageTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().setControllerCount(1).setBrokerCount(1).setReaderCount(1);

    @Test
    void repairsAnObjectThatAReaderFindsMissing() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, List.of("first"));
        clients.flushTopic(PARTITION.topic());
        String key = cluster.listObjects("data/").getFirst().key();
        Files.delete(cluster.getObjectFile(key));
        try (var consumer = cluster.createReaderClients().createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);

            Conditions.waitUntil(
                    "the leader has rewritten key=" + key,
                    () -> !consumer.poll(Duration.ofMillis(200)).isEmpty());
        }
        Conditions.waitUntil(
                "the damage is withdrawn",
                () -> clients.describePartition(PARTITION).damagedRanges().isEmpty());
    }
}
