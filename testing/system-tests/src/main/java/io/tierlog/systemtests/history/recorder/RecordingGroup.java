package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A consumer group whose members resume from their commits. Each member runs on its own thread. */
final class RecordingGroup {
    private static final Duration COMMIT_INTERVAL = Duration.ofMillis(200);

    private final RecorderContext context;
    private final String group;
    private final Map<String, Object> properties = new HashMap<>();
    private final Map<TopicPartition, Long> highestPositions = new ConcurrentHashMap<>();

    RecordingGroup(RecorderContext context, String group, String protocol, Event.Role role, Map<String, ?> overrides) {
        this.context = context;
        this.group = group;
        properties.put("group.id", group);
        properties.put("group.protocol", protocol);
        // Also the timeout of a JoinGroup request to an unresponsive coordinator.
        properties.put("max.poll.interval.ms", 20_000);
        if (protocol.equals("classic")) {
            properties.put("session.timeout.ms", 10_000);
            properties.put("heartbeat.interval.ms", 1000);
        }
        properties.putAll(overrides);
        context.writeEvent(new Event.ClientStart(group, role));
        if (protocol.equals("consumer")) {
            context.writeEvent(new Event.ConsumerProtocolStart(group));
        }
    }

    static void writeCommitFetch(
            RecorderContext context,
            String group,
            TopicPartition partition,
            long startNanos,
            @Nullable OffsetAndMetadata commit,
            @Nullable Throwable exception) {
        context.writeEvent(new Event.CommitFetch(
                group,
                context.getPartitionIndex(partition),
                startNanos,
                context.getTimeNanos(),
                commit != null && commit.metadata().matches("\\d{1,18}")
                        ? Long.parseLong(commit.metadata())
                        : Event.NONE,
                commit == null ? Event.NONE : commit.offset(),
                RecorderContext.describeOutcome(exception)));
    }

    String getName() {
        return group;
    }

    Map<TopicPartition, Long> getHighestPositions() {
        return highestPositions;
    }

    /** Joins the group, reads and commits until {@code shouldLeave} holds, and leaves. */
    void runMember(BooleanSupplier shouldLeave) throws InterruptedException {
        try (RecordingConsumer member = new RecordingConsumer(context, group, properties)) {
            Map<TopicPartition, Long> assignmentTimesNanos = new HashMap<>();
            member.getConsumer()
                    .subscribe(
                            context.getPartitions().stream()
                                    .map(TopicPartition::topic)
                                    .distinct()
                                    .toList(),
                            new AssignmentListener(context, member, assignmentTimesNanos));
            long commitNanos = context.getTimeNanos();
            while (!shouldLeave.getAsBoolean()) {
                resumePartitions(member, assignmentTimesNanos.keySet());
                member.pollRecords();
                member.getPositions()
                        .forEach((partition, offset) -> highestPositions.merge(partition, offset, Math::max));
                if (context.getTimeNanos() - commitNanos > COMMIT_INTERVAL.toNanos()) {
                    commitPositions(member, assignmentTimesNanos);
                    commitNanos = context.getTimeNanos();
                }
            }
        }
    }

    /**
     * Starts the newly assigned partitions at their commits. They stay paused until that fetch succeeds.
     * {@code assignedPartitions} comes from the listener, because a KIP-848 consumer's {@code assignment()} still has a
     * partition for a moment after its revocation.
     */
    private void resumePartitions(RecordingConsumer member, Set<TopicPartition> assignedPartitions) {
        Set<TopicPartition> partitions = new HashSet<>(assignedPartitions);
        partitions.removeAll(member.getPositions().keySet());
        if (partitions.isEmpty()) {
            return;
        }
        long startNanos = context.getTimeNanos();
        Map<TopicPartition, OffsetAndMetadata> commits;
        try {
            commits = member.getConsumer().committed(partitions);
        } catch (RuntimeException exception) {
            partitions.forEach(partition -> writeCommitFetch(context, group, partition, startNanos, null, exception));
            return;
        }
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata commit = commits.get(partition);
            writeCommitFetch(context, group, partition, startNanos, commit, null);
            member.seekPartition(partition, commit == null ? 0 : commit.offset());
        }
        member.getConsumer().resume(partitions);
    }

    private void commitPositions(RecordingConsumer member, Map<TopicPartition, Long> assignmentTimesNanos) {
        long commitId = context.allocateCommitId();
        Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
        member.getPositions()
                .forEach((partition, offset) ->
                        commits.put(partition, new OffsetAndMetadata(offset, Long.toString(commitId))));
        long startNanos = context.getTimeNanos();
        Event.Failure failure = null;
        try {
            member.getConsumer().commitSync(commits);
        } catch (RuntimeException exception) {
            failure = RecorderContext.describeFailure(exception);
        }
        long endNanos = context.getTimeNanos();
        for (var commit : commits.entrySet()) {
            int partitionIndex = context.getPartitionIndex(commit.getKey());
            context.writeEvent(new Event.Commit(
                    group,
                    partitionIndex,
                    Objects.requireNonNull(assignmentTimesNanos.get(commit.getKey())),
                    startNanos,
                    endNanos,
                    commitId,
                    commit.getValue().offset(),
                    failure));
        }
    }

    private record AssignmentListener(
            RecorderContext context, RecordingConsumer member, Map<TopicPartition, Long> assignmentTimesNanos)
            implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            partitions.forEach(partition -> assignmentTimesNanos.put(partition, context.getTimeNanos()));
            // Without a position, the poll in progress would fail for a partition that has no commit.
            partitions.forEach(partition -> member.getConsumer().seek(partition, 0));
            member.getConsumer().pause(partitions);
            partitions.forEach(member.getPositions()::remove);
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            partitions.forEach(assignmentTimesNanos::remove);
            partitions.forEach(member.getPositions()::remove);
        }
    }
}
