package io.tierlog.benchmark.transaction;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.TopicAdmin;
import io.tierlog.benchmark.load.Workload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Runs stock Java producers in a closed loop, each transaction with 10 records of 200 bytes for 2 of 48 partitions. A
 * {@code read_committed} consumer then checks that every transaction is whole.
 */
public final class TransactionBenchmark {
    private static final int PARTITION_COUNT = 48;
    private static final int RECORDS_PER_TRANSACTION = 10;
    private static final int RECORD_BYTES = 200;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** A commit is timed from the acknowledgement of the records; a transaction from its beginning. */
    public record Result(
            double transactionsPerSecond, double commitP50Ms, double commitP99Ms, double transactionP99Ms) {}

    private final String bootstrapServers;
    private final String topic = "benchmark-transactions-" + UUID.randomUUID();
    private final Histogram commitMicros = new ConcurrentHistogram(2);
    private final Histogram transactionMicros = new ConcurrentHistogram(2);

    public TransactionBenchmark(String bootstrapServers) {
        this.bootstrapServers = bootstrapServers;
    }

    /** Measures for {@code duration} after an equal warm-up. All producers together begin at most {@code maxRate} transactions per second. */
    public Result measureTransactions(int producerCount, double maxRate, Duration duration)
            throws InterruptedException, ExecutionException {
        List<TopicPartition> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        try (TopicAdmin admin = new TopicAdmin(new LoadConfig(bootstrapServers, Workload.GATEWAY))) {
            admin.createTopic(topic, PARTITION_COUNT, 3, Map.of("min.insync.replicas", "2"));
            admin.waitForOffsets(partitions, OffsetSpec.latest(), TIMEOUT);
        }
        long startNanos = System.nanoTime() + duration.toNanos();
        long intervalNanos = (long) (1e9 * producerCount / maxRate);
        List<int[]> recordCounts = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(producerCount)) {
            for (Future<Integer> transactionCount : executor.invokeAll(IntStream.range(0, producerCount)
                    .<Callable<Integer>>mapToObj(index ->
                            () -> runProducer(index, intervalNanos, startNanos, startNanos + duration.toNanos()))
                    .toList())) {
                recordCounts.add(new int[transactionCount.get()]);
            }
        }
        verifyRecords(partitions, recordCounts);
        return new Result(
                commitMicros.getTotalCount() * 1e9 / duration.toNanos(),
                commitMicros.getValueAtPercentile(50) / 1e3,
                commitMicros.getValueAtPercentile(99) / 1e3,
                transactionMicros.getValueAtPercentile(99) / 1e3);
    }

    /** Returns the number of committed transactions, and records those that end in {@code [startNanos, endNanos)}. */
    private int runProducer(int producerIndex, long intervalNanos, long startNanos, long endNanos) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", bootstrapServers, "transactional.id", topic + "-" + producerIndex);
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            int number = 0;
            for (long beginNanos = System.nanoTime(); beginNanos - endNanos < 0; beginNanos = System.nanoTime()) {
                producer.beginTransaction();
                byte[] value = ByteBuffer.allocate(RECORD_BYTES)
                        .putInt(producerIndex)
                        .putInt(number++)
                        .array();
                int firstPartition = ThreadLocalRandom.current().nextInt(PARTITION_COUNT);
                for (int index = 0; index < RECORDS_PER_TRANSACTION; index++) {
                    producer.send(
                            new ProducerRecord<>(topic, (firstPartition + index % 2) % PARTITION_COUNT, null, value));
                }
                producer.flush();
                long flushedNanos = System.nanoTime();
                producer.commitTransaction();
                long nowNanos = System.nanoTime();
                if (nowNanos - startNanos >= 0 && nowNanos - endNanos < 0) {
                    commitMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nowNanos - flushedNanos));
                    transactionMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nowNanos - beginNanos));
                }
                // Random intervals with the mean intervalNanos keep the producers from beginning at the same time.
                LockSupport.parkNanos(
                        beginNanos + ThreadLocalRandom.current().nextLong(2 * intervalNanos + 1) - nowNanos);
            }
            return number;
        }
    }

    /** {@code recordCounts} has a zero for each transaction of each producer. */
    private void verifyRecords(List<TopicPartition> partitions, List<int[]> recordCounts) {
        long missingCount = RECORDS_PER_TRANSACTION
                * recordCounts.stream().mapToLong(counts -> counts.length).sum();
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "max.poll.records",
                100_000);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            while (missingCount > 0) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException(
                            "topic=%s lacks %d committed records".formatted(topic, missingCount));
                }
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    ByteBuffer value = ByteBuffer.wrap(record.value());
                    if (++recordCounts.get(value.getInt())[value.getInt()] > RECORDS_PER_TRANSACTION) {
                        throw new IllegalStateException("partition=%d has a duplicate at offset=%d"
                                .formatted(record.partition(), record.offset()));
                    }
                    missingCount--;
                }
            }
        }
    }
}
