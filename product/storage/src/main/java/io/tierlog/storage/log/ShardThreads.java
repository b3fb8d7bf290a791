package io.tierlog.storage.log;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;

/**
 * The threads of one shard's storage. {@link ShardLogStore} passes each component the ones that it uses.
 *
 * @param walWorker one thread for synced WAL writes
 * @param bypassWorker several threads for the synced writes of batches that bypass the WAL
 * @param segmentWorker several threads for all other changes of segment files, so that one compresses while another waits for the disk
 * @param checkpointWorker one thread for the slow syncs of checkpoints and repairs
 */
public record ShardThreads(
        EventLoop loop, Worker walWorker, Worker bypassWorker, Worker segmentWorker, Worker checkpointWorker) {
    private static final int BYPASS_THREAD_COUNT = 4;
    private static final int SEGMENT_THREAD_COUNT = 3;

    public static ShardThreads create(Threads threads, EventLoop loop, int shardIndex) {
        return new ShardThreads(
                loop,
                threads.createWorker("wal-" + shardIndex, 1, Threads.Priority.LIVE),
                threads.createWorker("wal-bypass-" + shardIndex, BYPASS_THREAD_COUNT, Threads.Priority.LIVE),
                threads.createWorker("segment-" + shardIndex, SEGMENT_THREAD_COUNT, Threads.Priority.BULK),
                threads.createWorker("checkpoint-" + shardIndex, 1, Threads.Priority.BACKGROUND));
    }
}
