package io.tierlog.benchmark.run;

import io.tierlog.benchmark.load.DeviceFleet;
import io.tierlog.benchmark.load.LaggingConsumer;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.measure.Latency;
import io.tierlog.benchmark.measure.Timeline;
import io.tierlog.benchmark.replay.ReplayConfig;
import io.tierlog.benchmark.replay.ReplayLoad;
import io.tierlog.benchmark.replay.ReplayResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a workload at one rate, at a list of rates or as a highest-rate search, with one topic and one set of clients. */
public final class WorkloadRunner {
    private static final Logger LOG = LoggerFactory.getLogger(WorkloadRunner.class);
    private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(2);
    private static final int OVERLOAD_SECONDS = 8;

    private final LoadConfig loadConfig;
    private final ReplayConfig replayConfig;
    private final MethodConfig method;
    private final StepObserver observer;

    public WorkloadRunner(
            LoadConfig loadConfig, ReplayConfig replayConfig, MethodConfig method, StepObserver observer) {
        this.loadConfig = loadConfig;
        this.replayConfig = replayConfig;
        this.method = method;
        this.observer = observer;
    }

    /** Connects the clients, and sends nothing before {@code startTime}. A void step ends the run. */
    public RunResult runWorkload(String system, Instant startTime) throws InterruptedException {
        return runWorkload(system, startTime, _ -> {});
    }

    /** {@code progressListener} gets the result so far after each step. */
    public RunResult runWorkload(String system, Instant startTime, Consumer<RunResult> progressListener)
            throws InterruptedException {
        method.validateParameters(loadConfig);
        if (loadConfig.hasDevices() && (method.hasSeveralSteps() || loadConfig.getGeneratorCount() > 1)) {
            throw new IllegalArgumentException("Devices need a single rate and a single generator");
        }
        List<StepResult> steps = new ArrayList<>();
        try (ReplayLoad replay = ReplayLoad.start(loadConfig, replayConfig);
                DeviceFleet devices = DeviceFleet.prepare(loadConfig);
                LoadGenerator generator = LoadGenerator.connect(loadConfig)) {
            LOG.info("{}: connectTimeMs={}", system, generator.getConnectTime().toMillis());
            Thread.sleep(Duration.between(Instant.now(), startTime));
            RateSearch search = new RateSearch(method.precision);
            OptionalDouble rate =
                    OptionalDouble.of(method.rates.isEmpty() ? loadConfig.getRate() : method.rates.getFirst());
            while (rate.isPresent()) {
                StepResult step = runStep(
                        observer.prepareStep(steps.size()),
                        generator,
                        replay,
                        devices,
                        rate.getAsDouble(),
                        steps.isEmpty() ? method.warmUpSeconds : method.settleSeconds,
                        method.getStepSeconds(steps.size()));
                steps.add(step);
                LOG.info(
                        "{}: offeredRate={}, outcome={}, {}",
                        system,
                        String.format(Locale.ROOT, "%.0f", step.offeredRate()),
                        step.getOutcome(),
                        step.load().latency());
                progressListener.accept(createResult(system, steps));
                rate = chooseNextRate(search, steps, generator.getTimeline().getCurrentSecond());
            }
        }
        return createResult(system, steps);
    }

    private RunResult createResult(String system, List<StepResult> steps) {
        return new RunResult(system, loadConfig.getWorkload().toString(), method.search, List.copyOf(steps));
    }

    private OptionalDouble chooseNextRate(RateSearch search, List<StepResult> steps, int elapsedSeconds) {
        StepResult last = steps.getLast();
        if (last.getOutcome() == StepResult.Outcome.VOID) {
            return OptionalDouble.empty();
        }
        if (steps.size() < method.rates.size()) {
            return OptionalDouble.of(method.rates.get(steps.size()));
        }
        if (!method.search) {
            return OptionalDouble.empty();
        }
        if (steps.size() == method.rates.size()) {
            return OptionalDouble.of(loadConfig.getRate());
        }
        if (elapsedSeconds > method.timeLimitSeconds) {
            LOG.warn(
                    "The search stops early: elapsedSeconds={} exceeds time-limit-seconds={}",
                    elapsedSeconds,
                    method.timeLimitSeconds);
            return OptionalDouble.empty();
        }
        return search.recordOutcome(last.offeredRate(), last.getOutcome() == StepResult.Outcome.PASS);
    }

