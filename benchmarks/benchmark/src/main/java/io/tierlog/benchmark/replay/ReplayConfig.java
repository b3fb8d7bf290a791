package io.tierlog.benchmark.replay;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.Workload;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of a {@link ReplayLoad}. A parameter that is not set follows from the live workload. */
public final class ReplayConfig {
    @Option(
            names = "--replay-jobs",
            description =
                    "Replay jobs of all generators, beside any workload. Default: 1 for replay, 500 for replay-rebuild.")
    private @Nullable Integer jobCount;

    @Option(names = "--replay-partitions", description = "Default: one per job, at most 32; 100 for replay-rebuild.")
    private @Nullable Integer partitionCount;

    @Option(names = "--replay-megabytes", description = "Size of the history. Default: 4000; 8000 for replay-rebuild.")
    private @Nullable Double historyMegabytes;

    @Option(names = "--replay-job-rate", description = "MB/s of each job. Default: Infinity; 1 for replay-rebuild.")
    private @Nullable Double jobMegabytesPerSecond;

    @Option(
            names = "--replay-topic",
            description = "A history that exists is reused. Default: the live topic's name plus -history.")
    private @Nullable String topic;

    @Option(
            names = "--replay-bootstrap-server",
            paramLabel = "HOST:PORT,...",
            description = "Readers, through which the jobs read. Default: the brokers.")
    private @Nullable String readerServers;

    @Option(
            names = "--replay-look-ups",
            description = "Each job looks up a random timestamp before each batch of records.")
    boolean lookups;

    public int getJobCount(LoadConfig live) {
        int defaultCount = switch (live.getWorkload()) {
            case REPLAY -> 1;
            case REPLAY_REBUILD -> 500;
            default -> 0;
        };
        return Objects.requireNonNullElse(jobCount, defaultCount);
    }

    public String getTopic(LoadConfig live) {
        return Objects.requireNonNullElse(topic, live.getTopic() + "-history");
    }

    /** Returns the properties in which a job differs from a live consumer. */
    Map<String, String> getJobProperties() {
        return readerServers == null ? Map.of() : Map.of("bootstrap.servers", readerServers);
    }

    int getPartitionCount(LoadConfig live) {
        return Objects.requireNonNullElse(
                partitionCount, hasThrottledJobs(live) ? 100 : Math.clamp(getJobCount(live), 1, 32));
    }

    long getRecordsPerPartition(LoadConfig live) {
        double megabytes = Objects.requireNonNullElse(historyMegabytes, hasThrottledJobs(live) ? 8000.0 : 4000.0);
        return (long) (megabytes * 1e6 / live.getRecordBytes() / getPartitionCount(live));
    }

    double getJobBytesPerSecond(LoadConfig live) {
        return 1e6
                * Objects.requireNonNullElse(
                        jobMegabytesPerSecond, hasThrottledJobs(live) ? 1 : Double.POSITIVE_INFINITY);
    }

    boolean isIncompressible(LoadConfig live) {
        return live.isIncompressible() || hasThrottledJobs(live);
    }

    /** Throws {@link IllegalArgumentException} if a parameter is out of range. */
    public void validateParameters(LoadConfig live) {
        LoadConfig.requireRange("replay-jobs", getJobCount(live), 0, 10_000);
        LoadConfig.requireRange("replay-partitions", getPartitionCount(live), 1, 100_000);
        LoadConfig.requireRange("records per replay partition", (double) getRecordsPerPartition(live), 1, 1e12);
        LoadConfig.requireRange("replay-job-rate", getJobBytesPerSecond(live) / 1e6, 0.001, Double.POSITIVE_INFINITY);
    }

    private static boolean hasThrottledJobs(LoadConfig live) {
        return live.getWorkload() == Workload.REPLAY_REBUILD || live.getWorkload() == Workload.MANY_CLIENTS;
    }
}
