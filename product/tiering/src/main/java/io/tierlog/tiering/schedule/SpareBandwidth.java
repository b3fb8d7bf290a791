package io.tierlog.tiering.schedule;

import io.tierlog.tiering.schedule.QueueEstimator.Load;
import io.tierlog.tiering.schedule.QueueEstimator.Period;

/**
 * The rate of one broker's optional uploads: segments and redundant tail bytes. They pause while PUTs queue. The rate is unlimited until
 * they have caused a queue, and is then halved. It rises while it is used up, the more slowly the nearer it is to the rate that caused the
 * queue. Not thread-safe.
 */
final class SpareBandwidth {
    /** The increases of one period, relative to the rate of all uploads. */
    private static final double MIN_INCREASE = 0.004;

    private static final double MAX_INCREASE = 0.25;
    /** If more of the recent periods have half a queue, the link is full, perhaps with the paced tail of another broker. */
    private static final double MAX_ELEVATED_SHARE = 0.5;

    private static final double EARLY_QUEUE_FACTOR = 0.8;
    private static final double MIN_REFERENCE_BYTES_PER_SECOND = 1 << 20;

    /** For this many periods after a decrease, the rate stays. */
    private static final int HOLD_PERIOD_COUNT = 4;

    private final Runnable earlyQueueListener;
    private Load load = Load.LOW;
    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double ceilingBytesPerSecond;
    private double recentUsedBytesPerSecond;
    private int queuedPeriodCount;
    private boolean wasElevated;
    private double elevatedShare;
    private boolean hasDecreased;
    private int holdPeriodCount;

    /** {@code earlyQueueListener} runs at each decrease from a rate well below the one of the previous decrease. */
    SpareBandwidth(Runnable earlyQueueListener) {
        this.earlyQueueListener = earlyQueueListener;
    }

    Load getLoad() {
        return load;
    }

    double getBytesPerSecond() {
        return queuedPeriodCount > 0 ? 0 : bytesPerSecond;
    }

    /** Starts the search again from {@code newBytesPerSecond}. */
    void resetRate(double newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
        ceilingBytesPerSecond = newBytesPerSecond;
        queuedPeriodCount = 0;
        holdPeriodCount = HOLD_PERIOD_COUNT;
    }

    /** Records {@code period}; {@code wasExhausted} if an optional upload was delayed or left out. */
    void recordPeriod(Period period, double requiredBytesPerSecond, double usedBytesPerSecond, boolean wasExhausted) {
        load = wasExhausted || period.queueLevel() > 1 ? Load.HIGH : Load.LOW;
        if (queuedPeriodCount == 0) {
            recentUsedBytesPerSecond = Math.max(usedBytesPerSecond, recentUsedBytesPerSecond * 0.75);
            hasDecreased = false;
        }
        if (period.queueLevel() > 1) {
            if (!hasDecreased
                    && indicatesLimit(period)
                    && recentUsedBytesPerSecond > MIN_INCREASE * requiredBytesPerSecond) {
                decreaseRate(period.isSteady());
            }
            queuedPeriodCount++;
        } else if (queuedPeriodCount > 0) {
            queuedPeriodCount = 0;
        } else if (holdPeriodCount > 0) {
            holdPeriodCount--;
        } else if (wasExhausted && !indicatesFullLink(period)) {
            double totalBytesPerSecond =
                    Math.max(MIN_REFERENCE_BYTES_PER_SECOND, requiredBytesPerSecond + bytesPerSecond);
            double increase = Math.clamp(
                    Math.abs(bytesPerSecond - ceilingBytesPerSecond) / 8,
                    MIN_INCREASE * totalBytesPerSecond,
                    MAX_INCREASE * totalBytesPerSecond);
            bytesPerSecond += increase * period.countNominalPeriods();
        }
        wasElevated = period.queueLevel() > 0.5;
        elevatedShare += ((wasElevated ? 1 : 0) - elevatedShare) / 8;
    }

    /** A single slow period is common, and so are slightly slow ones on a store whose latencies are correlated. */
    private boolean indicatesLimit(Period period) {
        return wasElevated && (period.isSteady() || period.queueLevel() > 1.75);
    }

    private boolean indicatesFullLink(Period period) {
        return period.isSteady() && (period.queueLevel() > 0.4 || elevatedShare > MAX_ELEVATED_SHARE);
    }

    private void decreaseRate(boolean isSteady) {
        double rateBytesPerSecond = Math.min(bytesPerSecond, recentUsedBytesPerSecond);
        if (rateBytesPerSecond < EARLY_QUEUE_FACTOR * ceilingBytesPerSecond) {
            earlyQueueListener.run();
        }
        // A queue shows late, so the limit is below the last rate. A variable store may have no limit.
        ceilingBytesPerSecond = isSteady
                ? Math.max(0.8 * rateBytesPerSecond, 0.5 * ceilingBytesPerSecond)
                : Math.max(rateBytesPerSecond, 0.7 * ceilingBytesPerSecond);
        bytesPerSecond = rateBytesPerSecond / 2;
        holdPeriodCount = HOLD_PERIOD_COUNT;
        hasDecreased = true;
    }
}
