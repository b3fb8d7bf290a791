package io.tierlog.common.io;

/** The time source of one node. */
public interface Clock {
    /** Returns monotonic time in nanoseconds, with an arbitrary origin. */
    long getMonotonicNanos();

    /** Returns wall-clock time in milliseconds since the Unix epoch. It may jump in either direction. */
    long getWallClockMillis();
}
