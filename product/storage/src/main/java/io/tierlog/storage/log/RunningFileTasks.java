package io.tierlog.storage.log;

import io.tierlog.storage.segment.SegmentFile;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs file tasks on a worker with several threads, with the effect of their submission order: only writes of different files overlap,
 * and completions keep that order. Owned by the shard's event loop. See journal/segment-writers.md.
 */
final class RunningFileTasks {
    private static final class Entry {
        final FileTask task;

        /** The next write of the same file. */
        @Nullable
        Entry successor;

        boolean isDone;

        Entry(FileTask task) {
            this.task = task;
        }
    }

    private final BiConsumer<DiskTask, Runnable> runner;

    /** From the first task on that must run alone, and cannot yet. */
    private final ArrayDeque<FileTask> blockedTasks = new ArrayDeque<>();

    /** The earlier tasks whose completion has not run: writes, or one task that runs alone. */
    private final ArrayDeque<Entry> admittedEntries = new ArrayDeque<>();

    /** The last admitted write of each file, unless it is done. */
    private final Map<SegmentFile, Entry> lastWrites = new HashMap<>();

    /** {@code runner} starts an action on the worker, and then its second argument on the event loop. */
    RunningFileTasks(BiConsumer<DiskTask, Runnable> runner) {
        this.runner = runner;
    }

    void addTask(FileTask task) {
        blockedTasks.add(task);
        admitTasks();
    }

    private void admitTasks() {
        while (!blockedTasks.isEmpty()
                && (admittedEntries.isEmpty()
                        || (blockedTasks.element().file() != null
                                && admittedEntries.element().task.file() != null))) {
            Entry entry = new Entry(blockedTasks.remove());
            admittedEntries.add(entry);
            SegmentFile file = entry.task.file();
            Entry predecessor = file == null ? null : lastWrites.put(file, entry);
            if (predecessor == null) {
                startTask(entry);
            } else {
                predecessor.successor = entry;
            }
        }
    }

    private void startTask(Entry entry) {
        runner.accept(entry.task.action(), () -> finishTask(entry));
    }

    private void finishTask(Entry entry) {
        entry.isDone = true;
        if (entry.successor != null) {
            startTask(entry.successor);
        } else {
            lastWrites.remove(entry.task.file());
        }
        while (!admittedEntries.isEmpty() && admittedEntries.element().isDone) {
            admittedEntries.remove().task.onCompletion().run();
        }
        admitTasks();
    }
}
