package io.tierlog.tiering.schedule;

import io.tierlog.tiering.schedule.QueueEstimator.Period;
import java.time.Duration;

/**
 * Paces the tail objects of one broker while the store cannot take them all, so that the backlog waits in the log, where small writes
 * can pass it. A proportional-integral controller keeps a short queue. Not thread-safe.
 */
final class TailPacer {
    private static final double MIN_BYTES_PER_SECOND = 32 << 10;
    private static final long MIN_TARGET_QUEUE_NANOS = Duration.ofMillis(35).toNanos();
    private static final long MAX_SPACING_NANOS = Duration.ofMillis(30).toNanos();
    private static final double MAX_INDEX_SHARE = 0.2;
    /** A broker whose rate has grown accepts a shorter queue, so that the shares of a common limit converge. */
    private static final double FAIRNESS_NANOS = 20e6;

    private static final double MAX_DEBT_SECONDS = 0.4;
    private static final double MIN_BURST_SECONDS = 0.05;
    private static final double PROPORTIONAL_GAIN_PER_SECOND = 1.5;
    private static final double INTEGRAL_GAIN_PER_PERIOD = 0.15;
    private static final double MAX_ERROR_SECONDS = 0.2;

    /** All brokers empty the queue at the same multiples of the wall clock, or they would mistake each other's queue for latency. */
    private static final long DRAIN_INTERVAL_MS = QueueEstimator.DRAIN_INTERVAL.toMillis();

    private static final long MIN_UNUSED_NANOS = Duration.ofSeconds(2).toNanos();

    /** A delay that pacing has not reduced by a fifth within this time is the store's latency. */
    private static final long MAX_EXCESS_NANOS = Duration.ofSeconds(2).toNanos();

    /** After this many periods without a queue, the rate rises faster with each one. */
    private static final int EMPTY_PERIOD_COUNT = 3;

    private final QueueEstimator estimator;
    private final ByteBucket bucket = new ByteBucket();
    private final long startNanos;
    private final double initialBytesPerSecond;

    /** The integral term: this broker's part of the store's bandwidth. */
    private double shareBytesPerSecond;

    private double gain = 0.7;
    private long indexBytes;
    private long unconfirmedNanos;
    private double meanQueueNanos;
    private double meanBytesPerSecond;
    private long unusedNanos;
    private int emptyPeriodCount;

    /** The consecutive periods whose delay is far above the target and has not fallen, and the delay and the rate before them. */
    private long excessNanos;

    private long excessDelayNanos;
    private double excessShareBytesPerSecond;

