package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.objectformat.TailSection;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One run of {@link TailReplayer#replayTail}. It recreates the epoch markers and segment boundaries. Owned by the shard's event loop. */
final class TailReplay {
    private static final int MAX_READ_AHEAD_COUNT = 16;
    private static final int MAX_READ_AHEAD_BYTES = 4 << 20;
    private static final Duration CAPACITY_POLL_INTERVAL = Duration.ofMillis(10);

    private record SectionRead(TailSection section, CompletableFuture<List<TailBlock.Batches>> blocks) {}

    private final EventLoop loop;
    private final TailReads reads;
    private final LocalLog log;
    private final long endOffset;
    private final IntPredicate hasCapacity;
    private final CompletableFuture<Long> result;
    private final ArrayDeque<TailSection> unreadSections;
    private final ArrayDeque<SectionRead> startedReads = new ArrayDeque<>();

    /** The blocks that end above the log. Several leaders may have uploaded the same offsets. */
    private final List<TailBlock.Batches> blocks = new ArrayList<>();

    private long readAheadBytes;

    /** {@code sections} are in the order of their start offsets. */
    TailReplay(
            EventLoop loop,
            TailReads reads,
            LocalLog log,
            List<TailSection> sections,
            long endOffset,
            IntPredicate hasCapacity,
            CompletableFuture<Long> result) {
        this.loop = loop;
        this.reads = reads;
        this.log = log;
        this.unreadSections = new ArrayDeque<>(sections);
        this.endOffset = endOffset;
        this.hasCapacity = hasCapacity;
        this.result = result;
    }

    void continueReplay() {
        while (!result.isDone()) {
            long offset = log.getEndOffset();
            startReads(offset);
            if (offset < endOffset
                    && !startedReads.isEmpty()
                    && startedReads.getFirst().section().extent().startOffset() <= offset) {
                awaitRead(startedReads.removeFirst());
                return;
            }
            TailBlock.Batches block = offset < endOffset ? selectBlock(offset) : null;
            if (block == null) {
                result.complete(offset);
            } else if (!tryAppendBatch(block)) {
                loop.schedule(CAPACITY_POLL_INTERVAL, this::continueReplay);
                return;
            }
        }
    }

    private void startReads(long offset) {
        while (!unreadSections.isEmpty()
                && startedReads.size() < MAX_READ_AHEAD_COUNT
                && readAheadBytes < MAX_READ_AHEAD_BYTES) {
            TailSection section = unreadSections.removeFirst();
            if (section.extent().end().endOffset() > offset && section.extent().startOffset() < endOffset) {
                startedReads.add(new SectionRead(section, reads.readBlocks(loop, section)));
                readAheadBytes += section.sizeBytes();
            }
        }
    }

    private void awaitRead(SectionRead read) {
        loop.handleCompletion(
                read.blocks(),
                readBlocks -> {
                    readAheadBytes -= read.section().sizeBytes();
                    blocks.addAll(readBlocks);
                    continueReplay();
                },
                result::completeExceptionally);
    }

    /**
     * Returns a block whose next readable batch starts at {@code offset}, or null. Blocks differ only after an unnoticed rollback of every
     * disk, and the later epoch is then the history.
     */
    private TailBlock.@Nullable Batches selectBlock(long offset) {
        blocks.removeIf(
                block -> block.end().endOffset() <= offset || block.end().epoch() < log.getLastEpoch());
        TailBlock.Batches selected = null;
        for (TailBlock.Batches block : blocks) {
            ByteBuf content = block.content();
            while (RecordBatches.getEndOffset(content, content.readerIndex()) <= offset) {
                content.skipBytes(RecordBatches.getSizeBytes(content, content.readerIndex()));
            }
            if (RecordBatches.getBaseOffset(content, content.readerIndex()) == offset
                    && (selected == null || block.end().epoch() > selected.end().epoch())) {
                selected = block;
            }
        }
        return selected;
    }

    private boolean tryAppendBatch(TailBlock.Batches block) {
        ByteBuf content = block.content();
        int sizeBytes = RecordBatches.getSizeBytes(content, content.readerIndex());
        if (!hasCapacity.test(sizeBytes)) {
            return false;
        }
        if (block.end().epoch() > log.getLastEpoch()) {
            log.appendEpochMarker(block.end().epoch());
        } else if (block.startsSegment() && block.startOffset() == log.getEndOffset()) {
            log.closeSegment();
        }
        try {
            log.appendAsFollower(content.slice(content.readerIndex(), sizeBytes));
            // Tail objects hold only committed records.
            log.advanceHighWatermark(log.getEndOffset());
        } catch (CorruptDataException e) {
            result.completeExceptionally(e);
        }
        return true;
    }
}
