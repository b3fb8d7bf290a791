package io.tierlog.server.network;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Starts two kinds of requests of one shard in arrival order, at a rate that leaves the latency of other requests low: the
 * requests with which a new connection logs in and finds its leaders, and the large Produce requests of slow links. Both
 * arrive in thousands when a fleet reconnects. Owned by the shard. See journal/slow-clients.md.
 */
final class RequestPacer {
    private static final int SETUP_REQUESTS_PER_POLL = 8;

    /** A small write waits behind at most about this much in the WAL and in the replication streams. */
    private static final int BACKLOG_WINDOW_BYTES = 512 << 10;

    /** A request that waits longer, for example for a failed follower, no longer counts toward the window. */
    private static final Duration MAX_WINDOW_TIME = Duration.ofMillis(100);

    private final EventLoop loop;
    private final ArrayDeque<Runnable> setupQueue = new ArrayDeque<>();
    private final ArrayDeque<Runnable> backlogQueue = new ArrayDeque<>();
    private int setupRequestCount;
    private long backlogBytes;
    private boolean roundScheduled;

    RequestPacer(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether the request may start now; otherwise {@code resume} runs when it may. */
    boolean admitSetupRequest(Runnable resume) {
        scheduleRound();
        if (setupQueue.isEmpty() && setupRequestCount < SETUP_REQUESTS_PER_POLL) {
            setupRequestCount++;
            return true;
        }
        setupQueue.addLast(resume);
        return false;
    }

    /** Returns whether the request may start now; otherwise {@code resume} runs when it may. */
    boolean admitBacklogRequest(Runnable resume) {
        if (backlogQueue.isEmpty() && backlogBytes < BACKLOG_WINDOW_BYTES) {
            return true;
        }
        backlogQueue.addLast(resume);
        return false;
    }

    /** Counts a request that starts, and returns the action for its response. */
    Runnable chargeBacklogRequest(int sizeBytes) {
        return new WindowCharge(sizeBytes);
    }

    private void scheduleRound() {
        if (!roundScheduled) {
            roundScheduled = true;
            // Unlike a task, a timer runs only after the next poll.
            loop.schedule(0, this::startQueuedRequests);
        }
    }

    private void startQueuedRequests() {
        roundScheduled = false;
        setupRequestCount = Math.min(setupQueue.size(), SETUP_REQUESTS_PER_POLL);
        for (int count = setupRequestCount; count > 0; count--) {
            setupQueue.removeFirst().run();
        }
        while (!backlogQueue.isEmpty() && backlogBytes < BACKLOG_WINDOW_BYTES) {
            backlogQueue.removeFirst().run();
        }
        if (!setupQueue.isEmpty()) {
            scheduleRound();
        }
    }

    private final class WindowCharge implements Runnable {
        private final Timer timer;
        private int sizeBytes;

        WindowCharge(int sizeBytes) {
            this.sizeBytes = sizeBytes;
            this.timer = loop.schedule(MAX_WINDOW_TIME, this);
            backlogBytes += sizeBytes;
        }

        @Override
        public void run() {
            timer.cancel();
            backlogBytes -= sizeBytes;
            sizeBytes = 0;
            if (!backlogQueue.isEmpty()) {
                scheduleRound();
            }
        }
    }
}
