package io.tierlog.tiering.tail;

import io.tierlog.common.Backoff;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.tiering.schedule.UploadScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed keys of one stream, and when each is attempted again. Only a prefix of the keys is confirmed. It does no I/O, and is
 * not thread-safe.
 */
final class PutWindow {
    /** No key is added while the oldest one has waited for this long, so a slow store gets one object after the other. */
    private static final long MAX_PIPELINED_WAIT_NANOS = Duration.ofMillis(500).toNanos();

    /** After this many failures in a row, only the oldest key is attempted until a PUT succeeds. */
    private static final int OUTAGE_FAILURE_COUNT = 3;

    /** No key is added while this many attempts run, which includes those of confirmed keys that have got no response. */
    private static final int MAX_RUNNING_ATTEMPT_COUNT = 64;

    /** More gain almost nothing, and fewer leave a PUT of one second uncovered more often (journal/pipelined-tail-stream.md). */
    private static final int MAX_REPEATED_KEY_COUNT = 3;

    /** One key and its object. */
    static final class Write {
        private final TailPosition position;
        private final int sizeBytes;
        private final long blockBytes;
        private final boolean isRepeatable;
        private final boolean isAwaited;
        private final long startNanos;
        private final Backoff backoff;
        private long nextAttemptNanos;
        private long earlyHedgeNanos = Long.MAX_VALUE;
        private int runningAttemptCount;
        private boolean hasFailedAttempt;
        private boolean isStored;
        private long storedNanos;

        /** Whether it is slow by itself, as on one slow server, so that the wait for it shows no queue. */
        private boolean isOvertaken;

        private boolean isInWindow = true;

        private Write(NextObject object, int sizeBytes, long startNanos, Backoff backoff) {
            this.position = object.position();
            this.blockBytes = object.blockBytes();
            this.isRepeatable = object.isRepeatable();
            this.isAwaited = object.isAwaited();
            this.sizeBytes = sizeBytes;
            this.startNanos = startNanos;
            this.backoff = backoff;
        }

        long getSequence() {
            return position.sequence();
        }

        /** Returns whether the outcome of an attempt can still change a confirmation. */
        boolean isInWindow() {
            return isInWindow;
        }

        private long getMemoryBytes() {
            return sizeBytes + (isRepeatable ? blockBytes : 0);
        }
    }

    /**
     * The object of the next key.
     *
     * @param blockBytes the size of its new blocks
     * @param isRepeatable whether later objects may repeat those blocks
     * @param isAwaited whether an acknowledgement waits for it
     */
    record NextObject(TailPosition position, long blockBytes, boolean isRepeatable, boolean isAwaited) {}

    /** One PUT. It is a hedge if another attempt of {@code write} was running at its start, and alone if no attempt was. */
    record Attempt(Write write, long startNanos, boolean isHedge, boolean isAlone) {}

    private final UploadRate rate;
    private final PutLatencies latencies = new PutLatencies();
    private final UploadScheduler scheduler;
    private final long maxMemoryBytes;
    private final RandomGenerator random;
    private final List<Write> writes = new ArrayList<>();
    private long confirmedSequence;
    private long unconfirmedBytes;
    private long lastStartNanos;

    /** The memory of the objects that are in the window or have a running attempt. */
    private long memoryBytes;

    private int runningAttemptCount;
    private int consecutiveFailureCount;

    PutWindow(UploadRate rate, UploadScheduler scheduler, long maxMemoryBytes, RandomGenerator random) {
        this.rate = rate;
        this.scheduler = scheduler;
        this.maxMemoryBytes = maxMemoryBytes;
        this.random = random;
    }

    boolean isEmpty() {
        return writes.isEmpty();
    }

    long getConfirmedSequence() {
        return confirmedSequence;
    }

    void updateScheduler(long nowNanos) {
        boolean isAwaited = !writes.isEmpty() && writes.getLast().isAwaited && !writes.getFirst().isOvertaken;
        scheduler.updateLimits(isAwaited ? nowNanos - writes.getFirst().startNanos : 0, unconfirmedBytes, nowNanos);
    }

    long getUnconfirmedBytes() {
        return unconfirmedBytes;
    }

    /** Returns the size of the unconfirmed objects, or 0 if an attempt of the oldest has failed. */
    long getProgressingBytes() {
        return writes.isEmpty() || writes.getFirst().hasFailedAttempt ? 0 : unconfirmedBytes;
    }

    /** Returns whether a key with {@code blockBytes} can be added. Only a response changes the result to true. */
    boolean hasCapacity(long blockBytes, long nowNanos) {
        return writes.isEmpty()
                || (writes.size() < TailPosition.WINDOW_SIZE
                        && nowNanos - writes.getFirst().startNanos < MAX_PIPELINED_WAIT_NANOS
                        && consecutiveFailureCount < OUTAGE_FAILURE_COUNT
                        && runningAttemptCount < MAX_RUNNING_ATTEMPT_COUNT
                        && blockBytes < getFreeBytes());
    }

