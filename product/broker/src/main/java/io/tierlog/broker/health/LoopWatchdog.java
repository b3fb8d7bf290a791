package io.tierlog.broker.health;

import io.tierlog.common.io.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures how long event loops leave a queued task unexecuted. It counts the caller's ticks, so a pause of the whole process
 * does not count. Owned by the loop that calls {@link #onTick}.
 */
final class LoopWatchdog {
    /** Opening or electing a partition takes a shard up to 0.2 ms on a busy processor. */
    private static final int PARTITIONS_PER_TICK = 1_000;

    private static final int MAX_EXEMPT_TICKS = 50;

    private final List<WatchedLoop> loops;

    LoopWatchdog(List<EventLoop> loops) {
        this.loops = loops.stream().map(WatchedLoop::new).toList();
    }

    /**
     * Exempts the time in which the loops apply an image, because fencing the broker would only cause a larger one. Called before
     * the image is queued. The exemption of a loop starts when it reaches the image, so one that is already blocked gets none.
     */
    void exemptImage(int changedPartitionCount) {
        int tickCount = changedPartitionCount / PARTITIONS_PER_TICK;
        if (tickCount > 0) {
            loops.forEach(loop -> loop.queueExemption(tickCount));
        }
    }

    /** Returns the number of ticks for which the slowest loop has had its task queued. */
    int onTick() {
        return loops.stream().mapToInt(WatchedLoop::onTick).max().orElse(0);
    }

    private static final class WatchedLoop {
        private final EventLoop loop;
        private final AtomicInteger exemptTicks = new AtomicInteger();
        private volatile boolean taskQueued;
        private int queuedTicks;

        WatchedLoop(EventLoop loop) {
            this.loop = loop;
        }

        void queueExemption(int tickCount) {
            loop.execute(() -> exemptTicks.updateAndGet(ticks -> Math.min(ticks + tickCount, MAX_EXEMPT_TICKS)));
        }

        int onTick() {
            boolean isExempt = exemptTicks.getAndUpdate(ticks -> Math.max(ticks - 1, 0)) > 0;
            if (taskQueued) {
                queuedTicks += isExempt ? 0 : 1;
                return queuedTicks;
            }
            taskQueued = true;
            queuedTicks = 0;
            loop.execute(() -> taskQueued = false);
            return 0;
        }
    }
}
