package io.tierlog.tiering.tail;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The virtual time of a simulation, and the bandwidth that the uploads of all its brokers share. */
final class VirtualLink {
    private record Event(long timeNanos, long index, Runnable task) {}

    double bytesPerSecond = Double.POSITIVE_INFINITY;

    /** Concurrent bodies take turns at fragments of this size. By default, they pass whole, in the order of their starts. */
    int fragmentBytes = Integer.MAX_VALUE;

    long nowNanos;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::index));
    private long eventCount;
    private long freeNanos;

    void scheduleAt(long timeNanos, Runnable task) {
        events.add(new Event(Math.max(timeNanos, nowNanos), eventCount++, task));
    }

    void scheduleTask(double delayMs, Runnable task) {
        scheduleAt(nowNanos + (long) (delayMs * 1e6), task);
    }

    void sendBytes(int sizeBytes, Runnable onSent) {
        int sentBytes = Math.min(sizeBytes, fragmentBytes);
        freeNanos = Math.max(freeNanos, nowNanos) + (long) (1e9 * sentBytes / bytesPerSecond);
        scheduleAt(freeNanos, sentBytes == sizeBytes ? onSent : () -> sendBytes(sizeBytes - sentBytes, onSent));
    }

    void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.task().run();
        }
        nowNanos = endNanos;
    }
}
