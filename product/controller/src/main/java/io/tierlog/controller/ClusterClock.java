package io.tierlog.controller;

import io.tierlog.common.io.Clock;
import io.tierlog.metadata.wire.LogEntry;
import java.time.Duration;
import java.util.List;

/**
 * Computes the cluster time, by which retention measures age. Owned by the controller's loop; it outlives leaderships.
 *
 * <p>While the cluster runs, the time advances with monotonic time and never beyond the median of the nodes' clocks.
 * After a full stop it catches up once by the length of the stop, which is measured from the upper median before to the
 * lower median after, so that no single wrong clock can lengthen it. See {@code journal/cluster-time.md}.
 */
final class ClusterClock {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** The number of live ticks after which a follower knows that the cluster is running. */
    private static final int RUNNING_TICK_COUNT = 10;

    /** A cluster time, and the {@link LogEntry#wallClockMs} that goes with it. */
    record Reading(long clusterTimeMs, long wallClockMs) {}

    private final Clock clock;
    private final long tickIntervalNanos;

    /** The cluster time was {@code anchorTimeMs} at the monotonic time {@code anchorNanos}. */
    private long anchorTimeMs;

    private long anchorNanos;
    private int followedTickCount;
    private boolean catchUpPending = true;

    ClusterClock(Clock clock, Duration tickInterval) {
        this.clock = clock;
        this.tickIntervalNanos = tickInterval.toNanos();
        this.anchorNanos = clock.getMonotonicNanos();
    }

    /** Returns whether this process has not yet seen the cluster run, so that the time may be behind by a full stop. */
    boolean isCatchUpPending() {
        return catchUpPending;
    }

    /** Returns an upper bound on the time that {@link #advanceTime} would return now. */
    long getMaxTimeMs() {
        return anchorTimeMs + Math.ceilDiv(clock.getMonotonicNanos() - anchorNanos, NANOS_PER_MILLI);
    }

    /** Notes a committed cluster time. One that this clock has computed itself changes nothing. */
    void followTime(long clusterTimeMs) {
        if (clusterTimeMs <= anchorTimeMs) {
            return;
        }
        long nowNanos = clock.getMonotonicNanos();
        // Replayed entries arrive in a burst and are not counted.
        if (nowNanos - anchorNanos > tickIntervalNanos / 2 && ++followedTickCount >= RUNNING_TICK_COUNT) {
            catchUpPending = false;
        }
        anchorTimeMs = clusterTimeMs;
        anchorNanos = nowNanos;
    }

    /** Returns the time after a full stop. With fewer than two clocks, the stop does not count as age. */
    Reading catchUp(Reading committed, List<Long> wallClocksMs) {
        catchUpPending = false;
        long timeMs = committed.clusterTimeMs();
        if (wallClocksMs.size() >= 2 && committed.wallClockMs() != LogEntry.UNKNOWN_WALL_CLOCK) {
            long lowerMedianMs = selectSorted(wallClocksMs, (wallClocksMs.size() - 1) / 2);
            timeMs = Math.max(timeMs, Math.min(lowerMedianMs, timeMs + lowerMedianMs - committed.wallClockMs()));
        }
        anchorTimeMs = timeMs;
        anchorNanos = clock.getMonotonicNanos();
        return new Reading(
                timeMs, wallClocksMs.size() >= 2 ? computeUpperMedian(wallClocksMs) : LogEntry.UNKNOWN_WALL_CLOCK);
    }

    /** Returns the time of a running cluster; {@code wallClocksMs} is not empty. */
    Reading advanceTime(Reading committed, List<Long> wallClocksMs) {
        long elapsedMs = (clock.getMonotonicNanos() - anchorNanos) / NANOS_PER_MILLI;
        long medianMs = computeUpperMedian(wallClocksMs);
        long timeMs = Math.max(committed.clusterTimeMs(), Math.min(medianMs, anchorTimeMs + elapsedMs));
        anchorTimeMs = timeMs;
        anchorNanos += elapsedMs * NANOS_PER_MILLI;
        if (wallClocksMs.size() >= 2) {
            return new Reading(timeMs, medianMs);
        }
        return new Reading(
                timeMs,
                committed.wallClockMs() == LogEntry.UNKNOWN_WALL_CLOCK
                        ? LogEntry.UNKNOWN_WALL_CLOCK
                        : committed.wallClockMs() + timeMs - committed.clusterTimeMs());
    }

    private static long computeUpperMedian(List<Long> values) {
        return selectSorted(values, values.size() / 2);
    }

    private static long selectSorted(List<Long> values, int index) {
        return values.stream().sorted().toList().get(index);
    }
}
