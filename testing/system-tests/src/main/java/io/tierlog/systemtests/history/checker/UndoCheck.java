package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Checks holds, purges and undeletes. A restore may lose a hold or a purge that no snapshot was confirmed to have. */
final class UndoCheck {
    private final CheckReport report;
    private long lastRestoreNanos = Long.MIN_VALUE;

    UndoCheck(CheckReport report) {
        this.report = report;
    }

    /** Takes the events in the order of writing. */
    void checkEvent(Event event) {
        switch (event) {
            case Event.Restore restore -> lastRestoreNanos = restore.timeNanos();
            case Event.HeldRemoval removal -> {
                report.addCount(HistoryChecker.HELD_REMOVALS, 1);
                if (removal.accepted() && lastRestoreNanos < removal.holdNanos()) {
                    report.addViolation(ViolationKind.UNJUSTIFIED_DELETION, removal.endNanos(), removal.toString());
                }
            }
            case Event.Undelete undelete -> checkUndelete(undelete);
            default -> {}
        }
    }

    private void checkUndelete(Event.Undelete undelete) {
        report.addCount(HistoryChecker.UNDELETES, 1);
        long[] retainedOffsets = LongStream.of(undelete.readOffsets())
                .filter(offset -> offset >= undelete.purgedEndOffset())
                .toArray();
        if (!Arrays.equals(
                retainedOffsets,
                LongStream.range(undelete.purgedEndOffset(), undelete.endOffset())
                        .toArray())) {
            report.addViolation(
                    ViolationKind.LOST_RECORD,
                    undelete.endNanos(),
                    "%s: the undelete restored %d of the offsets [%d, %d)"
                            .formatted(
                                    undelete.topic(),
                                    retainedOffsets.length,
                                    undelete.purgedEndOffset(),
                                    undelete.endOffset()));
        }
        if (retainedOffsets.length < undelete.readOffsets().length && lastRestoreNanos < undelete.startNanos()) {
            report.addViolation(
                    ViolationKind.EARLIEST_OFFSET_TOO_LOW,
                    undelete.endNanos(),
                    "%s: the undelete restored offsets below purgedEndOffset=%d"
                            .formatted(undelete.topic(), undelete.purgedEndOffset()));
        }
    }
}
