package io.tierlog.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class HistogramTest {
    @Test
    void upperBoundsAreInclusive() {
        Histogram histogram = new Histogram();
        Duration bound = Duration.ofMillis(125);
        histogram.recordDurations(bound.toNanos(), 3);
        histogram.recordDuration(bound.toNanos() + 1);
        histogram.recordDuration(-1);
        histogram.recordDuration(Duration.ofMinutes(1).toNanos());

        long[] expectedCounts = new long[Histogram.UPPER_BOUNDS.size() + 1];
        expectedCounts[0] = 1;
        expectedCounts[Histogram.UPPER_BOUNDS.indexOf(bound)] = 3;
        expectedCounts[Histogram.UPPER_BOUNDS.indexOf(bound) + 1] = 1;
        expectedCounts[Histogram.UPPER_BOUNDS.size()] = 1;
        assertThat(histogram.getBucketCounts()).isEqualTo(expectedCounts);
        assertThat(histogram.getSumNanos()).isEqualTo(60_500_000_001L);
    }

    @Test
    void quantilesAreInterpolated() {
        Histogram histogram = new Histogram();
        assertThat(Histogram.estimateQuantileMs(histogram.getBucketCounts(), 0.5))
                .isZero();
        for (int ms = 1; ms <= 1000; ms++) {
            histogram.recordDuration(Duration.ofMillis(ms).toNanos());
        }
        for (double quantile : new double[] {0.11, 0.45, 0.99}) {
            assertThat(Histogram.estimateQuantileMs(histogram.getBucketCounts(), quantile))
                    .isCloseTo(1000 * quantile, Percentage.withPercentage(1));
        }
    }
}
