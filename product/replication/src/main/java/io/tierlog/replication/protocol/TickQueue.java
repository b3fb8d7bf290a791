package io.tierlog.replication.protocol;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The tasks that run once at the next tick, so that an idle partition costs no tick. Owned by the shard's event loop. */
public final class TickQueue {
    /** The period of a shard's ticks. Timeouts count ticks, so a local pause does not count toward peer timeouts. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private List<Runnable> tasks = new ArrayList<>();

    public void addTask(Runnable task) {
        tasks.add(task);
    }

    /** Runs the queued tasks. A task that they add runs at the following tick. */
    public void runTasks() {
        List<Runnable> dueTasks = tasks;
        tasks = new ArrayList<>();
        dueTasks.forEach(Runnable::run);
    }
}
