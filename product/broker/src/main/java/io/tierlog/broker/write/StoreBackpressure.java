package io.tierlog.broker.write;

import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.tiering.tail.TailCursor;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when the waits of one partition for the bucket are hopeless, and when new ones are refused. Owned by the shard's event loop. */
final class StoreBackpressure {
    /** The share of a shard's request memory that waits may hold during a slow upload, so that it delays no other topic. */
    private static final long MAX_SHARD_BYTES = 32 << 20;

    /** While this much of a shard waits for a slow upload, the retries of expired writes could outpace the store. */
    private static final long MIN_BACKLOG_BYTES = 1 << 20;

    /** With faster uploads, the listener's memory limits a burst. A refusal would reorder the records of producers that are not idempotent. */
    private static final long SLOW_UPLOAD_NANOS = Duration.ofSeconds(2).toNanos();

    /** A wait of this length shows a backlog also if its records are left to the segment uploads, or span many tail objects. */
    private static final long BACKLOG_WAIT_TICK_COUNT = Duration.ofSeconds(8).dividedBy(TickQueue.TICK_INTERVAL);

    /** After this wait for a snapshot that the controller has failed to store, the partition is stalled. */
    private static final long FAILED_SNAPSHOT_WAIT_TICK_COUNT =
            Duration.ofSeconds(5).dividedBy(TickQueue.TICK_INTERVAL);

    /**
     * After this wait for a snapshot without a reported failure, only new batches are refused. A confirmation takes many
     * sequential store calls, and the clients' default request timeout is 30 s.
     */
    private static final long SLOW_SNAPSHOT_WAIT_TICK_COUNT =
            Duration.ofSeconds(20).dividedBy(TickQueue.TICK_INTERVAL);

    private static final String SNAPSHOT_STALL_REASON =
            "the controllers have not stored its metadata in the object store";

    private final DurabilityState state;
    private final OffsetWaiters waiters;
    private final TailCursor cursor;
    private final LongSupplier shardWaitingBytes;
    private long snapshotWaitTickCount;

    /** The end of the committed records whose waits have expired in a backlog, or -1. */
    private long backlogEndOffset = -1;

    StoreBackpressure(DurabilityState state, OffsetWaiters waiters, TailCursor cursor, LongSupplier shardWaitingBytes) {
        this.state = state;
        this.waiters = waiters;
        this.cursor = cursor;
        this.shardWaitingBytes = shardWaitingBytes;
    }

    /** Returns why a new batch could not be acknowledged soon, or null. */
    @Nullable
    String findRefusalReason() {
        String stallReason = findStallReason();
        if (stallReason != null) {
            return stallReason;
        }
        if (snapshotWaitTickCount > SLOW_SNAPSHOT_WAIT_TICK_COUNT) {
            return SNAPSHOT_STALL_REASON;
        }
        if (backlogEndOffset <= state.getEndOffset(DurabilityLevel.STORED)) {
            backlogEndOffset = -1;
        }
        return backlogEndOffset >= 0 || (shardWaitingBytes.getAsLong() >= MAX_SHARD_BYTES && isUploadSlow())
                ? "too many writes wait for the object store"
                : null;
    }

    /** Counts a tick, before the expired waits fail, and returns whether every wait for the bucket must fail too. */
    boolean evaluateStall() {
        if (waiters.findFirstWaiter(DurabilityLevel.STORED) == null) {
            return cursor.findStallReason() != null;
        }
        snapshotWaitTickCount++;
        boolean isStalled = findStallReason() != null;
        if (shardWaitingBytes.getAsLong() >= MIN_BACKLOG_BYTES
                && isUploadSlow()
                && (isStalled || waiters.hasWaiter(DurabilityLevel.STORED, waiters::isExpired))) {
            backlogEndOffset = state.getEndOffset(DurabilityLevel.COMMITTED);
        }
        return isStalled;
    }

    private boolean isUploadSlow() {
        OffsetWaiters.Waiter first = waiters.findFirstWaiter(DurabilityLevel.STORED);
        return cursor.isUploadBlockedFor(SLOW_UPLOAD_NANOS)
                || (first != null
                        && first.endOffset() <= state.getEndOffset(DurabilityLevel.COMMITTED)
                        && waiters.computeAgeTicks(first) > BACKLOG_WAIT_TICK_COUNT);
    }

    /** While a partition awaits a snapshot, the uploader has nothing to write, and so reports no stall. */
    private @Nullable String findStallReason() {
        if (snapshotWaitTickCount > 0 && cursor.isRestorable()) {
            snapshotWaitTickCount = 0;
        }
        String reason = cursor.findStallReason();
        return reason == null && snapshotWaitTickCount > FAILED_SNAPSHOT_WAIT_TICK_COUNT && cursor.hasSnapshotFailure()
                ? SNAPSHOT_STALL_REASON
                : reason;
    }
}
