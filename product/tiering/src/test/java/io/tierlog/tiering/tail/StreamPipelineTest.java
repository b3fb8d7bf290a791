package io.tierlog.tiering.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.objectformat.TailPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual. {@link PipelineSimulation} checks the window and each confirmation. */
class StreamPipelineTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final PipelineSimulation run = new PipelineSimulation(1, 50);

    @Test
    void confirmsEverythingWithinItsBudgetOnRandomStores() {
        for (int seed = 0; seed < 100; seed++) {
            int maxPutsPerSecond = List.of(1, 10, 50, 400).get(seed % 4);
            PipelineSimulation seeded = new PipelineSimulation(seed, maxPutsPerSecond);
            double medianMs = seeded.random.nextDouble(2, 200);
            double failureProbability = seed % 3 == 0 ? seeded.random.nextDouble(0.5) : 0;
            seeded.setLogNormalLatency(
                    medianMs, medianMs * seeded.random.nextDouble(1, 30), seeded.random.nextDouble());
            seeded.failsPut = () -> seeded.random.nextDouble() < failureProbability;
            int batchCount = 1_000;
            for (int index = 0; index < batchCount; index++) {
                seeded.acknowledgementsWait = seeded.random.nextInt(10) > 0;
                seeded.commitBatch(1 << seeded.random.nextInt(18), () -> {});
                seeded.runFor(Duration.ofMillis(seeded.random.nextInt(20)));
            }
            seeded.runFor(Duration.ofMinutes(10));

            assertThat(seeded.latenciesNanos.size()).as("seed=%d", seed).isEqualTo(batchCount);
            // One further token can be held from an earlier collection.
            int maxCount = maxPutsPerSecond + PutBudget.BURST_COUNT + 1;
            for (int index = maxCount; index < seeded.putTimesNanos.size(); index++) {
                assertThat(seeded.putTimesNanos.getLong(index) - seeded.putTimesNanos.getLong(index - maxCount))
                        .as("seed=%d", seed)
                        .isGreaterThanOrEqualTo(1_000_000_000);
            }
        }
    }

    @Test
    void startsPutsAtOnceWhileTheBudgetAllows() {
        for (int index = 0; index < PutBudget.BURST_COUNT; index++) {
            run.runFor(Duration.ofMillis(index == 0 ? 1_100 : 3));
            run.commitBatch(100, () -> {});
        }
        run.runFor(MINUTE);

        assertThat(run.computeLatencyMs(1)).isBetween(32.0, 33.0);
    }

    @Test
    void keepsUpWithAHighRateOnAVariableStore() {
        run.setLogNormalLatency(45, 200, 0);
        measureOpenLoop(200_000);

        assertThat(run.computeLatencyMs(0.99)).isLessThan(500);
        assertThat(run.redundantBytes).isLessThan(run.committedBytes * 2 / 3);
    }

    @Test
    void spacesPutsEvenlyAndSendsNoRedundantBytesToASteadyStore() {
        run.setLogNormalLatency(30, 33, 0);
        measureOpenLoop(10_000);

        for (int index = 1; index < run.putTimesNanos.size(); index++) {
            assertThat(run.putTimesNanos.getLong(index) - run.putTimesNanos.getLong(index - 1))
                    .isBetween(15_000_000L, 35_000_000L);
        }
        assertThat(run.putTimesNanos.size()).isBetween(2_950, 3_001);
        assertThat(run.redundantBytes).isZero();
    }

    @Test
    void putsCompressibleBatchesIntoOneObjectOnAHealthyStore() {
        run.compressionRatio = 8;
        measureOpenLoop(20_000);

        assertThat(run.computeLatencyMs(1)).isLessThan(65);
    }

    @Test
    void sendsOnePutASecondUnlessAnAcknowledgementWaits() {
        run.acknowledgementsWait = false;
        measureOpenLoop(10_000);

        assertThat(run.putTimesNanos.size()).isBetween(58, 62);
        assertThat(run.maxUnconfirmedCount).isOne();
    }

    @Test
    void hedgesNoLargeObjectEarlyThatNoAcknowledgementWaitsFor() {
        measureOpenLoop(10_000);
        run.acknowledgementsWait = false;
        run.latencyMs = () -> 150;
        run.runFor(Duration.ofSeconds(2));
        run.resetMeasurements();

        run.runFor(Duration.ofSeconds(20));

        assertThat(run.sentBytes).isPositive();
        assertThat(run.redundantBytes).isZero();
    }

    @Test
    void hidesPutsOfOneSecond() {
        run.latencyMs = () -> run.random.nextInt(100) == 0 ? 1_030 : 30;
        measureOpenLoop(10_000);

        assertThat(run.computeLatencyMs(0.98)).isLessThan(120);
        assertThat(run.redundantBytes).isLessThan(run.committedBytes / 10);
    }

    @Test
    void hedgesALatePutThatNoObjectFollows() {
        run.startClosedLoop(1, 100);
        run.runFor(MINUTE);
        run.latencyMs = () -> {
            run.latencyMs = () -> 30;
            return 15_000;
        };
        run.runFor(MINUTE);

        assertThat(run.computeLatencyMs(1)).isBetween(60.0, 100.0);
    }

    @Test
    void shortensTheTailOfAVariableStore() {
        run.setLogNormalLatency(45, 200, 0);
        measureOpenLoop(10_000);

        assertThat(run.computeLatencyMs(0.99)).isLessThan(125);
    }

    @ParameterizedTest
    @ValueSource(doubles = {6e6, 7e6, 10e6})
    void repeatsOnlyAsMuchAsALimitedLinkCarries(double linkBytesPerSecond) {
        run.setLogNormalLatency(45, 200, 0);
        run.link.bytesPerSecond = linkBytesPerSecond;
        measureOpenLoop(10_000);

        assertThat(run.computeLatencyMs(0.5)).isLessThan(200);
        assertThat((double) run.sentBytes / MINUTE.toSeconds()).isLessThan(0.97 * linkBytesPerSecond);
    }

    @Test
    void sendsABacklogToASlowStoreWithoutCopiesOrAStall() {
        run.link.bytesPerSecond = 200_000;
        for (int index = 0; index < 100; index++) {
            run.commitBatch(100_000, () -> {});
        }
        run.runFor(Duration.ofSeconds(15));
        run.resetMeasurements();
        for (int second = 0; second < 60; second++) {
            run.runFor(Duration.ofSeconds(1));
            assertThat(run.isStalled()).isFalse();
        }

        assertThat(run.computeHeldBytes()).isZero();
        assertThat(run.redundantBytes).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15_000})
    void boundsItsMemoryAndItsPutsInAnOutage(int failureDelayMs) {
        measureOpenLoop(60_000);
        run.failsPut = () -> true;
        run.latencyMs = () -> failureDelayMs;
        run.runFor(Duration.ofSeconds(20));
        assertThat(run.isStalled()).isTrue();
        run.resetMeasurements();
        run.runFor(MINUTE);
        assertThat(run.computeHeldBytes()).isLessThan(2 * PipelineSimulation.MAX_OBJECT_BYTES);
        assertThat(run.putTimesNanos.size()).isLessThan(120);
        assertThat(run.maxUnconfirmedCount).isZero();

        run.failsPut = () -> false;
        run.latencyMs = () -> 30;
        run.runFor(Duration.ofMinutes(2));
        run.resetMeasurements();
        run.runFor(MINUTE);
        assertThat(run.isStalled()).isFalse();
        assertThat(run.computeLatencyMs(0.99)).isLessThan(80);
    }

    @Test
    void fillsTheWindowButDoesNotExceedIt() {
        PipelineSimulation fast = new PipelineSimulation(1, 1_000);
        fast.latencyMs = () -> 200;
        fast.startOpenLoop(1_000, 100);
        fast.runFor(Duration.ofSeconds(5));

        assertThat(fast.maxUnconfirmedCount).isEqualTo(TailPosition.WINDOW_SIZE);
    }

    /** Above 500 ms, no object starts beside another, so each confirmation permits the next collection. */
    @Test
    void waitsForTheRequestsThatAConfirmationReleases() {
        run.commitBatch(100, () -> run.startClosedLoop(10, 100));
        run.latencyMs = () -> 600;
        run.runFor(Duration.ofMillis(550));
        run.commitBatch(100, () -> {});
        run.runFor(Duration.ofMillis(100));

        assertThat(run.computeHeldBytes()).isEqualTo(PipelineSimulation.INDEX_BYTES + 11 * 100);
    }

    private void measureOpenLoop(int batchBytes) {
        run.startOpenLoop(500, batchBytes);
        run.runFor(Duration.ofSeconds(30));
        run.resetMeasurements();
        run.runFor(MINUTE);
    }
}
