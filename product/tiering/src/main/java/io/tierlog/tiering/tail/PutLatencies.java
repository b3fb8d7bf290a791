package io.tierlog.tiering.tail;

import java.util.Arrays;

/** The durations of the latest successful PUTs of one stream. Not thread-safe. */
final class PutLatencies {
    private static final int SAMPLE_COUNT = 256;

    /** Few enough to follow a queue quickly, and so many that independent delays are rarely all long. */
    private static final int RECENT_SAMPLE_COUNT = 8;

    private static final double MIN_OVERTAKE_PROBABILITY = 0.1;

    /**
     * A repetition of this size must be certain to overtake, and a smaller one likely in proportion. Repeated bytes delay their
     * object and fill the window, which limits the rate of the stream (journal/other-inputs.md).
     */
    private static final double CERTAIN_OVERTAKE_BYTES = 8 << 20;

    private final long[] durationsNanos = new long[SAMPLE_COUNT];
    private long[] sortedNanos = new long[0];
    private long sampleCount;
    private long baseNanos = Long.MAX_VALUE;
    private long queueNanos;

    /** {@code wasAlone} means that no other PUT was running at the start of this one, which has thus not waited for any. */
    void recordPut(long durationNanos, boolean wasAlone) {
        durationsNanos[(int) (sampleCount++ % SAMPLE_COUNT)] = durationNanos;
        sortedNanos = Arrays.copyOf(durationsNanos, (int) Math.min(sampleCount, SAMPLE_COUNT));
        Arrays.sort(sortedNanos);
        if (durationNanos < baseNanos) {
            baseNanos = durationNanos;
        } else if (wasAlone) {
            baseNanos += (durationNanos - baseNanos) / RECENT_SAMPLE_COUNT;
        }
        long recentMinNanos = durationNanos;
        for (long index = Math.max(0, sampleCount - RECENT_SAMPLE_COUNT); index < sampleCount; index++) {
            recentMinNanos = Math.min(recentMinNanos, durationsNanos[(int) (index % SAMPLE_COUNT)]);
        }
        queueNanos = Math.max(0, recentMinNanos - baseNanos);
    }

    /** Returns the delay beyond a fast PUT's that all recent PUTs have in common. It grows if they wait for bandwidth. */
    long getQueueNanos() {
        return queueNanos;
    }

    /** Returns whether the following methods can be called. */
    boolean hasDistribution() {
        return sampleCount >= RECENT_SAMPLE_COUNT;
    }

    /** Returns the age at which a PUT is late. A steady store has no late PUTs. */
    long computeLateNanos() {
        return Math.max(getQuantileNanos(0.8), getQuantileNanos(0.5) * 3 / 2);
    }

    /** Returns whether a median PUT that starts now may well end before one that has run for {@code ageNanos}, or that is slower than any sample.
     * The more {@code repeatedBytes} that costs, the likelier it must be. */
    boolean mayOvertake(long ageNanos, long repeatedBytes) {
        double minProbability = Math.clamp(repeatedBytes / CERTAIN_OVERTAKE_BYTES, MIN_OVERTAKE_PROBABILITY, 1);
        return countSamplesAbove(ageNanos + getQuantileNanos(0.5)) >= minProbability * countSamplesAbove(ageNanos);
    }

    private long getQuantileNanos(double quantile) {
        return sortedNanos[(int) (quantile * sortedNanos.length)];
    }

    private int countSamplesAbove(long durationNanos) {
        int count = 0;
        while (count < sortedNanos.length && sortedNanos[sortedNanos.length - 1 - count] > durationNanos) {
            count++;
        }
        return count;
    }
}