    TailPacer(QueueEstimator estimator, double bytesPerSecond, long nowNanos) {
        this.estimator = estimator;
        this.startNanos = nowNanos;
        this.shareBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond);
        this.excessShareBytesPerSecond = shareBytesPerSecond;
        this.initialBytesPerSecond = shareBytesPerSecond;
        bucket.setRate(gain * shareBytesPerSecond, MIN_BURST_SECONDS, nowNanos);
    }

    long getStartNanos() {
        return startNanos;
    }

    double getBytesPerSecond() {
        return shareBytesPerSecond;
    }

    /** Returns the time for which bytes at the paced rate may be unconfirmed. */
    double computeWindowSeconds() {
        return 3 * computeTargetNanos() / 1e9;
    }

    /** Returns how many bytes of a backlog may be sent now. If it is 0, see {@link #findResumeNanos}. */
    long computeAllowedBytes(long unconfirmedBytes, long nowNanos) {
        return findResumeNanos(unconfirmedBytes, nowNanos) > nowNanos
                ? 0
                : (long) Math.max(1, bucket.computeBalanceBytes(nowNanos));
    }

    /** Returns when more of a backlog may be sent, or {@link Long#MAX_VALUE} if that requires a confirmation. */
    long findResumeNanos(long unconfirmedBytes, long nowNanos) {
        return unconfirmedBytes > shareBytesPerSecond * computeWindowSeconds()
                ? Long.MAX_VALUE
                : nowNanos + bucket.computeDelayNanos(nowNanos);
    }

    /** Wide spacing would send bursts, so only the share of the indexes lengthens it beyond {@link #MAX_SPACING_NANOS}. */
    long computeKeySpacingNanos(long desiredNanos) {
        return Math.max(Math.min(desiredNanos, MAX_SPACING_NANOS), (long)
                (1e9 * indexBytes / MAX_INDEX_SHARE / shareBytesPerSecond));
    }

    void recordSent(int sizeBytes, long newIndexBytes, long wallClockMs, long nowNanos) {
        indexBytes = newIndexBytes;
        long drainMs = 4 * (computeTargetNanos() - estimator.getBaseNanos()) / 1_000_000;
        boolean drains = Math.floorMod(wallClockMs, DRAIN_INTERVAL_MS) < drainMs;
        bucket.setRate(
                (drains ? gain / 2 : gain) * shareBytesPerSecond,
                Math.max(
                        MIN_BURST_SECONDS,
                        1.25 * Math.max(estimator.getTypicalNanos(), computeKeySpacingNanos(0)) / 1e9),
                nowNanos);
        bucket.takeBytes(sizeBytes, MAX_DEBT_SECONDS, nowNanos);
    }

    /** Adjusts the rate after {@code period}, and returns whether pacing goes on. */
    boolean updateRate(Period period, boolean hadBacklog, long nowNanos) {
        unconfirmedNanos += period.durationNanos();
        if (period.confirmedBytes() == 0) {
            return true;
        }
        long targetNanos = computeTargetNanos();
        long targetQueueNanos = targetNanos - estimator.getBaseNanos();
        long queueNanos = period.delayNanos() - estimator.getBaseNanos();
        boolean isExcessive = queueNanos > 3 * targetQueueNanos;
        double confirmedBytesPerSecond = period.confirmedBytes() * 1e9 / unconfirmedNanos;
        double decreaseFactor = Math.max(0.125, StrictMath.pow(0.85, unconfirmedNanos / 250e6));
        unconfirmedNanos = 0;
        meanBytesPerSecond += (confirmedBytesPerSecond - meanBytesPerSecond) / 2;
        double errorSeconds =
                Math.clamp((targetNanos - period.delayNanos()) / 1e9, -MAX_ERROR_SECONDS, MAX_ERROR_SECONDS / 2);
        gain = 1 + PROPORTIONAL_GAIN_PER_SECOND * errorSeconds;
        meanQueueNanos += (Math.min(queueNanos, 2 * targetQueueNanos) - meanQueueNanos) / 3;
        boolean isEmpty = meanQueueNanos < targetQueueNanos / 2.0;
        boolean isBelowTarget = meanQueueNanos < 0.75 * targetQueueNanos;
        emptyPeriodCount = !isBelowTarget || !hadBacklog ? 0 : emptyPeriodCount + (isEmpty ? 1 : 0);
        if (isExcessive) {
            shareBytesPerSecond =
                    Math.clamp(confirmedBytesPerSecond, shareBytesPerSecond * decreaseFactor, shareBytesPerSecond);
        } else if ((hadBacklog && meanBytesPerSecond > shareBytesPerSecond / 2) || errorSeconds < 0) {
            double search = isEmpty ? Math.clamp(0.01 * (emptyPeriodCount - EMPTY_PERIOD_COUNT), 0, 0.25) : 0;
            shareBytesPerSecond *= 1 + INTEGRAL_GAIN_PER_PERIOD * errorSeconds + search;
        }
        shareBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, shareBytesPerSecond);
        detectLatency(period, isExcessive, nowNanos);
        boolean wasUsed = isExcessive || (hadBacklog && confirmedBytesPerSecond > shareBytesPerSecond / 4);
        // A queue may be that of another broker, to which this one must not add bursts or optional uploads.
        unusedNanos = wasUsed
                ? 0
                : Math.max(0, unusedNanos + (isBelowTarget ? period.durationNanos() : -period.durationNanos()));
        // After a long limit, the lack of a backlog may only mean that the clients are pausing.
        return unusedNanos < Math.min(MIN_UNUSED_NANOS + (nowNanos - startNanos) / 8, 4 * MIN_UNUSED_NANOS);
    }

    /** Returns the {@link Period#delayNanos} at which the rate is steady. It is above the one at which optional uploads pause. */
    private long computeTargetNanos() {
        return estimator.getTypicalNanos()
                + Math.max(
                        MIN_TARGET_QUEUE_NANOS, Math.max(estimator.getBaseNanos() / 2, 3 * estimator.getNoiseNanos()))
                + UploadScheduler.estimateTransferNanos(initialBytesPerSecond)
                - (long) (FAIRNESS_NANOS
                        * Math.clamp(StrictMath.log(shareBytesPerSecond / initialBytesPerSecond), -1, 0.5));
    }

    /** A lower rate does not shorten the store's latency, so a delay that stays becomes the base. */
    private void detectLatency(Period period, boolean isExcessive, long nowNanos) {
        boolean wasPaced = nowNanos - period.durationNanos() - period.delayNanos() > startNanos;
        excessShareBytesPerSecond = isExcessive ? excessShareBytesPerSecond : shareBytesPerSecond;
        if (!isExcessive || !wasPaced || period.delayNanos() < 0.8 * excessDelayNanos) {
            excessNanos = 0;
        } else {
            excessNanos += period.durationNanos();
        }
        excessDelayNanos = excessNanos == 0 ? period.delayNanos() : excessDelayNanos;
        if (excessNanos > MAX_EXCESS_NANOS) {
            estimator.raiseBase(period.delayNanos());
            shareBytesPerSecond = excessShareBytesPerSecond;
            excessNanos = 0;
        }
    }
}
