package io.tierlog.tiering.segment;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.pressure.DiskMonitor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the open segment of one replica closes. The leader closes it by size, by age, for a flush or a repair, and
 * under disk pressure. A follower copies those boundaries from the replication stream, which marks one only with the next
 * batch; until then it closes a segment when the remote chain has it. Owned by the shard's event loop.
 */
public final class SegmentCloser {
    private static final long LARGE_SEGMENT_INTERVAL_NANOS =
            Duration.ofMillis(250).toNanos();
    private static final long SMALL_SEGMENT_INTERVAL_NANOS =
            Duration.ofSeconds(10).toNanos();

    /** Bounds the rate of objects of a topic with a very short {@code retention.ms}. */
    private static final long MIN_RETENTION_LIFETIME_MS = 15_000;

    /** The largest part of its size limit or lifetime that a segment loses to staggering. */
    private static final double STAGGER_FRACTION = 0.5;

    /** Smaller segments upload too quickly to delay live traffic, even if all close together. */
    private static final long MIN_STAGGERED_SEGMENT_BYTES = 32 << 20;

    /** A shorter {@code segment.ms} is applied exactly. */
    private static final long MIN_STAGGERED_SEGMENT_MS = 120_000;

    /** An open segment keeps the tail objects of all partitions of its leader in the bucket. */
    private static final long MAX_LIFETIME_MS = Duration.ofMinutes(30).toMillis();

    /** Bounds the rate of objects while the clients of readers poll the latest offset. Spark waits 2 minutes for a record. */
    private static final long REQUESTED_CLOSE_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();

    private final Clock clock;
    private final RandomGenerator random;
    private final EarlyCloseBudget earlyCloseBudget;
    private final TieringInputs replica;
    private final LocalLog log;
    private final Runnable closeListener;
    private @Nullable Timer ageTimer;
    private @Nullable Timer requestedCloseTimer;
    private long nextRequestedCloseNanos;
    private long segmentStartNanos;
    private long lifetimeMs;
    private double jitterFraction;
    private boolean hasClosedSegment;
    private long lastEarlyCloseNanos;
    private boolean earlyCloseScheduled;

    /** This replica's part of {@code earlyCloseBudget}, until the remote chain reaches {@code reservedEndOffset}. */
    private long reservedBytes;

    private long reservedEndOffset;

    public SegmentCloser(
            Clock clock,
            RandomGenerator random,
            EarlyCloseBudget earlyCloseBudget,
            TieringInputs replica,
            Runnable closeListener) {
        this.clock = clock;
        this.random = random;
        this.earlyCloseBudget = earlyCloseBudget;
        this.replica = replica;
        this.log = replica.getLog();
        this.closeListener = closeListener;
        this.lastEarlyCloseNanos = clock.getMonotonicNanos();
        this.nextRequestedCloseNanos = lastEarlyCloseNanos;
    }

    public @Nullable LocalSegment findOpenSegment() {
        List<LocalSegment> segments = log.getSegments();
        LocalSegment last = segments.isEmpty() ? null : segments.getLast();
        return last == null || last.isClosed() ? null : last;
    }

    /** Closes the open segment if a batch of {@code sizeBytes} does not fit, and starts the timer of a new segment. */
    public void prepareAppend(int sizeBytes) {
        LocalSegment segment = findOpenSegment();
        if (segment != null) {
            if (segment.getSizeBytes() + sizeBytes <= computeSizeLimitBytes()) {
                return;
            }
            closeSegment();
        }
        startAgeTimer();
    }

    /** Starts the timer of a segment that a skip has opened, without {@link #prepareAppend}. */
    public void adoptOpenSegment() {
        if (ageTimer == null && findOpenSegment() != null) {
            startAgeTimer();
        }
    }

    /** Closes the segment that holds the record before {@code endOffset}, if it is open. */
    public void closeSegmentBelow(long endOffset) {
        LocalSegment segment = findOpenSegment();
        if (segment != null && segment.getStartOffset() < endOffset) {
            closeSegment();
        }
    }

    /** Like {@link #closeSegmentBelow}, but delayed until an interval has passed since the previous such close. */
    public void requestCloseBelow(long endOffset) {
        LocalSegment segment = findOpenSegment();
        if (requestedCloseTimer == null && segment != null && segment.getStartOffset() < endOffset) {
            long delayNanos = Math.max(0, nextRequestedCloseNanos - clock.getMonotonicNanos());
            requestedCloseTimer = replica.getEventLoop().schedule(delayNanos, () -> {
                requestedCloseTimer = null;
                nextRequestedCloseNanos = clock.getMonotonicNanos() + REQUESTED_CLOSE_INTERVAL_NANOS;
                closeSegmentBelow(endOffset);
            });
        }
    }

