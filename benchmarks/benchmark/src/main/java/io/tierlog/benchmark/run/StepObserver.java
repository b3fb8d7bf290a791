package io.tierlog.benchmark.run;

import io.tierlog.benchmark.measure.LoadResult;
import java.time.Duration;
import java.util.Map;

/** Observes, or disturbs, the cluster during the measured part of each step. */
public interface StepObserver {
    /** An observer begins this long before the first window and ends this long after the last, so that its work delays no measured record. */
    Duration MARGIN = Duration.ofMillis(500);

    StepObserver NONE = new StepObserver() {
        @Override
        public void beginMeasurement() {}

        @Override
        public Map<String, Double> endMeasurement(LoadResult load) {
            return Map.of();
        }
    };

    /** Sets the conditions of the step {@code stepIndex} (from 0) before its warm-up, and returns {@link StepResult#store}. */
    default String prepareStep(int stepIndex) {
        return "-";
    }

    void beginMeasurement();

    /** Returns further metrics by name. It is called before the records in flight are drained. */
    Map<String, Double> endMeasurement(LoadResult load) throws InterruptedException;
}
