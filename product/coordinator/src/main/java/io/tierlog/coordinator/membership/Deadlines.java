package io.tierlog.coordinator.membership;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The deadlines of one loaded partition, which end together when its state is discarded. Owned by the shard. */
public final class Deadlines {
    private final EventLoop loop;
    private final Clock clock;
    private final Set<Deadline> activeDeadlines = new LinkedHashSet<>();

    public Deadlines(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** Returns an inactive deadline that runs {@code action} when it expires. */
    public Deadline createDeadline(Runnable action) {
        return new Deadline(loop, clock, activeDeadlines, action);
    }

    public void cancelAll() {
        List.copyOf(activeDeadlines).forEach(Deadline::cancel);
    }
}
