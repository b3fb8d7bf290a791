package io.tierlog.storage.log;

import io.tierlog.common.io.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * WAL writes that nothing waits for. They run when the WAL has been idle for one interval, and otherwise after about a
 * second, so that they add no sync to a busy shard. Owned by the shard's event loop.
 */
final class DeferredWrites {
    private static final Duration IDLE_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_INTERVAL_COUNT = 50;

    private final EventLoop loop;
    private final LongSupplier walEndPosition;
    private final List<Runnable> writes = new ArrayList<>();

    DeferredWrites(EventLoop loop, LongSupplier walEndPosition) {
        this.loop = loop;
        this.walEndPosition = walEndPosition;
    }

    void addWrite(Runnable write) {
        if (writes.isEmpty()) {
            awaitIdleInterval(MAX_INTERVAL_COUNT);
        }
        writes.add(write);
    }

    private void awaitIdleInterval(int remainingCount) {
        long position = walEndPosition.getAsLong();
        loop.schedule(IDLE_INTERVAL, () -> {
            if (remainingCount > 1 && walEndPosition.getAsLong() != position) {
                awaitIdleInterval(remainingCount - 1);
            } else {
                writes.forEach(Runnable::run);
                writes.clear();
            }
        });
    }
}
