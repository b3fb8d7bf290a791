package io.tierlog.cli.demo;

import io.tierlog.cli.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads a topic from offset 0 with a stock consumer, on its own thread, and checks each record. */
final class EventReader implements AutoCloseable {
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

    private final EventIndex events = new EventIndex();
    private final List<Long> latenciesMs = new ArrayList<>();
    private final CompletableFuture<Void> completion;
    private volatile boolean stopRequested;

    EventReader(String bootstrapServers, String topic, int partitionCount) {
        completion = CompletableFuture.runAsync(
                () -> readEvents(bootstrapServers, topic, partitionCount),
                task -> Thread.ofPlatform().daemon().name("event-reader").start(task));
    }

    int getEventCount() {
        return events.getEventCount();
    }

    /** Returns the 99th percentile of the send-to-delivery times since the last call, if there was a delivery. */
    synchronized Optional<Long> takeLatencyP99Ms() {
        Optional<Long> percentile = latenciesMs.stream()
                .sorted()
                .skip(latenciesMs.size() * 99L / 100)
                .findFirst();
        latenciesMs.clear();
        return percentile;
    }

    /** Waits for as many events as {@code acknowledged} has, and fails unless they are the same. */
    void verifyEvents(EventIndex acknowledged) throws IOException, InterruptedException {
        Polling.waitUntil(READ_TIMEOUT, () -> completion.isDone() || getEventCount() >= acknowledged.getEventCount());
        close();
        events.verifyAgainst(acknowledged);
    }

    /** Stops reading, and throws the failure of a check if there was one. */
    @Override
    public void close() {
        stopRequested = true;
        completion.join();
    }

    private void readEvents(String bootstrapServers, String topic, int partitionCount) {
        Map<String, Object> properties = Map.of(
                ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
                bootstrapServers,
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                "none");
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, partitionCount)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList());
            consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
            while (!stopRequested) {
                var records = consumer.poll(Duration.ofMillis(100));
                long nowMs = System.currentTimeMillis();
                for (ConsumerRecord<String, String> record : records) {
                    events.addRecord(
                            new EventIndex.Position(record.partition(), record.offset()), record.key(), record.value());
                    recordLatency(nowMs - record.timestamp());
                }
            }
        }
    }

    private synchronized void recordLatency(long latencyMs) {
        latenciesMs.add(latencyMs);
    }
}
