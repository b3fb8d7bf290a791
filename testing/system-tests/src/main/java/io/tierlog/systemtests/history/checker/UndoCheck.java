package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Checks holds, purges, undeletes and their audit events. A restore may lose a change that no snapshot was confirmed to have. */
final class UndoCheck {
    private final CheckReport report;
    private final List<Event.AuditedChange> auditedChanges = new ArrayList<>();
    private final Set<Event.AuditEntry> auditEntries = new HashSet<>();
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
            case Event.AuditedChange change -> auditedChanges.add(change);
            case Event.AuditEntry entry -> auditEntries.add(entry);
            default -> {}
        }
    }

    /** Runs after the last event. */
    void checkAuditLog() {
        for (Event.AuditedChange change : auditedChanges) {
            if (auditEntries.contains(new Event.AuditEntry(change.operation(), "topic:" + change.topic()))) {
                report.addCount(HistoryChecker.AUDITED_CHANGES, 1);
            } else if (lastRestoreNanos < change.startNanos()) {
                report.addViolation(ViolationKind.LOST_AUDIT_EVENT, change.startNanos(), change.toString());
            }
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