    /** Returns the earliest start of the next key. */
    long getNextKeyNanos() {
        return writes.isEmpty() && !scheduler.isTailPaced()
                ? 0
                : lastStartNanos + scheduler.computeKeySpacingNanos(latencies.getQueueNanos());
    }

    /** The object repeats the keys from the oldest one on that it may overtake, as far as bandwidth is spare. */
    NextObject planObject(long blockBytes, boolean isAwaited, long nowNanos) {
        int firstIndex = writes.size();
        long repeatedBytes = 0;
        for (int index = writes.size() - 1; index >= Math.max(0, writes.size() - MAX_REPEATED_KEY_COUNT); index--) {
            Write write = writes.get(index);
            repeatedBytes += write.blockBytes;
            if (!write.isRepeatable || !latencies.hasDistribution() || blockBytes + repeatedBytes >= getFreeBytes()) {
                break;
            }
            if (!write.isStored
                    && (write.hasFailedAttempt || latencies.mayOvertake(nowNanos - write.startNanos, repeatedBytes))) {
                if (!scheduler.admitsRedundantBytes(repeatedBytes, nowNanos)) {
                    break;
                }
                firstIndex = index;
            }
        }
        return new NextObject(
                new TailPosition(confirmedSequence, confirmedSequence + firstIndex, confirmedSequence + writes.size()),
                blockBytes,
                blockBytes <= maxMemoryBytes / 4,
                isAwaited);
    }

