package io.tierlog.benchmark.replay;

import java.util.List;
import java.util.stream.Stream;

/**
 * Replay throughput in value bytes.
 *
 * @param violations why the run is void; empty if every record was verified
 */
public record ReplayResult(
        int jobCount,
        double megabytesPerSecond,
        double slowestJobMegabytesPerSecond,
        double lookupsPerSecond,
        List<String> violations) {
    public static final ReplayResult NONE = new ReplayResult(0, 0, 0, 0, List.of());

    public ReplayResult mergeWith(ReplayResult other) {
        if (jobCount == 0 || other.jobCount == 0) {
            return jobCount == 0 ? other : this;
        }
        return new ReplayResult(
                jobCount + other.jobCount,
                megabytesPerSecond + other.megabytesPerSecond,
                Math.min(slowestJobMegabytesPerSecond, other.slowestJobMegabytesPerSecond),
                lookupsPerSecond + other.lookupsPerSecond,
                Stream.concat(violations.stream(), other.violations.stream()).toList());
    }
}
