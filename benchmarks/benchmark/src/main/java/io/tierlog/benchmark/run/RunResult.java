package io.tierlog.benchmark.run;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The steps of one workload on one cluster.
 *
 * @param search whether the steps are those of a highest-rate search
 */
public record RunResult(String system, String workload, boolean search, List<StepResult> steps) {
    public boolean isVerified() {
        return steps.stream().allMatch(step -> step.getOutcome() != StepResult.Outcome.VOID);
    }

    /** Returns the passing step with the highest rate. A void run has none. */
    public Optional<StepResult> findHighestStep() {
        return steps.stream()
                .filter(step -> isVerified() && step.getOutcome() == StepResult.Outcome.PASS)
                .max(Comparator.comparingDouble(StepResult::offeredRate));
    }

    /** Returns a copy in which every step also has {@code metrics}, which describe the whole run. */
    public RunResult addMetrics(Map<String, Double> metrics) {
        return new RunResult(
                system,
                workload,
                search,
                steps.stream().map(step -> step.addMetrics(metrics)).toList());
    }

    /** Combines the results of two generators that ran the same rates at the same time. */
    public RunResult mergeWith(RunResult other) {
        if (!workload.equals(other.workload) || steps.size() != other.steps.size()) {
            throw new IllegalArgumentException("Cannot merge workload=%s, stepCount=%d with workload=%s, stepCount=%d"
                    .formatted(workload, steps.size(), other.workload, other.steps.size()));
        }
        return new RunResult(
                system,
                workload,
                search,
                IntStream.range(0, steps.size())
                        .mapToObj(index -> steps.get(index).mergeWith(other.steps.get(index)))
                        .toList());
    }
}
