package io.tierlog.benchmark.load;

import io.tierlog.benchmark.records.RecordFormat;
import io.tierlog.benchmark.verify.Violations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One stock consumer of all live partitions that starts behind, on its own thread. It is timed until it has passed the
 * end offsets that the partitions had at its start.
 */
public final class LaggingConsumer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    private final LoadConfig config;
    private final Violations violations = new Violations();
    private final Map<String, Double> metrics = new TreeMap<>();
    private final Thread thread;

    private LaggingConsumer(LoadConfig config) {
        this.config = config;
        thread = violations.startThread("load-lagging-consumer", this::readBacklog);
    }

    /** Takes the current end offsets, and reads from there after the configured lag. Returns null if that is 0. */
    public static @Nullable LaggingConsumer start(LoadConfig config) {
        return config.getLagSeconds() == 0 ? null : new LaggingConsumer(config);
    }

    /** Waits until the consumer has read its backlog, or has exceeded the drain timeout. */
    public Map<String, Double> waitForMetrics() throws InterruptedException {
        thread.join();
        return metrics;
    }

    public List<String> getViolations() {
        return violations.getMessages();
    }

    private void readBacklog() {
        List<TopicPartition> partitions = IntStream.range(0, config.getPartitionCount())
                .mapToObj(index -> new TopicPartition(config.getTopic(), index))
                .toList();
        try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer = config.createConsumer()) {
            Map<TopicPartition, Long> nextOffsets = new HashMap<>(consumer.endOffsets(partitions));
            Utils.sleep(config.getLagSeconds() * 1000L);
            Map<TopicPartition, Long> unreachedOffsets = new HashMap<>(consumer.endOffsets(partitions));
            unreachedOffsets.entrySet().removeAll(nextOffsets.entrySet());
            consumer.assign(partitions);
            nextOffsets.forEach(consumer::seek);
            long startNanos = System.nanoTime();
            long byteCount = 0;
            while (!unreachedOffsets.isEmpty()) {
                if (System.nanoTime() - startNanos > config.getDrainTimeout().toNanos()) {
                    violations.add("The lagging consumer is behind in partitionCount=%d after drainTimeout=%s"
                            .formatted(unreachedOffsets.size(), config.getDrainTimeout()));
                    break;
                }
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
                for (TopicPartition partition : records.partitions()) {
                    List<ConsumerRecord<ByteBuffer, ByteBuffer>> partitionRecords = records.records(partition);
                    long nextOffset = nextOffsets.merge(partition, (long) partitionRecords.size(), Long::sum);
                    byteCount += verifyRecords(partitionRecords, nextOffset - partitionRecords.size());
                    unreachedOffsets.computeIfPresent(partition, (_, offset) -> offset > nextOffset ? offset : null);
                }
            }
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            metrics.put("catch-up seconds", elapsedSeconds);
            metrics.put("catch-up MB/s", byteCount / 1e6 / elapsedSeconds);
        }
    }

    /** Returns the bytes of the values. */
    private long verifyRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, long firstOffset) {
        long byteCount = 0;
        long expectedOffset = firstOffset;
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            if (record.offset() != expectedOffset || !RecordFormat.isIntact(record.value())) {
                violations.add("The lagging consumer read a wrong record: partition=%d, offset=%d, expectedOffset=%d"
                        .formatted(record.partition(), record.offset(), expectedOffset));
            }
            expectedOffset++;
            byteCount += record.serializedValueSize();
        }
        return byteCount;
    }
}
