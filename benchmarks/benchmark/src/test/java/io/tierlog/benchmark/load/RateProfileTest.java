package io.tierlog.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateProfileTest {
    @ParameterizedTest
    @CsvSource({"STEADY,13,1", "BURST,11,1", "BURST,12,5", "BURST,14,5", "BURST,15,1", "SINE,5,1.74", "SINE,15,0.26"})
    void drawsArrivalsAtTheRateOfEachSecond(RateProfile profile, long second, double expectedFactor) {
        SplittableRandom random = new SplittableRandom(1);
        int rate = 20_000;
        double arrivalCount = (double) LongStream.iterate(0, nanos -> profile.drawArrivalNanos(random, nanos, rate))
                .map(nanos -> nanos / 1_000_000_000)
                .takeWhile(arrivalSecond -> arrivalSecond <= second)
                .filter(arrivalSecond -> arrivalSecond == second)
                .count();
        assertThat(arrivalCount).isCloseTo(rate * expectedFactor, withinPercentage(5));
    }
}
