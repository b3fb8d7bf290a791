package io.tierlog.coordinator.state;

import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import io.tierlog.coordinator.membership.StateBudget;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.message.OffsetCommitRequestData;

/** The recent outcomes of the waits of one offsets partition's commits for the bucket. Owned by the shard. */
public final class CommitUploads {
    /** Longer than librdkafka's retries of a commit, and shorter than the Java consumer's. */
    private static final long RETRY_NANOS = Duration.ofSeconds(30).toNanos();

    private static final int MAX_FAILURE_COUNT = 8_192;
    private static final int FAILURE_BYTES = 96;

    private static final long SLOW_WAIT_NANOS = Duration.ofMillis(700).toNanos();
    private static final long SLOW_PERIOD_NANOS = Duration.ofSeconds(60).toNanos();

    /** Kafka's default, and the longest wait for one upload. */
    private static final int SLOW_HEARTBEAT_INTERVAL_MS = 5_000;

    private final Clock clock;
    private final StateBudget budget;

    /** In the order of the failures. */
    private final SequencedMap<Long, Long> failureNanosByDigest = new LinkedHashMap<>();

    private long slowPeriodEndNanos;

    public CommitUploads(Clock clock, StateBudget budget) {
        this.clock = clock;
        this.budget = budget;
        this.slowPeriodEndNanos = clock.getMonotonicNanos();
    }

    /**
     * Returns the interval to advertise instead of {@code intervalMs}. A heartbeat's response waits behind those of commits, and
     * librdkafka closes its connection if that takes longer than the interval.
     */
    public int selectHeartbeatIntervalMs(int intervalMs) {
        return clock.getMonotonicNanos() - slowPeriodEndNanos < 0
                ? Math.max(intervalMs, SLOW_HEARTBEAT_INTERVAL_MS)
                : intervalMs;
    }

    public void removeExpiredFailures() {
        long nowNanos = clock.getMonotonicNanos();
        while (!failureNanosByDigest.isEmpty()
                && (failureNanosByDigest.size() > MAX_FAILURE_COUNT
                        || nowNanos - failureNanosByDigest.firstEntry().getValue() > RETRY_NANOS)) {
            failureNanosByDigest.pollFirstEntry();
            budget.addMemberBytes(-FAILURE_BYTES);
        }
    }

    /** Returns the action to run when the wait that starts now ends. */
    Runnable startWait() {
        long startNanos = clock.getMonotonicNanos();
        return () -> {
            long nowNanos = clock.getMonotonicNanos();
            if (nowNanos - startNanos > SLOW_WAIT_NANOS) {
                slowPeriodEndNanos = nowNanos + SLOW_PERIOD_NANOS;
            }
        };
    }

    /** Records that {@code request} has taken effect, but gets an error. */
    void recordFailure(OffsetCommitRequestData request, CommitSender sender) {
        long digest = computeDigest(request, sender);
        if (failureNanosByDigest.remove(digest) == null) {
            budget.addMemberBytes(FAILURE_BYTES);
        }
        failureNanosByDigest.put(digest, clock.getMonotonicNanos());
        removeExpiredFailures();
    }

    /** Returns whether an equal request has recently taken effect and failed. */
    boolean mayBeRetry(OffsetCommitRequestData request, CommitSender sender) {
        removeExpiredFailures();
        return !failureNanosByDigest.isEmpty() && failureNanosByDigest.containsKey(computeDigest(request, sender));
    }

    private static long computeDigest(OffsetCommitRequestData request, CommitSender sender) {
        long digest = mixValue(
                mixValue(
                        mixValue(0, request.groupId().hashCode()),
                        request.memberId().hashCode()),
                sender.name().hashCode());
        for (var topic : request.topics()) {
            digest = mixValue(
                    mixValue(digest, topic.name().hashCode()), topic.topicId().hashCode());
            for (var partition : topic.partitions()) {
                digest = mixValue(mixValue(digest, partition.partitionIndex()), partition.committedOffset());
            }
        }
        return digest;
    }

    private static long mixValue(long digest, long value) {
        return RecordBatches.mixBits(digest + 1) ^ value;
    }
}
