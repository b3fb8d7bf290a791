package io.tierlog.server.network;

import io.tierlog.common.io.EventLoop;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Derives the poll interval of a connection loop from its rate of Produce requests: none at a low rate, where wake-ups
 * cost little in all. Owned by that loop. See journal/interval-polling.md.
 */
final class PollPacer {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final int IDLE_REQUESTS_PER_SAMPLE = 800;
    private static final int BUSY_REQUESTS_PER_SAMPLE = 2_000;
    private static final long MAX_INTERVAL_NANOS = 4_000_000;

    private final EventLoop loop;
    private final LongConsumer intervalListener;
    private int requestCount;
    private long intervalNanos;
    private boolean sampling;

    PollPacer(EventLoop loop, LongConsumer intervalListener) {
        this.loop = loop;
        this.intervalListener = intervalListener;
    }

    void countRequest() {
        requestCount++;
        if (!sampling) {
            startSample();
        }
    }

    boolean hasInterval() {
        return intervalNanos > 0;
    }

    private void startSample() {
        sampling = true;
        loop.schedule(SAMPLE_INTERVAL, this::finishSample);
    }

    private void finishSample() {
        intervalNanos = Math.clamp(
                MAX_INTERVAL_NANOS
                        * (requestCount - IDLE_REQUESTS_PER_SAMPLE)
                        / (BUSY_REQUESTS_PER_SAMPLE - IDLE_REQUESTS_PER_SAMPLE),
                0,
                MAX_INTERVAL_NANOS);
        intervalListener.accept(intervalNanos);
        requestCount = 0;
        sampling = false;
        if (hasInterval()) {
            startSample();
        }
    }
}
