package io.tierlog.common.io;

import java.util.List;
import java.util.function.Supplier;

/** Creates the threads of one node. They end when the node stops. */
public interface Threads {
    /** The operating system's scheduling priority of a worker's threads. */
    enum Priority {
        /** On the path of an acknowledgement. */
        LIVE,
        /** On that path too, but computing for milliseconds, so the event loops preempt it. */
        LIVE_COMPUTATION,
        /** Must make progress under any load, but is not on the path of most requests: uploads, logins and checkpoints. */
        BACKGROUND,

        /** Must keep up with ingest on average, and computes much: segment writes, whose backlog the tail cache holds. */
        BULK,
        /** Uses the CPU time that the other priorities leave: cold reads, rebuilds and scrubbing. */
        COLD
    }

    EventLoop createEventLoop(String name);

    Worker createWorker(String name, int threadCount, Priority priority);

    /**
     * Runs independent blocking {@code tasks}, concurrently if possible, and returns their results when all have ended. Only
     * for start-up: no event loop or worker may wait.
     */
    default <T> List<T> runAll(List<Supplier<T>> tasks) {
        return tasks.stream().map(Supplier::get).toList();
    }

    int getProcessorCount();
}