    private StepResult runStep(
            String store,
            LoadGenerator generator,
            ReplayLoad replay,
            @Nullable DeviceFleet devices,
            double rate,
            int warmUpSeconds,
            int stepSeconds)
            throws InterruptedException {
        Timeline timeline = generator.getTimeline();
        generator.setRate(rate);
        int startSecond = timeline.getCurrentSecond() + 1 + warmUpSeconds;
        timeline.waitUntilNanos(startSecond * Timeline.NANOS_PER_SECOND - StepObserver.MARGIN.toNanos());
        observer.beginMeasurement();
        timeline.waitUntilSecond(startSecond);
        replay.beginMeasurement();
        if (devices != null) {
            devices.startUploads();
        }
        LaggingConsumer laggingConsumer = LaggingConsumer.start(loadConfig);
        int endSecond = startSecond;
        do {
            timeline.waitUntilSecond(++endSecond);
        } while (endSecond < startSecond + stepSeconds
                && generator.getViolations().isEmpty()
                && !(method.search && isDecided(timeline, rate, startSecond, endSecond, stepSeconds)));
        ReplayResult replayResult = replay.getResult();
        Thread.sleep(StepObserver.MARGIN);
        Map<String, Double> clusterMetrics =
                new LinkedHashMap<>(observer.endMeasurement(timeline.getResult(startSecond, endSecond, List.of())));
        generator.drainRecords(BACKLOG_TIMEOUT);
        List<String> violations = new ArrayList<>(generator.getViolations());
        if (devices != null) {
            clusterMetrics.putAll(devices.verifyUploads(timeline, startSecond));
            violations.addAll(devices.getViolations());
        }
        if (laggingConsumer != null) {
            clusterMetrics.putAll(laggingConsumer.waitForMetrics());
            violations.addAll(laggingConsumer.getViolations());
        }
        return new StepResult(
                store,
                rate,
                method.latencyLimitMs,
                method.getRequiredWindowCount(stepSeconds),
                timeline.getLatencies(startSecond, endSecond, method.windowSeconds),
                timeline.getResult(startSecond, endSecond, violations),
                replayResult,
                clusterMetrics);
    }

    /**
     * Returns whether the remaining windows cannot change the outcome, or the cluster is overloaded. It sees only the
     * records delivered so far; the outcome itself is computed after the drain.
     */
    private boolean isDecided(Timeline timeline, double rate, int startSecond, int currentSecond, int stepSeconds) {
        double recordsPerSecond = rate * loadConfig.getConsumerSetCount();
        int elapsedSeconds = currentSecond - startSecond;
        // Overload: less than half of the recently scheduled records were delivered at all.
        if (elapsedSeconds >= OVERLOAD_SECONDS
                && timeline.getLatency(currentSecond - OVERLOAD_SECONDS, currentSecond)
                                .count()
                        < recordsPerSecond * OVERLOAD_SECONDS / 2) {
            return true;
        }
        List<Latency> windows = timeline.getLatencies(startSecond, currentSecond, method.windowSeconds);
        long failedCount = windows.stream()
                .filter(window ->
                        window.countAbove(method.latencyLimitMs) > 0.01 * recordsPerSecond * method.windowSeconds)
                .count();
        boolean windowEnded = elapsedSeconds % method.windowSeconds == 0;
        return failedCount > method.getWindowCount(stepSeconds) - method.getRequiredWindowCount(stepSeconds)
                || (windowEnded && windows.size() - failedCount >= method.getRequiredWindowCount(stepSeconds));
    }
}
