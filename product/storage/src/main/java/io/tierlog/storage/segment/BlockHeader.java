package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import java.nio.ByteBuffer;

/**
 * What precedes a block's stored bytes in a segment file.
 *
 * <pre>
 * headerChecksum:4 blockId:4 previousBlockId:4 batchPosition:8 header of the {@link BatchBlock}
 * </pre>
 *
 * The checksum includes the file's identity and the position in it, so the old contents of a reused file do not pass as a block.
 * The ids link the blocks in the order of their writes, so neither does a block that a crashed process wrote after a torn one.
 */
record BlockHeader(int blockId, int previousBlockId, long batchPosition, int storedBytes) {
    static final int PREFIX_BYTES = 20;
    static final int SIZE_BYTES = PREFIX_BYTES + BatchBlock.HEADER_BYTES;

    /** Returns the verified header at the reader index of {@code input}, which is not moved. */
    static BlockHeader decodeHeader(ByteBuf input, SegmentFile file, long filePosition) throws CorruptDataException {
        int index = input.readerIndex();
        if (input.readableBytes() >= SIZE_BYTES && input.getInt(index) == computeChecksum(input, file, filePosition)) {
            int storedBytes = BatchBlock.getStoredBytes(input, index + PREFIX_BYTES);
            if (storedBytes > 0 && storedBytes <= RecordBatches.MAX_BATCH_BYTES) {
                return new BlockHeader(
                        input.getInt(index + 4), input.getInt(index + 8), input.getLong(index + 12), storedBytes);
            }
        }
        throw new CorruptDataException("There is no intact block header at position=" + filePosition);
    }

    ByteBuffer encodeHeader(BatchBlock block, SegmentFile file, long filePosition) {
        ByteBuf output = Unpooled.buffer(SIZE_BYTES).writeInt(0);
        block.writeHeader(output.writeInt(blockId).writeInt(previousBlockId).writeLong(batchPosition));
        return output.setInt(0, computeChecksum(output, file, filePosition)).nioBuffer();
    }

    /** Returns the size of the header and the stored bytes. */
    int getBlockBytes() {
        return SIZE_BYTES + storedBytes;
    }

    /** Adds {@code block}, which has this header and follows the last block of {@code blocks}, to that index. */
    void addToIndex(BlockIndex blocks, BatchBlock block, SegmentIo io) {
        blocks.addBlock(
                blockId,
                new BlockIndex.Extent(
                        batchPosition,
                        batchPosition + block.sizeBytes(),
                        blocks.getFileBytes(),
                        getBlockBytes(),
                        storedBytes < block.sizeBytes() && block.sizeBytes() >= io.getMinChunkBytes()),
                io.indexIntervalBytes());
    }

    private static int computeChecksum(ByteBuf header, SegmentFile file, long filePosition) {
        int crc = Checksums.computeCrc32c(
                header.nioBuffer(header.readerIndex() + Integer.BYTES, SIZE_BYTES - Integer.BYTES));
        return crc ^ Long.hashCode(RecordBatches.mixBits(file.computeSalt() ^ filePosition));
    }
}
