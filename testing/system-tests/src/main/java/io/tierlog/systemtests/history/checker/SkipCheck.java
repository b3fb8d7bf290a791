package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the skips of one partition. The cluster reports none, so a range of offsets without records counts as one only as far as
 * crashes of every in-sync replica explain it. The other checks report the rest of such a range as lost or skipped.
 */
final class SkipCheck {
    /** The most offsets that one crash skips, and that {@code read_uncommitted} gets ahead of the bucket. */
    static final long MARGIN = 65_536;

    /** The {@code min.insync.replicas} of the recorder's topics. Fewer crashed brokers leave one with every committed record. */
    private static final int MIN_ISR_SIZE = 2;

    /** The offsets {@code [startOffset, endOffset)}. Clients have seen records there only if it {@code followsDiskLoss}. */
    record Skip(long startOffset, long endOffset, long crashNanos, boolean followsDiskLoss) {}

    private final HistoryIndex index;
    private final PartitionHistory partition;
    private final CheckReport report;

    SkipCheck(HistoryIndex index, PartitionHistory partition, CheckReport report) {
        this.index = index;
        this.partition = partition;
        this.report = report;
    }

    /** Runs when the partition's log has every record that a client has seen. */
    void findSkips() {
        long endOffset = Math.min(
                partition.committedEnd.getFinalValue(), partition.log.size() + (index.crashes.size() + 1) * MARGIN);
        long emptyStartOffset = 0;
        for (long offset = 0; offset <= endOffset; offset++) {
            if (offset == endOffset || partition.findRecord(offset) != null || partition.isInGap(offset)) {
                if (emptyStartOffset < offset) {
                    checkEmptyRange(emptyStartOffset, offset);
                }
                emptyStartOffset = offset + 1;
            }
        }
    }

    private void checkEmptyRange(long startOffset, long endOffset) {
        List<Event.BrokerCrash> earlierCrashes = index.crashes.stream()
                .filter(crash -> precedesCommit(crash.startNanos(), endOffset))
                .sorted(Comparator.comparingLong(Event.BrokerCrash::endNanos))
                .toList();
        if (earlierCrashes.isEmpty()) {
            return;
        }
        Event.BrokerCrash lastCrash = earlierCrashes.getLast();
        if (lastCrash.endNanos() < findLastSendNanos(startOffset)
                || !(index.remoteAckOnly || partition.remoteAckStartNanos < lastCrash.startNanos())) {
            return;
        }
        // Each in-sync replica ran at this time or later, since it has committed a record that was sent then.
        long aliveNanos =
                findLastSendNanos(Math.min(startOffset, partition.committedEnd.getValueBefore(lastCrash.startNanos())));
        List<Event.BrokerCrash> crashes = earlierCrashes.stream()
                .filter(crash -> crash.endNanos() > aliveNanos)
                .toList();
        long crashCount = countIsrCrashes(crashes, aliveNanos, endOffset);
        if (crashCount == 0) {
            return;
        }
        long skipEndOffset = Math.min(endOffset, startOffset + crashCount * MARGIN);
        Long lossNanos = index.diskLossTimesNanos.higher(aliveNanos);
        boolean followsDiskLoss = lossNanos != null && precedesCommit(lossNanos, endOffset);
        long skipStartOffset = startOffset;
        while (followsDiskLoss
                && skipEndOffset - skipStartOffset < crashCount * MARGIN
                && mayBeLost(skipStartOffset - 1, Objects.requireNonNull(lossNanos))) {
            skipStartOffset--;
        }
        partition.skips.add(
                new Skip(skipStartOffset, skipEndOffset, crashes.getFirst().startNanos(), followsDiskLoss));
        report.addCount(HistoryChecker.SKIPS, 1);
    }

    /** Returns how often every member of one ISR has crashed, of those from {@code aliveNanos} until {@code endOffset} was committed. */
    private long countIsrCrashes(List<Event.BrokerCrash> crashes, long aliveNanos, long endOffset) {
        Map<Integer, Long> countsByBroker =
                crashes.stream().collect(Collectors.groupingBy(Event.BrokerCrash::brokerId, Collectors.counting()));
        long maxCount = countsByBroker.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(MIN_ISR_SIZE - 1)
                .findFirst()
                .orElse(0L);
        long firstNanos = Objects.requireNonNullElse(partition.isrChanges.floorKey(aliveNanos), aliveNanos);
        return partition.isrChanges.tailMap(firstNanos).entrySet().stream()
                .filter(change -> precedesCommit(change.getKey(), endOffset))
                .mapToLong(change -> IntStream.of(change.getValue())
                        .mapToLong(brokerId -> countsByBroker.getOrDefault(brokerId, 0L))
                        .reduce(maxCount, Math::min))
                .max()
                .orElse(0);
    }

    /** Returns whether only {@code read_uncommitted} has returned the record at {@code offset}, and no copy of it has survived. */
    private boolean mayBeLost(long offset, long lossNanos) {
        Send send = partition.findRecord(offset);
        return send != null
                && offset >= partition.stableEnd.getValueBefore(lossNanos)
                && !partition.stableReadOffsets.get((int) offset)
                && !partition.finalReadOffsets.get((int) offset)
                && !index.isAcknowledgedAt(send, offset, lossNanos)
                && !partition.hasCopy(lossNanos, offset, send);
    }

    private boolean precedesCommit(long timeNanos, long endOffset) {
        return partition.committedEnd.getValueBefore(timeNanos) < endOffset;
    }

    /** Returns the latest start of a send whose record is below {@code endOffset}, or 0. */
    private long findLastSendNanos(long endOffset) {
        return partition.log.stream()
                .limit(endOffset)
                .filter(Objects::nonNull)
                .mapToLong(Send::startNanos)
                .max()
                .orElse(0);
    }
}
