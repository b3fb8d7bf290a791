package io.tierlog.broker.routing;

import io.tierlog.common.io.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries tasks from one shard to another in order, with one hand-off per loop iteration. Owned by the sending shard's
 * event loop. A task for the sending shard itself runs at once.
 */
public final class Mailbox {
    private final EventLoop sourceLoop;
    private final EventLoop targetLoop;
    private final boolean local;
    private List<Runnable> tasks = new ArrayList<>();

    Mailbox(EventLoop sourceLoop, EventLoop targetLoop) {
        this.sourceLoop = sourceLoop;
        this.targetLoop = targetLoop;
        this.local = sourceLoop.equals(targetLoop);
    }

    public void postTask(Runnable task) {
        if (local) {
            task.run();
            return;
        }
        if (tasks.isEmpty()) {
            sourceLoop.execute(this::handOverTasks);
        }
        tasks.add(task);
    }

    private void handOverTasks() {
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>(batch.size());
        targetLoop.execute(() -> batch.forEach(Runnable::run));
    }
}
