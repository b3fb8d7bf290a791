package io.tierlog.benchmark.run;

import java.util.OptionalDouble;

/**
 * Searches for the highest passing rate. It moves away from the start rate in growing steps until it has one passing
 * and one failing rate, and then bisects. A good start rate needs two or three steps.
 */
final class RateSearch {
    private static final double MAX_STEP_FACTOR = 2;
    private static final double MIN_RATE = 10;

    private final double precision;
    private double stepFactor;
    private double highestPassingRate;
    private double lowestFailingRate = Double.POSITIVE_INFINITY;

    /** The search ends when a failing rate is at most {@code 1 + precision} times a passing one. */
    RateSearch(double precision) {
        this.precision = precision;
        stepFactor = 1 + precision;
    }

    /** Records the outcome at {@code rate}, and returns the next rate to try, or nothing if the search is complete. */
    OptionalDouble recordOutcome(double rate, boolean passed) {
        if (passed) {
            highestPassingRate = rate;
        } else {
            lowestFailingRate = rate;
        }
        // The margin absorbs rounding: the ratio is a power of 1 + precision.
        if (lowestFailingRate <= highestPassingRate * (1 + precision) * 1.001 || lowestFailingRate <= MIN_RATE) {
            return OptionalDouble.empty();
        }
        if (highestPassingRate > 0 && Double.isFinite(lowestFailingRate)) {
            return OptionalDouble.of(Math.sqrt(highestPassingRate * lowestFailingRate));
        }
        double nextRate = passed ? rate * stepFactor : rate / stepFactor;
        if (stepFactor * stepFactor <= MAX_STEP_FACTOR * 1.1) {
            stepFactor *= stepFactor;
        }
        return OptionalDouble.of(nextRate);
    }
}
