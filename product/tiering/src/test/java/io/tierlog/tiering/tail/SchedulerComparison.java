package io.tierlog.tiering.tail;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Prints how brokers divide a limited link on several models of the store, for journal/upload-scheduler.md. */
final class SchedulerComparison {
    private SchedulerComparison() {}

    static void main() {
        Map<String, Consumer<PipelineSimulation>> stores = new LinkedHashMap<>();
        stores.put("Fixed", run -> run.setLogNormalLatency(31, 35, 0));
        stores.put("Standard", run -> run.setLogNormalLatency(45, 200, 0));
        stores.put("Standard, 90% correlated", run -> run.setLogNormalLatency(45, 200, 0.9));
        stores.forEach((name, store) -> {
            for (double limit : new double[] {Double.POSITIVE_INFINITY, 3, 2, 1.2, 0.8, 0.3}) {
                printRow(name, store, 1, 3.33e6, limit);
                printRow(name, store, 3, 3.33e6, limit);
                printRow(name, store, 12, 33e6, limit);
            }
        });
    }

    private static void printRow(
            String name, Consumer<PipelineSimulation> store, int brokerCount, double bytesPerSecond, double limit) {
        ClusterUploadSimulation run = new ClusterUploadSimulation(1, brokerCount, bytesPerSecond);
        run.configureStore(store);
        run.link.runFor(Duration.ofSeconds(20));
        run.link.bytesPerSecond = limit * brokerCount * bytesPerSecond;
        run.measureAfter(Duration.ofSeconds(10), Duration.ofMinutes(brokerCount > 3 ? 1 : 5));
        System.out.printf(
                Locale.ROOT,
                "| %s | %d x %.0f MB/s | %.0f%% | %.1f%% | %.0f / %.0f | %.0f%% | %.0f%% | %.0f%% |%n",
                name,
                brokerCount,
                bytesPerSecond / 1e6,
                100 * limit,
                100 * run.computeAcknowledgedShare(),
                run.computeSmallLatencyMs(0.5),
                run.computeSmallLatencyMs(0.99),
                100 * run.computeSegmentShare(),
                100 * run.computeRedundantShare(),
                100 * run.computePacedShare());
    }
}
