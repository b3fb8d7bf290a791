package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Worker;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentSizes;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.TailRange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One pass over the cursors of a shard. The shard's event loop only copies batches, in short tasks; workers compress them. */
final class TailCollection {
    record CollectedBlock(TailCursor cursor, TailBlock block) {}

    /** {@code hasRemainder} means that another pass would find more at once, and {@code isDelayed} that it has waited for {@link ExpectedWrites}. */
    record Result(List<CollectedBlock> blocks, boolean hasRemainder, boolean isDelayed) {
        long sumBatchBytes() {
            return blocks.stream()
                    .mapToLong(collected -> collected.block().sizeBytes())
                    .sum();
        }

        Result addDelayedResult(Result later) {
            return new Result(
                    Stream.concat(blocks.stream(), later.blocks.stream()).toList(),
                    hasRemainder || later.hasRemainder,
                    true);
        }
    }

    private record CopiedRange(TailCursor cursor, boolean startsSegment, ByteBuf batches) {}

    private record Backlog(TailCursor cursor, long sizeBytes) {}

    /** Smaller blocks would compress badly. */
    private static final int MIN_RANGE_BYTES = 32 << 10;

    private static final int BLOCKS_PER_TASK = 2;
    private static final int BLOCKS_PER_DISK_READ = 4;

    private final EventLoop loop;
    private final TailResources resources;
    private final Worker encoder;
    private final ArrayDeque<TailCursor> queue;
    private final Consumer<TailCursor> visitListener;
    private final List<CompletableFuture<List<CollectedBlock>>> encodings = new ArrayList<>();
    private final Set<TailCursor> readingCursors = new HashSet<>();
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private long remainingBytes;
    private boolean hasRemainder;

    /** {@code visitListener} receives each cursor that has used a part of {@code maxBytes}. */
    TailCollection(
            EventLoop loop,
            TailResources resources,
            Worker encoder,
            ArrayDeque<TailCursor> queue,
            long maxBytes,
            Consumer<TailCursor> visitListener) {
        this.loop = loop;
        this.resources = resources;
        this.encoder = encoder;
        this.queue = queue;
        this.remainingBytes = maxBytes;
        this.visitListener = visitListener;
    }

    CompletableFuture<Result> collectBlocks(long bypassBytes) {
        if (bypassBytes > 0) {
            copySmallestBacklogs(bypassBytes);
        }
        copyNextRanges();
        return result;
    }

    private void copySmallestBacklogs(long maxBytes) {
        List<Backlog> backlogs = queue.stream()
                .filter(TailCursor::hasCollectableRecords)
                .map(cursor -> new Backlog(cursor, estimateBacklogBytes(cursor)))
                .sorted(Comparator.comparingLong(Backlog::sizeBytes))
                .toList();
        List<Supplier<CollectedBlock>> ranges = new ArrayList<>();
        // The estimate assumes records of equal size, so the copied bytes count.
        long endBytes = remainingBytes - maxBytes;
        for (Backlog backlog : backlogs) {
            if (remainingBytes - backlog.sizeBytes() < endBytes) {
                break;
            }
            copyRange(backlog.cursor(), ranges);
        }
        submitRanges(ranges);
    }

    private static long estimateBacklogBytes(TailCursor cursor) {
        LocalLog log = cursor.getLog();
        return SegmentSizes.estimateBytesFrom(log, cursor.getCollectedEndOffset())
                - SegmentSizes.estimateBytesFrom(log, log.getHighWatermark());
    }

    private void submitRanges(List<Supplier<CollectedBlock>> ranges) {
        if (!ranges.isEmpty()) {
            encodings.add(
                    encoder.submit(() -> ranges.stream().map(Supplier::get).toList()));
        }
    }

    private void copyNextRanges() {
        List<Supplier<CollectedBlock>> ranges = new ArrayList<>();
        long taskEndBytes = Math.max(0, remainingBytes - (long) BLOCKS_PER_TASK * resources.blockBytes());
        while (remainingBytes > taskEndBytes && !queue.isEmpty()) {
            TailCursor cursor = queue.removeFirst();
            if (cursor.hasCollectableRecords() && !readingCursors.contains(cursor)) {
                copyRange(cursor, ranges);
            }
        }
        submitRanges(ranges);
        if (remainingBytes > 0 && !queue.isEmpty()) {
            // Unlike a queued task, a timer runs only after the next poll of the sockets.
            loop.schedule(0, this::copyNextRanges);
            return;
        }
        hasRemainder |= queue.stream().anyMatch(TailCursor::hasCollectableRecords);
        // The worker that finishes last completes the result, which thus does not wait for the shard's other tasks.
        Futures.forwardOutcome(
                CompletableFuture.allOf(encodings.toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> new Result(
                                encodings.stream()
                                        .flatMap(encoding -> encoding.resultNow().stream())
                                        .toList(),
                                hasRemainder,
                                false)),
                result);
    }

