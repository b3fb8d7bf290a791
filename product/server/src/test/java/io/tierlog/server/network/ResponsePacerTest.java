package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.WindowLimit;
import io.tierlog.server.network.ProducerModel.Client;
import io.tierlog.server.network.ProducerModel.Results;
import io.tierlog.server.network.StoreModel.Latency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a connection with and without pacing, on the same seeded arrivals and PUT times, in virtual time. */
class ResponsePacerTest {
    private static final long DURATION_NANOS = Duration.ofSeconds(60).toNanos();
    private static final int REPEAT_COUNT = 2;

    private record Comparison(Results unpaced, Results paced) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsTheConsumerLatencyOfAStockProducerLowOnTheStandardStore(long seed) {
        Comparison comparison = compareOpenLoop(Client.JAVA, Latency.STANDARD, seed, createRates(16, 2_500));

        assertThat(comparison.unpaced().consumer.getQuantileMs(0.99)).isGreaterThan(65);
        assertThat(comparison.paced().consumer.getQuantileMs(0.99)).isLessThan(45);
        assertThat(comparison.paced().acknowledgement.getQuantileMs(0.99)).isLessThan(170);
        assertThat(comparison.paced().acknowledgement.getCount())
                .isEqualTo(comparison.unpaced().acknowledgement.getCount());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsPacingWhenTheRateChanges(long seed) {
        Comparison comparison = comparePacing(Client.JAVA, Latency.STANDARD, seed, model -> {
            model.setStepFactor(4);
            model.runOpenLoop(createRates(16, 600), DURATION_NANOS);
        });

        assertThat(comparison.paced().consumer.getQuantileMs(0.99)).isLessThan(45);
    }

    /** The requests of a backlog are full whatever their interval, which says nothing about the producer's growth. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void resumesPacingAfterABacklog(long seed) {
        Comparison comparison = comparePacing(Client.JAVA, Latency.STANDARD, seed, model -> {
            model.addBacklog(
                    Duration.ofSeconds(10).toNanos(),
                    1_500,
                    Duration.ofSeconds(12).toNanos());
            model.runOpenLoop(createRates(16, 2_500), Duration.ofSeconds(14).toNanos());
        });

        assertThat(comparison.paced().consumer.getQuantileMs(0.95)).isLessThan(35);
    }

    @Test
    void spreadsTheRequestsOfAClientWithoutLinger() {
        Comparison comparison = compareOpenLoop(Client.BATCHING_DEVICE, Latency.STANDARD, 1, 900);

        assertThat(comparison.unpaced().consumer.getQuantileMs(0.99)).isGreaterThan(65);
        assertThat(comparison.paced().consumer.getQuantileMs(0.99)).isLessThan(45);
    }

    @Test
    void delaysNoAcknowledgementOnAFastStore() {
        Comparison comparison = compareOpenLoop(Client.JAVA, Latency.EXPRESS, 1, createRates(16, 5_000));

        // The two runs draw their transit times in different orders, which can move a quantile by one bucket.
        assertThat(comparison.paced().acknowledgement.getQuantileMs(0.99))
                .isLessThanOrEqualTo(comparison.unpaced().acknowledgement.getQuantileMs(0.99) + 1);
    }

    /** One partition exceeds the window's limit, beside others whose batches grow with the interval. */
    @ParameterizedTest
    @CsvSource({"4096, 600", "16384, 2000", "65536, 8000"})
    void keepsTheThroughputOfFullBatches(int batchBytes, int hotRate) {
        double[] rates = createRates(32, 2 * hotRate);
        rates[0] = hotRate;

        Comparison comparison = compareOpenLoop(new Client(5, batchBytes, 5, true), Latency.STANDARD, 1, rates);

        assertThat(comparison.unpaced().lastAcknowledgementNanos).isGreaterThan(DURATION_NANOS * 5 / 4);
        assertThat(comparison.paced().lastAcknowledgementNanos)
                .isLessThan(comparison.unpaced().lastAcknowledgementNanos * 101 / 100);
    }

