package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The changes of leader that the epochs of the read records show. Each lies between the last read of one epoch and the first of the next. */
final class LeaderChanges {
    /** A client may learn of a change this much later, or still read the records of the previous epoch. */
    private static final long MARGIN_NANOS = TimeUnit.SECONDS.toNanos(15);

    private record Change(long startNanos, long endNanos) {}

    private final Map<Integer, Event.Read> lastReadsByPartition = new HashMap<>();
    private final List<Change> changes = new ArrayList<>();

    void addRead(Event.Read read) {
        Event.Read previous = lastReadsByPartition.get(read.partition());
        if (previous != null && read.leaderEpoch() > previous.leaderEpoch()) {
            changes.add(new Change(previous.startNanos(), read.endNanos()));
        }
        // Only a read of new records bounds the time of the next change.
        if (previous == null
                || read.getEndOffset() > previous.getEndOffset()
                || read.leaderEpoch() > previous.leaderEpoch()) {
            lastReadsByPartition.put(read.partition(), read);
        }
    }

    boolean hasChangeNear(long timeNanos) {
        return changes.stream()
                .anyMatch(change -> timeNanos >= change.startNanos() - MARGIN_NANOS
                        && timeNanos <= change.endNanos() + MARGIN_NANOS);
    }
}
