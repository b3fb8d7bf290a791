package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks that no client stays without success for too long, and that the live consumers reach the end. */
final class ProgressCheck {
    private static final String ALL_PARTITIONS = "any partition";

    private final HistoryIndex index;
    private final CheckReport report;
    private final Duration maxStall;
    private final List<TimeInterval> excludedIntervals;
    private final Map<Activity, Long> lastSuccessNanos = new LinkedHashMap<>();
    private final Map<Activity, Long> readEndOffsets = new HashMap<>();
    private final List<String> partitionNames;

    private record Activity(String kind, String client, String partition) {}

    ProgressCheck(HistoryIndex index, CheckReport report, Duration maxStall, List<TimeInterval> excludedIntervals) {
        this.index = index;
        this.report = report;
        this.maxStall = maxStall;
        this.excludedIntervals = excludedIntervals;
        partitionNames = index.partitions.stream()
                .map(history -> history.partition.toString())
                .toList();
        for (int partition = 0; partition < partitionNames.size(); partition++) {
            for (String client : index.roles.keySet()) {
                if (index.roles.get(client) != Role.FINAL_CONSUMER) {
                    lastSuccessNanos.putIfAbsent(
                            getClientActivity(client, partition), index.partitions.get(partition).creationNanos);
                }
            }
        }
    }

    void checkEvent(Event event) {
        switch (event) {
            case Event.Send send
            when send.failure() == null ->
                recordSuccess(getClientActivity(send.client(), send.partition()), send.endNanos());
            case Event.Read read
            when index.roles.get(read.client()) != Role.FINAL_CONSUMER -> {
                Activity activity = getClientActivity(read.client(), read.partition());
                recordSuccess(activity, read.endNanos());
                readEndOffsets.merge(activity, read.getEndOffset(), Math::max);
            }
            case Event.OffsetQuery query ->
                recordCall("ListOffsets", query.kind().name(), query.partition(), query);
            case Event.DeleteRecords deletion -> recordCall("DeleteRecords", "", deletion.partition(), deletion);
            case Event.Commit commit -> recordCall("OffsetCommit", commit.group(), commit.partition(), commit);
            case Event.CommitFetch fetch -> recordCall("OffsetFetch", fetch.group(), fetch.partition(), fetch);
            case Event.KeySend send
            when send.failure() == null -> recordSuccess(new Activity("KeySend", "", ALL_PARTITIONS), send.endNanos());
            case Event.KeyScan scan ->
                recordSuccess(new Activity("KeyScan", scan.client(), ALL_PARTITIONS), scan.endNanos());
            case Event.TransactionCommit commit ->
                recordSuccess(new Activity("TransactionCommit", commit.client(), ALL_PARTITIONS), commit.timeNanos());
            case Event.TransactionRead read
            when !read.client().equals(Event.TransactionEvent.FINAL_CLIENT) ->
                recordSuccess(
                        new Activity("TransactionRead", read.client(), Integer.toString(read.partition())),
                        read.timeNanos());
            default -> {}
        }
    }

    /** Runs after the last event. */
    void checkCompletion() {
        List.copyOf(lastSuccessNanos.keySet()).forEach(activity -> recordSuccess(activity, index.loadEndNanos));
        for (int partition = 0; partition < partitionNames.size(); partition++) {
            PartitionHistory history = index.partitions.get(partition);
            if (history.findAnswerAfter(QueryKind.LATEST, index.finalReadStartNanos)
                    .isEmpty()) {
                report.addViolation(
                        ViolationKind.NO_PROGRESS,
                        index.finalReadStartNanos,
                        history.partition + " has no final latest offset");
            }
            for (var client : index.roles.entrySet()) {
                long endOffset = (client.getValue() == Role.READER_CONSUMER ? history.remoteEnd : history.committedEnd)
                        .getValueBefore(index.finalReadStartNanos);
                Activity activity = getClientActivity(client.getKey(), partition);
                long position = history.findNextUsableOffset(
                        Math.max(readEndOffsets.getOrDefault(activity, 0L), history.logStart.getFinalValue()));
                if ((client.getValue() == Role.LIVE_CONSUMER
                                || client.getValue() == Role.COMMITTED_CONSUMER
                                || client.getValue() == Role.CONSUMER_GROUP
                                || client.getValue() == Role.READER_CONSUMER)
                        && position < endOffset) {
                    report.addViolation(
                            ViolationKind.NO_PROGRESS,
                            index.finalReadStartNanos,
                            "%s stopped at offset=%d of endOffset=%d".formatted(activity, position, endOffset));
                }
            }
        }
    }

    private Activity getClientActivity(String client, int partition) {
        Role role = index.roles.get(client);
        return new Activity(
                String.valueOf(role),
                client,
                role == Role.SEEKING_CONSUMER ? ALL_PARTITIONS : partitionNames.get(partition));
    }

    private void recordCall(String kind, String client, int partition, Event.Call call) {
        // Deletions pick one partition at random, so only their union is regular.
        Activity activity = new Activity(
                kind, client, call instanceof Event.DeleteRecords ? ALL_PARTITIONS : partitionNames.get(partition));
        lastSuccessNanos.putIfAbsent(activity, index.partitions.get(partition).creationNanos);
        if (call.failure() == null) {
            recordSuccess(activity, call.endNanos());
        }
    }

    private void recordSuccess(Activity activity, long timeNanos) {
        long previousNanos = lastSuccessNanos.getOrDefault(activity, 0L);
        TimeInterval interval = new TimeInterval(previousNanos, Math.min(timeNanos, index.loadEndNanos));
        Duration stall = Duration.ofNanos(interval.endNanos() - interval.startNanos());
        for (TimeInterval excludedInterval : excludedIntervals) {
            stall = stall.minusNanos(excludedInterval.computeOverlapNanos(interval));
        }
        lastSuccessNanos.put(activity, Math.max(previousNanos, timeNanos));
        report.updateMaximum("longest stall in ms: " + activity.kind(), stall.toMillis());
        if (stall.compareTo(maxStall) > 0) {
            report.addViolation(
                    ViolationKind.NO_PROGRESS,
                    previousNanos,
                    "%s had no success for %d s".formatted(activity, stall.toSeconds()));
        }
    }
}
