package io.tierlog.storage.log;

import io.tierlog.common.io.Threads;
import io.tierlog.storage.segment.SegmentFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the changes of a shard's segment files in submission order, on its segment worker. Replay only collects them, and
 * runs them itself as far as it needs space in the ring, so that the last ones do not delay start-up. Owned by the shard's
 * event loop.
 */
final class FileTaskQueue {
    /** The most writes that replay submits before it waits for them. */
    static final int MAX_REPLAY_WRITES = 128;

    private static final int REPLAY_THREAD_COUNT = 8;

    private final RunningFileTasks runningTasks;
    private final Threads replayThreads;
    private final ArrayDeque<FileTask> deferredTasks = new ArrayDeque<>();
    private boolean isPaused = true;

    FileTaskQueue(DiskTaskRunner runner, Threads replayThreads) {
        this.runningTasks = new RunningFileTasks(runner::runOrStop);
        this.replayThreads = replayThreads;
    }

    /** Runs {@code task} after all earlier ones, and then {@code onCompletion} on the event loop. */
    void submitTask(DiskTask task, Runnable onCompletion) {
        submitWrite(null, task, onCompletion);
    }

    /** Like {@link #submitTask}, for a task that writes only {@code file}. It overlaps with the writes of other files. */
    void submitWrite(@Nullable SegmentFile file, DiskTask task, Runnable onCompletion) {
        if (!isPaused) {
            runningTasks.addTask(new FileTask(file, task, onCompletion));
        } else {
            deferredTasks.add(new FileTask(file, task, onCompletion));
        }
    }

    /** During replay: runs the oldest tasks, waits for them, and returns whether there was one. */
    boolean runDeferredTasks() {
        List<FileTask> tasks = takeIndependentTasks();
        if (tasks.size() > 1) {
            runInParallel(tasks);
        } else {
            tasks.forEach(FileTaskQueue::runTask);
        }
        tasks.forEach(deferred -> deferred.onCompletion().run());
        return !tasks.isEmpty();
    }

    /** Defers the tasks that are submitted from now on; earlier ones still run. */
    void pauseTasks() {
        isPaused = true;
    }

    void resumeTasks() {
        isPaused = false;
        deferredTasks.forEach(runningTasks::addTask);
        deferredTasks.clear();
    }

    /** Removes the oldest task and, if that is a write, the writes of other files that directly follow it. */
    private List<FileTask> takeIndependentTasks() {
        List<FileTask> tasks = new ArrayList<>();
        Set<SegmentFile> files = new HashSet<>();
        while (!deferredTasks.isEmpty() && tasks.size() < MAX_REPLAY_WRITES) {
            SegmentFile file = deferredTasks.element().file();
            if (file == null) {
                return tasks.isEmpty() ? List.of(deferredTasks.remove()) : tasks;
            }
            if (!files.add(file)) {
                break;
            }
            tasks.add(deferredTasks.remove());
        }
        return tasks;
    }

    private void runInParallel(List<FileTask> tasks) {
        int threadCount = Math.min(REPLAY_THREAD_COUNT, tasks.size());
        List<Supplier<Boolean>> threadTasks = new ArrayList<>();
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            List<FileTask> share = tasks.subList(
                    threadIndex * tasks.size() / threadCount, (threadIndex + 1) * tasks.size() / threadCount);
            threadTasks.add(() -> {
                share.forEach(FileTaskQueue::runTask);
                return true;
            });
        }
        replayThreads.runAll(threadTasks);
    }

    private static void runTask(FileTask deferred) {
        try {
            deferred.action().run();
        } catch (IOException e) {
            throw new UncheckedIOException("A segment write failed during recovery", e);
        }
    }
}
