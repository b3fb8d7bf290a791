package io.tierlog.benchmark.report;

import io.tierlog.benchmark.measure.Latency;
import io.tierlog.benchmark.run.RunResult;
import io.tierlog.benchmark.run.StepResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats runs as text: details, a row for each step, the brokers' stages, and a summary that compares the systems. */
public final class ResultTable {
    private static final int MAX_LISTED_INTERVAL_COUNT = 30;

    private record Column(String title, Function<StepResult, String> formatCell) {}

    private record Metric(String title, ToDoubleFunction<RunResult> getValue) {}

    private static final List<Column> LOAD_COLUMNS = List.of(
            new Column("store", StepResult::store),
            createColumn("offered/s", StepResult::offeredRate),
            new Column("outcome", step -> step.getOutcome().name()),
            createColumn("records/s", step -> step.load().recordsPerSecond()),
            createColumn("MB/s", step -> step.load().megabytesPerSecond()),
            createColumn("p50", step -> step.load().latency().p50Ms()),
            createColumn("p99", step -> step.load().latency().p99Ms()),
            createColumn("p99.9", step -> step.load().latency().p999Ms()),
            new Column("window-p99", step -> formatPercentiles(step.windows(), 3)),
            createColumn("ack-p50", step -> step.load().acknowledgementLatency().p50Ms()),
            createColumn("ack-p99", step -> step.load().acknowledgementLatency().p99Ms()),
            createColumn("gap", step -> step.load().gapMs()),
            createColumn("unsent", step -> (double) step.load().unsentCount()),
            createColumn(
                    "upload-lag-MB",
                    step -> step.load().uploadLag().sampleCount() == 0
                            ? Double.NaN
                            : step.load().uploadLag().lagBytes() / 1e6),
            createColumn(
                    "backlog-MB",
                    step -> step.load().uploadLag().sampleCount() == 0
                            ? Double.NaN
                            : step.load().uploadLag().backlogBytes() / 1e6),
            createColumn("generator-cores", step -> step.load().generatorCores()),
            createColumn("schedule-p99", step -> step.load().schedulingLag().p99Ms()));

    private ResultTable() {}

    public static String formatRuns(List<RunResult> runs) {
        StringBuilder text = new StringBuilder();
        List<List<String>> rows = new ArrayList<>();
        rows.add(Stream.concat(
                        Stream.of("system", "workload"), LOAD_COLUMNS.stream().map(Column::title))
                .toList());
        for (RunResult run : runs) {
            for (StepResult step : run.steps()) {
                text.append(formatDetails(run, step));
                rows.add(Stream.concat(
                                Stream.of(run.system(), run.workload()),
                                LOAD_COLUMNS.stream()
                                        .map(column -> column.formatCell().apply(step)))
                        .toList());
            }
        }
        text.append("\nTimes are in milliseconds.\n").append(alignRows(rows)).append(formatStages(runs));
        groupRuns(runs, RunResult::workload)
                .forEach((workload, workloadRuns) -> text.append('\n').append(formatSummary(workload, workloadRuns)));
        return text.toString();
    }

    /** One row per histogram of the brokers, and one column per step that has any. */
    private static String formatStages(List<RunResult> runs) {
        List<String> titles = new ArrayList<>(List.of("stage p50/p99"));
        List<StepResult> steps = new ArrayList<>();
        for (RunResult run : runs) {
            for (StepResult step : run.steps()) {
                if (!step.listStages().isEmpty()) {
                    titles.add("%s,%s,%s".formatted(run.system(), step.store(), formatNumber(step.offeredRate())));
                    steps.add(step);
                }
            }
        }
        List<List<String>> rows = new ArrayList<>(List.of(titles));
        steps.stream()
                .flatMap(step -> step.listStages().stream())
                .distinct()
                .forEach(stage ->
                        rows.add(Stream.concat(Stream.of(stage), steps.stream().map(step -> formatStage(step, stage)))
                                .toList()));
        return steps.isEmpty() ? "" : "\n" + alignRows(rows);
    }

    private static String formatStage(StepResult step, String stage) {
        return formatNumber(step.getMetric(StepResult.getStageMetricName(stage, 50))) + "/"
                + formatNumber(step.getMetric(StepResult.getStageMetricName(stage, 99)));
    }

