package io.tierlog.server.network;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.server.network.FrameBudget.Reservation;
import io.tierlog.server.network.FrameBudget.Speed;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the memory of one connection's incomplete frame, according to the rate at which it arrives. Owned by the
 * connection's shard; the connection must not migrate while {@link #isWaiting}.
 */
final class FrameAdmission {
    /** A buffer up to this size needs no reservation, so a small request never waits for one. */
    static final int SMALL_FRAME_BYTES = 4096;

    static final int MUST_WAIT = 0;

    /** A buffer is at most this multiple of the bytes received, so that a size prefix alone reserves nothing. */
    private static final int MAX_RESERVATION_FACTOR = 16;

    /** Fewer bytes do not prove a fast link, since TCP and TLS deliver them in bursts. */
    private static final int MIN_RATE_SAMPLE_BYTES = 64 << 10;

    /** A frame is slow if it arrives at less than 1 MB/s after the grace period. */
    private static final long SLOW_NANOS_PER_BYTE = 1000;

    private static final long GRACE_NANOS = 20_000_000;

    private static final long LONG_UPLOAD_NANOS = 250_000_000;

    /** A pause lets at most this much arrive, far less than a TCP receive window, so it does not slow the sender down. */
    private static final int MAX_BYTES_PER_PAUSE = 32 << 10;

    /** This much may have arrived without being delivered. */
    private static final int TLS_RECORD_BYTES = 16 << 10;

    private static final int MIN_PAUSE_MS = 20;
    private static final int MAX_PAUSE_MS = 250;

    private final FrameBudget budget;
    private final Clock clock;
    private final Supplier<EventLoop> currentLoop;
    private final Runnable onAdmitted;

    private @Nullable Reservation reservation;
    private int reservedBytes;
    private long startNanos;
    private long sampleStartNanos;
    private int sampleStartBytes;
    private int receiveSweepCount;
    private int windowStartBytes;
    private int lastWindowBytes;
    private boolean waiting;
    private boolean classified;
    private int lastFrameBytes;
    private Speed lastSpeed = Speed.UNKNOWN;

    /** {@code onAdmitted} runs on {@code currentLoop} when a wait ends. */
    FrameAdmission(FrameBudget budget, Clock clock, Supplier<EventLoop> currentLoop, Runnable onAdmitted) {
        this.budget = budget;
        this.clock = clock;
        this.currentLoop = currentLoop;
        this.onAdmitted = onAdmitted;
    }

    /** Returns how many bytes of the incomplete frame its buffer may hold, or {@link #MUST_WAIT}. */
    int reserveCapacity(int frameBytes, int receivedBytes) {
        if (waiting) {
            return MUST_WAIT;
        }
        if (reservedBytes > receivedBytes) {
            return reservedBytes;
        }
        int plausibleBytes = (int)
                Math.min(frameBytes, Math.max((long) MAX_RESERVATION_FACTOR * receivedBytes, 2L * lastFrameBytes));
        if (plausibleBytes <= SMALL_FRAME_BYTES) {
            return plausibleBytes;
        }
        if (reservation == null) {
            reservation = new Reservation();
            startNanos = clock.getMonotonicNanos();
            sampleStartNanos = startNanos;
            sampleStartBytes = 0;
        }
        if (plausibleBytes == frameBytes && budget.tryReserveFrame(reservation, frameBytes)) {
            reservedBytes = frameBytes;
            return reservedBytes;
        }
        Speed speed = isSlow(receivedBytes) ? Speed.SLOW : lastSpeed == Speed.FAST ? Speed.FAST : Speed.UNKNOWN;
        boolean hasProvenRate =
                speed == Speed.FAST || (speed == Speed.UNKNOWN && receivedBytes >= MIN_RATE_SAMPLE_BYTES);
        int stepBytes = hasProvenRate ? plausibleBytes : Math.min(plausibleBytes, 2 * receivedBytes);
        boolean joinsQueue = speed == Speed.SLOW && plausibleBytes == frameBytes;
        if (!joinsQueue && budget.tryReserveIncrement(reservation, stepBytes, speed)) {
            reservedBytes = stepBytes;
            return reservedBytes;
        }
        return queueFrame(reservation, frameBytes);
    }

