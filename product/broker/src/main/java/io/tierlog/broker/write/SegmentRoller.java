package io.tierlog.broker.write;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides, on the leader, where segments end: by size, and by age even without further writes. Owned by the shard. */
final class SegmentRoller {
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final LocalLog log;
    private final Runnable closeListener;
    private TopicConfig config;
    private @Nullable Timer timer;
    private long segmentStartNanos;
    private double jitterFraction;

    SegmentRoller(
            NodeEnvironment environment, EventLoop loop, LocalLog log, Runnable closeListener, TopicConfig config) {
        this.environment = environment;
        this.loop = loop;
        this.log = log;
        this.closeListener = closeListener;
        this.config = config;
    }

    /** Closes the open segment if a batch of {@code sizeBytes} does not fit, and starts the timer of a new segment. */
    void prepareAppend(int sizeBytes) {
        List<LocalSegment> segments = log.getSegments();
        LocalSegment last = segments.isEmpty() ? null : segments.getLast();
        if (last != null && !last.isClosed()) {
            if (last.getSizeBytes() + sizeBytes <= config.segmentBytes()) {
                return;
            }
            closeSegment();
        }
        segmentStartNanos = environment.clock().getMonotonicNanos();
        jitterFraction = environment.random().nextDouble();
        scheduleTimer();
    }

    void closeSegment() {
        cancelTimer();
        log.closeSegment();
        closeListener.run();
    }

    void updateConfig(TopicConfig newConfig) {
        TopicConfig previousConfig = config;
        config = newConfig;
        if (timer != null
                && (config.segmentMs() != previousConfig.segmentMs()
                        || config.segmentJitterMs() != previousConfig.segmentJitterMs())) {
            scheduleTimer();
        }
    }

    void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void scheduleTimer() {
        cancelTimer();
        // The limit keeps the deadline of an effectively infinite segment.ms from overflowing.
        long segmentMs = Math.min(config.segmentMs(), Duration.ofDays(36_500).toMillis());
        long lifetimeMs = segmentMs - (long) (jitterFraction * Math.min(config.segmentJitterMs(), segmentMs));
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(lifetimeMs)
                - (environment.clock().getMonotonicNanos() - segmentStartNanos);
        timer = loop.schedule(Math.max(delayNanos, 0), this::closeSegment);
    }
}
