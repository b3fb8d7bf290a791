package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Send;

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

    /** Also removes the records of the gaps and skips from the partition's log, since no later answer depends on them. */
    void checkGaps() {
        for (Event.Gap gap : partition.gaps) {
            long lossNanos = index.findDiskLossBefore(gap.timeNanos());
            for (long offset = gap.startOffset(); offset < gap.endOffset(); offset++) {
                Send send = partition.findRecord(offset);
                if (send != null && (send.startNanos() > lossNanos || partition.hasCopy(lossNanos, offset, send))) {
                    report.addViolation(
                            ViolationKind.SURVIVING_COPY_GIVEN_UP,
                            gap.timeNanos(),
                            "%s: %s skips offset=%d, which had a copy after the disk loss at timeNanos=%d: %s"
                                    .formatted(partition.partition, gap, offset, lossNanos, send));
                }
            }
            report.addCount(HistoryChecker.GAPS, 1);
            removeRecords(gap.startOffset(), gap.endOffset(), HistoryChecker.LOST_RECORDS);
        }
        partition.skips.forEach(
                skip -> removeRecords(skip.startOffset(), skip.endOffset(), HistoryChecker.SKIPPED_RECORDS));
    }

    private void removeRecords(long startOffset, long endOffset, String counter) {
        for (long offset = startOffset; offset < endOffset; offset++) {
            if (partition.findRecord(offset) != null) {
                partition.log.set((int) offset, null);
                report.addCount(counter, 1);
            }
        }
    }
}
