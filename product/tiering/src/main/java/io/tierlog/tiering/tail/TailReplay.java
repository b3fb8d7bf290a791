package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * One run of {@link TailReplayer#replayTail}. It subscribes to one stream after the other, and recreates the epoch markers and segment
 * boundaries. Owned by the shard's event loop.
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
    private final LocalLog log;
    private final long endOffset;
    private final IntPredicate hasCapacity;
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    /**
     * The latest end first. Several leaders may have uploaded the same offsets. Their records differ only after an unnoticed rollback of
     * every disk, and the later epoch is then the history. The ranges below the listed extents follow.
     */
    private final List<Source> sources = new ArrayList<>();

    private CompletableFuture<Void> subscription = CompletableFuture.allOf();

    /** The subscription ends here. */
    private long stopOffset;

    /** The size of the batch that the log has last refused. */
    private int refusedBytes;

    TailReplay(
            EventLoop loop,
            TailScanner scanner,
            BlockCodec codec,
            MetadataImage image,
            LocalLog log,
            long endOffset,
            IntPredicate hasCapacity) {
        this.loop = loop;
        this.scanner = scanner;
        this.codec = codec;
        this.clusterId = image.clusterId();
        this.log = log;
        this.endOffset = endOffset;
        this.hasCapacity = hasCapacity;
        for (TailStream stream : image.tail().streams().values()) {
            stream.listExtents(log.getPartitionId()).forEach(extent -> sources.add(new Source(stream, extent)));
        }
        sources.sort(Comparator.comparing(Source::getEnd).reversed());
        // A stream stops listing records soon after their segment is committed, but a restore can lack that segment.
        for (Source source : List.copyOf(sources)) {
            LogPosition start = new LogPosition(source.getEnd().epoch(), source.extent.startOffset());
            sources.add(new Source(source.stream, new TailExtent(log.getPartitionId(), 0, start)));
        }
    }

    /** Returns the end offset that the log reaches. A cancellation on the loop ends all changes of the log. */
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
                boolean _ = hasCapacity.test(0);
                pollDisk();
            }
        });
    }

    private void subscribeToNextSource() {
        long offset = log.getEndOffset();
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
                        log.getPartitionId(),
                        new OffsetRange(log.getEndOffset(), stopOffset),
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
                        if (log.getEndOffset() < stopOffset) {
                            source.unreadableOffset = log.getEndOffset();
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
            long offset = log.getEndOffset();
            // An object that repeats a block also repeats all later ones, so a section above a hole is not kept.
            if (section.getExtent().startOffset() <= offset
                    && offset < section.getExtent().end().endOffset()) {
                if (decodedBytes >= MAX_BYTES_PER_TASK) {
                    loop.execute(() -> appendSections(sections, completion, delivery));
                    return;
                }
                if ((refusedBytes > 0 && !hasCapacity.test(refusedBytes))
                        || !section.decodeBlocks(codec).stream().allMatch(this::tryAppendBlock)) {
                    loop.schedule(CAPACITY_POLL_INTERVAL, () -> appendSections(sections, completion, delivery));
                    return;
                }
                decodedBytes += section.section().sizeBytes();
            }
            sections.removeFirst();
            if (log.getEndOffset() >= stopOffset) {
                completion.complete(null);
            }
        }
        delivery.complete(null);
    }

    /** Appends the batches of {@code block} that continue the log below {@link #stopOffset}, and returns false if it has no capacity for one. */
    private boolean tryAppendBlock(TailBlock.Batches block) {
        ByteBuf content = block.content();
        while (content.isReadable()
                && !result.isDone()
                && log.getEndOffset() < stopOffset
                && block.end().epoch() >= log.getLastEpoch()) {
            ByteBuf batch = content.readSlice(RecordBatches.getSizeBytes(content, content.readerIndex()));
            if (RecordBatches.getBaseOffset(batch, 0) == log.getEndOffset()) {
                if (!hasCapacity.test(batch.readableBytes())) {
                    refusedBytes = batch.readableBytes();
                    return false;
                }
                refusedBytes = 0;
                appendBatch(block, batch);
            }
        }
        return true;
    }

    private void appendBatch(TailBlock.Batches block, ByteBuf batch) {
        if (block.end().epoch() > log.getLastEpoch()) {
            log.appendEpochMarker(block.end().epoch());
        } else if (block.startsSegment() && block.startOffset() == log.getEndOffset()) {
            log.closeSegment();
        }
        try {
            log.appendAsFollower(batch);
            // Tail objects hold only committed records.
            log.advanceHighWatermark(log.getEndOffset());
        } catch (CorruptDataException e) {
            result.completeExceptionally(e);
        }
    }
}
