package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/** Checks that retention or a DeleteRecords call explains each offset of one partition that is reported as gone. */
final class DeletionCheck {
    private final PartitionHistory partition;
    private final CheckReport report;

    /** A DeleteRecords call may take effect from its start, whatever its outcome. */
    private final LowerBound requestedStart = new LowerBound();

    /** The highest end offset such that every record below it had been sent by a given time. */
    private final LowerBound sentEnd = new LowerBound();

    DeletionCheck(PartitionHistory partition, CheckReport report) {
        this.partition = partition;
        this.report = report;
        partition.deletions.stream()
                .sorted(Comparator.comparingLong(Event.DeleteRecords::startNanos))
                .forEach(deletion -> requestedStart.addObservation(deletion.startNanos(), deletion.beforeOffset()));
        if (partition.partition.retentionMs() != Event.NONE) {
            for (int offset = 0; offset < partition.log.size(); offset++) {
                Send send = partition.log.get(offset);
                sentEnd.addObservation(send == null ? 0 : send.startNanos(), offset + 1L);
            }
        }
    }

    void checkDeletions() {
        for (Event.OffsetQuery query : partition.answeredQueries) {
            if (query.kind() == QueryKind.EARLIEST) {
                checkStartOffset(query.offset(), query);
            }
        }
        for (Event.DeleteRecords deletion : partition.deletions) {
            if (deletion.failure() == null) {
                checkStartOffset(deletion.lowWatermark(), deletion);
            }
        }
        partition.outOfRangeErrors.forEach(this::checkOutOfRange);
        report.addCount(
                partition.partition.retentionMs() == Event.NONE
                        ? HistoryChecker.DELETED_RECORDS
                        : HistoryChecker.EXPIRED_RECORDS,
                partition.logStart.getFinalValue());
    }

    private void checkStartOffset(long startOffset, Event.Call call) {
        long maxStartOffset = getMaxStartOffset(call.endNanos());
        if (startOffset > maxStartOffset) {
            report.addViolation(
                    ViolationKind.UNJUSTIFIED_DELETION,
                    call.endNanos(),
                    "%s: %s, but retention and DeleteRecords explain only offset=%d"
                            .formatted(partition.partition, call, maxStartOffset));
        }
    }

    /** The consumers ask only for offsets up to the committed end, so only a deletion, or the loss of their last records, justifies the error. */
    private void checkOutOfRange(Event.OutOfRange error) {
        report.addCount("out-of-range errors", 1);
        SkipCheck.Skip skip = partition.findSkip(error.offset() - 1);
        if (error.truncated() && skip != null && skip.followsDiskLoss() && error.endNanos() > skip.crashNanos()) {
            return;
        }
        long maxStartOffset = Math.min(
                getMaxStartOffset(error.endNanos()),
                partition.findAnswerAfter(QueryKind.EARLIEST, error.endNanos()).orElse(Long.MAX_VALUE));
        if (error.offset() >= maxStartOffset) {
            report.addViolation(
                    ViolationKind.UNJUSTIFIED_OUT_OF_RANGE,
                    error.endNanos(),
                    "%s: %s, but the earliest offset was at most %d"
                            .formatted(partition.partition, error, maxStartOffset));
        }
    }

    private long getMaxStartOffset(long timeNanos) {
        long retentionNanos = TimeUnit.MILLISECONDS.toNanos(partition.partition.retentionMs());
        return partition.findNextUsableOffset(
                Math.max(requestedStart.getValueBefore(timeNanos), sentEnd.getValueBefore(timeNanos - retentionNanos)));
    }
}