    /** Returns whether the current frame, which has arrived completely, was slow. The first call ends its measurement. */
    boolean classifyFrame(int frameBytes) {
        if (!classified && frameBytes > SMALL_FRAME_BYTES) {
            classified = true;
            lastSpeed = reservation != null && isSlow(frameBytes) ? Speed.SLOW : Speed.FAST;
        }
        return classified && lastSpeed == Speed.SLOW;
    }

    /** Ends the current frame. The caller releases the returned reservation in the budget. */
    @Nullable
    Reservation finishFrame(int frameBytes) {
        classified = false;
        lastFrameBytes = frameBytes;
        Reservation finished = reservation;
        reservation = null;
        reservedBytes = 0;
        receiveSweepCount = 0;
        waiting = false;
        return finished;
    }

    /** Ends the current frame and releases its reservation. */
    void cancelFrame() {
        Reservation cancelled = finishFrame(0);
        if (cancelled != null) {
            budget.release(cancelled);
        }
    }

    /** Returns whether the incomplete frame has been arriving for long, on a connection that has not proved to be fast. */
    boolean isLongUpload() {
        return reservation != null
                && lastSpeed != Speed.FAST
                && clock.getMonotonicNanos() - startNanos > LONG_UPLOAD_NANOS;
    }

    /** Returns for how long the socket of a long upload need not be read, or 0. The pause ends before the frame does. */
    int computeReadPauseMs(int receivedBytes, int missingBytes) {
        long nowNanos = clock.getMonotonicNanos();
        int sampleBytes = receivedBytes - sampleStartBytes;
        long pauseMs = Math.min(MAX_BYTES_PER_PAUSE, missingBytes / 2)
                * ((nowNanos - sampleStartNanos) / 1_000_000)
                / Math.max(sampleBytes, TLS_RECORD_BYTES);
        // The rate is measured again after each pause, so that a wait for admission does not make a fast link look
        // slow.
        if (pauseMs >= MIN_PAUSE_MS || sampleBytes >= TLS_RECORD_BYTES) {
            sampleStartNanos = nowNanos;
            sampleStartBytes = receivedBytes;
        }
        return pauseMs < MIN_PAUSE_MS ? 0 : (int) Math.min(pauseMs, MAX_PAUSE_MS);
    }

    /**
     * Counts one sweep of the {@link StallDetector} during which the connection did not wait for the broker.
     *
     * @param windowSweepCount the number of sweeps over which the rate of the frame is measured
     */
    void countReceiveSweep(int receivedBytes, long windowSweepCount) {
        if (reservedBytes > 0) {
            if (receiveSweepCount % windowSweepCount == 0) {
                lastWindowBytes = receiveSweepCount == 0 ? Integer.MAX_VALUE : receivedBytes - windowStartBytes;
                windowStartBytes = receivedBytes;
            }
            receiveSweepCount++;
        }
    }

    /** Returns whether the current frame has held its reservation for {@code windowCount} windows, or at its latest rate would need longer to fill it. */
    boolean isOverdue(long windowSweepCount, int windowCount) {
        return receiveSweepCount >= windowSweepCount * windowCount
                || (receiveSweepCount > 0 && (long) lastWindowBytes * windowCount < reservedBytes);
    }

    int getReservedBytes() {
        return reservedBytes;
    }

    boolean isWaiting() {
        return waiting;
    }

    private int queueFrame(Reservation queued, int frameBytes) {
        EventLoop loop = currentLoop.get();
        Runnable endWait = () -> {
            if (queued.equals(reservation)) {
                waiting = false;
                reservedBytes = frameBytes;
                onAdmitted.run();
            }
        };
        waiting = !budget.reserveFrame(queued, frameBytes, () -> loop.execute(endWait));
        if (waiting) {
            return MUST_WAIT;
        }
        reservedBytes = frameBytes;
        return reservedBytes;
    }

    private boolean isSlow(int receivedBytes) {
        return clock.getMonotonicNanos() - startNanos > GRACE_NANOS + receivedBytes * SLOW_NANOS_PER_BYTE;
    }
}
