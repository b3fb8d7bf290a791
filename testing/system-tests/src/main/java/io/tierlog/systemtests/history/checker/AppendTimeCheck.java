package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import java.util.HashMap;
import java.util.Map;

/** Checks that {@code LogAppendTime} never decreases with the offset, and that a record has the time of its acknowledgement. */
final class AppendTimeCheck {
    private final HistoryIndex index;
    private final CheckReport report;
    private final Map<Long, Event.AppendTimeSend> unreadSends = new HashMap<>();
    private long previousTimestamp;

    AppendTimeCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
    }

    /** Takes the events in the order of writing, in which all sends precede the reads. */
    void checkEvent(Event event) {
        if (event instanceof Event.AppendTimeSend send) {
            unreadSends.put(send.offset(), send);
        } else if (event instanceof Event.AppendTimeRead read) {
            report.addCount(HistoryChecker.APPEND_TIMES, 1);
            Event.AppendTimeSend send = unreadSends.remove(read.offset());
            if (read.timestamp() < previousTimestamp || (send != null && send.timestamp() != read.timestamp())) {
                report.addViolation(
                        ViolationKind.WRONG_APPEND_TIME,
                        send == null ? index.finalReadStartNanos : send.timeNanos(),
                        "%s follows previousTimestamp=%d, and was acknowledged as %s"
                                .formatted(read, previousTimestamp, send));
            }
            previousTimestamp = read.timestamp();
        }
    }

    /** Runs after the last event. */
    void checkCompletion() {
        for (Event.AppendTimeSend send : unreadSends.values()) {
            if (!index.hasGap(Event.Workload.APPEND_TIME, 0, send.offset(), send.offset())) {
                report.addViolation(ViolationKind.LOST_RECORD, send.timeNanos(), send.toString());
            }
        }
    }
}
