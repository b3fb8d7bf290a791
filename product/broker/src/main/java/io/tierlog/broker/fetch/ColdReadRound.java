package io.tierlog.broker.fetch;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The cold reads that one round of a fetch requests on one shard. They start when the round has counted its cold partitions, each
 * with an equal share of the response, so that all of them advance. Partitions that are read from memory do not reduce the share.
 */
final class ColdReadRound {
    private static final int MIN_READ_BYTES = 64 << 10;

    private final List<IntConsumer> newReads = new ArrayList<>();
    private int coldPartitionCount;

    void countColdPartition() {
        coldPartitionCount++;
    }

    /** {@code read} starts with its share of the response, in bytes. */
    void addRead(IntConsumer read) {
        newReads.add(read);
    }

    void startReads(EventLoop loop, int responseBytes, Runnable onStarted) {
        int shareBytes =
                Math.max(responseBytes / Math.max(coldPartitionCount, 1), Math.min(MIN_READ_BYTES, responseBytes));
        Slices.visitElements(loop, newReads, read -> read.accept(shareBytes), onStarted);
    }
}
