package io.tierlog.storage.log;

import io.tierlog.common.Metrics;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.log.SegmentFlusher.CachedLog;
import io.tierlog.storage.segment.SegmentSummary;
import io.tierlog.storage.segment.SegmentWrite;
import io.tierlog.storage.wal.TailRing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Turns unflushed batches into segment writes, so that they are compressed once for all replicas: a leader's write
 * passes its blocks to its log, and a follower's write gets those that have arrived. A missing or refused block
 * costs only its compression. Owned by the shard's event loop.
 */
final class SegmentWriteFactory {
    /** Limits the heap for the received blocks, and that for the recent ones, to this fraction of the tail cache. */
    private static final int LEADER_BLOCKS_DIVISOR = 8;

    private final EventLoop loop;
    private final TailRing ring;
    private final RecentBlocks recentBlocks;
    private final LongAdder encodedBytes;
    private long leaderBlockBytes;

    SegmentWriteFactory(EventLoop loop, TailRing ring, Metrics metrics) {
        this.loop = loop;
        this.ring = ring;
        recentBlocks = new RecentBlocks(ring.getCapacityBytes() / LEADER_BLOCKS_DIVISOR);
        encodedBytes = metrics.createCounter(
                "segment_compressed_bytes_total", "Bytes of batches that this broker compressed for segment files");
    }

    /** Keeps {@code block}, which ends within the unflushed batches of {@code log}, if it starts after all earlier ones. */
    void addLeaderBlock(CachedLog log, SharedBlock block) {
        FlushState state = log.getFlushState();
        long minStartOffset = Math.max(
                state.getLeaderBlocksEndOffset(),
                log.getLastSegment().getSubmittedSummary().getEndOffset());
        if (block.startOffset() >= minStartOffset
                && leaderBlockBytes + block.getStoredBytes() <= ring.getCapacityBytes() / LEADER_BLOCKS_DIVISOR) {
            leaderBlockBytes += block.getStoredBytes();
            state.addLeaderBlock(block);
        }
    }

    /**
     * Takes the unflushed batches of {@code log} below {@code endOffset}, and counts them as submitted.
     *
     * @param endOffset a batch boundary at or above the end of the leader's blocks
     */
    SegmentWrite createWrite(CachedLog log, Segment segment, long endOffset) {
        SegmentSummary previous = segment.getSubmittedSummary();
        boolean takesAllBatches = endOffset == segment.getEndOffset();
        SegmentSummary totals = previous.copyTotals();
        List<SegmentWrite.Run> runs = new ArrayList<>();
        for (SharedBlock block : log.getFlushState().takeLeaderBlocks()) {
            addRun(runs, log, totals, block.startOffset(), null);
            addRun(runs, log, totals, block.getEndOffset(), block.block());
        }
        if (takesAllBatches) {
            long[] positions = log.getTailIndex().takeUnflushedPositions(endOffset);
            long sizeBytes = segment.getSizeBytes() - totals.getSizeBytes();
            runs.add(new SegmentWrite.Run(ring.getBatches(positions), sizeBytes, null));
            segment.markAllSubmitted();
        } else {
            addRun(runs, log, totals, endOffset, null);
            segment.markSubmitted(totals);
        }
        return new SegmentWrite(
                segment.getFile(),
                segment.getBlocks(),
                previous.getSizeBytes(),
                previous.getChecksum(),
                runs,
                createListener(log, segment));
    }

    RecentBlocks getRecentBlocks() {
        return recentBlocks;
    }

    /** Called when {@code write} has completed. */
    void releaseLeaderBlocks(SegmentWrite write) {
        for (SegmentWrite.Run run : write.runs()) {
            BatchBlock block = run.leaderBlock();
            leaderBlockBytes -= block == null ? 0 : block.stored().readableBytes();
        }
    }

    private void addRun(
            List<SegmentWrite.Run> runs,
            CachedLog log,
            SegmentSummary totals,
            long endOffset,
            @Nullable BatchBlock leaderBlock) {
        long startPosition = totals.getSizeBytes();
        long[] positions = log.getTailIndex().takeUnflushedPositions(endOffset);
        for (long position : positions) {
            totals.addBatch(ring.getBuffer(), ring.getIndex(position), Integer.MAX_VALUE);
        }
        runs.add(new SegmentWrite.Run(ring.getBatches(positions), totals.getSizeBytes() - startPosition, leaderBlock));
    }

    private SegmentWrite.Listener createListener(CachedLog log, Segment segment) {
        boolean sharesBlocks = log.isLeaderSegment(segment);
        boolean isLargeWrite = log.getFlushState().isBypassing();
        return (startOffset, block) -> {
            encodedBytes.add(block.isCompressed() ? block.sizeBytes() : 0);
            if (sharesBlocks) {
                SharedBlock shared = block.isCompressed() ? SharedBlock.copyBlock(startOffset, block) : null;
                loop.execute(() -> {
                    log.getFlushState().setCompressible(shared != null);
                    if (shared != null && log.isLeaderSegment(segment)) {
                        if (isLargeWrite) {
                            recentBlocks.addBlock(segment, shared);
                        }
                        log.notifyBlockEncoded(shared);
                    }
                });
            }
        };
    }
}
