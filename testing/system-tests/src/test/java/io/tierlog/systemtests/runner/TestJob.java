package io.tierlog.systemtests.runner;

import java.util.List;

/**
 * The tests that one JVM runs: those of a class, or one test method.
 *
 * @param uniqueIds JUnit's identifiers of the selected test methods
 */
record TestJob(String name, List<String> uniqueIds, boolean needsExclusiveCpus, int expectedSeconds) {
    /** The outcome of a job. {@code failureReport} is empty if and only if the job has passed. */
    record Result(
            String name, long wallSeconds, long cpuSeconds, long passedCount, long skippedCount, String failureReport) {
        boolean hasFailed() {
            return !failureReport.isEmpty();
        }
    }
}
