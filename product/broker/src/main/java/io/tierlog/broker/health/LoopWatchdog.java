package io.tierlog.broker.health;

import io.tierlog.common.io.EventLoop;
import java.util.List;

/**
 * Measures how long event loops leave a queued task unexecuted. It counts the caller's ticks, so a pause of the whole process
 * does not count. Owned by the loop that calls {@link #onTick}.
 */
final class LoopWatchdog {
    private final List<WatchedLoop> loops;

    LoopWatchdog(List<EventLoop> loops) {
        this.loops = loops.stream().map(WatchedLoop::new).toList();
    }

    /** Returns the number of ticks for which the slowest loop has had its task queued. */
    int onTick() {
        return loops.stream().mapToInt(WatchedLoop::onTick).max().orElse(0);
    }

    private static final class WatchedLoop {
        private final EventLoop loop;
        private volatile boolean taskQueued;
        private int queuedTicks;

        WatchedLoop(EventLoop loop) {
            this.loop = loop;
        }

        int onTick() {
            if (taskQueued) {
                return ++queuedTicks;
            }
            taskQueued = true;
            queuedTicks = 0;
            loop.execute(() -> taskQueued = false);
            return 0;
        }
    }
}
