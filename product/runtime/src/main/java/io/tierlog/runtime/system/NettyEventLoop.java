package io.tierlog.runtime.system;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An {@link EventLoop} on one Netty thread. After the node has stopped, tasks are dropped. */
public final class NettyEventLoop implements EventLoop {
    /** How long tasks may run before the sockets are polled again; Netty's default is one second. */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private static final long LAG_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int LAG_PROBES_PER_WINDOW = 300;

    private final SingleThreadIoEventLoop delegate;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean isStopped;
    private volatile long recentMaximumLagNanos;
    private long windowMaximumLagNanos;
    private int lagProbeCount;
    private long pollIntervalNanos;

    NettyEventLoop(String name, Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
        this.delegate = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory(name, false, Thread.NORM_PRIORITY),
                executor -> new IntervalIoHandler(
                        NettyTransport.createIoHandlerFactory().newHandler(executor), () -> pollIntervalNanos),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
        // The first task starts the thread now, so that it cannot inherit the priority of a background thread.
        execute(ThreadPriorities::applyEventLoopPriority);
        execute(this::scheduleLagProbe);
    }

    /**
     * Returns the Netty event loop behind a loop of a {@link SystemEnvironment}, on which channels of {@link
     * NettyTransport} can be registered. Netty only logs an exception in a task or handler that is given to it directly.
     */
    public static io.netty.channel.EventLoop unwrap(EventLoop loop) {
        return ((NettyEventLoop) loop).delegate;
    }

    /** Lets sockets, and tasks from other threads, wait for up to {@code intervalNanos}. Called on {@code loop}. */
    public static void setPollInterval(EventLoop loop, long intervalNanos) {
        ((NettyEventLoop) loop).pollIntervalNanos = intervalNanos;
    }

    @Override
    public void execute(Runnable task) {
        try {
            delegate.execute(() -> runTask(task));
        } catch (RejectedExecutionException e) {
            if (!isStopped) {
                throw e;
            }
        }
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Future<?> future = delegate.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    /** Runs {@code task} at once; called on this loop. */
    void runTask(Runnable task) {
        if (!isStopped) {
            try {
                task.run();
            } catch (Throwable error) {
                fatalErrorHandler.accept(error);
            }
        }
    }

    void reportFatalError(Throwable error) {
        if (!isStopped) {
            fatalErrorHandler.accept(error);
        }
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Returns the longest delay of a periodic timer within the last 30 to 60 seconds. */
    long getRecentMaximumLagNanos() {
        return recentMaximumLagNanos;
    }

    int getQueuedTaskCount() {
        return delegate.pendingTasks();
    }

    /** Closes the channels of this loop and ends its thread. */
    Future<?> stopThread() {
        isStopped = true;
        return delegate.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private void scheduleLagProbe() {
        long deadlineNanos = System.nanoTime() + LAG_PROBE_INTERVAL_NANOS;
        schedule(LAG_PROBE_INTERVAL_NANOS, () -> {
            windowMaximumLagNanos = Math.max(windowMaximumLagNanos, System.nanoTime() - deadlineNanos);
            if (++lagProbeCount % LAG_PROBES_PER_WINDOW == 0) {
                recentMaximumLagNanos = windowMaximumLagNanos;
                windowMaximumLagNanos = 0;
            } else if (windowMaximumLagNanos > recentMaximumLagNanos) {
                recentMaximumLagNanos = windowMaximumLagNanos;
            }
            scheduleLagProbe();
        });
    }
}
