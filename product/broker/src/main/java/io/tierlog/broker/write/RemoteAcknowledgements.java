package io.tierlog.broker.write;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.RequestException;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.tail.TailCursor;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The answers of one partition's leader that wait until records are in the bucket. Owned by the shard's event loop. */
final class RemoteAcknowledgements {
    /** The share of a shard's request memory that these answers may hold during a slow upload, so that it delays no other topic. */
    private static final long MAX_SHARD_BYTES = 32 << 20;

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

    /** While this much of a shard waits for a slow upload, the retries of expired writes could outpace the store. */
    private static final long MIN_BACKLOG_BYTES = 1 << 20;

    /** The estimated memory of a waiting request besides its batch. */
    private static final int REQUEST_OVERHEAD_BYTES = 512;

    private record Waiter(
            long endOffset,
            long arrivalIndex,
            int sizeBytes,
            long arrivalTick,
            long deadlineTick,
            Runnable onStored,
            Consumer<RequestException> onFailure) {}

    private final ServedPartition partition;
    private final LocalLog log;
    private final TailCursor cursor;

    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(1, Comparator.comparingLong(Waiter::endOffset).thenComparingLong(Waiter::arrivalIndex));
    private long arrivalCount;
    private long tickCount;
    private long snapshotWaitTickCount;

    /** The end of the committed records whose waits have expired in a backlog, or 0 once the bucket has them. */
    private long backlogEndOffset;

    RemoteAcknowledgements(ServedPartition partition, LocalLog log, TailCursor cursor) {
        this.partition = partition;
        this.log = log;
        this.cursor = cursor;

        cursor.setListener(this::evaluateWaiters);
    }

    /** Throws a retriable refusal if a new batch could not be acknowledged soon. */
    void requireCapacity() {
        String stallReason = findStallReason();
        if (stallReason == null && snapshotWaitTickCount > SLOW_SNAPSHOT_WAIT_TICK_COUNT) {
            stallReason = SNAPSHOT_STALL_REASON;
        }
        if (backlogEndOffset > 0 && cursor.isInBucket(backlogEndOffset)) {
            backlogEndOffset = 0;
        }
        if (stallReason != null
                || backlogEndOffset > 0
                || (cursor.changeWaitingBytes(0) >= MAX_SHARD_BYTES && isUploadSlow())) {
            throw new RequestException(
                    Errors.KAFKA_STORAGE_ERROR,
                    "%s has remote.ack.enable=true and accepts no writes, because %s"
                            .formatted(
                                    partition,
                                    stallReason != null ? stallReason : "too many writes wait for the object store"));
        }
    }

    /** Runs {@code onStored} once the records below {@code endOffset} are committed and in the bucket. */
    void awaitBucket(
            long endOffset, int batchBytes, int timeoutMs, Runnable onStored, Consumer<RequestException> onFailure) {
        long deadlineTick = tickCount + 1 + Math.ceilDiv(Math.max(timeoutMs, 1), TickQueue.TICK_INTERVAL.toMillis());
        Waiter waiter = new Waiter(
                endOffset,
                arrivalCount++,
                batchBytes + REQUEST_OVERHEAD_BYTES,
                tickCount,
                deadlineTick,
                onStored,
                onFailure);
        waiters.add(waiter);
        cursor.changeWaitingBytes(waiter.sizeBytes());
        evaluateWaiters();
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /** Answers the waiters whose records are in the bucket, and starts the upload for the committed others. */
    void evaluateWaiters() {
        while (!waiters.isEmpty() && waiters.element().endOffset() <= log.getHighWatermark()) {
            if (!cursor.isInBucket(waiters.element().endOffset())) {
                cursor.requestUpload();
                return;
            }
            Waiter waiter = waiters.remove();
            cursor.changeWaitingBytes(-waiter.sizeBytes());
            waiter.onStored().run();
        }
    }

    /** Ends the waits that have timed out. A stall ends all, because each delays the later responses on its connection. */
    void onTick() {
        tickCount++;
        if (hasWaiters()) {
            snapshotWaitTickCount = awaitsSnapshot() ? snapshotWaitTickCount + 1 : 0;
        }
        boolean isStalled = hasWaiters() && findStallReason() != null;
        Predicate<Waiter> isExpired = waiter -> isStalled || waiter.deadlineTick() <= tickCount;
        if (hasWaiters() && waiters.stream().anyMatch(isExpired)) {
            if (cursor.changeWaitingBytes(0) >= MIN_BACKLOG_BYTES && isUploadSlow()) {
                backlogEndOffset = log.getHighWatermark();
            }
            failWaiters(
                    isExpired,
                    new RequestException(
                            Errors.REQUEST_TIMED_OUT,
                            "The batch for %s is appended, but has not reached the object store in time"
                                    .formatted(partition)));
        }
    }

    private boolean isUploadSlow() {
        Waiter first = waiters.peek();
        return cursor.isUploadBlockedFor(SLOW_UPLOAD_NANOS)
                || (first != null
                        && first.endOffset() <= log.getHighWatermark()
                        && tickCount - first.arrivalTick() > BACKLOG_WAIT_TICK_COUNT);
    }

    private @Nullable String findStallReason() {
        String reason = cursor.findStallReason();
        if (snapshotWaitTickCount > 0 && !awaitsSnapshot()) {
            snapshotWaitTickCount = 0;
        }
        return reason == null && snapshotWaitTickCount > FAILED_SNAPSHOT_WAIT_TICK_COUNT && cursor.hasSnapshotFailure()
                ? SNAPSHOT_STALL_REASON
                : reason;
    }

    /** Until then no record counts as stored, and the uploader, which has nothing to write, reports no stall. */
    private boolean awaitsSnapshot() {
        return !cursor.isInBucket(0);
    }

    /** Fails the waiters whose records are not below {@code offset}. */
    void failWaitersAbove(long offset, RequestException failure) {
        failWaiters(waiter -> waiter.endOffset() > offset, failure);
    }

    private void failWaiters(Predicate<Waiter> condition, RequestException failure) {
        List<Waiter> failedWaiters = waiters.stream()
                .filter(condition)
                .sorted(Comparator.comparingLong(Waiter::arrivalIndex))
                .toList();
        waiters.removeIf(condition);
        for (Waiter waiter : failedWaiters) {
            cursor.changeWaitingBytes(-waiter.sizeBytes());
            waiter.onFailure().accept(failure);
        }
    }
}
