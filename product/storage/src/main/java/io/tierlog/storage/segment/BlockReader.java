package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.DamageClassifier;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads and verifies the blocks of one open file. Blocking; used by one thread. */
record BlockReader(SegmentIo io, SegmentFile file, DiskFile openFile, BlockIndex blocks)
        implements BatchScanner.Source {
    /** May stop before a last extent that it would return only partly, so that a sequential reader decodes each block once. */
    @Override
    public ByteBuf readBytes(long position, int minBytes, int maxBytes) throws IOException {
        ByteBuf result = io.allocator().buffer(maxBytes, maxBytes);
        try {
            while (result.writerIndex() < minBytes) {
                readExtents(
                        listExtents(position + result.writerIndex(), position + minBytes, position + maxBytes),
                        position,
                        result);
            }
            return result.retain();
        } finally {
            result.release();
        }
    }

    /** Returns the chunk that starts at {@code position}. The caller releases its stored bytes. */
    BatchBlock readChunk(long position) throws IOException {
        BlockIndex.Extent extent = getExtent(position);
        ByteBuf bytes = io.readRange(openFile, extent.filePosition(), extent.fileBytes());
        try {
            BlockHeader.decodeHeader(bytes, file, extent.filePosition());
            BatchBlock block = BatchBlock.readFrom(bytes.skipBytes(BlockHeader.PREFIX_BYTES));
            block.stored().retain();
            return block;
        } finally {
            bytes.release();
        }
    }

    /** Adds the blocks after the last indexed one to the index. It ends at the first header that is absent, torn or unreadable. */
    void scanBlocks() throws IOException {
        long fileBytes = openFile.getSize();
        try {
            while (blocks.getFileBytes() + BlockHeader.SIZE_BYTES < fileBytes) {
                BlockHeader header = readHeader(blocks.getFileBytes());
                if (header.previousBlockId() != blocks.getLastBlockId()
                        || blocks.getFileBytes() + header.getBlockBytes() > fileBytes) {
                    return;
                }
                indexBlock(header);
            }
        } catch (IOException e) {
            rethrowUnlessDamage(e);
        }
    }

    /** Returns whether the file holds the readable bytes of {@code batches} at {@code position}. */
    boolean containsBatches(long position, ByteBuf batches) throws IOException {
        if (blocks.findExtent(position + batches.readableBytes() - 1) == null) {
            return false;
        }
        try {
            ByteBuf existing = readBytes(position, batches.readableBytes(), batches.readableBytes());
            boolean isEqual = existing.nioBuffer().equals(batches.nioBuffer());
            existing.release();
            return isEqual;
        } catch (IOException e) {
            rethrowUnlessDamage(e);
            return false;
        }
    }

    static void rethrowUnlessDamage(IOException error) throws IOException {
        if (!DamageClassifier.indicatesDamage(error)) {
            throw error;
        }
    }

    private BlockHeader readHeader(long filePosition) throws IOException {
        ByteBuf bytes = io.readRange(openFile, filePosition, BlockHeader.SIZE_BYTES);
        try {
            return BlockHeader.decodeHeader(bytes, file, filePosition);
        } finally {
            bytes.release();
        }
    }

    private void indexBlock(BlockHeader header) throws IOException {
        ByteBuf bytes = Unpooled.EMPTY_BUFFER;
        try {
            bytes = io.readRange(openFile, blocks.getFileBytes(), header.getBlockBytes());
            header.addToIndex(blocks, BatchBlock.readFrom(bytes.skipBytes(BlockHeader.PREFIX_BYTES)), io);
        } catch (IOException e) {
            rethrowUnlessDamage(e);
            blocks.skipBlock(header.blockId(), header.getBlockBytes());
        } finally {
            bytes.release();
        }
    }

    private BlockIndex.Extent getExtent(long position) throws CorruptDataException {
        BlockIndex.Extent extent = blocks.findExtent(position);
        if (extent == null || extent.startPosition() > position) {
            throw new CorruptDataException("No block holds batchPosition=" + position);
        }
        return extent;
    }

    /** Returns the extents from {@code position} on that one read of the file covers. */
    private List<BlockIndex.Extent> listExtents(long position, long minEndPosition, long maxEndPosition)
            throws CorruptDataException {
        List<BlockIndex.Extent> extents = new ArrayList<>(List.of(getExtent(position)));
        while (true) {
            BlockIndex.Extent last = extents.getLast();
            BlockIndex.Extent next = blocks.findExtent(last.endPosition());
            if (next == null
                    || next.startPosition() != last.endPosition()
                    || next.filePosition() != last.filePosition() + last.fileBytes()
                    || (last.endPosition() >= minEndPosition && next.endPosition() > maxEndPosition)) {
                return extents;
            }
            extents.add(next);
        }
    }

    /** Continues {@code result}, whose first byte has {@code resultPosition}, with the batches of {@code extents}. */
    private void readExtents(List<BlockIndex.Extent> extents, long resultPosition, ByteBuf result) throws IOException {
        long filePosition = extents.getFirst().filePosition();
        int length = (int) (extents.getLast().filePosition() + extents.getLast().fileBytes() - filePosition);
        ByteBuf bytes = io.readRange(openFile, filePosition, length);
        try {
            for (BlockIndex.Extent extent : extents) {
                decodeExtent(extent, bytes.readSlice(extent.fileBytes()), resultPosition, result);
            }
        } finally {
            bytes.release();
        }
    }

    private void decodeExtent(BlockIndex.Extent extent, ByteBuf bytes, long resultPosition, ByteBuf result)
            throws CorruptDataException {
        long endPosition = Math.min(extent.endPosition(), resultPosition + result.capacity());
        for (long position = resultPosition + result.writerIndex();
                position < endPosition;
                position = resultPosition + result.writerIndex()) {
            BlockHeader header = BlockHeader.decodeHeader(bytes, file, extent.filePosition() + bytes.readerIndex());
            if (header.batchPosition() > position || header.getBlockBytes() > bytes.readableBytes()) {
                throw new CorruptDataException("The block %s does not belong to %s".formatted(header, extent));
            }
            ByteBuf encoded = bytes.readSlice(header.getBlockBytes()).skipBytes(BlockHeader.PREFIX_BYTES);
            long blockEndPosition = header.batchPosition() + BatchBlock.getSizeBytes(encoded, encoded.readerIndex());
            if (blockEndPosition > position) {
                ByteBuf batches = BatchBlock.readFrom(encoded).decodeBatches(io.codec());
                result.writeBytes(batches, (int) (position - header.batchPosition()), (int)
                        (Math.min(endPosition, blockEndPosition) - position));
                batches.release();
            }
        }
    }

    /** Writes the batches below {@code endPosition} to their batch positions in {@code target}, without those of damaged blocks. */
    void copyIntactBlocks(long endPosition, DiskFile target) throws IOException {
        for (BlockIndex.Extent extent = blocks.findExtent(0);
                extent != null;
                extent = blocks.findExtent(extent.endPosition())) {
            try {
                copyIntactBlocks(extent, Math.min(endPosition, extent.endPosition()), target);
            } catch (CorruptDataException _) {
                // Without this header, the following blocks of the extent cannot be found.
            }
        }
    }

    private void copyIntactBlocks(BlockIndex.Extent extent, long endPosition, DiskFile target) throws IOException {
        int length = Math.clamp(openFile.getSize() - extent.filePosition(), 0, extent.fileBytes());
        ByteBuf bytes = io.readRange(openFile, extent.filePosition(), length);
        try {
            while (bytes.isReadable()) {
                BlockHeader header = BlockHeader.decodeHeader(bytes, file, extent.filePosition() + bytes.readerIndex());
                ByteBuf batches = salvageBatches(
                        bytes.readSlice(Math.min(bytes.readableBytes(), header.getBlockBytes())), header);
                try {
                    long start = Math.max(extent.startPosition(), header.batchPosition());
                    long end = Math.min(endPosition, header.batchPosition() + batches.readableBytes());
                    if (start < end) {
                        target.write(
                                batches.nioBuffer((int) (start - header.batchPosition()), (int) (end - start)), start);
                    }
                } finally {
                    batches.release();
                }
            }
        } finally {
            bytes.release();
        }
    }

    /** A damaged block that is not compressed still has intact batches. */
    private ByteBuf salvageBatches(ByteBuf block, BlockHeader header) {
        if (BatchBlock.getSizeBytes(block, BlockHeader.PREFIX_BYTES) == header.storedBytes()) {
            return block.skipBytes(BlockHeader.SIZE_BYTES).retainedSlice();
        }
        try {
            return BatchBlock.readFrom(block.skipBytes(BlockHeader.PREFIX_BYTES))
                    .decodeBatches(io.codec());
        } catch (CorruptDataException _) {
            return Unpooled.EMPTY_BUFFER;
        }
    }
}
