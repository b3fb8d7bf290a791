package io.tierlog.benchmark.load;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The Poisson arrivals of a subset of the keys. Arrival times do not depend on when records are sent. Owned by one
 * producer thread; {@link #isExhausted} is thread-safe.
 */
final class ArrivalSchedule {
    static final long NO_ARRIVAL = Long.MAX_VALUE;
    private static final int LAG_SAMPLE_INTERVAL = 16;

    private final LoadContext context;
    private final SplittableRandom random = new SplittableRandom();
    private final double[] cumulativeWeights;
    private final double totalWeight;
    private volatile long phaseStartNanos;
    private volatile long nextNanos;
    private long arrivalCount;

    ArrivalSchedule(LoadContext context, int[] keyIndexes) {
        this.context = context;
        cumulativeWeights = new double[keyIndexes.length];
        double sum = 0;
        for (int index = 0; index < keyIndexes.length; index++) {
            sum += context.keySpace.getWeight(keyIndexes[index]);
            cumulativeWeights[index] = sum;
        }
        totalWeight = sum;
    }

    /** Returns the time of the next arrival, or {@link #NO_ARRIVAL}. In a closed loop it is {@code nowNanos}. */
    long peekArrival(long nowNanos) {
        LoadContext.Phase phase = context.phase;
        if (phase.startNanos() != phaseStartNanos) {
            nextNanos = drawArrivalNanos(phase.startNanos(), phase.rate());
            phaseStartNanos = phase.startNanos();
        }
        if (Double.isInfinite(phase.rate())) {
            nextNanos = nowNanos;
        }
        return nextNanos < phase.endNanos() ? alignToTick(nextNanos) : NO_ARRIVAL;
    }

    /** Consumes the next arrival, and returns its key as an index into {@code keyIndexes}. */
    int takeArrival(long nowNanos) {
        long scheduledNanos = alignToTick(nextNanos);
        if (arrivalCount++ % LAG_SAMPLE_INTERVAL == 0) {
            context.timeline.recordSchedulingLag(scheduledNanos, nowNanos - scheduledNanos);
        }
        // The count must include this arrival before isExhausted can return true.
        context.scheduledCount.increment();
        nextNanos = drawArrivalNanos(nextNanos, context.phase.rate());
        int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(totalWeight));
        return position >= 0 ? position : -position - 1;
    }

    boolean isExhausted() {
        LoadContext.Phase phase = context.phase;
        return phaseStartNanos == phase.startNanos() && nextNanos >= phase.endNanos();
    }

    private long alignToTick(long arrivalNanos) {
        long tickNanos = context.config.getTickMs() * 1_000_000L;
        return tickNanos == 0 || Double.isInfinite(context.phase.rate())
                ? arrivalNanos
                : Math.ceilDiv(arrivalNanos, tickNanos) * tickNanos;
    }

    private long drawArrivalNanos(long previousNanos, double rate) {
        return context.config
                .getWorkload()
                .getRateProfile()
                .drawArrivalNanos(random, previousNanos, rate * totalWeight);
    }
}
