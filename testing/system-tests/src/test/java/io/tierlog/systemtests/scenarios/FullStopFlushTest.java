package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.support.ClusterFlusher;
import io.tierlog.cli.support.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.junit.jupiter.api.Test;

class FullStopFlushTest extends ScenarioFixture {
    FullStopFlushTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void refusesWritesToAFlushedPartitionWhileTheFlushOfAnotherOneContinues() throws Exception {
        List<TopicPartition> partitions = startWithTopic(3, Map.of());
        clients.produceValues(partitions.getFirst(), List.of("pending"));
        bucket.blockUploads();

        // Longer than the refusal that one request causes.
        assertThatThrownBy(() -> new ClusterFlusher(clients.getOperatorClient(), TOPIC, true)
                        .flushPartitions(Duration.ofSeconds(16)))
                .isInstanceOf(CommandException.class);

        try (var producer = clients.createProducer(Map.of("enable.idempotence", false, "retries", 0))) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>(TOPIC, 1, null, "late"))
                            .get())
                    .hasCauseInstanceOf(KafkaStorageException.class);
        }
    }
}
