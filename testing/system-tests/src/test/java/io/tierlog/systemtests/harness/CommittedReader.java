package io.tierlog.systemtests.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Collects the values of one topic from its start, with {@code isolation.level=read_committed}. */
public final class CommittedReader implements AutoCloseable {
    private final KafkaConsumer<String, String> consumer;
    private final List<String> values = new ArrayList<>();

    public CommittedReader(TestClients clients, String topic) {
        consumer = clients.createConsumer(Map.of("isolation.level", "read_committed", "max.poll.records", 100_000));
        consumer.assign(consumer.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList());
        consumer.seekToBeginning(consumer.assignment());
    }

    /** Reads up to the last stable offsets, and returns every value read so far. */
    public List<String> readToEnd() throws Exception {
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
        Conditions.waitUntil("the reader has reached " + endOffsets, () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return endOffsets.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
        });
        return List.copyOf(values);
    }

    @Override
    public void close() {
        consumer.close();
    }
}
