package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the batches of one write into the next blocks of their file. Blocking; used once, by one thread. */
final class BlockWriter implements ByteRanges {
    private record WrittenBlock(BlockHeader header, BatchBlock block) {}

    private final SegmentIo io;
    private final SegmentWrite write;
    private final BlockIndex blocks;
    private final @Nullable BlockReader existingBlocks;
    private final List<WrittenBlock> writtenBlocks = new ArrayList<>();

    /** The start of the next block. */
    private long batchPosition;

    private long checksum;
    private long filePosition;
    private int lastBlockId;

    /** @param existingBlocks if not null, the batches that it already has are not written again */
    BlockWriter(SegmentIo io, SegmentWrite write, BlockIndex blocks, @Nullable BlockReader existingBlocks) {
        this.io = io;
        this.write = write;
        this.blocks = blocks;
        this.existingBlocks = existingBlocks;
        this.batchPosition = write.position();
        this.checksum = write.startChecksum();
        this.filePosition = blocks.getFileBytes();
        this.lastBlockId = blocks.getLastBlockId();
    }

    /** Passes the bytes that continue the file to {@code output}. */
    @Override
    public void visitRanges(Visitor output) throws IOException {
        ByteBuf batches = io.allocator().buffer((int) Math.min(write.sizeBytes(), io.getMaxBlockBytes()));
        try {
            write.batches().visitRanges((source, index, length) -> {
                if (batches.readableBytes() + length > io.getMaxBlockBytes()
                        || batches.readableBytes() >= computeBlockBytes()) {
                    writeBatches(batches, output);
                }
                batches.writeBytes(source.slice(index, length));
            });
            writeBatches(batches, output);
        } finally {
            batches.release();
        }
    }

    /** Returns the end of the blocks in the file. */
    long getFilePosition() {
        return filePosition;
    }

    /** Makes the blocks, which the file now holds, visible to readers and checkpoints. */
    void updateIndex() {
        writtenBlocks.forEach(written -> written.header().addToIndex(blocks, written.block(), io));
    }

    /** Divides the rest of the write evenly, because a short last block would compress worse. */
    private long computeBlockBytes() {
        long remainingBytes = write.position() + write.sizeBytes() - batchPosition;
        return Math.ceilDiv(remainingBytes, Math.ceilDiv(remainingBytes, io.getMaxBlockBytes()));
    }

    private void writeBatches(ByteBuf batches, Visitor output) throws IOException {
        if (!batches.isReadable()) {
            return;
        }
        if (existingBlocks != null && existingBlocks.containsBatches(batchPosition, batches)) {
            checksum = RecordBatches.updateChecksum(checksum, batches);
            batchPosition += batches.readableBytes();
        } else {
            BatchBlock block = write.file().getEncoder(io).encodeBlock(batches, checksum);
            try {
                writeBlock(block, output);
            } finally {
                block.stored().release();
            }
        }
        batches.clear();
    }

    private void writeBlock(BatchBlock block, Visitor output) throws IOException {
        BlockHeader header = new BlockHeader(
                io.blockIds().incrementAndGet(),
                lastBlockId,
                batchPosition,
                block.stored().readableBytes());
        ByteRanges.wrapBuffer(header.encodeHeader(block, write.file(), filePosition))
                .visitRanges(output);
        ByteRanges.wrapBuffer(block.stored().nioBuffer()).visitRanges(output);
        writtenBlocks.add(new WrittenBlock(header, block));
        lastBlockId = header.blockId();
        filePosition += header.getBlockBytes();
        batchPosition += block.sizeBytes();
        checksum = block.endChecksum();
    }
}