    static Stream<Client> listUnpacedClients() {
        return Stream.of(
                Client.DEVICE,
                Client.LIBRDKAFKA,
                new Client(1, 16_384, 5, true),
                new Client(4, 16_384, 5, true),
                new Client(10, 16_384, 5, true));
    }

    @ParameterizedTest
    @MethodSource("listUnpacedClients")
    void delaysNoResponseOfAClientThatCannotGain(Client client) {
        Comparison comparison = compareOpenLoop(client, Latency.STANDARD, 1, createRates(16, 500));

        assertThat(comparison.paced().acknowledgement.getCount()).isPositive();
        assertThat(comparison.paced().delayCount).isZero();
    }

    @Test
    void keepsTheLatencyOfAClientThatSendsOnePartitionPerRequest() {
        Comparison comparison =
                compareOpenLoop(Client.IDEMPOTENT_LIBRDKAFKA, Latency.STANDARD, 1, createRates(16, 2_000));

        assertThat(comparison.paced().consumer.getQuantileMs(0.5))
                .isEqualTo(comparison.unpaced().consumer.getQuantileMs(0.5));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "5, 1", "8, 5", "50, 0", "50, 5", "200, 5"})
    void keepsTheThroughputOfThreadsThatWaitForEachAcknowledgement(int threadCount, int workMs) {
        Comparison comparison = comparePacing(
                new Client(5, 262_144, 5, true),
                Latency.STANDARD,
                1,
                model -> model.runClosedLoop(threadCount, workMs, DURATION_NANOS));

        assertThat(comparison.paced().acknowledgement.getCount())
                .isGreaterThan(comparison.unpaced().acknowledgement.getCount() * 98 / 100);
    }

    /** The last records wait for a slot, then for their PUT, and then for the responses before theirs. */
    @Test
    void doesNotLengthenTheMeanFlushOfAPacedProducer() {
        int seedCount = 200;
        long addedNanos = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            Comparison comparison = comparePacing(
                    Client.JAVA,
                    Latency.STANDARD,
                    seed,
                    model -> model.runOpenLoop(
                            createRates(8, 1_000), Duration.ofSeconds(2).toNanos()));
            addedNanos += comparison.paced().lastAcknowledgementNanos - comparison.unpaced().lastAcknowledgementNanos;
        }
        assertThat(addedNanos).isNotPositive();
    }

    @Test
    void reportsTheRequestsOfABacklogAndTheirSuccessors() {
        ResponsePacer pacer = new ResponsePacer();
        List<WindowLimit> limits = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            // Five requests arrive together, and only the first ten are full.
            pacer.recordRequest(
                    index < 10 ? new BatchSummary(16, 16_000, 16) : new BatchSummary(2, 2_000, 2),
                    index % 5 + 1,
                    index / 5 * 50_000_000L);
            limits.add(pacer.getWindowLimit());
        }

        assertThat(IntStream.range(0, 20).filter(index -> limits.get(index).hasSuccessor()))
                .containsExactly(4, 5, 6, 7, 8, 9);
        assertThat(IntStream.range(0, 20).filter(index -> limits.get(index).isSuccessor()))
                .containsExactly(9, 10, 11, 12, 13, 14);
    }

    private static double[] createRates(int partitionCount, double recordsPerSecond) {
        double[] rates = new double[partitionCount];
        Arrays.fill(rates, recordsPerSecond / partitionCount);
        return rates;
    }

    private static Comparison compareOpenLoop(Client client, Latency latency, long seed, double... rates) {
        return comparePacing(client, latency, seed, model -> model.runOpenLoop(rates, DURATION_NANOS));
    }

    private static Comparison comparePacing(Client client, Latency latency, long seed, Consumer<ProducerModel> load) {
        StoreModel store = new StoreModel(latency, REPEAT_COUNT, 3 * DURATION_NANOS, new Random(seed));
        Comparison comparison = new Comparison(new Results(), new Results());
        load.accept(new ProducerModel(client, store, null, comparison.unpaced(), seed));
        load.accept(new ProducerModel(client, store, new ResponsePacer(), comparison.paced(), seed));
        return comparison;
    }
}