    /** Applies the replica's current settings and remote end offset. */
    public void onMetadataChanged() {
        if (ageTimer != null && lifetimeMs != computeLifetimeMs()) {
            scheduleAgeTimer();
        }
        if (replica.getRemoteLog().endOffset() >= reservedEndOffset) {
            releaseReservation();
        }
    }

    public void stopLeading() {
        hasClosedSegment = false;
        cancelAgeTimer();
        cancelRequestedClose();
        releaseReservation();
    }

    /**
     * Makes the leader's open segment uploadable under {@code pressure}, unless closed segments are still waiting. A segment
     * that is not {@code large} frees little and costs requests, so it is closed only while producers are throttled, and rarely.
     */
    public void applyPressure(float pressure, boolean large) {
        boolean throttled = pressure >= DiskMonitor.THROTTLE_PRESSURE;
        LocalSegment segment = pressure < DiskMonitor.UPLOAD_PRIORITY_PRESSURE ? null : findOpenSegment();
        if (segment == null || segment.getStartOffset() > replica.getRemoteLog().endOffset() || !(large || throttled)) {
            return;
        }
        long nowNanos = clock.getMonotonicNanos();
        long remainingNanos = (large ? LARGE_SEGMENT_INTERVAL_NANOS : SMALL_SEGMENT_INTERVAL_NANOS)
                - (nowNanos - lastEarlyCloseNanos);
        if (remainingNanos <= 0 && (throttled || tryReserve(segment))) {
            lastEarlyCloseNanos = nowNanos;
            closeSegment();
        } else if (!earlyCloseScheduled) {
            earlyCloseScheduled = true;
            replica.getEventLoop().schedule(remainingNanos > 0 ? remainingNanos : LARGE_SEGMENT_INTERVAL_NANOS, () -> {
                earlyCloseScheduled = false;
                replica.requestEvaluation();
            });
        }
    }

    private void closeSegment() {
        cancelAgeTimer();
        cancelRequestedClose();
        hasClosedSegment = true;
        log.closeSegment();
        closeListener.run();
    }

    private boolean tryReserve(LocalSegment segment) {
        releaseReservation();
        if (!earlyCloseBudget.tryReserve(segment.getSizeBytes())) {
            return false;
        }
        reservedBytes = segment.getSizeBytes();
        reservedEndOffset = segment.getEndOffset();
        return true;
    }

    private void releaseReservation() {
        if (reservedBytes > 0) {
            earlyCloseBudget.releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }

    /**
     * Partitions that get their leader together and have equal rates would always close together, so the first segment of
     * a leadership is shorter by a random part.
     */
    private long computeSizeLimitBytes() {
        long segmentBytes = replica.getTopic().config().segmentBytes();
        return hasClosedSegment || segmentBytes < MIN_STAGGERED_SEGMENT_BYTES
                ? segmentBytes
                : staggerLimit(segmentBytes);
    }

    private long staggerLimit(long limit) {
        return limit - (long) (jitterFraction * STAGGER_FRACTION * limit);
    }

    /** Retention counts from the upload, so a segment must not stay open for much longer than {@code retention.ms}. */
    private long computeLifetimeMs() {
        Topic topic = replica.getTopic();
        TopicConfig config = topic.config();
        long segmentMs = Math.min(config.segmentMs(), MAX_LIFETIME_MS);
        if (config.compaction() != null) {
            // Only uploaded records are compacted.
            segmentMs = Math.min(segmentMs, Math.max(config.compaction().maxLagMs(), MIN_RETENTION_LIFETIME_MS));
        }
        long jitteredMs = segmentMs - (long) (jitterFraction * Math.min(config.segmentJitterMs(), segmentMs));
        if (!hasClosedSegment && segmentMs >= MIN_STAGGERED_SEGMENT_MS) {
            jitteredMs = Math.min(jitteredMs, staggerLimit(segmentMs));
        }
        return topic.getPolicy().appliesRetention() && config.retentionMs() >= 0
                ? Math.min(jitteredMs, staggerLimit(Math.max(config.retentionMs(), MIN_RETENTION_LIFETIME_MS)))
                : jitteredMs;
    }

    private void startAgeTimer() {
        segmentStartNanos = clock.getMonotonicNanos();
        jitterFraction = random.nextDouble();
        scheduleAgeTimer();
    }

    private void scheduleAgeTimer() {
        cancelAgeTimer();
        lifetimeMs = computeLifetimeMs();
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(lifetimeMs) - (clock.getMonotonicNanos() - segmentStartNanos);
        ageTimer = replica.getEventLoop().schedule(Math.max(delayNanos, 0), this::closeSegment);
    }

    private void cancelRequestedClose() {
        if (requestedCloseTimer != null) {
            requestedCloseTimer.cancel();
            requestedCloseTimer = null;
        }
    }

    private void cancelAgeTimer() {
        if (ageTimer != null) {
            ageTimer.cancel();
            ageTimer = null;
        }
    }
}
