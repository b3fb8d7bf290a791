package io.tierlog.benchmark.load;

import java.util.random.RandomGenerator;

/** How the arrival rate varies over time, as a factor of the configured rate. */
enum RateProfile {
    STEADY(1),
    /** Five times the rate for 3 s of every 15 s. */
    BURST(5),
    /** A sine between 0.25 and 1.75 times the rate, with a period of 20 s. */
    SINE(1.75);

    private static final double MAX_INTERVAL_NANOS = 1e18;

    private final double maxFactor;

    RateProfile(double maxFactor) {
        this.maxFactor = maxFactor;
    }

    /** Returns the time of the arrival after {@code previousNanos}, by thinning a Poisson process at the highest rate. */
    long drawArrivalNanos(RandomGenerator random, long previousNanos, double rate) {
        double intervalNanos = 0;
        do {
            intervalNanos += random.nextExponential() * 1e9 / (rate * maxFactor);
        } while (this != STEADY
                && intervalNanos < MAX_INTERVAL_NANOS
                && random.nextDouble(maxFactor) >= getFactor((previousNanos + intervalNanos) / 1e9));
        return previousNanos + (long) Math.min(intervalNanos, MAX_INTERVAL_NANOS);
    }

    private double getFactor(double seconds) {
        return switch (this) {
            case STEADY -> 1;
            case BURST -> seconds % 15 >= 12 ? maxFactor : 1;
            case SINE -> 1 + (maxFactor - 1) * Math.sin(2 * Math.PI * seconds / 20);
        };
    }
}
