package io.tierlog.benchmark.load;

import io.tierlog.benchmark.records.KeySpace;
import io.tierlog.benchmark.records.RecordFormat;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Stock Java producers, each with one sending thread and its own keys. */
final class StockProducers implements Producers {
    private static final long MAX_PARK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** The key, the record's framing and its share of a batch header. */
    private static final double RECORD_OVERHEAD_BYTES = 32;

    private final LoadContext context;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicInteger readyCount = new AtomicInteger();

    StockProducers(LoadContext context, int[] ownedKeys) {
        this.context = context;
        LoadConfig config = context.config;
        boolean largeBatches = config.getWorkload().producerType == Workload.ProducerType.BULK;
        for (int index = 0; index < config.getProducerCount(); index++) {
            int producerIndex = index;
            int[] keyIndexes = Arrays.stream(ownedKeys)
                    .filter(keyIndex -> getProducerIndex(keyIndex) == producerIndex)
                    .toArray();
            if (keyIndexes.length > 0) {
                KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(
                        config.getProducerProperties(largeBatches, index),
                        new ByteArraySerializer(),
                        new ByteArraySerializer());
                ArrivalSchedule schedule = context.createSchedule(keyIndexes);
                producers.add(producer);
                int recordBytes = config.getRecordSizes()
                        .get(index % config.getRecordSizes().size());
                threads.add(context.violations.startThread(
                        "load-producer-" + index, () -> sendRecords(producer, schedule, keyIndexes, recordBytes)));
            }
        }
    }

    private int getProducerIndex(int keyIndex) {
        return (context.config.doProducersOwnPartitions() ? context.keySpace.getPartition(keyIndex) : keyIndex)
                % context.config.getProducerCount();
    }

    private void sendRecords(
            KafkaProducer<byte[], byte[]> producer, ArrivalSchedule schedule, int[] keyIndexes, int recordBytes) {
        SplittableRandom random = new SplittableRandom();
        long[] nextSequences = new long[keyIndexes.length];
        try {
            producer.partitionsFor(context.config.getTopic());
            readyCount.incrementAndGet();
            while (!context.closed) {
                long nowNanos = context.timeline.getNanos();
                long scheduledNanos = schedule.peekArrival(nowNanos);
                if (scheduledNanos > nowNanos) {
                    LockSupport.parkNanos(Math.min(scheduledNanos - nowNanos, MAX_PARK_NANOS));
                    continue;
                }
                int index = schedule.takeArrival(nowNanos);
                if (context.phase.discardsBacklog()) {
                    context.recordUnsent(scheduledNanos, nowNanos - scheduledNanos);
                } else {
                    int keyIndex = keyIndexes[index];
                    sendRecord(
                            producer,
                            keyIndex,
                            context.recordFactory.createValue(
                                    random, recordBytes, keyIndex, nextSequences[index]++, scheduledNanos));
                }
            }
        } catch (KafkaException | IllegalStateException e) {
            if (!context.closed) {
                throw e;
            }
        }
    }

    private void sendRecord(KafkaProducer<byte[], byte[]> producer, int keyIndex, byte[] value) {
        int checksum = RecordFormat.getChecksum(ByteBuffer.wrap(value));
        long scheduledNanos = RecordFormat.getScheduledNanos(ByteBuffer.wrap(value));
        KeySpace keySpace = context.keySpace;
        producer.send(
                new ProducerRecord<>(
                        context.config.getTopic(), keySpace.getPartition(keyIndex), keySpace.getKey(keyIndex), value),
                (metadata, failure) -> {
                    if (failure == null) {
                        context.recordAcknowledgement(keyIndex, checksum, metadata.offset(), scheduledNanos);
                    } else if (!context.closed) {
                        context.recordFailure(keyIndex, failure.toString());
                    }
                });
    }

    @Override
    public boolean isReady() {
        return readyCount.get() == producers.size();
    }

    @Override
    public double getBatchSizeRatio() {
        double compressionRatio = context.config.getCodecs().equals(List.of("none"))
                ? 1
                : producers.stream()
                        .flatMap(producer -> producer.metrics().values().stream())
                        .filter(metric -> metric.metricName().name().equals("compression-rate-avg"))
                        .mapToDouble(metric -> (Double) metric.metricValue())
                        .filter(Double::isFinite)
                        .average()
                        .orElse(1);
        return compressionRatio * (1 + RECORD_OVERHEAD_BYTES / context.config.getRecordBytes());
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        threads.forEach(Thread::interrupt);
    }
}
