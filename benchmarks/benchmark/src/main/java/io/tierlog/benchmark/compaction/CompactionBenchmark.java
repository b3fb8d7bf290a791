package io.tierlog.benchmark.compaction;

import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** Fills one partition, turns compaction on, measures the latency of another topic meanwhile, and checks every survivor. */
public final class CompactionBenchmark {
    private static final TopicPartition STATE = new TopicPartition("compaction-state", 0);
    private static final String LIVE_TOPIC = "compaction-live";
    private static final int LIVE_PARTITION_COUNT = 12;
    private static final int UPDATE_STRIDE = 4;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final Map<String, Object> connection;
    private final int keyCount;
    private final int liveRate;
    private final PrintStream output;
    private final Recorder latencyMicros = new Recorder(3);
    private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    private volatile boolean live = true;

    public CompactionBenchmark(String bootstrapServers, int keyCount, int liveRate, PrintStream output) {
        this.connection = Map.of("bootstrap.servers", bootstrapServers);
        this.keyCount = keyCount;
        this.liveRate = liveRate;
        this.output = output;
    }

    public void runBenchmark() throws Exception {
        try (Admin admin = Admin.create(connection);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            admin.createTopics(List.of(
                            new NewTopic(STATE.topic(), 1, (short) 3)
                                    .configs(Map.of("segment.ms", "30000", "local.retention.ms", "1")),
                            new NewTopic(LIVE_TOPIC, LIVE_PARTITION_COUNT, (short) 3)))
                    .all()
                    .get();
            long lastOffset = writeKeys();
            List<Future<?>> clients =
                    List.of(executor.submit(this::produceLiveRecords), executor.submit(this::consumeLiveRecords));
            try {
                while (admin.listOffsets(Map.of(STATE, OffsetSpec.latestTiered()))
                                .partitionResult(STATE)
                                .get()
                                .offset()
                        < lastOffset) {
                    pauseUntilNextPoll();
                }
                printLatency("warm-up");
                Thread.sleep(Duration.ofSeconds(30));
                printLatency("before the compaction");
                long startNanos = System.nanoTime();
                admin.incrementalAlterConfigs(Map.of(
                                new ConfigResource(ConfigResource.Type.TOPIC, STATE.topic()),
                                List.of(new AlterConfigOp(
                                        new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET))))
                        .all()
                        .get();
                waitUntilRemoved(lastOffset - 1);
                printLatency("during the compaction of %d s"
                        .formatted(
                                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()));
            } finally {
                live = false;
            }
            for (Future<?> client : clients) {
                client.get();
            }
            checkSurvivors(lastOffset);
        }
    }

    /** Returns the last offset. The last record supersedes its predecessor, whose removal therefore ends the compaction. */
    private long writeKeys() throws Exception {
        try (var producer = createProducer(512 << 10)) {
            for (long key = 0; key < keyCount; key++) {
                producer.send(createRecord(key, 0));
            }
            for (long key = UPDATE_STRIDE; key < keyCount; key += UPDATE_STRIDE) {
                producer.send(createRecord(key, 1));
            }
            producer.send(createRecord(0, 0));
            return producer.send(createRecord(0, 1)).get().offset();
        }
    }

    private static ProducerRecord<Long, byte[]> createRecord(long key, long version) {
        byte[] value = ByteBuffer.allocate(24)
                .putLong(version)
                .putLong(key)
                .putLong(new SplittableRandom(key).nextLong())
                .array();
        return new ProducerRecord<>(STATE.topic(), 0, key, value);
    }

    private void waitUntilRemoved(long offset) throws InterruptedException {
        try (var consumer = createConsumer(List.of(STATE))) {
            List<ConsumerRecord<Long, byte[]>> records;
            do {
                pauseUntilNextPoll();
                consumer.seek(STATE, offset);
                records = consumer.poll(POLL_TIMEOUT).records(STATE);
            } while (records.isEmpty() || records.getFirst().offset() == offset);
        }
    }

    private void checkSurvivors(long lastOffset) {
        BitSet seenKeys = new BitSet(keyCount);
        try (var consumer = createConsumer(List.of(STATE))) {
            while (consumer.position(STATE) <= lastOffset) {
                checkDeadline();
                for (ConsumerRecord<Long, byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                    int key = Math.toIntExact(record.key());
                    if (seenKeys.get(key)
                            || !Arrays.equals(
                                    record.value(),
                                    createRecord(key, key % UPDATE_STRIDE == 0 ? 1 : 0)
                                            .value())) {
                        throw new IllegalStateException("offset=%d is not the only and latest record of key=%d"
                                .formatted(record.offset(), key));
                    }
                    seenKeys.set(key);
                }
            }
        }
        if (seenKeys.cardinality() != keyCount) {
            throw new IllegalStateException("key=%d is lost".formatted(seenKeys.nextClearBit(0)));
        }
        output.printf("%d of %d records remain: the latest of each key%n", keyCount, lastOffset + 1);
    }

    /** A record's key is the time at which it was due, so a stalled producer adds to the latency. */
    private void produceLiveRecords() {
        try (var producer = createProducer(16 << 10)) {
            byte[] value = new byte[100];
            long dueNanos = System.nanoTime();
            for (int partition = 0; live; partition = (partition + 1) % LIVE_PARTITION_COUNT) {
                dueNanos += 1_000_000_000L / liveRate;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                producer.send(new ProducerRecord<>(LIVE_TOPIC, partition, dueNanos, value));
            }
        }
    }

    private void consumeLiveRecords() {
        try (var consumer = createConsumer(IntStream.range(0, LIVE_PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(LIVE_TOPIC, index))
                .toList())) {
            while (live) {
                consumer.poll(POLL_TIMEOUT)
                        .forEach(record ->
                                latencyMicros.recordValue(Math.max(0, System.nanoTime() - record.key()) / 1000));
            }
        }
    }

    private void printLatency(String phase) {
        Histogram histogram = latencyMicros.getIntervalHistogram();
        output.printf(
                Locale.ROOT,
                "%s: %d live records, p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                phase,
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getMaxValue() / 1e3);
    }

    private void pauseUntilNextPoll() throws InterruptedException {
        checkDeadline();
        Thread.sleep(POLL_TIMEOUT);
    }

    private void checkDeadline() {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new IllegalStateException("The benchmark did not finish within " + TIMEOUT);
        }
    }

    private KafkaProducer<Long, byte[]> createProducer(int batchBytes) {
        Map<String, Object> properties = new HashMap<>(connection);
        properties.put("batch.size", batchBytes);
        return new KafkaProducer<>(properties, new LongSerializer(), new ByteArraySerializer());
    }

    private KafkaConsumer<Long, byte[]> createConsumer(List<TopicPartition> partitions) {
        var consumer = new KafkaConsumer<>(connection, new LongDeserializer(), new ByteArrayDeserializer());
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        return consumer;
    }
}
