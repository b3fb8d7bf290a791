package io.tierlog.controller;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;

/** A view of an event loop whose tasks, including those already scheduled, are dropped once it is closed. */
final class ScopedLoop implements EventLoop {
    private final EventLoop loop;
    private boolean closed;

    ScopedLoop(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runIfOpen(task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return loop.schedule(delayNanos, () -> runIfOpen(task));
    }

    /** Called on the loop. */
    void close() {
        closed = true;
    }

    void runIfOpen(Runnable task) {
        if (!closed) {
            task.run();
        }
    }
}
