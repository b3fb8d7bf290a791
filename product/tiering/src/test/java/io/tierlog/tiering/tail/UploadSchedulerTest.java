package io.tierlog.tiering.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.tiering.pressure.DiskMonitor;
import io.tierlog.tiering.tail.ClusterUploadSimulation.Broker;
import io.tierlog.tiering.tail.ClusterUploadSimulation.Producer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler, the pipeline, segment pacing and admission together, in virtual time. One broker stands for a limit of its own. */
class UploadSchedulerTest {
    private static final double BROKER_BYTES_PER_SECOND = 3.33e6;
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(15);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void givesALimitedStoreToTheTailAndKeepsASmallClientFast(int brokerCount) {
        ClusterUploadSimulation run = startLimitedRun(brokerCount, 0.8);
        run.measureAfter(SETTLE_DURATION, Duration.ofMinutes(10));

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.72);
        assertThat(run.computeSmallLatencyMs(0.99)).isLessThan(300);
        assertThat(run.computeRedundantShare()).isLessThan(0.005);
        assertThat(run.sumBrokers(broker -> broker.smallProducer.throttleCount)).isZero();
        assertThat(run.brokers.getFirst().producers).allMatch(producer -> producer.throttleCount > 0);
    }

    @Test
    void fillsALimitedStoreWithCompressibleRecords() {
        ClusterUploadSimulation run = startLimitedRun(3, 0.8);
        run.configureStore(tail -> tail.compressionRatio = 4);
        run.measureAfter(SETTLE_DURATION, MINUTE);

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.72);
    }

    @Test
    void findsALimitThatExistsFromTheStart() {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, 3, BROKER_BYTES_PER_SECOND);
        run.link.bytesPerSecond = 0.8 * 3 * BROKER_BYTES_PER_SECOND;
        run.measureAfter(MINUTE, MINUTE);

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.72);
        assertThat(run.computeSmallLatencyMs(0.99)).isLessThan(500);
    }

    @Test
    void leavesTheBacklogToTheDisksAndDrainsItAfterwards() {
        ClusterUploadSimulation run = startLimitedRun(3, 1.2);
        run.measureAfter(SETTLE_DURATION, Duration.ofMinutes(3));

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.995);
        assertThat(run.computeSmallLatencyMs(0.5)).isLessThan(120);
        assertThat(run.computeSegmentShare()).isBetween(0.05, 0.2);
        assertThat(run.sumBrokers(broker -> broker.backlogBytes)).isGreaterThan(1_000_000_000);

        run.link.bytesPerSecond = Double.POSITIVE_INFINITY;
        run.link.runFor(Duration.ofSeconds(40));
        assertThat(run.sumBrokers(broker -> broker.backlogBytes)).isLessThan(50_000_000);
    }

    @Test
    void endsThrottlingSoonAfterTheLimit() {
        ClusterUploadSimulation run = startLimitedRun(3, 0.5);
        run.link.runFor(MINUTE);
        run.link.bytesPerSecond = Double.POSITIVE_INFINITY;
        run.measureAfter(Duration.ofSeconds(25), SETTLE_DURATION);

        assertThat(run.computePacedShare()).isZero();
        assertThat(run.computeSmallLatencyMs(0.99)).isLessThan(100);
    }

    @Test
    void makesSegmentsYieldToTheTailOfAnotherBroker() {
        ClusterUploadSimulation run = startLimitedRun(2, 0.6);
        Broker quiet = run.brokers.getLast();
        quiet.producers.forEach(producer -> producer.bytesPerSecond /= 2);
        quiet.backlogBytes = 10_000_000_000L;
        run.measureAfter(SETTLE_DURATION, Duration.ofMinutes(3));

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.68);
        assertThat(run.computeSegmentShare()).isLessThan(0.1);
    }

    @Test
    void givesSegmentsHalfOfTheStoreBeforeTheDisksThrottleProducers() {
        ClusterUploadSimulation run = startLimitedRun(3, 0.8);
        run.brokers.forEach(broker -> broker.diskBytes = 500e6);
        run.measureAfter(Duration.ofMinutes(5), Duration.ofMinutes(3));

        assertThat(run.brokers).allMatch(broker -> broker.tail.diskPressure < DiskMonitor.THROTTLE_PRESSURE);
        assertThat(run.computeAcknowledgedShare()).isBetween(0.35, 0.45);
        assertThat(run.computeSegmentShare()).isBetween(0.35, 0.45);
    }

    @Test
    void throttlesOnlyTheHeaviestClientsAndThoseEqually() {
        ClusterUploadSimulation run = startLimitedRun(1, 1.2);
        Broker broker = run.brokers.getFirst();
        broker.producers.forEach(producer -> producer.bytesPerSecond = 0);
        Producer moderate = broker.addProducer(300e3);
        Producer largeRequests = broker.addProducer(10e6);
        Producer smallRequests = broker.addProducer(3e6);
        smallRequests.maxRequestBytes = 400_000;
        run.measureAfter(SETTLE_DURATION, Duration.ofMinutes(2));

        assertThat((double) moderate.acknowledgedBytes / moderate.offeredBytes).isGreaterThan(0.98);
        assertThat((double) largeRequests.acknowledgedBytes / smallRequests.acknowledgedBytes)
                .isBetween(0.75, 1.33);
    }

    @Test
    void answersManyHeavyClientsWithinTheirRequestTimeout() {
        ClusterUploadSimulation run = startLimitedRun(1, 0.8);
        for (int count = 0; count < 8; count++) {
            run.brokers.getFirst().addProducer(900e3);
        }
        // The first requests of all clients together take 23 s, and the longest pauses require a limit of 400 s.
        run.measureAfter(Duration.ofMinutes(7), Duration.ofMinutes(5));

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.2);
        assertThat(run.brokers.getFirst().producers.stream().map(producer -> producer.maxRequestNanos / 1_000_000))
                .allMatch(durationMs -> durationMs > 0 && durationMs < 30_000);
        assertThat(run.computeSmallLatencyMs(0.99)).isLessThan(300);
    }

    @ParameterizedTest
    @CsvSource({"31, 35, 0, 0", "45, 200, 0, 1.5", "45, 200, 0.5, 1.3", "45, 200, 0.9, 0.7", "6, 20, 0, 0"})
    void limitsNothingOnAnUnlimitedStore(double medianMs, double p99Ms, double commonShare, double minRedundantShare) {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, 2, BROKER_BYTES_PER_SECOND);
        run.configureStore(tail -> tail.setLogNormalLatency(medianMs, p99Ms, commonShare));
        run.measureAfter(SETTLE_DURATION, Duration.ofMinutes(5));

        assertThat(run.computePacedShare()).isZero();
        assertThat(run.computeSegmentShare()).isGreaterThan(0.95);
        assertThat(run.computeRedundantShare()).isGreaterThanOrEqualTo(minRedundantShare);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "31, 0", "31, 0.5"})
    void adaptsToAStoreThatBecomesVariable(int initialLatencyMs, double commonShare) {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, 2, BROKER_BYTES_PER_SECOND);
        run.configureStore(tail -> tail.latencyMs = () -> initialLatencyMs);
        run.link.runFor(MINUTE);
        run.configureStore(tail -> tail.setLogNormalLatency(45, 200, commonShare));
        run.measureAfter(Duration.ofSeconds(40), MINUTE);

        assertThat(run.computePacedShare()).isZero();
        assertThat(run.sumBrokers(broker -> broker.backlogBytes)).isLessThan(50_000_000);
        assertThat(run.computeRedundantShare()).isGreaterThan(1);
    }

    @Test
    void rarelyTakesOneStalledServerOfTwelveForALimit() {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, 3, 33e6);
        run.link.runFor(Duration.ofSeconds(20));
        run.configureStore(tail -> tail.latencyMs = () -> tail.random.nextInt(12) == 0 ? 1_800 : 30);
        run.measureAfter(Duration.ZERO, MINUTE);

        assertThat(run.computePacedShare()).isLessThan(0.1);
        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.95);
    }

    @Test
    void recognizesStalledPutsThatRepetitionsHaveHidden() {
        int seedCount = 10;
        double pacedShareSum = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            ClusterUploadSimulation run = new ClusterUploadSimulation(seed, 3, 33e6);
            run.link.runFor(Duration.ofSeconds(20));
            run.configureStore(tail -> tail.latencyMs = () -> tail.random.nextInt(12) == 0 ? 1_800 : 30);
            run.measureAfter(Duration.ZERO, MINUTE);
            pacedShareSum += run.computePacedShare();
        }

        assertThat(pacedShareSum / seedCount).isLessThan(0.1);
    }

    @Test
    void pausesNoClientForLongAfterAShortLimit() {
        ClusterUploadSimulation run = startLimitedRun(1, Double.POSITIVE_INFINITY);
        for (int count = 0; count < 20; count++) {
            run.brokers.getFirst().addProducer(1e6);
        }
        run.link.runFor(SETTLE_DURATION);
        run.link.bytesPerSecond = 3e6;
        run.link.runFor(Duration.ofSeconds(20));
        run.link.bytesPerSecond = Double.POSITIVE_INFINITY;
        run.measureAfter(SETTLE_DURATION, Duration.ofSeconds(5));

        assertThat(run.brokers.getFirst().producers).allMatch(producer -> producer.acknowledgedBytes > 0);
    }

    @Test
    void resumesOptionalUploadsOnAVariableStoreAfterALimit() {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, 2, BROKER_BYTES_PER_SECOND);
        run.configureStore(tail -> tail.setLogNormalLatency(45, 200, 0.5));
        run.link.runFor(MINUTE);
        run.link.bytesPerSecond = BROKER_BYTES_PER_SECOND;
        run.link.runFor(MINUTE);
        run.link.bytesPerSecond = Double.POSITIVE_INFINITY;
        run.measureAfter(Duration.ofMinutes(2), MINUTE);

        assertThat(run.computePacedShare()).isZero();
        assertThat(run.sumBrokers(broker -> broker.backlogBytes)).isLessThan(50_000_000);
        assertThat(run.computeRedundantShare()).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 250, 1_000})
    void takesALastingDelayForLatency(int latencyMs) {
        ClusterUploadSimulation run = startLimitedRun(2, Double.POSITIVE_INFINITY);
        run.configureStore(tail -> tail.latencyMs = () -> latencyMs);
        run.measureAfter(Duration.ofSeconds(90), Duration.ofMinutes(2));

        assertThat(run.computePacedShare()).isZero();
        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.97);
        assertThat(run.computeSegmentShare()).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({"12e6, 10e6", "33e6, 20e6", "150e6, 80e6"})
    void exceedsTheRateOfOneConnection(double bytesPerSecond, double connectionBytesPerSecond) {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, 1, bytesPerSecond);
        run.brokers.getFirst().producers.forEach(producer -> producer.bytesPerSecond = 0);
        for (int count = 0; count < 20; count++) {
            run.brokers.getFirst().addProducer(bytesPerSecond / 20);
        }
        run.configureStore(tail -> tail.connectionBytesPerSecond = connectionBytesPerSecond);
        run.measureAfter(MINUTE, MINUTE);

        assertThat(run.computeAcknowledgedShare()).isGreaterThan(0.99);
        assertThat(run.computeSegmentShare()).isGreaterThan(0.85);
        assertThat(run.computeSmallLatencyMs(0.99)).isLessThan(500);
    }

    private static ClusterUploadSimulation startLimitedRun(int brokerCount, double limitShare) {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, brokerCount, BROKER_BYTES_PER_SECOND);
        run.configureStore(tail -> tail.setLogNormalLatency(31, 35, 0));
        run.link.runFor(Duration.ofSeconds(20));
        run.link.bytesPerSecond = limitShare * brokerCount * BROKER_BYTES_PER_SECOND;
        return run;
    }
}
