package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.limit.FairBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Appends the records of sealed streams to the logs that recoveries have chosen on one broker. Thread-safe. */
public final class TailReplayer {
    /** Each replay holds a few MiB of batches on the heap. */
    private static final int MAX_CONCURRENT_REPLAYS = 6;

    private final TailReads reads;
    private final TailCatalog catalog;
    private final RetainedCopies retainedCopies;
    private final FairBudget.Share slots = FairBudget.createUndivided(MAX_CONCURRENT_REPLAYS, 1);

    public TailReplayer(
            int brokerId,
            EventLoop loop,
            ObjectStore store,
            ObjectReader reader,
            BlockCodec codec,
            RetryPolicy retryPolicy,
            RetainedCopies retainedCopies,
            long indexMemoryBytes) {
        this.retainedCopies = retainedCopies;
        this.reads = new TailReads(reader, codec, retryPolicy);
        this.catalog = new TailCatalog(brokerId, loop, store, reads, indexMemoryBytes);
    }

    /**
     * Extends {@code log}, which {@code shardLoop} owns, to {@code endOffset}. The result is the end offset that the log has reached, which is
     * lower if an object is damaged or missing. If the operator has allowed that loss, the readable later records are first copied to {@code retained/}. A cancellation on {@code shardLoop} ends all changes of the log.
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
        Partition partition = image.getPartition(partitionId);
        TailRecovery recovery = partition == null ? null : partition.state().recovery();
        boolean skipsUnreadable = recovery != null && recovery.skipsUnreadable();
        catalog.enqueuePartition(partitionId);
        slots.runWithPermit(shardLoop, partitionId, 1, () -> {
            shardLoop.handleCompletion(
                    catalog.listSections(image, partitionId),
                    sections -> {
                        CompletableFuture<Long> replay = new CompletableFuture<>();
                        result.whenComplete((_, _) -> replay.cancel(false));
                        Futures.forwardOutcome(
                                replay.thenCompose(reachedOffset -> retainSections(
                                                shardLoop,
                                                skipsUnreadable ? sections : List.of(),
                                                reachedOffset,
                                                result)
                                        .thenApply(_ -> reachedOffset)),
                                result);
                        new TailReplay(shardLoop, reads, log, sections, endOffset, hasCapacity, replay)
                                .continueReplay();
                    },
                    result::completeExceptionally);
            return result;
        });
        return result;
    }

    /** Copies the readable sections that end above {@code offset}, one at a time, and retries until {@code replay} is cancelled. */
    private CompletableFuture<?> retainSections(
            EventLoop loop, List<TailSection> sections, long offset, CompletableFuture<?> replay) {
        CompletableFuture<?> copies = CompletableFuture.allOf();
        for (TailSection section : sections) {
            if (section.extent().end().endOffset() > offset) {
                copies = copies.thenCompose(_ -> Futures.retryOperation(
                        loop, reads.retryPolicy().createBackoff(), () -> retainSection(loop, section), error -> {
                            reads.retryPolicy()
                                    .recordFailure(
                                            "Retaining a tail object",
                                            section.extent().partitionId(),
                                            error);
                            return !replay.isDone();
                        }));
            }
        }
        return copies;
    }

    private CompletableFuture<Void> retainSection(EventLoop loop, TailSection section) {
        return reads.readBlocks(loop, section)
                .thenCompose(blocks -> CompletableFuture.allOf(blocks.stream()
                        .map(block -> retainedCopies.retainBatches(
                                section.extent().partitionId(),
                                block.startOffset(),
                                block.end().epoch(),
                                block.content().nioBuffer()))
                        .toArray(CompletableFuture<?>[]::new)));
    }
}
