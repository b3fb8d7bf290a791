package io.tierlog.broker.health;

import io.tierlog.common.io.EventLoop;
import java.util.List;

/**
 * Measures how long event loops leave a queued task unexecuted. It counts the caller's ticks, so a pause of the whole process
 * does not count. Owned by the loop that calls {@link #onTick}.
 */
final class LoopWatchdog {
    /** Opening or electing a partition takes a shard up to 0.2 ms on a busy processor. */
    private static final int PARTITIONS_PER_TICK = 1_000;

    private static final int MAX_EXEMPT_TICKS = 50;

    private final List<WatchedLoop> loops;
    private int exemptTicks;

    LoopWatchdog(List<EventLoop> loops) {
        this.loops = loops.stream().map(WatchedLoop::new).toList();
    }

    /** Exempts the time in which the loops apply an image, because fencing the broker would only cause a larger one. */
    void exemptImage(int changedPartitionCount) {
        exemptTicks = Math.min(exemptTicks + changedPartitionCount / PARTITIONS_PER_TICK, MAX_EXEMPT_TICKS);
    }

    /** Returns the number of ticks for which the slowest loop has had its task queued. */
    int onTick() {
        int countedTicks = exemptTicks > 0 ? 0 : 1;
        exemptTicks = Math.max(exemptTicks - 1, 0);
        return loops.stream().mapToInt(loop -> loop.onTick(countedTicks)).max().orElse(0);
    }

    private static final class WatchedLoop {
        private final EventLoop loop;
        private volatile boolean taskQueued;
        private int queuedTicks;

        WatchedLoop(EventLoop loop) {
            this.loop = loop;
        }

        int onTick(int countedTicks) {
            if (taskQueued) {
                queuedTicks += countedTicks;
                return queuedTicks;
            }
            taskQueued = true;
            queuedTicks = 0;
            loop.execute(() -> taskQueued = false);
            return 0;
        }
    }
}
