package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.stream.LongStream;

/**
 * Checks that the gaps of one partition skip only records that a loss of disks has left without a copy. That a loss
 * outside a gap is a violation, and that no offset is used again, is the subject of {@link RecordCheck}.
 */
final class LossCheck {
    private final HistoryIndex index;
    private final PartitionHistory partition;
    private final CheckReport report;

    LossCheck(HistoryIndex index, PartitionHistory partition, CheckReport report) {
        this.index = index;
        this.partition = partition;
        this.report = report;
    }

    /** Also removes the lost records from the partition's log, since no later answer depends on them. */
    void checkGaps() {
        for (Event.Gap gap : partition.gaps) {
            long lossNanos = index.findDiskLossBefore(gap.timeNanos());
            for (long offset = gap.startOffset(); offset < gap.endOffset(); offset++) {
                Send send = partition.findRecord(offset);
                if (send != null && (send.startNanos() > lossNanos || hasCopy(lossNanos, offset, send))) {
                    report.addViolation(
                            ViolationKind.SURVIVING_COPY_GIVEN_UP,
                            gap.timeNanos(),
                            "%s: %s skips offset=%d, which had a copy after the disk loss at timeNanos=%d: %s"
                                    .formatted(partition.partition, gap, offset, lossNanos, send));
                }
            }
            report.addCount(HistoryChecker.GAPS, 1);
            LongStream.range(gap.startOffset(), gap.endOffset())
                    .filter(offset -> partition.findRecord(offset) != null)
                    .forEach(offset -> {
                        partition.log.set((int) offset, null);
                        report.addCount(HistoryChecker.LOST_RECORDS, 1);
                    });
        }
    }

    private boolean hasCopy(long lossNanos, long offset, Send send) {
        return partition.storedObjects.stream()
                        .anyMatch(object -> object.timeNanos() == lossNanos
                                && object.startOffset() <= offset
                                && offset < object.endOffset())
                || partition.storedTails.stream()
                        .anyMatch(section -> section.timeNanos() == lossNanos
                                && section.startOffset() <= offset
                                && offset < section.endOffset())
                || partition.storedRecords.stream()
                        .anyMatch(stored -> stored.timeNanos() == lossNanos
                                && offset >= stored.firstOffset()
                                && offset - stored.firstOffset() < stored.recordIds().length
                                && stored.recordIds()[(int) (offset - stored.firstOffset())] == send.recordId());
    }
}
