package io.tierlog.controller.bucket;

import java.time.Duration;
import java.util.List;

/**
 * The settings of the controller's jobs on the bucket.
 *
 * @param snapshotInterval the longest time for which a change stays out of the bucket, and the usual minimum between two snapshots
 * @param gracePeriod how long a deletion waits, so that running reads finish
 * @param abortedSweepDelays when an aborted key is deleted again after its first deletion, in ascending order
 * @param abortedFinalDelay when an aborted key is deleted for the last time, and removed from the queue
 * @param replicationLag how much longer every deletion waits, so that a replica of the bucket gets an object's successor first. It
 *     is 0 by default, because it costs storage and delays purges; see journal/standby-promotion.md
 */
public record BucketConfig(
        Duration snapshotInterval,
        int retainedSnapshotCount,
        Duration gracePeriod,
        List<Duration> abortedSweepDelays,
        Duration abortedFinalDelay,
        int deletionBatchSize,
        Duration replicationLag) {
    public static final BucketConfig DEFAULT = new BucketConfig(
            Duration.ofSeconds(60),
            3,
            Duration.ofSeconds(10),
            List.of(Duration.ofSeconds(15), Duration.ofSeconds(45), Duration.ofMinutes(2), Duration.ofMinutes(10)),
            Duration.ofHours(6),
            500,
            Duration.ZERO);

    public BucketConfig withReplicationLag(Duration lag) {
        return new BucketConfig(
                snapshotInterval,
                retainedSnapshotCount,
                gracePeriod,
                abortedSweepDelays,
                abortedFinalDelay,
                deletionBatchSize,
                lag);
    }
}
