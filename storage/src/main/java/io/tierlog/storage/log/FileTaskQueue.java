package io.tierlog.storage.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;

/**
 * Runs the changes of a shard's segment files in submission order, on its segment worker. Replay only collects them, and
 * runs them itself as far as it needs space in the ring, so that the last ones do not delay start-up. Owned by the shard's
 * event loop.
 */
final class FileTaskQueue {
    private record DeferredTask(StorageContext.DiskTask task, Runnable onCompletion) {}

    private final StorageContext context;
    private final ArrayDeque<DeferredTask> deferredTasks = new ArrayDeque<>();
    private boolean isPaused = true;

    FileTaskQueue(StorageContext context) {
        this.context = context;
    }

    /** Runs {@code task} after all earlier ones, and then {@code onCompletion} on the event loop. */
    void submitTask(StorageContext.DiskTask task, Runnable onCompletion) {
        if (!isPaused) {
            context.runOrStop(context.segmentWorker(), task, onCompletion);
        } else {
            deferredTasks.add(new DeferredTask(task, onCompletion));
        }
    }

    /** During replay: runs the oldest task on the calling thread, and returns whether there was one. */
    boolean runDeferredTask() {
        DeferredTask deferred = deferredTasks.poll();
        if (deferred == null) {
            return false;
        }
        try {
            deferred.task().run();
        } catch (IOException e) {
            throw new UncheckedIOException("A segment write failed during recovery", e);
        }
        deferred.onCompletion().run();
        return true;
    }

    /** Defers the tasks that are submitted from now on; earlier ones still run. */
    void pauseTasks() {
        isPaused = true;
    }

    void resumeTasks() {
        isPaused = false;
        deferredTasks.forEach(deferred -> submitTask(deferred.task(), deferred.onCompletion()));
        deferredTasks.clear();
    }
}
