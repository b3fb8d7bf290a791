package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.RemoteSegment;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** A segment object that is encoded from batches in memory. */
record TestObjects(String key, ByteBuf batches, ByteBuf content, SegmentFooter footer) {
    static final SegmentFooter.Identity IDENTITY =
            new SegmentFooter.Identity(new UUID(1, 2), new PartitionId(new UUID(3, 4), 5), new UUID(6, 7), 9, 100);
    static final int DATA_EPOCH = 8;

    static TestObjects encodeObject(ByteBufAllocator allocator, List<ByteBuf> batchList, int chunkBytes, int partBytes)
            throws IOException {
        ByteBuf batches = allocator.buffer();
        long offset = IDENTITY.startOffset();
        for (ByteBuf batch : batchList) {
            RecordBatches.assignPosition(batch, 0, offset, DATA_EPOCH);
            offset = RecordBatches.getEndOffset(batch, 0);
            batches.writeBytes(batch.duplicate());
        }
        long checksum = RecordBatches.updateChecksum(RecordBatches.INITIAL_CHECKSUM, batches);
        SegmentEncoder.Source source = new SegmentEncoder.Source(
                (startOffset, _, maxBytes) -> readBatches(batches, startOffset, maxBytes),
                offset,
                DATA_EPOCH,
                checksum,
                new byte[300]);
        ByteBuf content = allocator.buffer();
        try (SegmentEncoder encoder = new SegmentEncoder(new BlockCodec(allocator), chunkBytes, IDENTITY, source)) {
            while (!encoder.isComplete()) {
                encoder.fillPart(content, partBytes);
            }
            return new TestObjects(IDENTITY.formatKey(), batches, content, encoder.getFooter());
        }
    }

    /** Verifies and decodes {@code object} as a reader does, and returns its batches. */
    ByteBuf decodeObject(ByteBuf object) throws IOException {
        RemoteSegment entry = footer.createEntry(0);
        byte[] footerBytes = ByteBufUtil.getBytes(
                object, (int) entry.objectSizeBytes() - entry.footerSizeBytes(), entry.footerSizeBytes());
        return decodeBlocks(SegmentFooter.decodeCommittedFooter(footerBytes, key, entry), object);
    }

    ByteBuf decodeBlocks(SegmentFooter decodedFooter, ByteBuf object) throws IOException {
        BlockCodec codec = new BlockCodec(batches.alloc());
        ByteBuf result = Unpooled.buffer();
        for (Chunk chunk : decodedFooter.chunks()) {
            ByteBuf decoded = codec.decodeChunk(chunk, decodedFooter.dataEpoch(), object, 0, key);
            result.writeBytes(decoded);
            decoded.release();
        }
        codec.decodeBlock(decodedFooter.producerSnapshot(), object, 0, key).release();
        return result;
    }

    private static ByteBuf readBatches(ByteBuf batches, long offset, int maxBytes) {
        ByteBuf result = batches.alloc().buffer();
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSizeBytes(batches, index)) {
            int sizeBytes = RecordBatches.getSizeBytes(batches, index);
            if (RecordBatches.getEndOffset(batches, index) > offset) {
                if (result.isReadable() && result.readableBytes() + sizeBytes > maxBytes) {
                    break;
                }
                result.writeBytes(batches, index, sizeBytes);
            }
        }
        return result;
    }
}
