package io.tierlog.coordinator.membership;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A timeout that can be postponed without rescheduling its timer, as every heartbeat does. Owned by the shard. */
public final class Deadline {
    private final EventLoop loop;
    private final Clock clock;
    private final Set<Deadline> activeDeadlines;
    private final Runnable action;
    private @Nullable Timer timer;
    private long expiryNanos;

    Deadline(EventLoop loop, Clock clock, Set<Deadline> activeDeadlines, Runnable action) {
        this.loop = loop;
        this.clock = clock;
        this.activeDeadlines = activeDeadlines;
        this.action = action;
    }

    /** Makes the deadline expire {@code timeoutMs} from now. */
    public void setTimeout(long timeoutMs) {
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        long newExpiryNanos = clock.getMonotonicNanos() + delayNanos;
        if (timer == null || newExpiryNanos - expiryNanos < 0) {
            cancel();
            activeDeadlines.add(this);
            timer = loop.schedule(delayNanos, this::onTimer);
        }
        expiryNanos = newExpiryNanos;
    }

    public boolean isActive() {
        return timer != null;
    }

    public void cancel() {
        if (timer != null) {
            timer.cancel();
            timer = null;
            activeDeadlines.remove(this);
        }
    }

    private void onTimer() {
        long remainingNanos = expiryNanos - clock.getMonotonicNanos();
        if (remainingNanos > 0) {
            timer = loop.schedule(remainingNanos, this::onTimer);
        } else {
            cancel();
            action.run();
        }
    }
}
