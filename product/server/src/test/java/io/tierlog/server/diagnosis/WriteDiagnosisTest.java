package io.tierlog.server.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.ProduceStage;
import io.tierlog.replication.leader.LastFollowerSampler;
import io.tierlog.server.diagnosis.Period.Durations;
import io.tierlog.server.diagnosis.Slowdown.Cause;
import io.tierlog.server.network.LimitedProducer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteDiagnosisTest {
    private static final String PUT = ProduceStage.PUT.formatSeriesName();
    private static final String PUT_WAIT = ProduceStage.PUT_WAIT.formatSeriesName();
    private static final String APPEND = ProduceStage.APPEND.formatSeriesName();
    private static final String FOLLOWER_2 = LastFollowerSampler.formatSeriesName(2);
    private static final String FOLLOWER_3 = LastFollowerSampler.formatSeriesName(3);

    /** A busy broker on shared CPUs and a slow day of S3. */
    private static final Map<String, Durations> HEALTHY = Map.of(
            PUT,
            createDurations(100, 80),
            PUT_WAIT,
            createDurations(100, 20),
            APPEND,
            createDurations(100, 2),
            FOLLOWER_2,
            createDurations(100, 10),
            FOLLOWER_3,
            createDurations(100, 10),
            WriteDiagnosis.WAL_SYNC,
            createDurations(100, 5),
            WriteDiagnosis.RUN_QUEUE,
            createDurations(5, 300));

    private final List<Period> periods = new ArrayList<>();
    private final List<LimitedProducer> producers = new ArrayList<>();

    @Test
    void reportsNothingOnAHealthyOrIdleBroker() {
        periods.add(new Period(Map.of()));
        assertThat(findSlowdowns()).isEmpty();
        addPeriods(4, Map.of());
        assertThat(findSlowdowns()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "'produce_stage_seconds{stage=\"put\"}', 300, STORE, false",
        "'produce_stage_seconds{stage=\"put\"}', 13600, STORE, true",
        "store_admission_wait_seconds, 1500, STORE_BANDWIDTH, true",
        "'produce_stage_seconds{stage=\"put_wait\"}', 400, PUT_WAIT, false",
        "wal_sync_seconds, 60, DISK, false",
        "shard_run_queue_seconds, 800, CPU, false",
        "cpu_steal_seconds, 800, STEAL, false"
    })
    void namesOnlyTheSlowMeasurement(String name, long durationMs, Cause expectedCause, boolean isSevere) {
        addPeriods(2, Map.of());
        addPeriods(3, Map.of(name, createDurations(100, durationMs)));

        assertThat(findSlowdowns())
                .extracting(Slowdown::cause, Slowdown::severe)
                .containsExactly(tuple(expectedCause, isSevere));
    }

    @Test
    void reportsNeitherOneStallNorASlowdownThatHasEnded() {
        Map<String, Durations> slow = Map.of(PUT, createDurations(100, 3000));
        addPeriods(3, Map.of());
        addPeriods(2, slow);
        assertThat(findSlowdowns()).isEmpty();

        periods.clear();
        addPeriods(4, slow);
        addPeriods(1, Map.of());
        assertThat(findSlowdowns()).isEmpty();
    }

    @Test
    void ignoresPutsThatNoAcknowledgementWaitsFor() {
        addPeriods(5, Map.of(PUT, createDurations(5, 900), PUT_WAIT, Durations.EMPTY));

        assertThat(findSlowdowns()).isEmpty();
    }

    @Test
    void namesTheSlowFollowerButNotOneThatIsRarelyLast() {
        addPeriods(5, Map.of(FOLLOWER_3, createDurations(100, 80), FOLLOWER_2, createDurations(2, 120)));

        assertThat(findSlowdowns())
                .extracting(Slowdown::cause, Slowdown::followerId)
                .containsExactly(tuple(Cause.FOLLOWER, 3));

        addPeriods(1, Map.of(FOLLOWER_3, Durations.EMPTY));
        assertThat(findSlowdowns()).isEmpty();
    }

    @Test
    void blamesNoOtherNodeWhileItLacksCpuTime() {
        Durations slow = createDurations(100, 250);
        addPeriods(5, Map.of(APPEND, slow, FOLLOWER_2, slow, PUT, slow));

        assertThat(findSlowdowns()).extracting(Slowdown::cause).containsExactly(Cause.CPU);
    }

    @Test
    void namesAnOverloadedShard() {
        addPeriods(5, Map.of(APPEND, createDurations(100, 250), WriteDiagnosis.RUN_QUEUE, createDurations(5, 10)));

        assertThat(findSlowdowns()).extracting(Slowdown::cause).containsExactly(Cause.APPEND);
    }

    @ParameterizedTest
    @CsvSource({"true, false, CONDITIONAL_PUT", "false, true, BLOCKED_UPLOADS"})
    void reportsBlockedWritesWithoutAnySample(
            boolean ignoresConditions, boolean hasBlockedUploads, Cause expectedCause) {
        assertThat(WriteDiagnosis.findSlowdowns(new WriteDiagnosis.Input(
                        1, List.of(new Period(Map.of())), ignoresConditions, hasBlockedUploads, List.of())))
                .extracting(Slowdown::cause, Slowdown::severe)
                .containsExactly(tuple(expectedCause, true));
    }

    @ParameterizedTest
    @CsvSource({
        "false, 1, 16000, max.in.flight.requests.per.connection=5",
        "false, 5, 16000, batch.size to 262144",
        "false, 5, 262000, batch.size to 1048576",
        "false, 5, 1040000, more partitions",
        "true, 5, 300, one partition per request",
        "true, 5, 1000000, message.max.bytes"
    })
    void namesTheSettingOfALimitedProducer(
            boolean isLibrdkafka, int windowSize, int batchBytes, String expectedAdvice) {
        addPeriods(5, Map.of());
        producers.add(new LimitedProducer("billing", "10.0.0.7", isLibrdkafka, windowSize, batchBytes, 4000));

        assertThat(findSlowdowns()).singleElement().satisfies(slowdown -> {
            assertThat(slowdown.description()).contains("'billing' at 10.0.0.7");
            assertThat(slowdown.action()).contains(expectedAdvice);
        });
    }

    @Test
    void blamesNoProducerThatWaitsForOneRoundTripOfASlowStore() {
        addPeriods(5, Map.of(PUT, createDurations(100, 800)));
        producers.add(new LimitedProducer("billing", "10.0.0.7", false, 5, 16_000, 900));

        assertThat(findSlowdowns()).extracting(Slowdown::cause).containsExactly(Cause.STORE);
    }

    @Test
    void blamesNoProducerThatIsThrottled() {
        addPeriods(5, Map.of("store_admission_wait_seconds", createDurations(100, 400)));
        producers.add(new LimitedProducer("billing", "10.0.0.7", false, 5, 16_000, 20_000));

        assertThat(findSlowdowns()).extracting(Slowdown::cause).containsExactly(Cause.STORE_BANDWIDTH);
    }

    private void addPeriods(int periodCount, Map<String, Durations> changes) {
        Map<String, Durations> histograms = new HashMap<>(HEALTHY);
        histograms.putAll(changes);
        for (int index = 0; index < periodCount; index++) {
            periods.add(new Period(histograms));
        }
    }

    private List<Slowdown> findSlowdowns() {
        return WriteDiagnosis.findSlowdowns(new WriteDiagnosis.Input(1, periods, false, false, producers));
    }

    private static Durations createDurations(int count, long durationMs) {
        Histogram histogram = new Metrics().createHistogram("name", "help");
        histogram.recordDurations(durationMs * 1_000_000, count);
        return Durations.fromHistogram(histogram);
    }
}
