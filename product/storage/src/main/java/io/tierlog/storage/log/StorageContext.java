package io.tierlog.storage.log;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.segment.SegmentIo;
import java.io.IOException;

/**
 * The fixed collaborators of one shard's storage.
 *
 * @param walWorker one thread for synced WAL writes
 * @param bypassWorker several threads for the synced writes of batches that bypass the WAL
 * @param segmentWorker one thread for all other changes of segment files, which so happen in submission order
 * @param checkpointWorker one thread for the slow syncs of checkpoints and repairs
 */
public record StorageContext(
        NodeEnvironment environment,
        StorageConfig config,
        SegmentIo segmentIo,
        EventLoop loop,
        Worker walWorker,
        Worker bypassWorker,
        Worker segmentWorker,
        Worker checkpointWorker) {
    private static final int BYPASS_THREAD_COUNT = 4;

    /** Creates the worker threads. */
    public static StorageContext create(
            NodeEnvironment environment, StorageConfig config, SegmentIo segmentIo, EventLoop loop, int shardIndex) {
        Threads threads = environment.threads();
        return new StorageContext(
                environment,
                config,
                segmentIo,
                loop,
                threads.createWorker("wal-" + shardIndex, 1, Threads.Priority.LIVE),
                threads.createWorker("wal-bypass-" + shardIndex, BYPASS_THREAD_COUNT, Threads.Priority.LIVE),
                threads.createWorker("segment-" + shardIndex, 1, Threads.Priority.BACKGROUND),
                threads.createWorker("checkpoint-" + shardIndex, 1, Threads.Priority.BACKGROUND));
    }

    public StorageContext withConfig(StorageConfig newConfig) {
        return new StorageContext(
                environment, newConfig, segmentIo, loop, walWorker, bypassWorker, segmentWorker, checkpointWorker);
    }

    /** A blocking write. */
    interface DiskTask {
        void run() throws IOException;
    }

    /** Runs {@code task} on {@code worker}, and then {@code onCompletion} on the event loop. A failure stops the node. */
    void runOrStop(Worker worker, DiskTask task, Runnable onCompletion) {
        worker.execute(() -> {
            try {
                task.run();
            } catch (IOException e) {
                environment.fatalErrorHandler().accept(new IOException("A write failed in " + config.directory(), e));
                return;
            }
            loop.execute(onCompletion);
        });
    }
}
