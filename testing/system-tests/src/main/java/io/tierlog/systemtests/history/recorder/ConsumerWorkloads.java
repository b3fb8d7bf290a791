package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;

/** The access patterns of the consumers that have no group. Each call occupies its thread until it is complete. */
final class ConsumerWorkloads {
    private static final int REPLAY_PARTITION_COUNT = 3;
    private static final int MAX_REPLAY_RECORD_COUNT = 2000;

    private final RecorderContext context;
    private final CompletableFuture<Map<TopicPartition, Long>> finalEndOffsets;

    ConsumerWorkloads(RecorderContext context, CompletableFuture<Map<TopicPartition, Long>> finalEndOffsets) {
        this.context = context;
        this.finalEndOffsets = finalEndOffsets;
    }

    /** Reads every partition from offset 0 to its final end offset. */
    void readAllPartitions(String client, Role role, Map<String, ?> overrides) throws InterruptedException {
        try (RecordingConsumer consumer = createConsumer(client, role, overrides)) {
            long progressNanos = context.getTimeNanos();
            while (!hasReachedFinalOffsets(consumer.getPositions())
                    && context.getTimeNanos() - progressNanos < RecorderContext.COMPLETION_TIMEOUT.toNanos()) {
                consumer.addPartitions(context.getPartitions());
                if (consumer.pollRecords() > 0 || !finalEndOffsets.isDone()) {
                    progressNanos = context.getTimeNanos();
                }
            }
        }
    }

    /** Reads short ranges that start at random offsets of the whole history, deleted ones included. */
    void replayRandomRanges(String client, Map<String, ?> overrides) throws InterruptedException {
        RandomGenerator random = context.createRandom(client);
        readRanges(client, overrides, MAX_REPLAY_RECORD_COUNT, endOffset -> random.nextLong(endOffset + 1));
    }

    /** Reads from just after the newest acknowledged record, which a follower or a new leader may not yet serve. */
    void readAfterAcknowledgements(String client, Map<String, ?> overrides) throws InterruptedException {
        readRanges(client, overrides, 1, endOffset -> endOffset);
    }

    boolean hasReachedFinalOffsets(Map<TopicPartition, Long> positions) {
        return finalEndOffsets.isDone()
                && finalEndOffsets.join().entrySet().stream()
                        .allMatch(entry -> positions.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
    }

    /** Each range is read to its end before the next one starts, so that an unreadable offset shows as a stall. */
    private void readRanges(
            String client, Map<String, ?> overrides, int maxRecordCount, UnaryOperator<Long> selectStartOffset)
            throws InterruptedException {
        RandomGenerator random = context.createRandom(client + "-ranges");
        try (RecordingConsumer consumer = createConsumer(client, Role.SEEKING_CONSUMER, overrides)) {
            while (context.isLoadRunning()) {
                Map<TopicPartition, Long> startOffsets = new HashMap<>();
                Map<TopicPartition, Long> endOffsets = new HashMap<>();
                random.ints(REPLAY_PARTITION_COUNT, 0, context.getPartitions().size())
                        .forEach(index -> {
                            long acknowledgedEndOffset = context.getAcknowledgedEndOffset(index);
                            long startOffset = selectStartOffset.apply(acknowledgedEndOffset);
                            TopicPartition partition = context.getPartitions().get(index);
                            startOffsets.put(partition, startOffset);
                            endOffsets.put(
                                    partition, Math.min(acknowledgedEndOffset + 1, startOffset + maxRecordCount));
                        });
                consumer.assignPartitions(startOffsets);
                while (context.isLoadRunning() && !endOffsets.isEmpty()) {
                    consumer.pollRecords();
                    List<TopicPartition> completed = endOffsets.entrySet().stream()
                            .filter(entry ->
                                    consumer.getPositions().getOrDefault(entry.getKey(), 0L) >= entry.getValue())
                            .map(Map.Entry::getKey)
                            .toList();
                    consumer.getConsumer().pause(completed);
                    completed.forEach(endOffsets::remove);
                }
                consumer.getConsumer().resume(startOffsets.keySet());
                Thread.sleep(maxRecordCount / 10);
            }
        }
    }

    private RecordingConsumer createConsumer(String client, Role role, Map<String, ?> overrides) {
        context.writeEvent(new Event.ClientStart(client, role));
        return new RecordingConsumer(context, client, overrides);
    }
}
