package io.tierlog.tiering.tail;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Prints the time from a commit to its confirmation on several models of the store, for journal/pipelined-tail-stream.md. */
final class PipelineComparison {
    private static final Duration DURATION = Duration.ofMinutes(10);

    private PipelineComparison() {}

    static void main() {
        Map<String, Consumer<PipelineSimulation>> stores = new LinkedHashMap<>();
        stores.put("Fixed", run -> run.setLogNormalLatency(31, 35, 0));
        stores.put("Fixed, 1% +1 s", run -> run.latencyMs = () -> run.random.nextInt(100) == 0 ? 1031 : 31);
        stores.put("Fixed, 5% fail", run -> run.failsPut = () -> run.random.nextInt(20) == 0);
        stores.put("Standard", run -> run.setLogNormalLatency(45, 200, 0));
        stores.put("Standard, 50% correlated", run -> run.setLogNormalLatency(45, 200, 0.5));
        stores.put("Standard, 90% correlated", run -> run.setLogNormalLatency(45, 200, 0.9));
        stores.put("Express", run -> run.setLogNormalLatency(6, 20, 0));
        for (double linkBytesPerSecond : new double[] {7e6, 10e6, 20e6}) {
            stores.put("Standard, link of %.0f MB/s".formatted(linkBytesPerSecond / 1e6), run -> {
                run.setLogNormalLatency(45, 200, 0);
                run.link.bytesPerSecond = linkBytesPerSecond;
            });
        }
        stores.forEach((name, store) -> printRow(name, store, run -> run.startOpenLoop(500, 10_000)));
        printRow("Standard, 33 MB/s", stores.get("Standard"), run -> run.startOpenLoop(500, 66_000));
        printRow("Standard, 70 MB/s", stores.get("Standard"), run -> run.startOpenLoop(500, 140_000));
        printRow("Standard, 100 MB/s", stores.get("Standard"), run -> run.startOpenLoop(500, 200_000));
        printRow("Standard, 5 batches/s", stores.get("Standard"), run -> run.startOpenLoop(5, 1_000));
        printRow("Standard, 1 client", stores.get("Standard"), run -> run.startClosedLoop(1, 1_000));
        printRow("Standard, 40 clients", stores.get("Standard"), run -> run.startClosedLoop(40, 4_000));
        printRow("Fixed, 40 clients", stores.get("Fixed"), run -> run.startClosedLoop(40, 4_000));
        printRow(
                "Fixed, link of 0.2 MB/s, 0.05 MB/s",
                run -> run.link.bytesPerSecond = 2e5,
                run -> run.startOpenLoop(500, 100));
    }

    private static void printRow(String name, Consumer<PipelineSimulation> store, Consumer<PipelineSimulation> load) {
        PipelineSimulation run = new PipelineSimulation(1, 50);
        store.accept(run);
        load.accept(run);
        run.runFor(Duration.ofSeconds(30));
        run.resetMeasurements();
        run.runFor(DURATION);
        System.out.printf(
                Locale.ROOT,
                "| %s | %.0f / %.0f / %.0f | %.0f | %.2f |%n",
                name,
                run.computeLatencyMs(0.5),
                run.computeLatencyMs(0.99),
                run.computeLatencyMs(0.999),
                (double) run.putTimesNanos.size() / DURATION.toSeconds(),
                1 + (double) run.redundantBytes / run.committedBytes);
    }
}
