package io.tierlog.cli.demo;

import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes events at a fixed rate with an idempotent stock producer, on its own thread. */
final class EventWriter implements AutoCloseable {
    private final KafkaProducer<String, String> producer;
    private final EventIndex acknowledged = new EventIndex();
    private final AtomicReference<Exception> firstFailure = new AtomicReference<>();
    private final Thread thread;
    private volatile boolean stopRequested;

    EventWriter(String bootstrapServers, String topic, int eventsPerSecond) {
        producer = new KafkaProducer<>(
                Map.of(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers, ProducerConfig.ACKS_CONFIG, "all"),
                new StringSerializer(),
                new StringSerializer());
        thread = Thread.ofPlatform().daemon().name("event-writer").start(() -> writeEvents(topic, eventsPerSecond));
    }

    EventIndex getAcknowledged() {
        return acknowledged;
    }

    /** Stops writing, and fails unless every event is acknowledged. */
    void finishWriting() throws InterruptedException {
        stopRequested = true;
        thread.join();
        producer.flush();
        Exception failure = firstFailure.get();
        if (failure != null) {
            throw new CommandException("An event was not acknowledged: " + FailureMessages.describeFailure(failure));
        }
    }

    @Override
    public void close() {
        stopRequested = true;
        producer.close(Duration.ZERO);
    }

    private void writeEvents(String topic, int eventsPerSecond) {
        long startNanos = System.nanoTime();
        try {
            for (int nextSequence = 0; !stopRequested; nextSequence++) {
                int sequence = nextSequence;
                TimeUnit.NANOSECONDS.sleep(
                        startNanos + TimeUnit.SECONDS.toNanos(sequence) / eventsPerSecond - System.nanoTime());
                var record = new ProducerRecord<>(
                        topic, FreightEvents.createKey(sequence), FreightEvents.createValue(sequence));
                producer.send(record, (metadata, failure) -> {
                    if (failure == null) {
                        acknowledged.addAcknowledgement(
                                sequence, new EventIndex.Position(metadata.partition(), metadata.offset()));
                    } else {
                        firstFailure.compareAndSet(null, failure);
                    }
                });
            }
        } catch (InterruptedException | RuntimeException failure) {
            firstFailure.compareAndSet(null, failure);
        }
    }
}
