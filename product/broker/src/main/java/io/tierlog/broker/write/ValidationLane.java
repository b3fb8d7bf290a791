package io.tierlog.broker.write;

import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.util.List;

/**
 * A worker that validates the compressed batches that are too expensive for an event loop.
 *
 * @param workLimitBytes the decompressed size above which a batch moves to the next lane
 */
public record ValidationLane(Worker worker, long workLimitBytes) {
    private static final int COMMON_LIMIT_BYTES = 8 << 20;

    /**
     * Returns the lanes of one broker. The Snappy decoder holds a whole block on the heap, so the largest batches are validated
     * one at a time, where they also delay no smaller batch.
     */
    public static List<ValidationLane> createLanes(Threads threads, int shardCount) {
        return List.of(
                new ValidationLane(
                        threads.createWorker("validation", shardCount, Threads.Priority.BACKGROUND),
                        COMMON_LIMIT_BYTES),
                new ValidationLane(
                        threads.createWorker("large-validation", 1, Threads.Priority.BACKGROUND), Long.MAX_VALUE));
    }
}
