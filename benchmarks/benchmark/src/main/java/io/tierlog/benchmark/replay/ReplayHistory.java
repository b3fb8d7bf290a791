package io.tierlog.benchmark.replay;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.TopicAdmin;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.benchmark.records.RecordFactory;
import io.tierlog.benchmark.records.RecordFormat;
import io.tierlog.benchmark.verify.Violations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * The topic that replay jobs read. The key index of each record is its partition, and its sequence number is its offset,
 * so a reader verifies it without any state from the writer.
 */
final class ReplayHistory {
    private static final int MAX_WRITER_COUNT = 4;
    private static final Duration EVICTION_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration EVICTION_POLL_INTERVAL = Duration.ofMillis(500);

    private ReplayHistory() {}

    /** Fills the empty partitions of this generator, waits until they are remote-only and returns their end offsets. */
    static Map<TopicPartition, Long> prepareHistory(LoadConfig live, ReplayConfig config) throws InterruptedException {
        int partitionCount = config.getPartitionCount(live);
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .filter(partition -> live.ownsIndex(partition, partitionCount))
                .mapToObj(partition -> new TopicPartition(config.getTopic(live), partition))
                .toList();
        Map<String, String> settings = live.getTopicConfig();
        settings.putAll(Map.of(
                "segment.ms",
                "15000",
                "segment.jitter.ms",
                "0",
                "local.retention.ms",
                "1000",
                "retention.ms",
                "-1",
                "retention.bytes",
                "-1"));
        if (live.getWorkload() == Workload.MANY_CLIENTS) {
            settings.put("segment.bytes", String.valueOf(4 << 20));
        }
        try (TopicAdmin admin = new TopicAdmin(live)) {
            admin.createTopic(config.getTopic(live), partitionCount, live.getReplicationFactor(), settings);
            Map<TopicPartition, Long> initialOffsets =
                    admin.waitForOffsets(partitions, OffsetSpec.latest(), live.getDrainTimeout());
            writeRecords(
                    live,
                    config,
                    partitions.stream()
                            .filter(partition -> initialOffsets.getOrDefault(partition, 0L) == 0)
                            .toList());
            Map<TopicPartition, Long> endOffsets =
                    admin.waitForOffsets(partitions, OffsetSpec.latest(), live.getDrainTimeout());
            long startNanos = System.nanoTime();
            while (!admin.waitForOffsets(partitions, OffsetSpec.earliestLocal(), live.getDrainTimeout())
                    .equals(endOffsets)) {
                if (System.nanoTime() - startNanos > EVICTION_TIMEOUT.toNanos()) {
                    throw new IllegalStateException("topic=%s still has local records after %s"
                            .formatted(config.getTopic(live), EVICTION_TIMEOUT));
                }
                Thread.sleep(EVICTION_POLL_INTERVAL);
            }
            return endOffsets;
        }
    }

    /** Returns whether {@code value} is the record that belongs at {@code offset} of {@code partition}. */
    static boolean isExpectedValue(int partition, long offset, @Nullable ByteBuffer value) {
        return value != null
                && RecordFormat.isIntact(value)
                && RecordFormat.getKeyIndex(value) == partition
                && RecordFormat.getSequence(value) == offset;
    }

    private static void writeRecords(LoadConfig live, ReplayConfig config, List<TopicPartition> partitions)
            throws InterruptedException {
        long recordCount = config.getRecordsPerPartition(live);
        RecordFactory factory = new RecordFactory(
                new SplittableRandom().nextLong(),
                live.getRecordBytes(),
                config.isIncompressible(live),
                (double) recordCount * partitions.size() * live.getRecordBytes());
        Violations violations = new Violations();
        List<Thread> writers = partitions.stream()
                .collect(Collectors.groupingBy(partition -> partition.partition() % MAX_WRITER_COUNT))
                .values()
                .stream()
                .map(group -> violations.startThread(
                        "replay-writer", () -> writePartitions(live, factory, group, recordCount, violations)))
                .toList();
        for (Thread writer : writers) {
            writer.join();
        }
        if (!violations.getMessages().isEmpty()) {
            throw new IllegalStateException("Cannot write the replay history: " + violations.getMessages());
        }
    }

    private static void writePartitions(
            LoadConfig live,
            RecordFactory factory,
            List<TopicPartition> partitions,
            long recordCount,
            Violations violations) {
        Map<String, Object> properties = live.getProducerProperties(true);
        properties.put(
                "delivery.timeout.ms",
                Math.toIntExact(live.getDrainTimeout().plusMinutes(1).toMillis()));
        SplittableRandom random = new SplittableRandom();
        try (KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (TopicPartition partition : partitions) {
                for (long offset = 0;
                        offset < recordCount && violations.getMessages().isEmpty();
                        offset++) {
                    long expectedOffset = offset;
                    byte[] value = factory.createValue(random, partition.partition(), offset, 0);
                    producer.send(
                            new ProducerRecord<>(partition.topic(), partition.partition(), null, value),
                            (metadata, failure) -> {
                                if (failure != null || metadata.offset() != expectedOffset) {
                                    violations.add("partition=%s, expectedOffset=%d, offset=%d, failure=%s"
                                            .formatted(partition, expectedOffset, metadata.offset(), failure));
                                }
                            });
                }
            }
        }
    }
}
