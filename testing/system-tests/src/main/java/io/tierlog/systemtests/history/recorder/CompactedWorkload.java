package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Updates and deletes keys in a compacted partition, and reads it from the start repeatedly. Each call occupies its thread. */
final class CompactedWorkload {
    private final RecorderContext context;
    private final TopicPartition partition;

    CompactedWorkload(RecorderContext context, String namePrefix) {
        this.context = context;
        this.partition = new TopicPartition(describeTopic(namePrefix).name(), 0);
    }

    static NewTopic describeTopic(String namePrefix) {
        return new NewTopic(namePrefix + "-compacted", 1, (short) 3)
                .configs(Map.of(
                        "cleanup.policy", "compact",
                        "segment.ms", "500",
                        "min.cleanable.dirty.ratio", "0.1",
                        "delete.retention.ms", Long.toString(Event.KeyEvent.DELETE_RETENTION_MS)));
    }

    TopicPartition getPartition() {
        return partition;
    }

    void writeKeys() throws InterruptedException {
        String client = "key-writer";
        RandomGenerator random = context.createRandom(client);
        Map<String, Object> properties = context.createClientProperties(client);
        properties.putAll(Map.of("delivery.timeout.ms", 600_000, "max.block.ms", 600_000));
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            for (int sequence = 0; context.isLoadRunning(); sequence++) {
                // The first key is one that is updated often.
                String key = "key-" + (sequence == 0 ? 0 : random.nextInt(random.nextBoolean() ? 10 : 2000));
                var write = new Event.KeyWrite(
                        sequence, key, random.nextInt(5) == 0 ? null : Long.toString(random.nextLong()));
                context.writeEvent(write);
                long startNanos = context.getTimeNanos();
                producer.send(
                        new ProducerRecord<>(partition.topic(), 0, (long) sequence, key, write.value()),
                        (metadata, error) -> context.writeEvent(new Event.KeySend(
                                write.sequence(),
                                startNanos,
                                context.getTimeNanos(),
                                error == null ? metadata.offset() : Event.NONE,
                                RecorderContext.describeOutcome(error))));
                Thread.sleep(5);
            }
        }
    }

    void repeatScans(String client, Map<String, ?> overrides) throws InterruptedException {
        while (context.isLoadRunning()) {
            scanPartition(client, overrides, () -> !context.isLoadRunning());
            Thread.sleep(1000);
        }
    }

    /** Repeats the final scan until compaction has removed the first record. */
    void scanUntilCompacted() throws InterruptedException {
        BooleanSupplier hasTimedOut = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
        while (scanPartition("keys-leader", Map.of(), hasTimedOut) <= 0 && !hasTimedOut.getAsBoolean()) {
            Thread.sleep(1000);
        }
    }

    /** Returns the first offset that was read, or {@link Event#NONE} if the scan is incomplete or empty. */
    private long scanPartition(String client, Map<String, ?> overrides, BooleanSupplier isCancelled) {
        Map<String, Object> properties = context.createClientProperties(client);
        properties.putAll(Map.of("fetch.max.wait.ms", 50, "auto.offset.reset", "none"));
        properties.putAll(overrides);
        long startNanos = context.getTimeNanos();
        LongStream.Builder offsets = LongStream.builder();
        IntStream.Builder sequences = IntStream.builder();
        long checksum = 0;
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            long endOffset = consumer.endOffsets(List.of(partition), RecorderContext.CALL_TIMEOUT)
                    .getOrDefault(partition, 0L);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            while (consumer.position(partition) < endOffset) {
                if (isCancelled.getAsBoolean()) {
                    return Event.NONE;
                }
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    offsets.add(record.offset());
                    sequences.add((int) record.timestamp());
                    checksum = Checksums.appendKeyChecksum(checksum, record.key(), record.value());
                }
            }
            var scan = new Event.KeyScan(
                    client,
                    overrides.containsKey("bootstrap.servers"),
                    startNanos,
                    context.getTimeNanos(),
                    endOffset,
                    offsets.build().toArray(),
                    sequences.build().toArray(),
                    checksum);
            context.writeEvent(scan);
            return scan.getFirstOffset();
        } catch (KafkaException failure) {
            context.writeFailedPoll(client, startNanos, failure);
            return Event.NONE;
        }
    }
}
