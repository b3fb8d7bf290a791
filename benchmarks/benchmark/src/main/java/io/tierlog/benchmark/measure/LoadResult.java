package io.tierlog.benchmark.measure;

import java.util.List;
import java.util.stream.Stream;

/**
 * The measurements of a period of load.
 *
 * @param recordsPerSecond the delivery rate of one consumer set
 * @param megabytesPerSecond the same in value bytes
 * @param unsentCount records that were scheduled and never sent; {@code latency} includes the time that they waited
 * @param latency from the scheduled send time to the return of {@code poll}
 * @param acknowledgementLatency from the scheduled send time to the producer's receipt of the acknowledgement
 * @param intervals {@code latency} for each 10 s of scheduled send time
 * @param gapMs the longest time that a partition had a scheduled, undelivered record and delivered nothing
 * @param schedulingLag from the scheduled send time until the generator handled the arrival
 * @param generatorCores CPU-seconds per second of the generator's process
 * @param violations why the run is void; empty if it is verified
 */
public record LoadResult(
        int durationSeconds,
        double recordsPerSecond,
        double megabytesPerSecond,
        long unsentCount,
        Latency latency,
        Latency acknowledgementLatency,
        List<Latency> intervals,
        double gapMs,
        Latency schedulingLag,
        double generatorCores,
        UploadLag uploadLag,
        List<String> violations) {

    /** Returns this result, or throws {@link IllegalStateException} with the violations. */
    public LoadResult requireVerified() {
        if (!violations.isEmpty()) {
            throw new IllegalStateException("Verification failed:\n  " + String.join("\n  ", violations));
        }
        return this;
    }

    /** Combines the results of two generators that ran at the same time on different partitions. */
    public LoadResult mergeWith(LoadResult other) {
        return new LoadResult(
                Math.max(durationSeconds, other.durationSeconds),
                recordsPerSecond + other.recordsPerSecond,
                megabytesPerSecond + other.megabytesPerSecond,
                unsentCount + other.unsentCount,
                latency.mergeWith(other.latency),
                acknowledgementLatency.mergeWith(other.acknowledgementLatency),
                Latency.mergeLists(intervals, other.intervals),
                Math.max(gapMs, other.gapMs),
                schedulingLag.mergeWith(other.schedulingLag),
                generatorCores + other.generatorCores,
                uploadLag.mergeWith(other.uploadLag),
                Stream.concat(violations.stream(), other.violations.stream()).toList());
    }
}
