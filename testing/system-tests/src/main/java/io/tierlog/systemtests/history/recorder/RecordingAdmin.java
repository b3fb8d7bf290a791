package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** A stock admin client whose calls are recorded. Each call returns when its outcome is in the history. */
final class RecordingAdmin implements AutoCloseable {
    private final RecorderContext context;
    private final Admin admin;
    private final Map<TopicPartition, int[]> lastIsrs = new HashMap<>();

    RecordingAdmin(RecorderContext context, String client) {
        this.context = context;
        Map<String, Object> properties = context.createClientProperties(client);
        properties.put("default.api.timeout.ms", (int) RecorderContext.CALL_TIMEOUT.toMillis());
        admin = Admin.create(properties);
    }

    /** Queries every partition, and returns the answers of those that succeeded. */
    Map<TopicPartition, Long> queryOffsets(QueryKind kind, long targetTimestamp) {
        OffsetSpec spec = switch (kind) {
            case EARLIEST -> OffsetSpec.earliest();
            case LATEST, LATEST_STABLE -> OffsetSpec.latest();
            case EARLIEST_LOCAL -> OffsetSpec.earliestLocal();
            case LATEST_TIERED -> OffsetSpec.latestTiered();
            case MAX_TIMESTAMP -> OffsetSpec.maxTimestamp();
            case TIMESTAMP -> OffsetSpec.forTimestamp(targetTimestamp);
        };
        long startNanos = context.getTimeNanos();
        List<TopicPartition> partitions = context.getPartitions();
        ListOffsetsResult result = admin.listOffsets(
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)),
                new ListOffsetsOptions(
                        kind == QueryKind.LATEST_STABLE
                                ? IsolationLevel.READ_COMMITTED
                                : IsolationLevel.READ_UNCOMMITTED));
        Map<TopicPartition, Long> offsets = new ConcurrentHashMap<>();
        List<CompletableFuture<Long>> outcomes = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            CompletableFuture<Long> outcome = new CompletableFuture<>();
            outcomes.add(outcome);
            result.partitionResult(partition).whenComplete((answer, exception) -> {
                long offset = answer == null ? Event.NONE : answer.offset();
                context.writeEvent(new Event.OffsetQuery(
                        kind,
                        context.getPartitionIndex(partition),
                        startNanos,
                        context.getTimeNanos(),
                        targetTimestamp,
                        offset,
                        answer == null ? Event.NONE : answer.timestamp(),
                        RecorderContext.describeOutcome(exception)));
                if (answer != null) {
                    offsets.put(partition, offset);
                }
                outcome.complete(offset);
            });
        }
        outcomes.forEach(CompletableFuture::join);
        return offsets;
    }

    void deleteRecords(TopicPartition partition, long beforeOffset) throws InterruptedException {
        long startNanos = context.getTimeNanos();
        long lowWatermark = Event.NONE;
        ExecutionException failure = null;
        try {
            var result = admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(beforeOffset)));
            lowWatermark = Objects.requireNonNull(result.lowWatermarks().get(partition))
                    .get()
                    .lowWatermark();
        } catch (ExecutionException exception) {
            failure = exception;
        }
        context.writeEvent(new Event.DeleteRecords(
                context.getPartitionIndex(partition),
                startNanos,
                context.getTimeNanos(),
                beforeOffset,
                lowWatermark,
                RecorderContext.describeOutcome(failure)));
    }

    /** Describes every partition, and records each ISR that differs from this client's previous answer. */
    void describeIsrs() throws InterruptedException {
        List<TopicPartition> partitions = context.getPartitions();
        Map<String, TopicDescription> topics;
        try {
            topics = admin.describeTopics(partitions.stream()
                            .map(TopicPartition::topic)
                            .distinct()
                            .toList())
                    .allTopicNames()
                    .get();
        } catch (ExecutionException _) {
            // The answers are only evidence for the skips, and the next call follows at once.
            return;
        }
        topics.forEach((topic, description) -> description.partitions().forEach(state -> {
            TopicPartition partition = new TopicPartition(topic, state.partition());
            int[] isr = state.isr().stream().mapToInt(Node::id).sorted().toArray();
            if (partitions.contains(partition) && !Arrays.equals(isr, lastIsrs.put(partition, isr))) {
                context.writeEvent(new Event.IsrChange(partitions.indexOf(partition), context.getTimeNanos(), isr));
            }
        }));
    }

    /** Fetches the group's commit of every partition, and returns whether that succeeded. */
    boolean fetchCommits(String group) throws InterruptedException {
        long startNanos = context.getTimeNanos();
        try {
            var commits = admin.listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get();
            for (TopicPartition partition : context.getPartitions()) {
                RecordingGroup.writeCommitFetch(context, group, partition, startNanos, commits.get(partition), null);
            }
            return true;
        } catch (ExecutionException exception) {
            for (TopicPartition partition : context.getPartitions()) {
                RecordingGroup.writeCommitFetch(context, group, partition, startNanos, null, exception);
            }
            return false;
        }
    }

    @Override
    public void close() {
        admin.close(RecorderContext.CALL_TIMEOUT);
    }
}