    /** Adds the key that {@link #planObject} has just returned, whose encoded object has {@code sizeBytes}. */
    Attempt addWrite(NextObject object, int sizeBytes, long nowNanos) {
        Write write = new Write(
                object, sizeBytes, nowNanos, new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1), random));
        writes.add(write);
        lastStartNanos = nowNanos;
        unconfirmedBytes += sizeBytes;
        memoryBytes += write.getMemoryBytes();
        long containedBytes = 0;
        for (Write contained : listContainedWrites(write)) {
            contained.earlyHedgeNanos = Long.MAX_VALUE;
            containedBytes += contained.blockBytes;
        }
        scheduler.recordSent(sizeBytes, write.blockBytes, containedBytes - write.blockBytes, nowNanos);
        Attempt attempt = startAttempt(write, nowNanos);
        write.earlyHedgeNanos = write.isAwaited && latencies.hasDistribution()
                ? nowNanos + latencies.computeLateNanos()
                : Long.MAX_VALUE;
        return attempt;
    }

    /** Returns when {@link #startDueAttempt} may have an attempt, or {@link Long#MAX_VALUE}. */
    long findNextAttemptNanos(boolean hedgesEarly) {
        long attemptNanos = Long.MAX_VALUE;
        for (Write write : writes) {
            attemptNanos = Math.min(attemptNanos, getAttemptNanos(write, hedgesEarly));
        }
        return attemptNanos;
    }

    /** Starts the due attempt of the oldest key, or returns null. With {@code hedgesEarly}, a late PUT that no object repeats is due. */
    @Nullable
    Attempt startDueAttempt(boolean hedgesEarly, long nowNanos) {
        for (Write write : writes) {
            if (hedgesEarly
                    && write.earlyHedgeNanos <= nowNanos
                    && !scheduler.admitsRedundantBytes(write.sizeBytes, nowNanos)) {
                write.earlyHedgeNanos = Long.MAX_VALUE;
            }
            if (getAttemptNanos(write, hedgesEarly) <= nowNanos) {
                scheduler.recordSent(write.sizeBytes, 0, write.sizeBytes, nowNanos);
                return startAttempt(write, nowNanos);
            }
        }
        return null;
    }

    /** Records that the key of {@code attempt} has its object. */
    void onStored(Attempt attempt, long nowNanos) {
        Write write = attempt.write();
        finishAttempt(write);
        consecutiveFailureCount = 0;
        long durationNanos = nowNanos - attempt.startNanos();
        latencies.recordPut(durationNanos, attempt.isAlone());
        if (write.isOvertaken && durationNanos > MAX_PIPELINED_WAIT_NANOS) {
            scheduler.recordStalledResponse(nowNanos);
        }
        if (!write.isInWindow) {
            return;
        }
        scheduler.recordResponse(markOvertakenWrites(write, durationNanos, nowNanos));
        if (!write.isStored && writes.size() == 1) {
            rate.recordUpload(write.sizeBytes, durationNanos);
        } else if (!write.isStored) {
            rate.recordConcurrentUpload(write.sizeBytes, durationNanos);
        }
        for (Write stored : listContainedWrites(write)) {
            stored.storedNanos = stored.isStored ? stored.storedNanos : nowNanos;
            stored.isStored = true;
        }
        boolean showsQueue = !writes.getFirst().isOvertaken;
        if (!showsQueue && nowNanos - writes.getFirst().startNanos > MAX_PIPELINED_WAIT_NANOS / 2) {
            scheduler.recordStalledPut(nowNanos);
        }
        while (!writes.isEmpty() && writes.getFirst().isStored) {
            Write first = writes.getFirst();
            if (first.isAwaited && !first.isOvertaken) {
                scheduler.recordConfirmation(
                        first.sizeBytes, (showsQueue ? nowNanos : first.storedNanos) - first.startNanos, nowNanos);
            }
            removeFirstWrite();
            confirmedSequence++;
        }
    }

    void onFailed(Attempt attempt, long nowNanos) {
        Write write = attempt.write();
        finishAttempt(write);
        if (write.isInWindow && !write.isStored) {
            consecutiveFailureCount = Math.min(consecutiveFailureCount + 1, OUTAGE_FAILURE_COUNT);
            write.hasFailedAttempt = true;
            if (consecutiveFailureCount == OUTAGE_FAILURE_COUNT) {
                scheduler.removeLimits(nowNanos);
            }
            write.earlyHedgeNanos = Long.MAX_VALUE;
            write.nextAttemptNanos = nowNanos + write.backoff.computeNextDelay().toNanos();
        }
    }

    /** Records that the key of {@code attempt} has a seal. Returns whether that ends this stream, whose keys are then given up. */
    boolean onSealed(Attempt attempt) {
        finishAttempt(attempt.write());
        boolean endsStream = attempt.write().isInWindow;
        while (endsStream && !writes.isEmpty()) {
            removeFirstWrite();
        }
        return endsStream;
    }

    /** Continues at the first key of another stream. The window is empty. */
    void restartSequence() {
        confirmedSequence = 0;
    }

    /** Returns the unconfirmed keys whose blocks the object of {@code write} has. */
    private List<Write> listContainedWrites(Write write) {
        return writes.subList((int) Math.max(0, write.position.firstSequence() - confirmedSequence), (int)
                (write.getSequence() + 1 - confirmedSequence));
    }

    /** Marks the earlier keys that are slower than a shared queue explains, and returns whether one of them is no larger. */
    private boolean markOvertakenWrites(Write write, long durationNanos, long nowNanos) {
        boolean hasOvertaken = false;
        for (Write earlier : writes.subList(0, (int) (write.getSequence() - confirmedSequence))) {
            if (!earlier.isStored) {
                double sizeRatio = Math.max(1, (double) earlier.sizeBytes / write.sizeBytes);
                earlier.isOvertaken |= nowNanos - earlier.startNanos > 2 * sizeRatio * durationNanos;
                hasOvertaken |= earlier.sizeBytes <= write.sizeBytes;
            }
        }
        return hasOvertaken;
    }

    private long getFreeBytes() {
        return Math.min(rate.getObjectBytes() - unconfirmedBytes, maxMemoryBytes - memoryBytes);
    }

    /** Only the oldest key follows the {@link HedgeSchedule}: the others may be waiting for the same bandwidth. */
    private long getAttemptNanos(Write write, boolean hedgesEarly) {
        boolean isOldest = write.getSequence() == confirmedSequence;
        if (write.isStored || (!isOldest && consecutiveFailureCount == OUTAGE_FAILURE_COUNT)) {
            return Long.MAX_VALUE;
        }
        return Math.min(
                isOldest || write.runningAttemptCount == 0 ? write.nextAttemptNanos : Long.MAX_VALUE,
                hedgesEarly ? write.earlyHedgeNanos : Long.MAX_VALUE);
    }

    private Attempt startAttempt(Write write, long nowNanos) {
        runningAttemptCount++;
        write.runningAttemptCount++;
        write.earlyHedgeNanos = Long.MAX_VALUE;
        write.nextAttemptNanos = write.runningAttemptCount >= HedgeSchedule.MAX_CONCURRENT_ATTEMPTS
                ? Long.MAX_VALUE
                : nowNanos
                        + Math.max(
                                HedgeSchedule.computeDelayNanos(write.runningAttemptCount, write.sizeBytes),
                                rate.computeTransferNanos(unconfirmedBytes));
        return new Attempt(write, nowNanos, write.runningAttemptCount > 1, runningAttemptCount == 1);
    }

    private void finishAttempt(Write write) {
        runningAttemptCount--;
        write.runningAttemptCount--;
        releaseIfUnused(write);
    }

    private void removeFirstWrite() {
        Write write = writes.removeFirst();
        write.isInWindow = false;
        unconfirmedBytes -= write.sizeBytes;
        releaseIfUnused(write);
    }

    private void releaseIfUnused(Write write) {
        if (!write.isInWindow && write.runningAttemptCount == 0) {
            memoryBytes -= write.getMemoryBytes();
        }
    }
}
