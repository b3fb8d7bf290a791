package io.tierlog.localstore.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.data.Percentage.withPercentage;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActiveRuleTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int SAMPLE_COUNT = 100_000;

    @ParameterizedTest
    @CsvSource({"FIXED, 0, 30, 30", "STANDARD, 0, 45, 200", "STANDARD, 0.5, 45, 200", "EXPRESS, 1, 6, 20"})
    void latenciesHaveTheModelsPercentiles(LatencyModel model, double correlation, double p50Ms, double p99Ms) {
        ActiveRule rule = activateRule(model.createRule().withCorrelation(correlation));
        long[] latencies = LongStream.range(0, SAMPLE_COUNT)
                .map(second -> rule.drawLatencyNanos(second * SECOND_NANOS))
                .sorted()
                .toArray();
        assertThat(latencies[SAMPLE_COUNT / 2] / 1e6).isCloseTo(p50Ms, withPercentage(3));
        assertThat(latencies[SAMPLE_COUNT * 99 / 100] / 1e6).isCloseTo(p99Ms, withPercentage(3));
    }

    /** Two normal variables with correlation r have equal signs with probability 1/2 + asin(r)/pi. */
    @ParameterizedTest
    @CsvSource({"0, 0.5", "0.5, 0.667", "1, 1"})
    void simultaneousRequestsAreCorrelated(double correlation, double expectedFraction) {
        ActiveRule rule = activateRule(LatencyModel.STANDARD.createRule().withCorrelation(correlation));
        long medianNanos = Duration.ofMillis(45).toNanos();
        long equalCount = LongStream.range(0, SAMPLE_COUNT)
                .map(second -> second * SECOND_NANOS)
                .filter(nowNanos -> (rule.drawLatencyNanos(nowNanos) > medianNanos)
                        == (rule.drawLatencyNanos(nowNanos + 1) > medianNanos))
                .count();
        assertThat((double) equalCount / SAMPLE_COUNT).isCloseTo(expectedFraction, Offset.offset(0.01));
    }

    @Test
    void connectionsShareOnlyTheTotalBandwidth() {
        assertThat(reserveTwoMegabytes(FaultRule.limitUploads(1_000_000))).isCloseTo(2, Offset.offset(0.05));
        assertThat(reserveTwoMegabytes(FaultRule.limitConnections(1_000_000))).isCloseTo(1, Offset.offset(0.05));
    }

    @Test
    void refusesImpossibleDistributions() {
        FaultRule rule = FaultRule.addLatency(Duration.ofMillis(30));
        assertThatIllegalArgumentException().isThrownBy(() -> rule.withP99(Duration.ofMillis(29)));
        assertThatIllegalArgumentException().isThrownBy(() -> rule.withCorrelation(1.5));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultRule.addLatency(Duration.ZERO).withP99(Duration.ofMillis(1)));
    }

    /** Returns the seconds until the second of two requests of 1 MB is due. */
    private static double reserveTwoMegabytes(FaultRule fault) {
        ActiveRule rule = activateRule(fault);
        BandwidthLimit first = rule.getBandwidthLimit();
        BandwidthLimit second = rule.getBandwidthLimit();
        long nowNanos = System.nanoTime();
        first.reserveBandwidth(1_000_000, nowNanos);
        return second.reserveBandwidth(1_000_000, nowNanos) / 1e9;
    }

    private static ActiveRule activateRule(FaultRule rule) {
        return new ActiveRule(rule, new SplittableRandom(1));
    }
}
