package io.tierlog.tiering.tail;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.tiering.health.RetryPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Reads the records of sealed streams for the recoveries and repairs of one broker. Thread-safe. */
public final class TailReplayer {
    private final EventLoop loop;
    private final BlockCodec codec;
    private final RetryPolicy retryPolicy;
    private final RetainedCopies retainedCopies;
    private final TailScanner scanner;

    /** {@code memoryBytes} is the heap for downloaded objects. */
    public TailReplayer(
            EventLoop loop,
            ObjectStore store,
            ObjectReader reader,
            BlockCodec codec,
            RetryPolicy retryPolicy,
            RetainedCopies retainedCopies,
            int maxRangeBytes,
            long memoryBytes) {
        this.loop = loop;
        this.codec = codec;
        this.retryPolicy = retryPolicy;
        this.retainedCopies = retainedCopies;
        this.scanner = new TailScanner(new TailReads(loop, store, reader, retryPolicy, maxRangeBytes), memoryBytes);
    }

    /**
     * Extends {@code log}, which {@code shardLoop} owns, to {@code endOffset}. The result is the end offset that the log has reached, which is
     * lower if an object is damaged or missing. If the operator has allowed that loss, the readable later records are first copied to {@code retained/}. A cancellation on {@code shardLoop} ends all changes of the log.
     *
     * @param hasCapacity tests whether the log store and the disk accept that many bytes now
     */
    public CompletableFuture<Long> replayTail(
            EventLoop shardLoop, MetadataImage image, LocalLog log, long endOffset, IntPredicate hasCapacity) {
        PartitionId partitionId = log.getPartitionId();
        Partition partition = image.getPartition(partitionId);
        TailRecovery recovery = partition == null ? null : partition.state().recovery();
        CompletableFuture<Long> replay =
                replayBatches(shardLoop, image, partitionId, new LogReplayTarget(log, hasCapacity), endOffset);
        if (recovery == null || !recovery.skipsUnreadable()) {
            return replay;
        }
        CompletableFuture<Long> result = new CompletableFuture<>();
        result.whenComplete((_, _) -> replay.cancel(false));
        Futures.forwardOutcome(
                replay.thenCompose(reachedOffset ->
                        retainRecords(image, partitionId, reachedOffset, result).thenApply(_ -> reachedOffset)),
                result);
        return result;
    }

    /** Appends the batches below {@code endOffset} to {@code target}, up to the first unreadable one, and returns the end offset that it has reached. */
    public CompletableFuture<Long> replayBatches(
            EventLoop shardLoop, MetadataImage image, PartitionId partitionId, ReplayTarget target, long endOffset) {
        return new TailReplay(shardLoop, scanner, codec, image, partitionId, target, endOffset).startReplay();
    }

    /** Copies the readable sections that end above {@code offset}, unless {@code replay} is cancelled. */
    private CompletableFuture<?> retainRecords(
            MetadataImage image, PartitionId partitionId, long offset, CompletableFuture<?> replay) {
        List<CompletableFuture<?>> completions = new ArrayList<>();
        for (TailStream stream : image.tail().streams().values()) {
            List<TailExtent> extents = stream.listExtents(partitionId);
            if (TailExtent.findEndOffset(extents, offset) > offset) {
                long startOffset = extents.stream()
                        .mapToLong(TailExtent::startOffset)
                        .min()
                        .orElseThrow();
                CompletableFuture<Void> completion = new CompletableFuture<>();
                replay.whenComplete((_, _) -> completion.complete(null));
                completions.add(completion);
                scanner.addSubscription(
                        image.clusterId(),
                        stream,
                        new SectionSubscription(
                                partitionId,
                                new OffsetRange(Math.max(offset, startOffset), Long.MAX_VALUE),
                                sections -> retainSections(sections, completion),
                                completion));
            }
        }
        return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
    }

    /** Copies one section at a time, and retries until {@code subscription} has ended. */
    private CompletableFuture<?> retainSections(List<StoredSection> sections, CompletableFuture<?> subscription) {
        CompletableFuture<?> copies = CompletableFuture.allOf();
        for (StoredSection section : sections) {
            copies = copies.thenCompose(_ -> Futures.retryOperation(
                    loop,
                    retryPolicy.createBackoff(),
                    () -> subscription.isDone() ? CompletableFuture.allOf() : retainSection(section),
                    error -> {
                        retryPolicy.recordFailure(
                                "Retaining a tail object", section.getExtent().partitionId(), error);
                        return true;
                    }));
        }
        return copies;
    }

    private CompletableFuture<Void> retainSection(StoredSection section) {
        return CompletableFuture.allOf(section.decodeBlocks(codec).stream()
                .map(block -> retainedCopies.retainBatches(
                        section.getExtent().partitionId(),
                        block.startOffset(),
                        block.end().epoch(),
                        block.content().nioBuffer()))
                .toArray(CompletableFuture<?>[]::new));
    }
}
