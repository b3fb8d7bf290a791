package io.tierlog.server.network;

import io.tierlog.server.network.ProducerModel.Client;
import io.tierlog.server.network.ProducerModel.Results;
import io.tierlog.server.network.StoreModel.Latency;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Prints the table of journal/reply-pacing.md: each pacing rule on each modelled load, for three seeds. */
final class PacingComparison {
    private static final long DURATION_NANOS = 30_000_000_000L;
    private static final int BROKER_COUNT = 3;

    private record Load(String name, Latency latency, int repeatCount, int rate) {}

    /** A minimum interval between two responses. */
    private abstract static class IntervalRule extends ResponsePacer {
        private long lastNanos;

        abstract long getIntervalNanos(Collection<? extends PacedRequest> requests);

        @Override
        long admitResponse(Collection<? extends PacedRequest> requests, long nowNanos) {
            long delayNanos = Math.max(lastNanos + getIntervalNanos(requests) - nowNanos, 0);
            lastNanos = delayNanos == 0 ? nowNanos : lastNanos;
            return delayNanos;
        }
    }

    private static final class ConstantRule extends IntervalRule {
        @Override
        long getIntervalNanos(Collection<? extends PacedRequest> requests) {
            return 20_000_000;
        }
    }

    private static final class ReserveRule extends IntervalRule {
        @Override
        long getIntervalNanos(Collection<? extends PacedRequest> requests) {
            return 30_000_000 / requests.stream().takeWhile(PacedRequest::isComplete).count();
        }
    }

    private static final class QuantileRule extends IntervalRule {
        private double quantileNanos = 50e6;
        private int lastBatchBytes;

        @Override
        void recordRequest(BatchSummary batches, int inFlightCount, long nowNanos) {
            lastBatchBytes = batches.largestBatchBytes();
        }

        @Override
        void recordCompletion(long durationNanos) {
            quantileNanos *= 1 + 0.02 * (durationNanos > quantileNanos ? 0.98 : -0.02);
        }

        @Override
        long getIntervalNanos(Collection<? extends PacedRequest> requests) {
            return (long) (quantileNanos / (lastBatchBytes >= 14_000 ? 10 : 5));
        }
    }

    private PacingComparison() {}

    public static void main(String[] arguments) {
        Map<String, Supplier<ResponsePacer>> rules = new LinkedHashMap<>();
        rules.put("None", () -> null);
        rules.put("Constant", ConstantRule::new);
        rules.put("Reserve", ReserveRule::new);
        rules.put("Quantile", QuantileRule::new);
        rules.put("Horizon", ResponsePacer::new);
        System.out.println("| Load | " + String.join(" | ", rules.keySet()) + " |");
        for (String argument : arguments) {
            String[] parts = argument.split(":", -1);
            Load load = new Load(
                    parts[0], Latency.valueOf(parts[1]), Integer.parseInt(parts[2]), Integer.parseInt(parts[3]));
            System.out.println(rules.values().parallelStream()
                    .map(rule -> formatCell(load, rule))
                    .collect(Collectors.joining(" | ", "| " + argument + " | ", " |")));
        }
    }

    private static String formatCell(Load load, Supplier<ResponsePacer> rule) {
        List<Results> runs = LongStream.rangeClosed(1, 3)
                .mapToObj(seed -> runLoad(load, rule, new Random(seed)))
                .toList();
        if (load.name().startsWith("threads") || load.name().equals("saturated")) {
            return "%.0f/s"
                    .formatted(runs.stream()
                            .mapToDouble(run -> run.acknowledgement.getCount() * 1e9 / run.lastAcknowledgementNanos)
                            .average()
                            .orElseThrow());
        }
        var consumer = runs.stream()
                .mapToInt(run -> run.consumer.getQuantileMs(0.99))
                .summaryStatistics();
        return "%d-%d; %d"
                .formatted(
                        consumer.getMin(),
                        consumer.getMax(),
                        runs.stream()
                                .mapToInt(run -> run.acknowledgement.getQuantileMs(0.99))
                                .max()
                                .orElseThrow());
    }

    private static Results runLoad(Load load, Supplier<ResponsePacer> rule, Random random) {
        Results results = new Results();
        List<StoreModel> stores = IntStream.range(0, BROKER_COUNT)
                .mapToObj(_ -> new StoreModel(load.latency(), load.repeatCount(), 3 * DURATION_NANOS, random))
                .toList();
        Client client = switch (load.name()) {
            case "stock", "saturated" -> Client.JAVA;
            case "fleet" -> Client.DEVICE;
            case "batching-fleet" -> Client.BATCHING_DEVICE;
            case "librdkafka" -> Client.LIBRDKAFKA;
            case "idempotent-librdkafka" -> Client.IDEMPOTENT_LIBRDKAFKA;
            default -> new Client(5, 262_144, 5, true);
        };
        double[][] connections = createRates(load);
        for (int index = 0; index < connections.length; index++) {
            ProducerModel model =
                    new ProducerModel(client, stores.get(index % BROKER_COUNT), rule.get(), results, random.nextLong());
            if (load.name().startsWith("threads")) {
                model.runClosedLoop(load.rate(), Integer.parseInt(load.name().substring(7)), DURATION_NANOS);
            } else {
                model.runOpenLoop(connections[index], DURATION_NANOS);
            }
        }
        return results;
    }

    /** Returns the rate of each partition of each connection. */
    private static double[][] createRates(Load load) {
        if (load.name().endsWith("fleet")) {
            return Arrays.stream(createZipfRates(4_000, 0.536, load.rate()))
                    .mapToObj(rate -> new double[] {rate})
                    .toArray(double[][]::new);
        }
        if (!load.name().equals("stock")) {
            return new double[][] {createZipfRates(load.name().endsWith("librdkafka") ? 16 : 1, 0, load.rate())};
        }
        double[][] rates = new double[8 * BROKER_COUNT][67];
        double[] keyRates = createZipfRates(60_000, 0.7, load.rate());
        Random partitioner = new Random(5);
        for (int key = 0; key < keyRates.length; key++) {
            int partition = partitioner.nextInt(200);
            rates[key % 8 * BROKER_COUNT + partition % BROKER_COUNT][partition / BROKER_COUNT] += keyRates[key];
        }
        return rates;
    }

    private static double[] createZipfRates(int keyCount, double skew, int totalRate) {
        double[] weights = IntStream.rangeClosed(1, keyCount)
                .mapToDouble(key -> Math.pow(key, -skew))
                .toArray();
        double sum = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> totalRate * weight / sum).toArray();
    }
}
