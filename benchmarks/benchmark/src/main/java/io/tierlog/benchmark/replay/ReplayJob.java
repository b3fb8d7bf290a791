package io.tierlog.benchmark.replay;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.verify.Violations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A stock Java consumer that loops over one partition of the history and verifies each record, on its own thread. */
final class ReplayJob implements Runnable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    /** A throttled job that was delayed may recover this much of its schedule. */
    private static final long MAX_CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LoadConfig live;
    private final TopicPartition partition;
    private final long endOffset;
    private final double bytesPerSecond;
    private final boolean lookups;
    private final Map<String, String> consumerProperties;
    private final Violations violations;
    private final AtomicLong lookupCount = new AtomicLong();
    private final AtomicLong byteCount = new AtomicLong();
    private long nextOffset;
    /** No record has a higher timestamp. */
    private long maxTimestamp = System.currentTimeMillis();

    private volatile boolean stopped;

    ReplayJob(
            LoadConfig live,
            TopicPartition partition,
            long firstOffset,
            long endOffset,
            ReplayConfig config,
            Violations violations) {
        this.live = live;
        this.partition = partition;
        this.nextOffset = firstOffset;
        this.endOffset = endOffset;
        this.bytesPerSecond = config.getJobBytesPerSecond(live);
        this.lookups = config.lookups;
        this.consumerProperties = config.getJobProperties();
        this.violations = violations;
    }

    long getByteCount() {
        return byteCount.get();
    }

    long getLookupCount() {
        return lookupCount.get();
    }

    void requestStop() {
        stopped = true;
    }

    @Override
    public void run() {
        try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer = live.createConsumer(consumerProperties)) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, nextOffset);
            long minTimestamp =
                    lookups ? Objects.requireNonNull(findOffset(consumer, 0)).timestamp() : 0;
            long dueNanos = System.nanoTime();
            while (!stopped) {
                long polledBytes = verifyRecords(consumer.poll(POLL_TIMEOUT));
                byteCount.addAndGet(polledBytes);
                if (lookups && polledBytes > 0) {
                    seekToRandomTime(consumer, minTimestamp);
                } else if (nextOffset >= endOffset) {
                    nextOffset = 0;
                    consumer.seek(partition, 0);
                }
                long nowNanos = System.nanoTime();
                dueNanos =
                        Math.max(dueNanos, nowNanos - MAX_CATCH_UP_NANOS) + (long) (polledBytes * 1e9 / bytesPerSecond);
                LockSupport.parkNanos(dueNanos - nowNanos);
            }
        }
    }

    private void seekToRandomTime(KafkaConsumer<?, ?> consumer, long minTimestamp) {
        while (!stopped) {
            long timestamp = ThreadLocalRandom.current().nextLong(minTimestamp, maxTimestamp + 1);
            OffsetAndTimestamp match = findOffset(consumer, timestamp);
            if (match == null) {
                maxTimestamp = timestamp - 1;
                continue;
            }
            if (match.timestamp() < timestamp) {
                violations.add("The look-up of timestamp=%d in partition=%s returned %s"
                        .formatted(timestamp, partition, match));
            }
            lookupCount.incrementAndGet();
            nextOffset = match.offset();
            consumer.seek(partition, nextOffset);
            return;
        }
    }

    private @Nullable OffsetAndTimestamp findOffset(KafkaConsumer<?, ?> consumer, long timestamp) {
        return consumer.offsetsForTimes(Map.of(partition, timestamp)).get(partition);
    }

    private long verifyRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
        long polledBytes = 0;
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            if (record.offset() != nextOffset
                    || !ReplayHistory.isExpectedValue(partition.partition(), nextOffset, record.value())) {
                violations.add("Replay read a wrong record: partition=%s, offset=%d, expectedOffset=%d"
                        .formatted(partition, record.offset(), nextOffset));
            }
            nextOffset = record.offset() + 1;
            polledBytes += record.serializedValueSize();
        }
        return polledBytes;
    }
}
