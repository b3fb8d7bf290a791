package io.tierlog.simulatedio;

import io.tierlog.common.io.Timer;
import org.jspecify.annotations.Nullable;

/** One queued task. Events run in the order of ({@code timeNanos}, {@code sequence}). */
final class Event implements Comparable<Event>, Timer {
    final long timeNanos;
    final long sequence;
    /** Null for a task of the test or of the simulated infrastructure. */
    final @Nullable SimulatedThread thread;
    /** Null once the event is cancelled. */
    @Nullable
    Runnable task;

    Event(long timeNanos, long sequence, @Nullable SimulatedThread thread, Runnable task) {
        this.timeNanos = timeNanos;
        this.sequence = sequence;
        this.thread = thread;
        this.task = task;
    }

    @Override
    public void cancel() {
        if (thread != null) {
            thread.checkCurrentThread("Timer.cancel");
        }
        task = null;
    }

    @Override
    public int compareTo(Event other) {
        return timeNanos != other.timeNanos
                ? Long.compare(timeNanos, other.timeNanos)
                : Long.compare(sequence, other.sequence);
    }
}
