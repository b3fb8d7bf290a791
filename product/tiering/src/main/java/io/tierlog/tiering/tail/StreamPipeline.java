package io.tierlog.tiering.tail;

import io.tierlog.tiering.schedule.UploadScheduler;
import io.tierlog.tiering.tail.PutWindow.Attempt;
import io.tierlog.tiering.tail.PutWindow.NextObject;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Decides when one broker's tail stream collects blocks, sends PUTs and confirms keys. While acknowledgements wait, several PUTs are in
 * flight; otherwise there is about one a second. It does no I/O: after each event, the caller executes the results of {@link
 * #decideAction} until one is {@link Wait}. Times are nanoseconds since its creation. Not thread-safe.
 */
final class StreamPipeline {
    /** Batches are collected more often than they are written, because the tail cache may hold less than a second of them. */
    private static final long COLLECTION_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** Every fourth collection is followed by a write. */
    private static final long WRITE_INTERVAL_NANOS = Duration.ofMillis(875).toNanos();

    /** About the time from a confirmation until the requests that it has released are committed. */
    private static final long RELEASE_NANOS = Duration.ofMillis(7).toNanos();

    private static final long MIN_PACED_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
    private static final int MIN_CONCURRENT_OBJECT_COUNT = 8;
    private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();

    /** Writes without a failed attempt are stalled only below 125 kB/s and half the measured rate. Failing their writers would make them send it all again. */
    private static final long STALL_NANOS_PER_BYTE = 8_000;

    /** Whether the broker has a stream to write to. */
    enum StreamStatus {
        ABSENT,
        WRITABLE,
        /** The next stream is ready, and is adopted once no key is unconfirmed. */
        SUPERSEDED
    }

    /** What the caller does next. */
    sealed interface Action {}

    /**
     * Collect about {@code maxBytes}, and then call {@link #onCollected}. If it and {@code bypassBytes} are 0, it only updates the recovery point.
     *
     * @param maxShardBytes a further limit for each shard, so that one busy shard can fill an object. All sizes are uncompressed
     * @param bypassBytes how much is taken first, from the partitions with the smallest backlogs; positive while the tail is paced
     * @param isUrgent whether it serves the calls of {@link #onUploadRequested} so far
     * @param isPeriodic whether it includes the partitions for which no acknowledgement waits
     */
    record CollectBlocks(long maxBytes, long maxShardBytes, long bypassBytes, boolean isUrgent, boolean isPeriodic)
            implements Action {}

    /** Encode the collected blocks, and send the attempt that {@link #onEncoded} returns. */
    record EncodeObject(NextObject object) implements Action {}

    /** Send the same bytes again. */
    record RepeatPut(Attempt attempt) implements Action {}

    /** Confirm the blocks of the oldest unconfirmed key. */
    record ConfirmKey(long sequence) implements Action {}

    /** Drop the collected blocks, and adopt the next stream. */
    record ReplaceStream() implements Action {}

    /** Nothing is due before the next event, or before {@code untilNanos}, which may be {@link Long#MAX_VALUE}. */
    record Wait(long untilNanos) implements Action {}

    private final UploadRate rate;
    private final PutBudget budget;
    private final PutWindow window;
    private final UploadScheduler scheduler;
    private final long putIntervalNanos;

    /** An object that took the whole window would limit the stream to the rate of one connection. */
    private final long maxAwaitedObjectBytes;

    /** The keys below it have had their {@link ConfirmKey}. */
    private long announcedSequence;

    /** The size of the collected blocks that no object has yet. */
    private long pendingBytes;

    private boolean isCollecting;
    private boolean isCollectionRequested;
    private boolean isWriteRequested;
    private boolean hasRemainder;

    /** An acknowledgement may wait for the batches that did not fit into the last collection. */
    private boolean isRemainderRequested;

    /** An urgent collection takes the token of its PUT, so that no hedge delays the collected blocks. */
    private boolean hasToken;

    private long nextCollectionNanos;
    private long nextUrgentCollectionNanos;
    private long nextWriteNanos;
    private OptionalLong blockedSinceNanos = OptionalLong.empty();

    /** The unconfirmed objects take at most {@code maxObjectBytes} together, and so do the collected blocks, apart from the last block of each. */
    StreamPipeline(long maxObjectBytes, int maxPutsPerSecond, UploadScheduler scheduler, RandomGenerator random) {
        this.rate = new UploadRate(maxObjectBytes);
        this.budget = new PutBudget(maxPutsPerSecond);
        this.window = new PutWindow(rate, scheduler, maxObjectBytes, random);
        this.scheduler = scheduler;
        this.putIntervalNanos = 1_000_000_000L / maxPutsPerSecond;
        this.maxAwaitedObjectBytes = maxObjectBytes / Math.clamp(maxPutsPerSecond / 6, 1, MIN_CONCURRENT_OBJECT_COUNT);
    }

    /** Reports that an acknowledgement waits for records that may not be collected yet. */
    void onUploadRequested() {
        isCollectionRequested = true;
    }

    /** {@code batchBytes} is the uncompressed size of the blocks. {@code foundRemainder} means that another collection would find more at once. */
    void onCollected(long batchBytes, long blockBytes, boolean foundRemainder) {
        scheduler.recordCollection(batchBytes, blockBytes, foundRemainder);
        isCollecting = false;
        pendingBytes += blockBytes;
        hasRemainder |= foundRemainder;
        isRemainderRequested |= foundRemainder && (isWriteRequested || scheduler.isTailPaced());
        isWriteRequested &= pendingBytes > 0;
    }

    /** The next collection keeps its distance from one that has waited for {@link ExpectedWrites}, and so their rhythm. */
    void onCollectionDelayed(long nowNanos) {
        nextUrgentCollectionNanos = Math.max(nextUrgentCollectionNanos, nowNanos + putIntervalNanos * 7 / 8);
    }

    Attempt onEncoded(NextObject object, int sizeBytes, long nowNanos) {
        return window.addWrite(object, sizeBytes, nowNanos);
    }

    void onStored(Attempt attempt, long nowNanos) {
        boolean hadCapacity = window.hasCapacity(pendingBytes, nowNanos);
        window.onStored(attempt, nowNanos);
        if (!hadCapacity && window.getConfirmedSequence() > announcedSequence && !hasRemainder) {
            // A collection at this moment would just miss the released requests, which would then wait for its whole
            // PUT.
            nextUrgentCollectionNanos = nowNanos + RELEASE_NANOS;
        }
    }

    void onFailed(Attempt attempt, long nowNanos) {
        window.onFailed(attempt, nowNanos);
    }

    /** Reports that the key of {@code attempt} has a seal. If the result is true, the stream has ended without confirming its other keys. */
    boolean onSealed(Attempt attempt) {
        return window.onSealed(attempt);
    }

    /** Returns since when the stream has been waiting for a confirmation, or the broker for a stream. */
    OptionalLong getBlockedSinceNanos() {
        return blockedSinceNanos;
    }

    /** Returns how long after {@link #getBlockedSinceNanos} the stream counts as stalled. */
    long computeStallNanos() {
        long sizeBytes = window.getProgressingBytes();
        return STALL_NANOS + Math.max(STALL_NANOS_PER_BYTE * sizeBytes, rate.computeTransferNanos(sizeBytes));
    }

    /** {@code hasUnstoredCommits} is whether any partition has committed records that are not confirmed. */
    Action decideAction(StreamStatus status, boolean hasUnstoredCommits, long nowNanos) {
        if (announcedSequence < window.getConfirmedSequence()) {
            blockedSinceNanos = OptionalLong.empty();
            return new ConfirmKey(announcedSequence++);
        }
        window.updateScheduler(nowNanos);
        if (status != StreamStatus.ABSENT && window.isEmpty()) {
            blockedSinceNanos = OptionalLong.empty();
        } else if (blockedSinceNanos.isEmpty()) {
            blockedSinceNanos = OptionalLong.of(nowNanos);
        }
        // The next object can repeat the blocks of a late PUT, which takes no token.
        boolean hedgesEarly =
                status != StreamStatus.WRITABLE || !isAwaited() || !window.hasCapacity(pendingBytes, nowNanos);
        Attempt attempt = budget.getNextTokenNanos() <= nowNanos ? window.startDueAttempt(hedgesEarly, nowNanos) : null;
        if (attempt != null) {
            budget.takeToken(nowNanos);
            return new RepeatPut(attempt);
        }
        long attemptNanos = Math.max(window.findNextAttemptNanos(hedgesEarly), budget.getNextTokenNanos());
        if (isCollecting) {
            return new Wait(attemptNanos);
        }
        if (status == StreamStatus.SUPERSEDED && window.isEmpty()) {
            return replaceStream();
        }
        // No collection can add to a full object, so the request for one starts its write.
        isWriteRequested |= isAwaited() && isFull() && pendingBytes > 0;
        boolean isWritable = status == StreamStatus.WRITABLE;
        long writeNanos = isWritable && isWriteDue(nowNanos) ? getTokenNanos() : Long.MAX_VALUE;
        if (writeNanos <= nowNanos) {
            return startWrite(nowNanos);
        }
        boolean hasCapacity = isWritable && !isFull();
        long periodicNanos = Long.MAX_VALUE;
        long urgentNanos = Long.MAX_VALUE;
        if (pendingBytes > 0 || hasUnstoredCommits) {
            boolean isPaced = scheduler.isTailPaced();
            periodicNanos = hasCapacity && hasRemainder && !isPaced ? nowNanos : nextCollectionNanos;
            if (hasCapacity && window.hasCapacity(pendingBytes, nowNanos)) {
                urgentNanos = Math.max(
                        Math.max(findRequestNanos(nowNanos), getTokenNanos()),
                        Math.max(nextUrgentCollectionNanos, window.getNextKeyNanos()));
            }
        }
        long collectionNanos = Math.min(periodicNanos, urgentNanos);
        return collectionNanos <= nowNanos
                ? startCollection(hasCapacity, periodicNanos <= nowNanos, urgentNanos <= nowNanos, nowNanos)
                : new Wait(Math.min(attemptNanos, Math.min(writeNanos, collectionNanos)));
    }

    /** Returns from when an urgent collection has something to do. */
    private long findRequestNanos(long nowNanos) {
        if (isCollectionRequested) {
            return nowNanos;
        }
        return isRemainderRequested
                ? scheduler.findResumeNanos(window.getUnconfirmedBytes() + pendingBytes, nowNanos)
                : Long.MAX_VALUE;
    }

    private boolean isWriteDue(long nowNanos) {
        return isWriteRequested
                ? window.hasCapacity(pendingBytes, nowNanos)
                : pendingBytes > 0 && window.isEmpty() && (isFull() || nowNanos >= nextWriteNanos);
    }

    private boolean isFull() {
        return pendingBytes >= getObjectBytes() * 3 / 4;
    }

    private boolean isAwaited() {
        return isCollectionRequested || isRemainderRequested || isWriteRequested;
    }

    private long getObjectBytes() {
        return Math.min(
                rate.getObjectBytes(),
                isAwaited()
                        ? Math.min(maxAwaitedObjectBytes, scheduler.computeObjectBytes(putIntervalNanos))
                        : Long.MAX_VALUE);
    }

    private long getTokenNanos() {
        return hasToken ? 0 : budget.getNextTokenNanos();
    }

    private void acquireToken(long nowNanos) {
        if (!hasToken) {
            budget.takeToken(nowNanos);
            hasToken = true;
        }
    }

    private Action startCollection(boolean hasCapacity, boolean isPeriodic, boolean isUrgent, long nowNanos) {
        isCollecting = true;
        boolean isPaced = scheduler.isTailPaced();
        if (isPeriodic || isPaced) {
            nextCollectionNanos = nowNanos + COLLECTION_INTERVAL_NANOS;
            hasRemainder = false;
        }
        if (isUrgent) {
            acquireToken(nowNanos);
            isCollectionRequested = false;
            isRemainderRequested = false;
            // A backlog that cannot be collected must not cause a busy loop.
            nextUrgentCollectionNanos = isPaced ? nowNanos + MIN_PACED_INTERVAL_NANOS : nextUrgentCollectionNanos;
            isWriteRequested = true;
        }
        if (!hasCapacity) {
            return new CollectBlocks(0, 0, 0, isUrgent, isPeriodic);
        }
        long allowedBytes = isPaced && !isUrgent
                ? 0
                : scheduler.computeAllowedBytes(window.getUnconfirmedBytes() + pendingBytes, nowNanos);
        return new CollectBlocks(
                Math.min(rate.getObjectBytes() - pendingBytes, scheduler.estimateBatchBytes(allowedBytes)),
                scheduler.estimateBatchBytes(getObjectBytes() - pendingBytes),
                scheduler.estimateBatchBytes(scheduler.computeBypassBytes()),
                isUrgent,
                isPeriodic || isPaced);
    }

    private Action startWrite(long nowNanos) {
        acquireToken(nowNanos);
        NextObject object = window.planObject(pendingBytes, isWriteRequested, nowNanos);
        hasToken = false;
        pendingBytes = 0;
        isWriteRequested = false;
        nextWriteNanos = nowNanos + WRITE_INTERVAL_NANOS;
        return new EncodeObject(object);
    }

    private Action replaceStream() {
        window.restartSequence();
        announcedSequence = 0;
        pendingBytes = 0;
        isWriteRequested = false;
        hasRemainder = true;
        // Acknowledgements may wait for the dropped blocks.
        isCollectionRequested = true;
        return new ReplaceStream();
    }
}
