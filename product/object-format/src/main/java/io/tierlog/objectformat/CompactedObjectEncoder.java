package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.SegmentTransactions;
import io.tierlog.metadata.RemoteSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Produces the bytes of one compacted object from batches that the caller adds. It holds only unpooled heap buffers. Calls
 * may come from different threads, and do not overlap.
 */
public final class CompactedObjectEncoder {
    private final BlockCodec codec;
    private final int chunkBytes;
    private final SegmentFooter.Identity identity;
    private final List<Chunk> chunks = new ArrayList<>();
    private final ArrayDeque<ByteBuf> pendingBlocks = new ArrayDeque<>();
    private ByteBuf openChunk = Unpooled.buffer();
    private long chunkStartOffset;
    private long maxTimestamp = Long.MIN_VALUE;
    private long nextPosition;
    private long drainedBytes;
    private long nextBatchPosition;
    private long checksum = RecordBatches.INITIAL_CHECKSUM;
    private @Nullable SegmentFooter footer;

    public CompactedObjectEncoder(BlockCodec codec, int chunkBytes, SegmentFooter.Identity identity) {
        this.codec = codec;
        this.chunkBytes = chunkBytes;
        this.identity = identity;
        this.chunkStartOffset = identity.startOffset();
    }

    /** Adds the batch at index 0 of {@code batch}, which starts where the previous one ends. It may keep the unpooled buffer. */
    public void addBatch(ByteBuf batch) {
        if (openChunk.isReadable() && openChunk.readableBytes() + batch.readableBytes() > chunkBytes) {
            closeChunk();
        }
        checksum = RecordBatches.updateChecksum(checksum, batch, 0);
        maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(batch, 0));
        if (batch.readableBytes() > chunkBytes) {
            openChunk = batch;
        } else {
            openChunk.writeBytes(batch);
        }
    }

    /** Ends the object, after at least one batch. */
    public void finishObject(byte[] producerSnapshot) {
        closeChunk();
        StoredBlock snapshotBlock = addBlock(Unpooled.wrappedBuffer(producerSnapshot), producerSnapshot.length > 0);
        footer = new SegmentFooter(
                identity,
                RemoteSegment.COMPACTED_EPOCH,
                checksum,
                List.copyOf(chunks),
                snapshotBlock,
                SegmentTransactions.NONE);
        pendingBlocks.add(Unpooled.wrappedBuffer(footer.encodeFooter()));
    }

    /** Moves encoded bytes to {@code part}, until none is left or it has {@code partBytes}. */
    public void drainBytes(ByteBuf part, int partBytes) {
        while (!pendingBlocks.isEmpty() && part.readableBytes() < partBytes) {
            ByteBuf block = pendingBlocks.getFirst();
            int length = Math.min(block.readableBytes(), partBytes - part.readableBytes());
            part.writeBytes(block, length);
            drainedBytes += length;
            if (!block.isReadable()) {
                pendingBlocks.removeFirst();
            }
        }
    }

    /** Returns the size of the blocks that await {@link #drainBytes}, before {@link #finishObject}. */
    public long getPendingBytes() {
        return nextPosition - drainedBytes;
    }

    /** Returns whether the object has ended and all of its bytes are drained. */
    public boolean isComplete() {
        return footer != null && pendingBlocks.isEmpty();
    }

    /** Returns the footer of the finished object. */
    public SegmentFooter getFooter() {
        return Objects.requireNonNull(footer);
    }

    private void closeChunk() {
        long endOffset = RecordBatches.findEndOffset(openChunk);
        // Compression takes three further copies on the heap, and gains little for one large compressed batch.
        StoredBlock block = addBlock(
                openChunk, openChunk.readableBytes() <= chunkBytes || RecordBatches.getCodecId(openChunk, 0) == 0);
        chunks.add(new Chunk(chunkStartOffset, endOffset, maxTimestamp, nextBatchPosition, block));
        nextBatchPosition += block.sizeBytes();
        chunkStartOffset = endOffset;
        maxTimestamp = Long.MIN_VALUE;
        openChunk = Unpooled.buffer();
    }

    private StoredBlock addBlock(ByteBuf contents, boolean isCompressible) {
        ByteBuf compressed = isCompressible ? codec.compressBlock(contents) : null;
        ByteBuf stored = compressed != null ? compressed : contents;
        StoredBlock block = new StoredBlock(
                nextPosition,
                stored.readableBytes(),
                contents.readableBytes(),
                compressed != null ? StoredBlock.Codec.ZSTD : StoredBlock.Codec.NONE,
                Checksums.computeCrc32c(stored.nioBuffer()));
        nextPosition = block.getEndPosition();
        pendingBlocks.add(stored);
        return block;
    }
}
