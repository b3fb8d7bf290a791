package io.tierlog.benchmark.load;

import io.tierlog.benchmark.measure.GapTracker;
import io.tierlog.benchmark.records.RecordFormat;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** A stock Java consumer that verifies and times the records of some partitions, on its own thread. */
final class LiveConsumer implements Runnable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    private final LoadContext context;
    private final int setIndex;
    private final Map<TopicPartition, Long> startOffsets;
    private final Map<TopicPartition, GapTracker> gapTrackers = new HashMap<>();
    private final LongArrayList scheduledTimes = new LongArrayList();
    private volatile boolean ready;

    LiveConsumer(LoadContext context, int setIndex, Map<TopicPartition, Long> startOffsets) {
        this.context = context;
        this.setIndex = setIndex;
        this.startOffsets = startOffsets;
    }

    boolean isReady() {
        return ready;
    }

    @Override
    public void run() {
        try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer = context.config.createConsumer()) {
            consumer.assign(startOffsets.keySet());
            startOffsets.forEach(consumer::seek);
            while (!context.closed) {
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
                if (!records.isEmpty()) {
                    processRecords(records, context.timeline.getNanos());
                }
                ready = true;
            }
        }
    }

    private void processRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records, long deliveryNanos) {
        scheduledTimes.clear();
        long byteCount = 0;
        long gapNanos = 0;
        for (TopicPartition partition : records.partitions()) {
            GapTracker gapTracker = gapTrackers.computeIfAbsent(partition, _ -> new GapTracker());
            for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(partition)) {
                if (context.verifier.checkDelivery(
                        setIndex, record.partition(), record.offset(), record.key(), record.value())) {
                    long scheduledNanos = RecordFormat.getScheduledNanos(record.value());
                    scheduledTimes.add(scheduledNanos);
                    byteCount += record.serializedValueSize();
                    gapNanos = Math.max(gapNanos, gapTracker.recordDelivery(scheduledNanos, deliveryNanos));
                }
            }
        }
        context.timeline.recordDeliveries(deliveryNanos, scheduledTimes, byteCount, gapNanos);
        context.deliveredCount.add(records.count());
    }
}
