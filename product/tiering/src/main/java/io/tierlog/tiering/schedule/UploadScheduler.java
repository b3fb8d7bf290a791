package io.tierlog.tiering.schedule;

import io.tierlog.tiering.pressure.DiskMonitor;
import io.tierlog.tiering.schedule.QueueEstimator.Load;
import io.tierlog.tiering.schedule.QueueEstimator.Period;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the store's bandwidth among the uploads of one broker: first the tail objects for which acknowledgements wait, and then
 * segments and redundant tail bytes. Its only signal is the delay of those tail objects, and each class yields at a shorter queue than the
 * one above it. So the priorities also hold among brokers that share a limit. Without a queue, nothing is limited.
 *
 * <p>It does no I/O. Times are nanoseconds of one monotonic clock. It is owned by the tail's event loop; {@link #getSegmentPacer}, {@link #prioritizeSegments} and
 * {@link #findTailLimit} are thread-safe. See journal/upload-scheduler.md.
 */
public final class UploadScheduler {
    /**
     * What the store takes of this broker's tail while that is less than is offered, in bytes of uncompressed batches.
     *
     * @param windowBytes how many bytes must wait for the bucket to use that rate
     */
    public record TailLimit(double bytesPerSecond, long windowBytes, long startNanos, long expiryNanos) {}

    /** Without an awaited confirmation for this long, uploads delay no acknowledgement. Limits then end. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

    /** They last this much longer while an awaited key is unconfirmed. */
    private static final long STALL_NANOS = Duration.ofSeconds(20).toNanos();

    private static final long STALLED_PUT_NANOS = Duration.ofSeconds(4).toNanos();

    /** The responses to stalled PUTs postpone the detection of an overload by at most this much. */
    private static final long MAX_STALLED_RESPONSES_NANOS =
            Duration.ofSeconds(12).toNanos();

    private static final long OVERLOAD_QUEUE_NANOS = Duration.ofMillis(150).toNanos();
    private static final int MIN_OVERLOAD_PERIOD_COUNT = 3;

    private static final double MIN_BURST_BYTES_PER_SECOND = 50e6;

    /** Fewer unconfirmed bytes explain no long delay. */
    private static final long MIN_OVERLOAD_BYTES = 64 << 10;

    /** The time from a request's arrival until its collection, with a margin. */
    private static final long COMMIT_NANOS = Duration.ofMillis(100).toNanos();

    /** Once segments have waited for this long without a break, they also get the bandwidth of redundant bytes. */
    private static final long MAX_SEGMENT_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long MAX_REDUNDANCY_QUEUE_NANOS = Duration.ofMillis(35).toNanos();
    private static final long SEGMENT_PRIORITY_NANOS = Duration.ofSeconds(5).toNanos();

    /** The rate of the segments relative to that of the tail. At 1, the backlog on the disks stays constant. */
    private static final double MIN_SEGMENT_RATIO = 0.01;

    private static final double MAX_SEGMENT_RATIO = 1.25;
    private static final double MIN_SEGMENT_BYTES_PER_SECOND = 16 << 10;
    private static final double REDUNDANCY_BURST_SECONDS = 0.5;

    private final DoubleSupplier diskPressure;
    private final LongSupplier wallClockMs;
    private final QueueEstimator estimator = new QueueEstimator();
    private final SpareBandwidth spare = new SpareBandwidth(estimator::raiseThreshold);
    private final ByteBucket redundancyBucket = new ByteBucket();
    private final SegmentPacer segmentPacer = new SegmentPacer();
    private @Nullable TailPacer tailPacer;
    private volatile @Nullable TailLimit tailLimit;

    private boolean isActive;
    private long expiryNanos;
    private volatile long segmentPriorityEndNanos;
    private long stalledPutExpiryNanos;
    private long segmentDelayNanos;
    private long meanQueueNanos;
    private int overloadPeriodCount;
    private double tailBytesPerSecond;
    private double confirmedBytesPerSecond;

    /** The counters of the current period. */
    private long requiredBytes;

    private long redundantBytes;
    private boolean wasRedundancyRefused;

    /** Whether every collection has left a backlog. */
    private boolean hadBacklog;

    /** Sums over the recent periods. */
    private double batchBytes = 1;

    private double blockBytes = 1;

    /** {@code diskPressure} is {@link DiskMonitor#getPressure}. */
    public UploadScheduler(DoubleSupplier diskPressure, LongSupplier wallClockMs) {
        this.diskPressure = diskPressure;
        this.wallClockMs = wallClockMs;
    }

    /** Returns the part of a delay that the size of the objects explains: 20 ms of the stream, on a connection of 20 MB/s. */
    static long estimateTransferNanos(double bytesPerSecond) {
        return (long) bytesPerSecond;
    }

    public SegmentPacer getSegmentPacer() {
        return segmentPacer;
    }

    /** Returns null while the store takes the whole tail. */
    public @Nullable TailLimit findTailLimit(LongSupplier nowNanos) {
        TailLimit limit = tailLimit;
        return limit == null || nowNanos.getAsLong() - limit.expiryNanos() > 0 ? null : limit;
    }

    /** Returns whether the tail is paced. Collections then pass {@link #computeAllowedBytes} and {@link #computeBypassBytes}. */
    public boolean isTailPaced() {
        return tailPacer != null;
    }

    /** Returns how many bytes of a backlog may be collected now. */
    public long computeAllowedBytes(long unconfirmedBytes, long nowNanos) {
        return tailPacer == null ? Long.MAX_VALUE : tailPacer.computeAllowedBytes(unconfirmedBytes, nowNanos);
    }

    /** Returns when {@link #computeAllowedBytes} becomes positive, or {@link Long#MAX_VALUE} if that requires a confirmation. */
    public long findResumeNanos(long unconfirmedBytes, long nowNanos) {
        return tailPacer == null ? nowNanos : tailPacer.findResumeNanos(unconfirmedBytes, nowNanos);
    }

    /** Returns the size limit of an awaited object. It divides a burst among several connections, and is six times the mean size unless connections are slow. */
    public long computeObjectBytes(long putIntervalNanos) {
        double intervalSeconds = Math.max(putIntervalNanos, estimator.getBaseNanos() / 8) / 1e9;
        double bytesPerSecond = Math.max(MIN_BURST_BYTES_PER_SECOND, 6 * tailBytesPerSecond);
        return (long) (intervalSeconds * bytesPerSecond * (estimator.hasSlowTransfers() ? 0.4 : 1));
    }

    /** Returns the size of the batches that currently compress to {@code compressedBytes}, or {@link Long#MAX_VALUE} if that is larger. */
    public long estimateBatchBytes(long compressedBytes) {
        return (long) (compressedBytes * Math.max(1, batchBytes / blockBytes));
    }

    /** Returns the time between two keys, given the delay that recent PUTs have in common. Each further object only adds an index. */
    public long computeKeySpacingNanos(long queueNanos) {
        return tailPacer == null ? queueNanos / 2 : tailPacer.computeKeySpacingNanos(queueNanos / 2);
    }

    /** Returns how many bytes of the partitions with the smallest backlogs each collection takes at once, or 0 without pacing. */
    public long computeBypassBytes() {
        return tailPacer == null ? 0 : (long) Math.max(8 << 10, tailPacer.getBytesPerSecond() / 100);
    }

    /** Returns whether {@code sizeBytes} may be sent now although they are redundant. */
    public boolean admitsRedundantBytes(long sizeBytes, long nowNanos) {
        if (tailPacer != null || segmentDelayNanos > MAX_SEGMENT_DELAY_NANOS) {
            return false;
        }
        // On a store that has shown a limit, they add to a standing queue, and so lengthen what they are meant to
        // shorten.
        if (Double.isFinite(spare.getBytesPerSecond())
                && meanQueueNanos > MAX_REDUNDANCY_QUEUE_NANOS + estimateTransferNanos(tailBytesPerSecond)) {
            return false;
        }
        boolean isAdmitted =
                spare.getBytesPerSecond() > 0 && redundancyBucket.computeBalanceBytes(nowNanos) >= sizeBytes;
        wasRedundancyRefused |= !isAdmitted;
        return isAdmitted;
    }

    /** Records a collection, whose batches of {@code uncompressedBytes} became blocks of {@code compressedBytes}. */
    public void recordCollection(long uncompressedBytes, long compressedBytes, boolean leftBacklog) {
        batchBytes += uncompressedBytes;
        blockBytes += compressedBytes;
        hadBacklog &= leftBacklog;
    }

    /** Records a tail PUT of {@code sizeBytes}, of which {@code newBlockBytes} are new records and {@code repeatedBytes} were sent before. */
    public void recordSent(int sizeBytes, long newBlockBytes, long repeatedBytes, long nowNanos) {
        requiredBytes += sizeBytes - repeatedBytes;
        redundantBytes += repeatedBytes;
        redundancyBucket.takeBytes(repeatedBytes, 1, nowNanos);
        if (tailPacer != null) {
            tailPacer.recordSent(
                    sizeBytes, sizeBytes - newBlockBytes - repeatedBytes, wallClockMs.getAsLong(), nowNanos);
        }
    }

    /** Ends all limits until the next confirmation. The delays of a failing store say nothing about its bandwidth. */
    public void removeLimits(long nowNanos) {
        isActive = false;
        tailPacer = null;
        tailLimit = null;
        overloadPeriodCount = 0;
        segmentDelayNanos = 0;
        spare.resetRate(Double.POSITIVE_INFINITY);
        redundancyBucket.setRate(Double.POSITIVE_INFINITY, REDUNDANCY_BURST_SECONDS, nowNanos);
        segmentPacer.setRate(Double.POSITIVE_INFINITY, nowNanos, nowNanos);
    }

    /** Gives the segments half of the bandwidth for a few seconds, because a client waits for one. */
    public void prioritizeSegments(long nowNanos) {
        segmentPriorityEndNanos = nowNanos + SEGMENT_PRIORITY_NANOS;
    }

    /** Records a successful tail PUT; {@code hasOvertaken} if an earlier one that is no larger is still running. */
    public void recordResponse(boolean hasOvertaken) {
        estimator.recordResponse(hasOvertaken);
    }

    /** Records a PUT that has stalled while later ones were fast. The next stalls may have no successor that shows this. */
    public void recordStalledPut(long nowNanos) {
        stalledPutExpiryNanos = Math.max(stalledPutExpiryNanos, nowNanos + STALLED_PUT_NANOS);
    }

    /** Records the end of such a PUT, even if a repetition has hidden it. The more of them end, the likelier a delay is another one. */
    public void recordStalledResponse(long nowNanos) {
        stalledPutExpiryNanos = Math.min(
                Math.max(stalledPutExpiryNanos, nowNanos) + STALLED_PUT_NANOS, nowNanos + MAX_STALLED_RESPONSES_NANOS);
    }

    /** Records the confirmation of a key for which an acknowledgement waited, {@code delayNanos} after its first PUT. */
    public void recordConfirmation(int sizeBytes, long delayNanos, long nowNanos) {
        if (isActive) {
            estimator.recordConfirmation(sizeBytes, delayNanos);
        } else {
            isActive = true;
            estimator.resumeSampling(nowNanos);
            segmentPacer.takeUsage();
            resetCounters();
        }
        expiryNanos = nowNanos + EXPIRY_NANOS;
    }

    /**
     * Adjusts the limits if a period is complete. It is called after each event, and at least every 250 ms while a key is unconfirmed.
     *
     * @param oldestAgeNanos how long the oldest unconfirmed key has waited if an acknowledgement waits for it, or 0
     */
    public void updateLimits(long oldestAgeNanos, long unconfirmedBytes, long nowNanos) {
        if (isActive && nowNanos > expiryNanos && (oldestAgeNanos == 0 || nowNanos > expiryNanos + STALL_NANOS)) {
            removeLimits(nowNanos);
        }
        Period period = isActive
                ? estimator.finishPeriod(
                        oldestAgeNanos, tailBytesPerSecond, tailPacer == null ? spare.getLoad() : Load.PACED, nowNanos)
                : null;
        if (period == null) {
            return;
        }
        SegmentPacer.Usage segments = segmentPacer.takeUsage();
        segmentDelayNanos = segments.wasDelayed() ? segmentDelayNanos + period.durationNanos() : 0;
        if (tailPacer == null) {
            if (period.confirmedBytes() > 0) {
                tailBytesPerSecond += (period.computeRate(requiredBytes) - tailBytesPerSecond) / 4;
            }
            confirmedBytesPerSecond += (period.computeRate(period.confirmedBytes()) - confirmedBytesPerSecond) / 4;
            meanQueueNanos += (period.delayNanos() - estimator.getBaseNanos() - meanQueueNanos) / 2;
            spare.recordPeriod(
                    period,
                    tailBytesPerSecond,
                    period.computeRate(redundantBytes + segments.sentBytes()),
                    segments.wasDelayed() || wasRedundancyRefused);
            detectOverload(period, unconfirmedBytes, nowNanos);
        } else if (!tailPacer.updateRate(period, hadBacklog, nowNanos)) {
            spare.resetRate(0);
            tailPacer = null;
        }
        publishLimits(period, nowNanos);
        resetCounters();
    }

    private void resetCounters() {
        requiredBytes = 0;
        redundantBytes = 0;
        wasRedundancyRefused = false;
        hadBacklog = true;
        batchBytes = 1 + batchBytes * 0.75;
        blockBytes = 1 + blockBytes * 0.75;
    }

    private void detectOverload(Period period, long unconfirmedBytes, long nowNanos) {
        long thresholdNanos = 2 * estimator.getTypicalNanos()
                + Math.max(OVERLOAD_QUEUE_NANOS, 8 * estimator.getNoiseNanos())
                + estimateTransferNanos(tailBytesPerSecond);
        if (period.delayNanos() < thresholdNanos || nowNanos < stalledPutExpiryNanos) {
            overloadPeriodCount = 0;
        } else if (++overloadPeriodCount >= MIN_OVERLOAD_PERIOD_COUNT
                && unconfirmedBytes + period.confirmedBytes() >= MIN_OVERLOAD_BYTES) {
            tailPacer = new TailPacer(estimator, Math.max(tailBytesPerSecond, confirmedBytesPerSecond), nowNanos);
            overloadPeriodCount = 0;
        }
    }

    private void publishLimits(Period period, long nowNanos) {
        long limitExpiryNanos = nowNanos + EXPIRY_NANOS;
        double spareBytesPerSecond = 0;
        if (tailPacer == null) {
            tailLimit = null;
            redundancyBucket.setRate(Math.max(1, spare.getBytesPerSecond()), REDUNDANCY_BURST_SECONDS, nowNanos);
            spareBytesPerSecond = spare.getBytesPerSecond() - period.computeRate(redundantBytes);
        } else {
            tailBytesPerSecond = tailPacer.getBytesPerSecond();
            double batchBytesPerSecond = tailBytesPerSecond * batchBytes / blockBytes;
            tailLimit = new TailLimit(
                    batchBytesPerSecond,
                    (long) (batchBytesPerSecond * (tailPacer.computeWindowSeconds() + COMMIT_NANOS / 1e9)),
                    tailPacer.getStartNanos(),
                    limitExpiryNanos);
        }
        double reservedBytesPerSecond =
                Math.max(MIN_SEGMENT_BYTES_PER_SECOND, computeSegmentRatio(nowNanos) * tailBytesPerSecond);
        segmentPacer.setRate(Math.max(spareBytesPerSecond, reservedBytesPerSecond), limitExpiryNanos, nowNanos);
    }

    /** The ratio reaches 1 before {@link DiskMonitor#THROTTLE_PRESSURE}. */
    private double computeSegmentRatio(long nowNanos) {
        double severity = (diskPressure.getAsDouble() - DiskMonitor.UPLOAD_PRIORITY_PRESSURE)
                / (DiskMonitor.THROTTLE_PRESSURE - DiskMonitor.UPLOAD_PRIORITY_PRESSURE);
        return Math.clamp(
                severity * MAX_SEGMENT_RATIO,
                nowNanos - segmentPriorityEndNanos < 0 ? 1 : MIN_SEGMENT_RATIO,
                MAX_SEGMENT_RATIO);
    }
}