    private void copyRange(TailCursor cursor, List<Supplier<CollectedBlock>> ranges) {
        LocalLog log = cursor.getLog();
        long offset = cursor.getCollectedEndOffset();
        LocalSegment segment = log.findSegment(offset);
        if (segment == null) {
            // After a restore, the remote chain ends below the log until the evicted segments are attached.
            return;
        }
        boolean startsSegment = offset == segment.getStartOffset();
        SharedBlock block = log.takeEncodedBlock(offset, log.getHighWatermark());
        if (block != null) {
            int epoch = segment.getEpoch();
            ranges.add(() -> wrapBlock(cursor, startsSegment, epoch, block));
            advanceCursor(cursor, block.getEndOffset(), block.block().sizeBytes());
            return;
        }
        TailRange range = log.findTailRange(offset, log.getHighWatermark(), limitRangeBytes(resources.blockBytes()));
        if (range != null) {
            ByteBuf batches = resources.allocator().buffer(range.getSizeBytes());
            range.copyTo(batches);
            ranges.add(() -> encodeRange(new CopiedRange(cursor, startsSegment, batches)));
            advanceCursor(cursor, range.getEndOffset(), batches.readableBytes());
            return;
        }
        long backlogBytes = estimateBacklogBytes(cursor);
        if (backlogBytes > 2 * resources.objectBytes()
                && cursor.awaitsSegmentUploads(resources.clock().getMonotonicNanos())) {
            // The segment uploads take such a backlog once and in parallel, and the cursor follows the remote end
            // offset. Later records stay in the open segment until then: a segment per pass would be uploaded more
            // slowly
            // than it is written.
            cursor.prioritizeSegments();
            if (!segment.isClosed()) {
                cursor.closeSegment();
            }
        } else if (!segment.isDamaged()) {
            int readBytes = limitRangeBytes(BLOCKS_PER_DISK_READ * resources.blockBytes());
            remainingBytes -= Math.clamp(backlogBytes, 1, readBytes);
            visitListener.accept(cursor);
            readRange(cursor, segment, offset, readBytes);
        }
    }

    private int limitRangeBytes(int maxBytes) {
        return (int) Math.min(maxBytes, Math.max(MIN_RANGE_BYTES, remainingBytes));
    }

    private void advanceCursor(TailCursor cursor, long endOffset, int sizeBytes) {
        cursor.markCollected(endOffset);
        remainingBytes -= sizeBytes;
        visitListener.accept(cursor);
        queue.addLast(cursor);
    }

    private void readRange(TailCursor cursor, LocalSegment segment, long offset, int maxBytes) {
        long limitOffset = cursor.getLog().getHighWatermark();
        boolean startsSegment = offset == segment.getStartOffset();
        CompletableFuture<List<CollectedBlock>> encoding = new CompletableFuture<>();
        encodings.add(encoding);
        readingCursors.add(cursor);
        loop.handleCompletion(
                cursor.getLog()
                        .openSegment(segment, offset + 1)
                        .thenCompose(reader -> resources
                                .diskReader()
                                .submit(() -> encodeRange(new CopiedRange(
                                        cursor,
                                        startsSegment,
                                        reader.readBatches(
                                                offset, Math.min(limitOffset, reader.getEndOffset()), maxBytes))))),
                collected -> {
                    cursor.markCollected(collected.block().end().endOffset());
                    hasRemainder |= collected.block().end().endOffset() < limitOffset;
                    encoding.complete(List.of(collected));
                },
                error -> {
                    if (error instanceof IOException) {
                        // The log reports the failure, and the next pass looks the offset up again.
                        encoding.complete(List.of());
                    } else {
                        encoding.completeExceptionally(error);
                    }
                });
    }

    private CollectedBlock wrapBlock(TailCursor cursor, boolean startsSegment, int epoch, SharedBlock shared) {
        return new CollectedBlock(
                cursor,
                TailBlock.wrapStoredBytes(
                        resources.allocator(),
                        cursor.getLog().getPartitionId(),
                        cursor.getLeaderEpoch(),
                        shared.startOffset(),
                        new LogPosition(epoch, shared.getEndOffset()),
                        startsSegment,
                        shared.block().sizeBytes(),
                        shared.block().stored()));
    }

    private CollectedBlock encodeRange(CopiedRange range) {
        TailCursor cursor = range.cursor();
        try {
            return new CollectedBlock(
                    cursor,
                    TailBlock.encodeBlock(
                            resources.codec(),
                            cursor.getCompressionPolicy(),
                            resources.allocator(),
                            cursor.getLog().getPartitionId(),
                            cursor.getLeaderEpoch(),
                            range.startsSegment(),
                            range.batches()));
        } finally {
            range.batches().release();
        }
    }
}
