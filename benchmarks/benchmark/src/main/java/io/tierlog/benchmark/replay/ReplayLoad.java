package io.tierlog.benchmark.replay;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.verify.Violations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Verified replay jobs on remote-only history, which can run beside any {@link LoadGenerator}. Owned by one thread. */
public final class ReplayLoad implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Violations violations = new Violations();
    private final List<ReplayJob> jobs = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private long[] initialByteCounts = {};
    private long initialLookupCount;
    private long measurementStartNanos;

    private ReplayLoad() {}

    /**
     * Writes the history, waits until it is remote-only, and starts the jobs, if there are any. {@code live} supplies the
     * cluster, the client properties and the record size.
     */
    public static ReplayLoad start(LoadConfig live, ReplayConfig config) throws InterruptedException {
        config.validateParameters(live);
        ReplayLoad replay = new ReplayLoad();
        if (config.getJobCount(live) > 0) {
            ReplayHistory.prepareHistory(live, config)
                    .forEach((partition, endOffset) -> replay.startJobs(live, config, partition, endOffset));
        }
        replay.beginMeasurement();
        return replay;
    }

    /** The jobs of one partition start at evenly spaced offsets, so that they do not share downloads. */
    private void startJobs(LoadConfig live, ReplayConfig config, TopicPartition partition, long endOffset) {
        int jobCount = Math.ceilDiv(config.getJobCount(live) - partition.partition(), config.getPartitionCount(live));
        for (int index = 0; index < jobCount; index++) {
            ReplayJob job = new ReplayJob(live, partition, endOffset * index / jobCount, endOffset, config, violations);
            threads.add(violations.startThread("replay-job-" + jobs.size(), job));
            jobs.add(job);
        }
    }

    /** Restarts the period that {@link #getResult} covers. */
    public void beginMeasurement() {
        initialByteCounts = jobs.stream().mapToLong(ReplayJob::getByteCount).toArray();
        initialLookupCount = countLookups();
        measurementStartNanos = System.nanoTime();
    }

    public ReplayResult getResult() {
        if (jobs.isEmpty()) {
            return ReplayResult.NONE;
        }
        LongSummaryStatistics bytes = IntStream.range(0, jobs.size())
                .mapToLong(index -> jobs.get(index).getByteCount() - initialByteCounts[index])
                .summaryStatistics();
        double elapsedMicros = (System.nanoTime() - measurementStartNanos) / 1e3;
        return new ReplayResult(
                jobs.size(),
                bytes.getSum() / elapsedMicros,
                bytes.getMin() / elapsedMicros,
                (countLookups() - initialLookupCount) * 1e6 / elapsedMicros,
                violations.getMessages());
    }

    private long countLookups() {
        return jobs.stream().mapToLong(ReplayJob::getLookupCount).sum();
    }

    @Override
    public void close() {
        jobs.forEach(ReplayJob::requestStop);
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        try {
            for (Thread thread : threads) {
                thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
