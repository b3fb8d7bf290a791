package io.tierlog.tiering.tail;

import java.time.Duration;

/**
 * When an unanswered PUT is sent again. The attempts go on, because those that were sent during a stall of the store may get no
 * response before their timeout.
 */
final class HedgeSchedule {
    /** At {@link #MIN_REPEAT_DELAY_NANOS}, this many attempts span more than the timeout of the first. */
    static final int MAX_CONCURRENT_ATTEMPTS = 16;

    private static final int EARLY_HEDGE_COUNT = 2;
    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    /** An attempt is slow below 20 MB/s. */
    private static final long HEDGE_DELAY_NANOS_PER_BYTE = 50;

    private static final long MIN_REPEAT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    /** The attempts after the early ones send at most 500 kB/s, so that they do not congest a slow store. */
    private static final long REPEAT_DELAY_NANOS_PER_BYTE = 2_000;

    private HedgeSchedule() {}

    /** Returns the delay of the next attempt, after the start of the last of {@code runningAttemptCount}. */
    static long computeDelayNanos(int runningAttemptCount, int sizeBytes) {
        return runningAttemptCount <= EARLY_HEDGE_COUNT
                ? (MIN_HEDGE_DELAY_NANOS + HEDGE_DELAY_NANOS_PER_BYTE * sizeBytes)
                        * runningAttemptCount
                        * runningAttemptCount
                : Math.max(MIN_REPEAT_DELAY_NANOS, REPEAT_DELAY_NANOS_PER_BYTE * sizeBytes);
    }
}
