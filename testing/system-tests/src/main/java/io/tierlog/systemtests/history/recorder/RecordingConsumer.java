package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A stock consumer whose polls are recorded. It tracks its positions itself, so that a skip shows. One thread. */
final class RecordingConsumer implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final RecorderContext context;
    private final String client;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Long> positions = new HashMap<>();
    private final Set<TopicPartition> followerPartitions = new HashSet<>();
    private final boolean hasRack;

    RecordingConsumer(RecorderContext context, String client, Map<String, ?> overrides) {
        this.context = context;
        this.client = client;
        Map<String, Object> properties = context.createClientProperties(client);
        properties.put("auto.offset.reset", "none");
        properties.put("check.crcs", true);
        properties.put("enable.auto.commit", false);
        properties.put("allow.auto.create.topics", false);
        properties.put("max.poll.records", 5000);
        properties.put("default.api.timeout.ms", (int) RecorderContext.CALL_TIMEOUT.toMillis());
        properties.putAll(overrides);
        hasRack = properties.containsKey("client.rack");
        consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    KafkaConsumer<byte[], byte[]> getConsumer() {
        return consumer;
    }

    /** Returns the next expected offset of each partition that has been given one. */
    Map<TopicPartition, Long> getPositions() {
        return positions;
    }

    void assignPartitions(Map<TopicPartition, Long> offsets) {
        consumer.assign(offsets.keySet());
        positions.clear();
        offsets.forEach(this::seekPartition);
    }

    /** Assigns all of {@code partitions}, and starts the new ones at offset 0. */
    void addPartitions(List<TopicPartition> partitions) {
        if (partitions.size() > positions.size()) {
            consumer.assign(partitions);
            partitions.subList(positions.size(), partitions.size()).forEach(partition -> seekPartition(partition, 0));
        }
    }

    void seekPartition(TopicPartition partition, long offset) {
        consumer.seek(partition, offset);
        positions.put(partition, offset);
    }

    /** Polls once, and returns the number of records. After an out-of-range error it continues at the earliest offset. */
    int pollRecords() throws InterruptedException {
        long startNanos = context.getTimeNanos();
        ConsumerRecords<byte[], byte[]> records;
        try {
            records = consumer.poll(POLL_TIMEOUT);
        } catch (OffsetOutOfRangeException exception) {
            handleOutOfRange(exception, startNanos, context.getTimeNanos());
            return 0;
        } catch (RuntimeException exception) {
            Event.FailedPoll poll = new Event.FailedPoll(
                    client, startNanos, context.getTimeNanos(), RecorderContext.describeFailure(exception));
            context.writeEvent(poll);
            if (poll.hasPositionRace()) {
                // The failed poll has advanced the positions of other partitions, and has dropped their records.
                consumer.assignment().stream()
                        .filter(positions::containsKey)
                        .forEach(partition ->
                                consumer.seek(partition, Objects.requireNonNull(positions.get(partition))));
            }
            Thread.sleep(POLL_TIMEOUT);
            return 0;
        }
        long endNanos = context.getTimeNanos();
        if (hasRack) {
            updateFollowerPartitions();
        }
        for (TopicPartition partition : records.partitions()) {
            List<ConsumerRecord<byte[], byte[]>> remaining = records.records(partition);
            while (!remaining.isEmpty()) {
                int recordCount = writeRead(partition, remaining, startNanos, endNanos);
                remaining = remaining.subList(recordCount, remaining.size());
            }
        }
        return records.count();
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(RecorderContext.REQUEST_TIMEOUT));
    }

    /** Records the first of {@code records} that have consecutive offsets and one epoch, and returns their number. */
    private int writeRead(
            TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long startNanos, long endNanos) {
        ConsumerRecord<byte[], byte[]> first = records.getFirst();
        IntArrayList recordIds = new IntArrayList();
        long checksum = 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.offset() != first.offset() + recordIds.size()
                    || !record.leaderEpoch().equals(first.leaderEpoch())) {
                break;
            }
            byte[] key = record.key();
            recordIds.add(
                    key != null && key.length == Integer.BYTES
                            ? ByteBuffer.wrap(key).getInt()
                            : Event.NONE);
            checksum = Checksums.appendChecksum(
                    checksum,
                    Checksums.computeRecordChecksum(record.timestamp(), key, record.value(), record.headers()));
        }
        context.writeEvent(new Event.Read(
                client,
                context.getPartitionIndex(partition),
                startNanos,
                endNanos,
                positions.getOrDefault(partition, (long) Event.NONE),
                first.offset(),
                first.leaderEpoch().orElse(Event.NONE),
                followerPartitions.contains(partition),
                recordIds.toIntArray(),
                checksum));
        context.addReadRecordId(recordIds.getInt(recordIds.size() - 1));
        positions.put(partition, first.offset() + recordIds.size());
        return recordIds.size();
    }

    private void handleOutOfRange(OffsetOutOfRangeException exception, long startNanos, long endNanos) {
        boolean truncated = exception instanceof LogTruncationException;
        exception.offsetOutOfRangePartitions().forEach((partition, offset) -> {
            int partitionIndex = context.getPartitionIndex(partition);
            context.writeEvent(new Event.OutOfRange(client, partitionIndex, startNanos, endNanos, offset, truncated));
            // A KIP-848 consumer can report the error for a partition that the same poll has revoked.
            if (positions.containsKey(partition)) {
                seekPartition(partition, Math.max(offset, fetchEarliestOffset(partition)));
            }
        });
    }

    private long fetchEarliestOffset(TopicPartition partition) {
        long startNanos = context.getTimeNanos();
        long offset = Event.NONE;
        RuntimeException failure = null;
        try {
            offset = Objects.requireNonNull(
                    consumer.beginningOffsets(List.of(partition)).get(partition));
        } catch (RuntimeException exception) {
            failure = exception;
        }
        context.writeEvent(new Event.OffsetQuery(
                Event.QueryKind.EARLIEST,
                context.getPartitionIndex(partition),
                startNanos,
                context.getTimeNanos(),
                Event.NONE,
                offset,
                Event.NONE,
                RecorderContext.describeOutcome(failure)));
        return offset;
    }

    /** The client reveals the replica that a leader has sent it to only as a metric. */
    private void updateFollowerPartitions() {
        followerPartitions.clear();
        consumer.metrics().forEach((name, metric) -> {
            if (name.name().equals("preferred-read-replica") && ((Number) metric.metricValue()).intValue() >= 0) {
                followerPartitions.add(new TopicPartition(
                        name.tags().get("topic"), Integer.parseInt(name.tags().get("partition"))));
            }
        });
    }
}
