package io.tierlog.broker.write;

import io.tierlog.common.io.Clock;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Keeps the offsets that one leader assigns below the partition's {@link RemoteLog#reservedEndOffset}, and extends that to
 * a day of the recent rate when half of it is used. Owned by the shard's event loop.
 */
final class OffsetReserver {
    private static final long RESERVED_NANOS = Duration.ofDays(1).toNanos();
    private static final long RATE_WINDOW_NANOS = Duration.ofMinutes(10).toNanos();

    /** Between two evaluations, an append costs one comparison. */
    private static final long EVALUATION_OFFSET_COUNT = 1 << 16;

    private static final long REQUEST_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final Supplier<RemoteLog> remoteLogSupplier;
    private final LongConsumer requestSender;
    private long windowStartNanos;
    private long windowStartOffset;
    private long nextRequestNanos;
    private long nextEvaluationOffset;

    /** The first request for a partition without a reservation. It binds at once, since it may be committed at any time. */
    private long firstRequestedEndOffset = RemoteLog.NO_RESERVATION;

    /** {@code requestSender} requests a reservation of the offsets below its argument; only metadata shows the result. */
    OffsetReserver(Clock clock, Supplier<RemoteLog> remoteLogSupplier, LongConsumer requestSender, long logEndOffset) {
        this.clock = clock;
        this.remoteLogSupplier = remoteLogSupplier;
        this.requestSender = requestSender;
        this.windowStartNanos = clock.getMonotonicNanos();
        this.windowStartOffset = logEndOffset;
        this.nextRequestNanos = windowStartNanos;
    }

    /** Returns whether the log may grow to the exclusive {@code endOffset}. */
    boolean admitOffsets(long endOffset) {
        return endOffset <= nextEvaluationOffset || evaluateReservation(endOffset);
    }

    private boolean evaluateReservation(long endOffset) {
        long nowNanos = clock.getMonotonicNanos();
        long requiredCount = computeRequiredCount(endOffset, nowNanos);
        RemoteLog remoteLog = remoteLogSupplier.get();
        boolean isReserved = remoteLog.reservedEndOffset() != RemoteLog.NO_RESERVATION;
        if (!isReserved && firstRequestedEndOffset == RemoteLog.NO_RESERVATION) {
            firstRequestedEndOffset = Math.min(endOffset + requiredCount, remoteLog.computeOffsetCeiling());
        }
        long ceiling = isReserved ? remoteLog.reservedEndOffset() : firstRequestedEndOffset;
        if ((!isReserved || ceiling - endOffset < requiredCount / 2) && nowNanos - nextRequestNanos >= 0) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
            requestSender.accept(isReserved ? endOffset + requiredCount : firstRequestedEndOffset);
        }
        nextEvaluationOffset = Math.min(endOffset + EVALUATION_OFFSET_COUNT, ceiling);
        return endOffset <= ceiling;
    }

    /** A window that has just begun counts as a whole one, so that a short burst does not reserve a day of its rate. */
    private long computeRequiredCount(long endOffset, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        double dailyCount =
                (double) (endOffset - windowStartOffset) * RESERVED_NANOS / Math.max(elapsedNanos, RATE_WINDOW_NANOS);
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            windowStartOffset = endOffset;
        }
        return Math.clamp(
                (long) dailyCount, RemoteLog.MIN_RESERVED_OFFSET_COUNT, PartitionState.OFFSET_CEILING_DISTANCE);
    }
}
