package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.TailBlock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One run of {@link TailReplayer#replayBatches}, which subscribes to one stream after the other. Owned by the shard's event loop.
 */
final class TailReplay {
    private static final Duration CAPACITY_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration DISK_POLL_INTERVAL = Duration.ofSeconds(1);

    /** The shard runs its other tasks after this many uncompressed bytes. */
    private static final int MAX_BYTES_PER_TASK = 1 << 20;

    /** One extent of the partition. */
    private static final class Source {
        final TailStream stream;
        final TailExtent extent;

        /** The offset at which the latest scan has found no readable batch, or -1. */
        long unreadableOffset = -1;

        Source(TailStream stream, TailExtent extent) {
            this.stream = stream;
            this.extent = extent;
        }

        LogPosition getEnd() {
            return extent.end();
        }
    }

    private final EventLoop loop;
    private final TailScanner scanner;
    private final BlockCodec codec;
    private final UUID clusterId;
    private final PartitionId partitionId;
    private final ReplayTarget target;
    private final long endOffset;
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    /**
     * The latest end first. Several leaders may have uploaded the same offsets. Their records differ only after an unnoticed rollback of
     * every disk, and the later epoch is then the history. The ranges below the listed extents follow.
     */
    private final List<Source> sources = new ArrayList<>();

    private CompletableFuture<Void> subscription = CompletableFuture.allOf();

    /** The subscription ends here. */
    private long stopOffset;

    /** The size of the batch that the target has last refused. */
    private int refusedBytes;

    TailReplay(
            EventLoop loop,
            TailScanner scanner,
            BlockCodec codec,
            MetadataImage image,
            PartitionId partitionId,
            ReplayTarget target,
            long endOffset) {
        this.loop = loop;
        this.scanner = scanner;
        this.codec = codec;
        this.clusterId = image.clusterId();
        this.partitionId = partitionId;
        this.target = target;
        this.endOffset = endOffset;
        for (TailStream stream : image.tail().streams().values()) {
            stream.listExtents(partitionId).forEach(extent -> sources.add(new Source(stream, extent)));
        }
        sources.sort(Comparator.comparing(Source::getEnd).reversed());
        // A stream stops listing records soon after their segment is committed, but a restore can lack that segment.
        for (Source source : List.copyOf(sources)) {
            LogPosition start = new LogPosition(source.getEnd().epoch(), source.extent.startOffset());
            sources.add(new Source(source.stream, new TailExtent(partitionId, 0, start)));
        }
    }

    /** Returns the end offset that the target reaches. A cancellation on the loop ends all changes of the target. */
    CompletableFuture<Long> startReplay() {
        result.whenComplete((_, _) -> subscription.complete(null));
        subscribeToNextSource();
        pollDisk();
        return result;
    }

    /** A scan waits for its slowest subscriber, which may wait for the disk space of this log. The failed test starts the uploads that free it. */
    private void pollDisk() {
        loop.schedule(DISK_POLL_INTERVAL, () -> {
            if (!result.isDone()) {
                target.hasCapacity(0);
                pollDisk();
            }
        });
    }

    private void subscribeToNextSource() {
        long offset = getNextOffset();
        stopOffset = endOffset;
        for (Source source : offset < endOffset ? sources : List.<Source>of()) {
            if (source.extent.startOffset() > offset) {
                stopOffset = Math.min(stopOffset, source.extent.startOffset());
            } else if (source.getEnd().endOffset() > offset && source.unreadableOffset != offset) {
                stopOffset = Math.min(stopOffset, source.getEnd().endOffset());
                subscribeToSource(source);
                return;
            }
        }
        result.complete(offset);
    }

    private void subscribeToSource(Source source) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        subscription = completion;
        scanner.addSubscription(
                clusterId,
                source.stream,
                new SectionSubscription(
                        partitionId,
                        new OffsetRange(getNextOffset(), stopOffset),
                        sections -> {
                            CompletableFuture<Void> delivery = new CompletableFuture<>();
                            loop.execute(() -> appendSections(new ArrayDeque<>(sections), completion, delivery));
                            return delivery;
                        },
                        completion));
        loop.handleCompletion(
                completion,
                _ -> {
                    if (!result.isDone()) {
                        if (getNextOffset() < stopOffset) {
                            source.unreadableOffset = getNextOffset();
                        }
                        subscribeToNextSource();
                    }
                },
                result::completeExceptionally);
    }

    /** It keeps no decoded block while it waits, because the compression ratio has no bound. */
    private void appendSections(
            ArrayDeque<StoredSection> sections, CompletableFuture<Void> completion, CompletableFuture<Void> delivery) {
        long decodedBytes = 0;
        while (!sections.isEmpty() && !completion.isDone()) {
            StoredSection section = sections.getFirst();
            long offset = getNextOffset();
            // An object that repeats a block also repeats all later ones, so a section above a hole is not kept.
            if (section.getExtent().startOffset() <= offset
                    && offset < section.getExtent().end().endOffset()) {
                if (decodedBytes >= MAX_BYTES_PER_TASK) {
                    loop.execute(() -> appendSections(sections, completion, delivery));
                    return;
                }
                if ((refusedBytes > 0 && !target.hasCapacity(refusedBytes))
                        || !section.decodeBlocks(codec).stream().allMatch(this::tryAppendBlock)) {
                    loop.schedule(CAPACITY_POLL_INTERVAL, () -> appendSections(sections, completion, delivery));
                    return;
                }
                decodedBytes += section.section().sizeBytes();
            }
            sections.removeFirst();
            if (getNextOffset() >= stopOffset) {
                completion.complete(null);
            }
        }
        delivery.complete(null);
    }

    /** Appends the batches of {@code block} that continue the target below {@link #stopOffset}, and returns false if it has no capacity for one. */
    private boolean tryAppendBlock(TailBlock.Batches block) {
        ByteBuf content = block.content();
        while (content.isReadable()
                && !result.isDone()
                && getNextOffset() < stopOffset
                && block.end().epoch() >= target.getEndPosition().epoch()) {
            ByteBuf batch = content.readSlice(RecordBatches.getSizeBytes(content, content.readerIndex()));
            if (RecordBatches.getBaseOffset(batch, 0) == getNextOffset()) {
                if (!target.hasCapacity(batch.readableBytes())) {
                    refusedBytes = batch.readableBytes();
                    return false;
                }
                refusedBytes = 0;
                try {
                    target.appendBatch(block, batch);
                } catch (CorruptDataException e) {
                    result.completeExceptionally(e);
                }
            }
        }
        return true;
    }

    private long getNextOffset() {
        return target.getEndPosition().endOffset();
    }
}
