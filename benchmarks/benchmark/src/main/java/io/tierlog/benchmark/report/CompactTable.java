package io.tierlog.benchmark.report;

import io.tierlog.benchmark.measure.Latency;
import io.tierlog.benchmark.run.RunResult;
import io.tierlog.benchmark.run.StepResult;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats runs with one line of about 110 characters per step, for output that has a size limit. */
public final class CompactTable {
    private static final List<String> STAGES =
            List.of("append", "replication", "put_wait", "put", "pacing", "minio_put");
    private static final List<String> METRICS = List.of("broker cores", "tail PUT/s", "tail MB/s", "steal cores");

    private CompactTable() {}

    public static String formatRuns(List<RunResult> runs) {
        StringBuilder text = new StringBuilder(
                "store k/s outcome consumer(window p99) ack | cores PUT/s tailMB/s steal schedule-p99 | "
                        + String.join(" ", STAGES) + "; p50/p99 ms\n");
        for (RunResult run : runs) {
            text.append("# %s %s\n".formatted(run.system(), run.workload()));
            run.steps().forEach(step -> text.append(formatStep(step)));
        }
        return text.toString();
    }

    private static String formatStep(StepResult step) {
        Latency latency = step.load().latency();
        Latency acknowledgement = step.load().acknowledgementLatency();
        String windows = step.windows().stream()
                .limit(step.windows().size() > 1 ? 3 : 0)
                .map(window -> formatNumber(window.p99Ms()))
                .collect(Collectors.joining(","));
        String resources = Stream.concat(
                        METRICS.stream().map(step::getMetric),
                        Stream.of(step.load().schedulingLag().p99Ms()))
                .map(CompactTable::formatNumber)
                .collect(Collectors.joining(" "));
        String stages = STAGES.stream()
                .map(stage -> formatPair(
                        step.getMetric(StepResult.getStageMetricName(stage, 50)),
                        step.getMetric(StepResult.getStageMetricName(stage, 99))))
                .collect(Collectors.joining(" "));
        return "%s %s %s %s%s %s | %s | %s\n"
                .formatted(
                        step.store(),
                        formatNumber((Double.isFinite(step.offeredRate())
                                        ? step.offeredRate()
                                        : step.load().recordsPerSecond())
                                / 1000),
                        step.getOutcome(),
                        formatPair(latency.p50Ms(), latency.p99Ms()),
                        windows.isEmpty() ? "" : "(" + windows + ")",
                        formatPair(acknowledgement.p50Ms(), acknowledgement.p99Ms()),
                        resources,
                        stages);
    }

    private static String formatPair(double p50, double p99) {
        return Double.isNaN(p50) ? "-" : formatNumber(p50) + "/" + formatNumber(p99);
    }

    private static String formatNumber(double value) {
        return Double.isFinite(value) ? String.format(Locale.ROOT, value >= 9.95 ? "%.0f" : "%.1f", value) : "-";
    }
}
