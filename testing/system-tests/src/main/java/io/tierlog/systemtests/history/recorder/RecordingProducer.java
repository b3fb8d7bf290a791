package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Role;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends records with a unique key to random partitions at a fixed rate. Runs on one thread. */
final class RecordingProducer {
    private static final int LARGE_VALUE_BYTES = 150_000;

    private final RecorderContext context;
    private final String client;
    private final Role role;
    private final String codec;
    private final RandomGenerator random;

    RecordingProducer(RecorderContext context, String client, Role role, String codec) {
        this.context = context;
        this.client = client;
        this.role = role;
        this.codec = codec;
        random = context.createRandom(client);
        context.writeEvent(new Event.ClientStart(client, role));
    }

    /** Sends until the load ends. After each {@code instanceLifetime}, it continues under a new producer id. */
    void sendRecords(double recordsPerSecond, Duration instanceLifetime) throws InterruptedException {
        while (context.isLoadRunning()) {
            var producer =
                    new KafkaProducer<>(createProperties(), new ByteArraySerializer(), new ByteArraySerializer());
            try {
                long nextSendNanos = context.getTimeNanos();
                long endNanos = nextSendNanos + instanceLifetime.toNanos();
                while (context.isLoadRunning() && nextSendNanos < endNanos) {
                    if (nextSendNanos > context.getTimeNanos()) {
                        Thread.sleep(1);
                        continue;
                    }
                    sendRecord(producer);
                    nextSendNanos += (long) (1e9 / recordsPerSecond);
                }
            } finally {
                producer.close(RecorderContext.COMPLETION_TIMEOUT);
            }
        }
    }

    private Map<String, Object> createProperties() {
        Map<String, Object> properties = context.createClientProperties(client);
        boolean idempotent = role == Role.IDEMPOTENT_PRODUCER;
        properties.put("acks", role == Role.LEADER_ACKNOWLEDGED_PRODUCER ? "1" : "all");
        properties.put("enable.idempotence", idempotent);
        properties.put("retries", idempotent ? Integer.MAX_VALUE : 0);
        // An expired batch would end the client's own guarantee against duplicates.
        properties.put("delivery.timeout.ms", idempotent ? Integer.MAX_VALUE : 15_000);
        properties.put("max.block.ms", 2000);
        properties.put("compression.type", codec);
        properties.put("linger.ms", random.nextInt(3) * 10);
        return properties;
    }

    private void sendRecord(KafkaProducer<byte[], byte[]> producer) {
        // One partition gets a fifth of the load on top of its share.
        int partitionIndex = random.nextInt(5) == 0
                ? 0
                : random.nextInt(context.getPartitions().size());
        TopicPartition partition = context.getPartitions().get(partitionIndex);
        int recordId = context.allocateRecordId();
        long timestamp = createTimestamp();
        byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(recordId).array();
        var record = new ProducerRecord<>(partition.topic(), partition.partition(), timestamp, key, createValue());
        if (random.nextInt(4) == 0) {
            record.headers().add("source", client.getBytes(StandardCharsets.UTF_8));
        }
        int checksum = Checksums.computeRecordChecksum(timestamp, key, record.value(), record.headers());
        long startNanos = context.getTimeNanos();
        BiConsumer<Long, @Nullable Exception> recordOutcome = (offset, exception) -> context.writeEvent(new Event.Send(
                client,
                partitionIndex,
                startNanos,
                context.getTimeNanos(),
                recordId,
                checksum,
                timestamp,
                offset,
                RecorderContext.describeOutcome(exception)));
        try {
            producer.send(record, (metadata, exception) -> {
                recordOutcome.accept(exception == null ? metadata.offset() : Event.NONE, exception);
                if (exception == null && role != Role.LEADER_ACKNOWLEDGED_PRODUCER) {
                    context.advanceAcknowledgedEndOffset(partitionIndex, metadata.offset() + 1);
                }
            });
        } catch (RuntimeException exception) {
            recordOutcome.accept((long) Event.NONE, exception);
        }
    }

    /** Timestamps are out of order, and some are a year old, which must not cause their deletion. */
    private long createTimestamp() {
        long ageMs = random.nextInt(100) == 0 ? Duration.ofDays(365).toMillis() : random.nextLong(3000);
        return System.currentTimeMillis() - ageMs;
    }

    private byte @Nullable [] createValue() {
        if (random.nextInt(200) == 0) {
            return null;
        }
        byte[] value = new byte[random.nextInt(random.nextInt(5000) == 0 ? LARGE_VALUE_BYTES : 500)];
        random.nextBytes(value);
        Arrays.fill(value, value.length / 2, value.length, (byte) 'x');
        return value;
    }
}
