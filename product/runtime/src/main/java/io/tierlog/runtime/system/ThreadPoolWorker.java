package io.tierlog.runtime.system;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link Worker} on platform threads. A running task is never interrupted, because that would close its file channel. */
final class ThreadPoolWorker implements Worker {
    private final ThreadPoolExecutor pool;
    private final Consumer<Throwable> fatalErrorHandler;

    ThreadPoolWorker(String name, int threadCount, Threads.Priority priority, Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
        // Netty's threads have a buffer cache in the pooled allocator.
        ThreadFactory factory = new DefaultThreadFactory(name, true, Thread.NORM_PRIORITY);
        this.pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                body -> factory.newThread(() -> {
                    ThreadPriorities.applyPriority(priority);
                    body.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
        // A thread that is started on demand would inherit the priority of the submitter.
        pool.prestartAllCoreThreads();
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(() -> {
            try {
                task.run();
            } catch (Throwable error) {
                fatalErrorHandler.accept(error);
            }
        });
    }

    int getQueuedTaskCount() {
        return pool.getQueue().size();
    }

    /** Lets the submitted tasks finish, and drops later ones. */
    void stopThreads() {
        pool.shutdown();
    }

    boolean awaitTermination(long timeoutNanos) throws InterruptedException {
        return pool.awaitTermination(timeoutNanos, TimeUnit.NANOSECONDS);
    }
}
