package io.tierlog.server.network;

import java.util.Random;

/** The times at which one broker's tail objects are confirmed. It starts a PUT every 20 ms, and confirms objects in order. */
final class StoreModel {
    /** The distribution of a PUT's duration, which is log-normal. */
    enum Latency {
        FIXED(32, 36),
        STANDARD(45, 200),
        EXPRESS(6, 20);

        private final double medianMs;
        private final double p99Ms;

        Latency(double medianMs, double p99Ms) {
            this.medianMs = medianMs;
            this.p99Ms = p99Ms;
        }
    }

    private static final long PUT_INTERVAL_NANOS = 20_000_000;
    private static final long ENCODING_NANOS = 2_000_000;
    private static final double NORMAL_P99 = 2.326;

    private final long[] confirmationNanos;

    /** Each object repeats the records of {@code repeatCount} predecessors, so it confirms those too. */
    StoreModel(Latency latency, int repeatCount, long durationNanos, Random random) {
        int objectCount = (int) (durationNanos / PUT_INTERVAL_NANOS) + 1;
        confirmationNanos = new long[objectCount];
        for (int index = 0; index < objectCount; index++) {
            confirmationNanos[index] =
                    index * PUT_INTERVAL_NANOS + ENCODING_NANOS + drawNanos(latency.medianMs, latency.p99Ms, random);
        }
        for (int index = 0; index < objectCount; index++) {
            for (int later = index + 1; later <= index + repeatCount && later < objectCount; later++) {
                confirmationNanos[index] = Math.min(confirmationNanos[index], confirmationNanos[later]);
            }
            confirmationNanos[index] = Math.max(confirmationNanos[index], confirmationNanos[Math.max(index - 1, 0)]);
        }
    }

    static long drawNanos(double medianMs, double p99Ms, Random random) {
        return (long) (1e6 * medianMs * Math.pow(p99Ms / medianMs, random.nextGaussian() / NORMAL_P99));
    }

    /** Returns when the bucket has a record that was committed at {@code commitNanos}. */
    long getConfirmationNanos(long commitNanos) {
        return confirmationNanos[(int) Math.ceilDiv(commitNanos, PUT_INTERVAL_NANOS)];
    }
}
