package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.limit.FairBudget;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Appends the records of sealed streams to the logs that recoveries have chosen on one broker. Thread-safe. */
public final class TailReplayer {
    /** Each replay holds a few MiB of batches on the heap. */
    private static final int MAX_CONCURRENT_REPLAYS = 6;

    private final TailReads reads;
    private final TailCatalog catalog;
    private final FairBudget.Share slots = FairBudget.createUndivided(MAX_CONCURRENT_REPLAYS, 1);

    public TailReplayer(
            int brokerId,
            EventLoop loop,
            ObjectStore store,
            ObjectReader reader,
            BlockCodec codec,
            RetryPolicy retryPolicy) {
        this.reads = new TailReads(reader, codec, retryPolicy);
        this.catalog = new TailCatalog(brokerId, loop, store, reads);
    }

    /**
     * Extends {@code log}, which {@code shardLoop} owns, to {@code endOffset}. The result is the end offset that the log has reached, which is
     * lower if an object is damaged or missing. A cancellation on {@code shardLoop} ends all changes of the log.
     *
     * @param hasCapacity tests whether the log store and the disk accept that many bytes now
     */
    public CompletableFuture<Long> replayTail(
            EventLoop shardLoop, MetadataImage image, LocalLog log, long endOffset, IntPredicate hasCapacity) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        result.thenAccept(reachedOffset -> {
            if (reachedOffset < endOffset) {
                catalog.discardIndexes();
            }
        });
        PartitionId partitionId = log.getPartitionId();
        slots.runWithPermit(shardLoop, partitionId, 1, () -> {
            shardLoop.handleCompletion(
                    catalog.listSections(image, partitionId),
                    sections -> new TailReplay(shardLoop, reads, log, sections, endOffset, hasCapacity, result)
                            .continueReplay(),
                    result::completeExceptionally);
            return result;
        });
        return result;
    }
}
