package io.tierlog.tiering.schedule;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how long PUTs wait for bandwidth, whichever broker uses it. Independent delays leave the fastest confirmation of a period
 * unchanged, and a queue delays it too. Not thread-safe.
 */
final class QueueEstimator {
    /**
     * The confirmations of a quarter of a second, or of a longer time if they are rare and fast.
     *
     * @param delayNanos the shortest time from the start of a key until its confirmation; without one, the age of the oldest key
     * @param confirmedBytes the size of the confirmed objects
     * @param queueLevel the delay above the base, relative to what the store's variation explains; above 1, PUTs queue
     * @param isSteady whether the store's latency hardly varies, so that {@code queueLevel} is reliable
     */
    record Period(long durationNanos, long delayNanos, long confirmedBytes, double queueLevel, boolean isSteady) {
        double countNominalPeriods() {
            return (double) durationNanos / MIN_PERIOD_NANOS;
        }

        double computeRate(long sizeBytes) {
            return sizeBytes * 1e9 / durationNanos;
        }
    }

    /** How near the broker is to the store's limit. Estimates that rose with a queue would let that queue grow without end. */
    enum Load {
        /** No upload waits for bandwidth. */
        LOW,
        /** Optional uploads wait. */
        HIGH,
        /** The tail waits too. */
        PACED
    }

    /** Brokers that keep a queue on purpose empty it once in this time. */
    static final Duration DRAIN_INTERVAL = Duration.ofSeconds(10);

    private static final long CYCLE_NANOS = DRAIN_INTERVAL.toNanos() * 5 / 4;
    private static final long MIN_PERIOD_NANOS = Duration.ofMillis(250).toNanos();
    private static final long SPARSE_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MIN_SAMPLE_COUNT = 4;

    private static final double BASE_INCREASE_FACTOR = 1.01;

    private static final long MAX_SPREAD_NANOS = Duration.ofMillis(200).toNanos();
    private static final double NOISE_STEP_FACTOR = 1.05;
    private static final double MIN_NOISE_NANOS = 4e6;
    private static final double INITIAL_NOISE_NANOS = 12e6;
    private static final double MAX_NOISE_NANOS = 25e6;
    private static final int QUEUE_NOISE_FACTOR = 6;

    /** Bursts that fill the link leave some small object fast, so a lasting rise of the mean delay counts as a queue too. */
    private static final int MAX_SLOW_PERIOD_COUNT = 3;

    private static final double MIN_OVERTAKE_SHARE = 0.08;
    private static final long MAX_VARIATION_NANOS = Duration.ofMillis(40).toNanos();

    private static final double THRESHOLD_INCREASE_FACTOR = 1.25;
    private static final double THRESHOLD_DECAY_FACTOR = 0.998;
    private static final double MAX_THRESHOLD_FACTOR = 4;

    private double thresholdFactor = 1;
    private int slowPeriodCount;
    private double overtakeShare;
    private long cycleStartNanos;
    private long cycleDelayNanos;
    private long periodStartNanos;
    private int sampleCount;
    private long minDelayNanos = Long.MAX_VALUE;
    private long totalDelayNanos;
    private long confirmedBytes;
    private long previousDelayNanos;
    private boolean hasBase;
    private long baseNanos;

    /** How much longer than the base the mean confirmation takes. */
    private long spreadNanos;

    private double noiseNanos = INITIAL_NOISE_NANOS;

    /** Starts a new period and cycle after a time without samples. */
    void resumeSampling(long nowNanos) {
        startCycle(nowNanos);
        startPeriod(nowNanos);
    }

    private void startPeriod(long nowNanos) {
        periodStartNanos = nowNanos;
        sampleCount = 0;
        minDelayNanos = Long.MAX_VALUE;
        totalDelayNanos = 0;
        confirmedBytes = 0;
    }

    /** Records a successful PUT; {@code hasOvertaken} if an earlier one that is no larger is still running. */
    void recordResponse(boolean hasOvertaken) {
        overtakeShare += ((hasOvertaken ? 1 : 0) - overtakeShare) / 256;
    }

    void recordConfirmation(int sizeBytes, long delayNanos) {
        sampleCount++;
        minDelayNanos = Math.min(minDelayNanos, delayNanos);
        totalDelayNanos += delayNanos;
        confirmedBytes += sizeBytes;
    }

