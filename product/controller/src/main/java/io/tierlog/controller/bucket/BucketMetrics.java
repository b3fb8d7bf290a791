package io.tierlog.controller.bucket;

import io.tierlog.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of the bucket jobs, which outlive one leadership. */
public record BucketMetrics(
        LongAdder snapshotCount,
        LongAdder incrementCount,
        LongAdder deletedObjectCount,
        LongAdder failureCount,
        LongAdder replacedTailCount) {
    public static BucketMetrics register(Metrics metrics) {
        return new BucketMetrics(
                metrics.createCounter("controller_bucket_snapshots_total", "Metadata snapshots written to the bucket"),
                metrics.createCounter(
                        "controller_bucket_increments_total", "Increments of the metadata log written to the bucket"),
                metrics.createCounter("controller_deleted_objects_total", "Object keys deleted from the bucket"),
                metrics.createCounter("controller_bucket_failures_total", "Failed snapshot copies and deletions"),
                metrics.createCounter(
                        "controller_replaced_tails_total",
                        "Partitions whose rolled-back disks lacked committed records, and were elected during a store outage"));
    }
}
