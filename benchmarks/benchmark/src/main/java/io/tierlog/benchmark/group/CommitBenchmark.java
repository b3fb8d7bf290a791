package io.tierlog.benchmark.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Measures synchronous offset commits in a closed loop, and checks that each client's last one is stored. */
public final class CommitBenchmark {
    private static final int SIGNIFICANT_DIGITS = 2;

    public record Result(double commitsPerSecond, double p50Ms, double p99Ms) {}

    private final String bootstrapServers;
    private final String topic;
    private final String groupId;
    private final Histogram latencyMicros = new ConcurrentHistogram(SIGNIFICANT_DIGITS);

    public CommitBenchmark(String bootstrapServers, String topic) {
        this.bootstrapServers = bootstrapServers;
        this.topic = topic;
        this.groupId = topic + "-" + UUID.randomUUID();
    }

    /** Runs {@code clientCount} clients of one group, each with its own partitions, for {@code duration} after an equal warm-up. */
    public Result measureCommits(int clientCount, int partitionsPerClient, Duration duration)
            throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime() + duration.toNanos();
        try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
            List<Callable<Long>> clients = IntStream.range(0, clientCount)
                    .mapToObj(
                            client -> IntStream.range(client * partitionsPerClient, (client + 1) * partitionsPerClient)
                                    .mapToObj(index -> new TopicPartition(topic, index))
                                    .toList())
                    .<Callable<Long>>map(
                            partitions -> () -> runClient(partitions, startNanos, startNanos + duration.toNanos()))
                    .toList();
            long commitCount = 0;
            for (Future<Long> result : executor.invokeAll(clients)) {
                commitCount += result.get();
            }
            return new Result(
                    commitCount * 1e9 / duration.toNanos(),
                    latencyMicros.getValueAtPercentile(50) / 1e3,
                    latencyMicros.getValueAtPercentile(99) / 1e3);
        }
    }

    /** Returns the number of commits that were acknowledged in {@code [startNanos, endNanos)}. */
    private long runClient(List<TopicPartition> partitions, long startNanos, long endNanos) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", bootstrapServers, "group.id", groupId, "enable.auto.commit", false);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions);
            Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
            long commitCount = 0;
            long nowNanos = System.nanoTime();
            for (long offset = 0; offset == 0 || nowNanos - endNanos < 0; offset++) {
                OffsetAndMetadata position = new OffsetAndMetadata(offset);
                partitions.forEach(partition -> offsets.put(partition, position));
                long sendNanos = nowNanos;
                consumer.commitSync(offsets);
                nowNanos = System.nanoTime();
                if (nowNanos - startNanos >= 0 && nowNanos - endNanos < 0) {
                    commitCount++;
                    latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nowNanos - sendNanos));
                }
            }
            Map<TopicPartition, OffsetAndMetadata> storedOffsets = consumer.committed(offsets.keySet());
            if (!storedOffsets.equals(offsets)) {
                throw new IllegalStateException(
                        "groupId=%s has offsets=%s, expected %s".formatted(groupId, storedOffsets, offsets));
            }
            return commitCount;
        }
    }
}