    /**
     * Returns the current period and starts the next one, or returns null if it is not complete.
     *
     * @param oldestAgeNanos how long the oldest unconfirmed key has waited, or 0
     * @param tailBytesPerSecond the recent rate of new tail bytes
     */
    @Nullable
    Period finishPeriod(long oldestAgeNanos, double tailBytesPerSecond, Load load, long nowNanos) {
        long durationNanos = nowNanos - periodStartNanos;
        long delayNanos = sampleCount > 0 ? minDelayNanos : oldestAgeNanos;
        boolean isComplete = sampleCount >= MIN_SAMPLE_COUNT
                || (sampleCount > 0 && durationNanos >= SPARSE_PERIOD_NANOS)
                || (hasBase && delayNanos > 2 * getTypicalNanos() + MIN_PERIOD_NANOS);
        if (durationNanos < MIN_PERIOD_NANOS || !isComplete) {
            return null;
        }
        long meanDelayNanos = sampleCount > 0 ? totalDelayNanos / sampleCount : delayNanos;
        if (!hasBase) {
            hasBase = true;
            baseNanos = delayNanos;
        }
        double thresholdNanos = Math.max(thresholdFactor * QUEUE_NOISE_FACTOR * noiseNanos, baseNanos / 2.0)
                + UploadScheduler.estimateTransferNanos(tailBytesPerSecond);
        thresholdFactor = Math.max(1, thresholdFactor * THRESHOLD_DECAY_FACTOR);
        boolean isSteady = noiseNanos < 1.25 * MIN_NOISE_NANOS && spreadNanos < baseNanos;
        // The mean of a variable store also rises when repetitions pause.
        slowPeriodCount =
                meanDelayNanos > (isSteady ? 1.5 : 2.5) * getTypicalNanos() + thresholdNanos ? slowPeriodCount + 1 : 0;
        double queueLevel =
                Math.max((delayNanos - baseNanos) / thresholdNanos, (double) slowPeriodCount / MAX_SLOW_PERIOD_COUNT);
        if (sampleCount > 0) {
            updateLatency(meanDelayNanos, load);
            updateCycle(nowNanos);
            detectVariation(meanDelayNanos, load);
        }
        Period period = new Period(durationNanos, delayNanos, confirmedBytes, queueLevel, isSteady);
        startPeriod(nowNanos);
        return period;
    }

    /** Reports a queue at a rate that caused none before. If that recurs, it is the store's variation, unless the store was steady. */
    void raiseThreshold() {
        thresholdFactor = Math.min(
                thresholdFactor * THRESHOLD_INCREASE_FACTOR,
                Math.min(MAX_THRESHOLD_FACTOR, 1.25 * noiseNanos / MIN_NOISE_NANOS));
    }

    /** Returns the {@link Period#delayNanos} without a queue. */
    long getBaseNanos() {
        return baseNanos;
    }

    /** Returns the mean delay of a confirmation without a queue. */
    long getTypicalNanos() {
        return baseNanos + spreadNanos;
    }

    /** Returns whether the size of the objects, and not the store's variation, makes the mean delay much longer than the base. */
    boolean hasSlowTransfers() {
        return spreadNanos > Math.max(baseNanos, MAX_VARIATION_NANOS) && overtakeShare < MIN_OVERTAKE_SHARE;
    }

    /** Returns the median difference between the delays of consecutive periods. */
    long getNoiseNanos() {
        return (long) noiseNanos;
    }

    /** Reports that {@code delayNanos} has not fallen with the load, and is thus the store's latency. */
    void raiseBase(long delayNanos) {
        baseNanos = Math.max(baseNanos, delayNanos);
    }

    private void updateLatency(long meanDelayNanos, Load load) {
        if (minDelayNanos < baseNanos) {
            baseNanos = (baseNanos + minDelayNanos) / 2;
        } else if (load == Load.LOW) {
            baseNanos = Math.min(minDelayNanos, (long) (baseNanos * BASE_INCREASE_FACTOR));
        }
        long sampleNanos = Math.clamp(
                meanDelayNanos - baseNanos, 0, Math.min(MAX_SPREAD_NANOS, spreadNanos + getTypicalNanos() / 2));
        if (load == Load.LOW || sampleNanos < spreadNanos / 2) {
            spreadNanos += (sampleNanos - spreadNanos) / 16;
        }
        if (load == Load.LOW) {
            boolean isNoisier = Math.abs(minDelayNanos - previousDelayNanos) > noiseNanos;
            noiseNanos = Math.clamp(
                    isNoisier ? noiseNanos * NOISE_STEP_FACTOR : noiseNanos / NOISE_STEP_FACTOR,
                    MIN_NOISE_NANOS,
                    MAX_NOISE_NANOS);
        }
        previousDelayNanos = minDelayNanos;
    }

    /** A store can become variable while optional uploads wait, and so while its variation is not measured. A queue reorders no PUTs. */
    private void detectVariation(long meanDelayNanos, Load load) {
        if (load == Load.HIGH && overtakeShare > MIN_OVERTAKE_SHARE) {
            noiseNanos = Math.max(noiseNanos, 2 * MIN_NOISE_NANOS);
            spreadNanos += Math.max(0, Math.min(meanDelayNanos - baseNanos, MAX_VARIATION_NANOS) - spreadNanos) / 16;
        }
    }

    /** A delay that has lasted through a drain is the store's latency. */
    private void updateCycle(long nowNanos) {
        cycleDelayNanos = Math.min(cycleDelayNanos, minDelayNanos);
        if (nowNanos - cycleStartNanos > CYCLE_NANOS) {
            raiseBase(cycleDelayNanos);
            startCycle(nowNanos);
        }
    }

    private void startCycle(long nowNanos) {
        cycleStartNanos = nowNanos;
        cycleDelayNanos = Long.MAX_VALUE;
    }
}
