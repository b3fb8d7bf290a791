package io.tierlog.tiering.upload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.StoredBlock;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.tiering.tail.ReplayTarget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps the replayed batches of some chunks of one segment, and reproduces their stored bytes. */
final class ChunkCollector implements ReplayTarget {
    private final List<Chunk> chunks;
    private final int epoch;
    private final List<ByteBuf> contents = new ArrayList<>();
    private int chunkIndex;
    private long endOffset;

    /** {@code chunks} is not empty, and in offset order. */
    ChunkCollector(List<Chunk> chunks, int epoch) {
        this.chunks = chunks;
        this.epoch = epoch;
        this.endOffset = chunks.getFirst().startOffset();
        chunks.forEach(chunk -> contents.add(Unpooled.buffer(chunk.block().sizeBytes())));
    }

    @Override
    public LogPosition getEndPosition() {
        return new LogPosition(epoch, endOffset);
    }

    @Override
    public void appendBatch(TailBlock.Batches block, ByteBuf batch) {
        while (chunks.get(chunkIndex).endOffset() <= endOffset) {
            chunkIndex++;
        }
        if (chunks.get(chunkIndex).startOffset() <= endOffset) {
            contents.get(chunkIndex).writeBytes(batch.slice());
        }
        endOffset = RecordBatches.findEndOffset(batch);
    }

    /** Returns the stored bytes of each chunk after the replay, or fails unless they are the committed ones. Blocking. */
    Map<StoredBlock, byte[]> encodeChunks(BlockCodec codec) throws IOException {
        if (endOffset < chunks.getLast().endOffset()) {
            throw new IOException("no readable tail object has offset=" + endOffset);
        }
        Map<StoredBlock, byte[]> encodedChunks = new HashMap<>();
        for (int index = 0; index < chunks.size(); index++) {
            StoredBlock block = chunks.get(index).block();
            ByteBuf stored = codec.createBatchEncoder()
                    .encodeBlock(
                            contents.get(index),
                            RecordBatches.INITIAL_CHECKSUM,
                            block.codec() != StoredBlock.Codec.NONE)
                    .stored();
            boolean isEqual = stored.readableBytes() == block.storedBytes()
                    && Checksums.computeCrc32c(stored.nioBuffer()) == block.checksum();
            encodedChunks.put(block, ByteBufUtil.getBytes(stored));
            stored.release();
            if (!isEqual) {
                throw new IOException(
                        "the tail objects encode the chunk at offset=%d to other bytes than the committed ones"
                                .formatted(chunks.get(index).startOffset()));
            }
        }
        return encodedChunks;
    }
}
