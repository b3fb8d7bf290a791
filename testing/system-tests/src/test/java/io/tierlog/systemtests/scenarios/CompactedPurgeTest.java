package io.tierlog.systemtests.scenarios;

import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A purge of deleted records while compaction passes follow each other within the deletion delay of their sources. */
class CompactedPurgeTest extends ScenarioFixture {
    @Test
    void purgeReturnsWhileTheTopicIsWritten() throws Exception {
        startWithTopic(1, Map.of("cleanup.policy", "compact", "segment.ms", "2000", "min.cleanable.dirty.ratio", "0"));
        var producer = traffic.createProducer(Map.of());
        for (int index = 0; index < 10; index++) {
            producer.send(new ProducerRecord<>(TOPIC, "key-" + index, "value")).get();
        }
        traffic.startTask(() ->
                producer.send(new ProducerRecord<>(TOPIC, "live", "value")).get());
        Conditions.waitUntil(
                "the bucket has a compacted object",
                () -> bucket.listKeys(TOPIC).stream().anyMatch(key -> key.contains(".compacted")));
        deleteRecords(PARTITION, 5);

        CommandResult purge = cluster.runCommand("topic", "purge", "--topic=" + TOPIC, "--timeout-seconds=45");

        purge.requireSuccess();
    }
}
