package io.tierlog.benchmark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void findsTheCapacityWithinThePrecisionFromAnyStartRate() {
        for (double capacity = 500; capacity < 500_000; capacity *= 1.37) {
            List<Double> rates = searchRates(20_000, capacity);
            double limit = capacity;
            assertThat(Collections.max(
                            rates.stream().filter(rate -> rate <= limit).toList()))
                    .isGreaterThan(capacity / 1.102);
            assertThat(rates).hasSizeLessThanOrEqualTo(12);
        }
    }

    @Test
    void needsTwoStepsWithAGoodStartRate() {
        assertThat(searchRates(20_000, 21_000)).hasSize(2);
        assertThat(searchRates(20_000, 19_000)).hasSize(2);
    }

    @Test
    void endsWhenNoRatePasses() {
        assertThat(searchRates(1000, 0).getLast()).isLessThanOrEqualTo(10);
    }

    private static List<Double> searchRates(double startRate, double capacity) {
        RateSearch search = new RateSearch(0.1);
        List<Double> rates = new ArrayList<>();
        for (OptionalDouble rate = OptionalDouble.of(startRate);
                rate.isPresent();
                rate = search.recordOutcome(rates.getLast(), rates.getLast() <= capacity)) {
            rates.add(rate.getAsDouble());
        }
        return rates;
    }
}
