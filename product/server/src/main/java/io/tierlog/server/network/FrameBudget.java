package io.tierlog.server.network;

import java.util.LinkedHashSet;

/**
 * The memory of a broker for request frames that take several reads, from their first buffer until their response.
 * Thread-safe.
 *
 * <p>Three quarters are reserved for whole frames, in arrival order. Such a frame needs no further memory, so this pool
 * always drains, however slowly. The last quarter is reserved in steps as bytes arrive and has no queue. Slow frames may
 * fill only a part of it, so fast clients do not wait behind them. See journal/slow-clients.md.
 *
 * <p>Each open connection takes the input that it may read without a reservation from the pool for whole frames.
 */
final class FrameBudget {
    /** What is known about the sender of a frame, and the eighths of the incremental pool that such frames may fill. */
    enum Speed {
        SLOW(2),
        UNKNOWN(5),
        FAST(8);

        private final int eighths;

        Speed(int eighths) {
            this.eighths = eighths;
        }
    }

    /** The memory of one frame. Its fields are guarded by the budget. */
    static final class Reservation {
        private int incrementalBytes;
        private int wholeBytes;
        private int queuedBytes;
        private Runnable onAdmitted = () -> {};
    }

    private final long wholeLimitBytes;
    private final long incrementalLimitBytes;
    private final LinkedHashSet<Reservation> queue = new LinkedHashSet<>();
    private long wholeBytes;
    private long incrementalBytes;
    private long connectionBytes;

    FrameBudget(long limitBytes) {
        this.incrementalLimitBytes = limitBytes / 4;
        this.wholeLimitBytes = limitBytes - incrementalLimitBytes;
    }

    /** Raises {@code reservation} to {@code sizeBytes} of the incremental pool, if the part for {@code speed} has space. */
    synchronized boolean tryReserveIncrement(Reservation reservation, int sizeBytes, Speed speed) {
        long newBytes = incrementalBytes - reservation.incrementalBytes + sizeBytes;
        if (newBytes > incrementalLimitBytes * speed.eighths / 8) {
            return false;
        }
        incrementalBytes = newBytes;
        reservation.incrementalBytes = sizeBytes;
        return true;
    }

    /** Reserves a whole frame if that is possible without waiting. */
    synchronized boolean tryReserveFrame(Reservation reservation, int frameBytes) {
        if (!queue.isEmpty() || !hasSpace(frameBytes)) {
            return false;
        }
        admitFrame(reservation, frameBytes);
        return true;
    }

    /**
     * Reserves a whole frame and returns true, or queues it and returns false.
     *
     * @param onAdmitted called on any thread when a queued frame has been reserved; it must not block
     */
    synchronized boolean reserveFrame(Reservation reservation, int frameBytes, Runnable onAdmitted) {
        if (tryReserveFrame(reservation, frameBytes)) {
            return true;
        }
        reservation.queuedBytes = frameBytes;
        reservation.onAdmitted = onAdmitted;
        queue.add(reservation);
        return false;
    }

    /** Frees the memory of {@code reservation}, or removes it from the queue. */
    synchronized void release(Reservation reservation) {
        queue.remove(reservation);
        wholeBytes -= reservation.wholeBytes;
        incrementalBytes -= reservation.incrementalBytes;
        reservation.wholeBytes = 0;
        reservation.incrementalBytes = 0;
        admitQueuedFrames();
    }

    /** Changes the memory that the open connections may fill without a reservation. */
    synchronized void addConnectionBytes(int deltaBytes) {
        connectionBytes += deltaBytes;
        admitQueuedFrames();
    }

    private void admitQueuedFrames() {
        while (!queue.isEmpty() && hasSpace(queue.getFirst().queuedBytes)) {
            Reservation next = queue.removeFirst();
            admitFrame(next, next.queuedBytes);
            next.onAdmitted.run();
        }
    }

    /** Returns whether frames wait for memory, or soon will. */
    synchronized boolean isExhausted() {
        return !queue.isEmpty()
                || wholeBytes + connectionBytes >= wholeLimitBytes
                || incrementalBytes > incrementalLimitBytes / 2;
    }

    synchronized long getUsedBytes() {
        return wholeBytes + incrementalBytes;
    }

    synchronized int getQueuedFrameCount() {
        return queue.size();
    }

    /** A frame that exceeds the pool is admitted alone. */
    private boolean hasSpace(int frameBytes) {
        return wholeBytes == 0 || wholeBytes + connectionBytes + frameBytes <= wholeLimitBytes;
    }

    private void admitFrame(Reservation reservation, int frameBytes) {
        incrementalBytes -= reservation.incrementalBytes;
        reservation.incrementalBytes = 0;
        wholeBytes += frameBytes;
        reservation.wholeBytes = frameBytes;
    }
}
