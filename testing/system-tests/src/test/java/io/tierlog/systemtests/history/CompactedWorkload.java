package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Updates and deletes keys in a compacted topic, and reads it from the start again and again, into a {@link KeyHistory}. */
final class CompactedWorkload implements AutoCloseable {
    private static final long DELETE_RETENTION_MS = 10_000;

    private final TestClients clients;
    private final TopicPartition partition;
    private final KeyHistory history = new KeyHistory();
    private final ExecutorService executor = Executors.newFixedThreadPool(2);
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile boolean running = true;

    CompactedWorkload(TestClients clients, String topic, long seed) throws Exception {
        this.clients = clients;
        this.partition = new TopicPartition(topic, 0);
        clients.createTopic(new NewTopic(topic, 1, (short) 3)
                .configs(Map.of(
                        "cleanup.policy",
                        "compact",
                        "segment.ms",
                        "500",
                        "min.cleanable.dirty.ratio",
                        "0.1",
                        "delete.retention.ms",
                        Long.toString(DELETE_RETENTION_MS))));
        tasks.add(executor.submit(() -> writeKeys(new Random(seed))));
        tasks.add(executor.submit(this::repeatScans));
    }

    /** Ends the workload on the recovered cluster, and checks its history. */
    void checkHistory() throws Exception {
        running = false;
        for (Future<?> task : tasks) {
            task.get();
        }
        clients.flushTopic(partition.topic());
        Conditions.waitUntil(
                "compaction has removed the first record", () -> scanPartition().firstKey() > 0);
        List<OffsetRange> gaps = clients.describePartition(partition).gaps();
        assertThat(history.findViolations(
                        DELETE_RETENTION_MS, offset -> gaps.stream().anyMatch(gap -> gap.containsOffset(offset))))
                .isEmpty();
    }

    @Override
    public void close() {
        running = false;
        executor.shutdownNow();
    }

    private void writeKeys(Random random) {
        try (var producer = clients.createProducer(
                Map.of("delivery.timeout.ms", 600_000, "max.block.ms", 600_000, "request.timeout.ms", 5_000))) {
            // The first key is one that is updated often.
            for (int key = 0; running; key = random.nextInt(random.nextBoolean() ? 10 : 2000)) {
                KeyHistory.Write write = history.addWrite(
                        "key-" + key, random.nextInt(5) == 0 ? null : Long.toString(random.nextLong()));
                producer.send(
                        new ProducerRecord<>(partition.topic(), 0, (long) write.sequence(), write.key(), write.value()),
                        (metadata, error) -> {
                            if (error == null && metadata.hasOffset()) {
                                history.acknowledgeWrite(write, metadata.offset());
                            }
                        });
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            }
        }
    }

    private boolean repeatScans() throws InterruptedException {
        while (running) {
            try {
                scanPartition();
            } catch (TimeoutException _) {
                // The partition is unavailable, which the other workloads' progress check judges.
            }
            Thread.sleep(1000);
        }
        return true;
    }

    private NavigableMap<Long, KeyHistory.Write> scanPartition() {
        long startNanos = System.nanoTime();
        long endOffset = history.getAcknowledgedEndOffset();
        NavigableMap<Long, KeyHistory.Write> records = new TreeMap<>();
        try (var consumer = clients.createConsumer(Map.of("fetch.max.wait.ms", 50, "request.timeout.ms", 5_000))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(200))
                        .forEach(record -> records.put(
                                record.offset(),
                                new KeyHistory.Write((int) record.timestamp(), record.key(), record.value())));
            }
        }
        history.addScan(new KeyHistory.Scan(
                endOffset, Duration.ofNanos(System.nanoTime() - startNanos).toMillis(), records));
        return records;
    }
}
