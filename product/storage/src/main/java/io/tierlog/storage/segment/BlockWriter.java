package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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

    /** The size from which the next block takes no further batch. */
    private long blockBytes;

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
        for (SegmentWrite.Run run : write.runs()) {
            BatchBlock leaderBlock = run.leaderBlock();
            if (leaderBlock != null && BlockMatcher.matchesRun(leaderBlock, run, checksum)) {
                writeBlock(leaderBlock, output);
            } else if (run.sizeBytes() > 0) {
                encodeRun(run, output);
            }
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

    private void encodeRun(SegmentWrite.Run run, Visitor output) throws IOException {
        long endPosition = batchPosition + run.sizeBytes();
        ByteBuf batches = io.allocator().buffer(0);
        try {
            run.batches().visitRanges((source, index, length) -> {
                if (batches.readableBytes() + length > io.getMaxBlockBytes() || batches.readableBytes() >= blockBytes) {
                    writeBatches(batches, output);
                }
                if (!batches.isReadable()) {
                    // The rest of the run is divided evenly, because a short last block would compress worse.
                    long remainingBytes = endPosition - batchPosition;
                    blockBytes = Math.ceilDiv(remainingBytes, Math.ceilDiv(remainingBytes, io.getMaxBlockBytes()));
                    if (length >= Math.min(blockBytes, io.getMaxBlockBytes() / 2)) {
                        writeBatches(Unpooled.wrappedBuffer(source.slice(index, length)), output);
                        return;
                    }
                    batches.ensureWritable((int) Math.min(remainingBytes, io.getMaxBlockBytes()));
                }
                batches.writeBytes(source.slice(index, length));
            });
            writeBatches(batches, output);
        } finally {
            batches.release();
        }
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
                write.listener().onBlockEncoded(RecordBatches.getBaseOffset(batches, batches.readerIndex()), block);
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
        io.storedBytes().add(header.getBlockBytes());
        lastBlockId = header.blockId();
        filePosition += header.getBlockBytes();
        batchPosition += block.sizeBytes();
        checksum = block.endChecksum();
    }
}
