package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Send;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks what the bucket had of one partition at each loss of disks: the recovery point, remote acknowledgements, and no hole. */
final class TailCheck {
    private static final Duration RECOVERY_POINT = Duration.ofSeconds(2);

    private final HistoryIndex index;
    private final PartitionHistory partition;
    private final CheckReport report;

    TailCheck(HistoryIndex index, PartitionHistory partition, CheckReport report) {
        this.index = index;
        this.partition = partition;
        this.report = report;
    }

    /** Runs before {@link LossCheck} removes the lost records from the log. */
    void checkTail() {
        report.addCount(HistoryChecker.TAIL_SECTIONS, partition.storedTails.size());
        report.addCount(
                HistoryChecker.REMOTE_ACKNOWLEDGEMENTS,
                partition.log.stream()
                        .filter(send -> send != null && isAcknowledgedRemotely(send))
                        .count());
        partition.gaps.forEach(this::checkGap);
        // Retention removes segments and tail objects in no particular order.
        if (partition.partition.retentionMs() == Event.NONE) {
            Map<Long, List<Event.StoredTail>> sectionsByLoss =
                    partition.storedTails.stream().collect(Collectors.groupingBy(Event.StoredTail::timeNanos));
            sectionsByLoss.forEach(this::checkContiguity);
        }
    }

    private void checkGap(Event.Gap gap) {
        long lossNanos = index.findDiskLossBefore(gap.timeNanos());
        Long killNanos = index.healthyKillTimesNanos.floor(lossNanos);
        boolean wasStoreHealthy = killNanos != null && killNanos > index.findDiskLossBefore(lossNanos);
        if (index.remoteAckOnly) {
            checkReadLimits(gap, lossNanos);
        }
        for (long offset = gap.startOffset(); offset < gap.endOffset(); offset++) {
            Send send = partition.findRecord(offset);
            // A reader may have seen an unacknowledged attempt here, whose retry was acknowledged after the recovery.
            if (send == null || !index.isAcknowledgedAt(send, offset, lossNanos)) {
                continue;
            }
            if (isAcknowledgedRemotely(send)) {
                report.addViolation(
                        ViolationKind.EARLY_ACKNOWLEDGEMENT,
                        gap.timeNanos(),
                        "%s has remote.ack.enable, but %s skips %s".formatted(partition.partition, gap, send));
            } else if (wasStoreHealthy && killNanos - send.endNanos() > RECOVERY_POINT.toNanos()) {
                report.addViolation(
                        ViolationKind.RECOVERY_POINT_MISSED,
                        gap.timeNanos(),
                        "%s: %s skips a record that was acknowledged ageMs=%d before the loss: %s"
                                .formatted(partition.partition, gap, (killNanos - send.endNanos()) / 1_000_000, send));
            }
        }
    }

    /** Only {@code read_uncommitted} may pass what the bucket has, and only by the margin. */
    private void checkReadLimits(Event.Gap gap, long lossNanos) {
        long stableEndOffset = Math.max(
                partition.stableEnd.getValueBefore(lossNanos),
                partition.stableReadOffsets.previousSetBit((int) gap.endOffset() - 1) + 1);
        long visibleEndOffset = partition.committedEnd.getValueBefore(lossNanos);
        if (stableEndOffset > gap.startOffset() || visibleEndOffset > gap.startOffset() + SkipCheck.MARGIN) {
            report.addViolation(
                    ViolationKind.EARLY_ACKNOWLEDGEMENT,
                    gap.timeNanos(),
                    "%s has remote.ack.enable, but clients saw stableEndOffset=%d and visibleEndOffset=%d before %s"
                            .formatted(partition.partition, stableEndOffset, visibleEndOffset, gap));
        }
    }

    private boolean isAcknowledgedRemotely(Send send) {
        return index.isDurable(send) && (index.remoteAckOnly || send.startNanos() > partition.remoteAckStartNanos);
    }

    private void checkContiguity(long lossNanos, List<Event.StoredTail> sections) {
        long endOffset = Stream.of(
                        partition.storedObjects.stream()
                                .filter(object -> object.timeNanos() == lossNanos)
                                .map(Event.StoredObject::endOffset),
                        partition.deletions.stream()
                                .filter(deletion -> deletion.startNanos() < lossNanos)
                                .map(Event.DeleteRecords::beforeOffset),
                        partition.gaps.stream()
                                .filter(gap -> gap.timeNanos() < lossNanos)
                                .map(Event.Gap::endOffset))
                .flatMap(offsets -> offsets)
                .reduce(0L, Math::max);
        for (Event.StoredTail section : sections.stream()
                .sorted(Comparator.comparingLong(Event.StoredTail::startOffset))
                .toList()) {
            if (section.startOffset() > endOffset) {
                report.addViolation(
                        ViolationKind.HOLE_IN_TAIL,
                        lossNanos,
                        "%s: no object has offset=%d, below %s".formatted(partition.partition, endOffset, section));
            }
            endOffset = Math.max(endOffset, section.endOffset());
        }
    }
}