    static Map<String, List<RunResult>> groupRuns(List<RunResult> runs, Function<RunResult, String> getKey) {
        return runs.stream().collect(Collectors.groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
    }

    private static String formatDetails(RunResult run, StepResult step) {
        StringBuilder text = new StringBuilder();
        List<Latency> intervals = step.load().intervals();
        text.append("%s at %s: p99 per 10 s: %s (%d of %d above the limit)"
                .formatted(
                        run.system(),
                        formatNumber(step.offeredRate()),
                        formatPercentiles(intervals, MAX_LISTED_INTERVAL_COUNT),
                        intervals.stream()
                                .filter(interval -> interval.p99Ms() > step.latencyLimitMs())
                                .count(),
                        intervals.size()));
        getExtraMetrics(step)
                .forEach((name, value) ->
                        text.append(", ").append(name).append('=').append(formatNumber(value)));
        step.listViolations()
                .forEach(violation -> text.append("\n  VIOLATION: ").append(violation));
        return text.append('\n').toString();
    }

    private static Map<String, Double> getExtraMetrics(StepResult step) {
        Map<String, Double> metrics = new LinkedHashMap<>();
        if (step.replay().jobCount() > 0) {
            metrics.put("replay MB/s", step.replay().megabytesPerSecond());
            metrics.put("slowest job MB/s", step.replay().slowestJobMegabytesPerSecond());
        }
        if (step.replay().lookupsPerSecond() > 0) {
            metrics.put("look-ups/s", step.replay().lookupsPerSecond());
        }
        metrics.putAll(step.clusterMetrics());
        metrics.keySet().removeIf(StepResult::isStageMetric);
        return metrics;
    }

    /** One row per metric, and one column per system with the median and range of its runs and the ratio to the first. */
    private static String formatSummary(String workload, List<RunResult> runs) {
        Map<String, List<RunResult>> runsBySystem = groupRuns(runs, RunResult::system);
        List<List<String>> rows = new ArrayList<>();
        rows.add(Stream.concat(Stream.of(workload), runsBySystem.keySet().stream())
                .toList());
        rows.add(Stream.concat(
                        Stream.of("verified runs"),
                        runsBySystem.values().stream()
                                .map(systemRuns -> systemRuns.stream()
                                                .filter(RunResult::isVerified)
                                                .count() + " of " + systemRuns.size()))
                .toList());
        for (Metric metric : listMetrics(runs)) {
            List<String> row = new ArrayList<>(List.of(metric.title()));
            double referenceMedian = Double.NaN;
            for (List<RunResult> systemRuns : runsBySystem.values()) {
                double[] values = systemRuns.stream()
                        .filter(RunResult::isVerified)
                        .mapToDouble(metric.getValue())
                        .filter(Double::isFinite)
                        .sorted()
                        .toArray();
                double median = values.length == 0
                        ? Double.NaN
                        : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
                String range = values.length > 1
                        ? " (%s..%s)".formatted(formatNumber(values[0]), formatNumber(values[values.length - 1]))
                        : "";
                String ratio =
                        Double.isFinite(median / referenceMedian) ? " x" + formatNumber(median / referenceMedian) : "";
                referenceMedian = row.size() == 1 ? median : referenceMedian;
                row.add(formatNumber(median) + range + ratio);
            }
            rows.add(row);
        }
        return alignRows(rows);
    }

    private static List<Metric> listMetrics(List<RunResult> runs) {
        List<Metric> metrics = new ArrayList<>();
        if (runs.stream().anyMatch(run -> run.search() || run.steps().size() > 1)) {
            metrics.add(new Metric(
                    "highest rate",
                    run -> run.findHighestStep().map(StepResult::offeredRate).orElse(0.0)));
        }
        metrics.add(createMetric("MB/s", step -> step.load().megabytesPerSecond()));
        metrics.add(createMetric("p99", step -> step.load().latency().p99Ms()));
        metrics.add(createMetric("p99.9", step -> step.load().latency().p999Ms()));
        metrics.add(createMetric(
                "ack p99", step -> step.load().acknowledgementLatency().p99Ms()));
        metrics.add(createMetric("gap", step -> step.load().gapMs()));
        runs.stream()
                .flatMap(run -> run.steps().stream())
                .flatMap(step -> getExtraMetrics(step).keySet().stream())
                .distinct()
                .forEach(name -> metrics.add(
                        createMetric(name, step -> getExtraMetrics(step).getOrDefault(name, Double.NaN))));
        return metrics;
    }

    /** A run is represented by its only step, or else by its highest passing step. */
    private static Metric createMetric(String title, ToDoubleFunction<StepResult> getValue) {
        return new Metric(
                title,
                run -> run.steps().size() == 1
                        ? getValue.applyAsDouble(run.steps().getFirst())
                        : run.findHighestStep().map(getValue::applyAsDouble).orElse(Double.NaN));
    }

    private static Column createColumn(String title, ToDoubleFunction<StepResult> getValue) {
        return new Column(title, step -> formatNumber(getValue.applyAsDouble(step)));
    }

    private static String formatPercentiles(List<Latency> latencies, int maxCount) {
        return latencies.stream()
                .limit(maxCount)
                .map(latency -> formatNumber(latency.p99Ms()))
                .collect(Collectors.joining("/", "", latencies.size() > maxCount ? "/..." : ""));
    }

    static String formatNumber(double value) {
        if (!Double.isFinite(value)) {
            return "-";
        }
        return String.format(
                Locale.ROOT, value >= 100 || value == Math.rint(value) ? "%.0f" : value >= 10 ? "%.1f" : "%.2f", value);
    }

    private static String alignRows(List<List<String>> rows) {
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElse(0))
                .toArray();
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column ->
                                String.format("%" + (column == 0 ? "-" : "") + widths[column] + "s", row.get(column)))
                        .collect(Collectors.joining("  ", "", "\n")))
                .collect(Collectors.joining());
    }
}
