package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CompressionPolicy;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;

/**
 * Consecutive batches of one segment, as they are stored in a tail object: a header, and then a {@link StoredBlock}.
 *
 * @param leaderEpoch the epoch of the leader that uploads the block; {@code end} has the epoch of the batches
 * @param sizeBytes the size of the uncompressed batches
 * @param encoded released by the block's owner
 */
public record TailBlock(
        PartitionId partitionId, int leaderEpoch, long startOffset, LogPosition end, int sizeBytes, ByteBuf encoded) {
    private static final int HEADER_BYTES = Long.BYTES + 4 * Integer.BYTES + 2;

    /** The verified batches of a block, on the heap. */
    public record Batches(long startOffset, LogPosition end, boolean startsSegment, ByteBuf content) {}

    /** Encodes the readable {@code batches}, which have one epoch, and compresses them if {@code policy} allows it. */
    public static TailBlock encodeBlock(
            BlockCodec codec,
            CompressionPolicy policy,
            ByteBufAllocator allocator,
            PartitionId partitionId,
            int leaderEpoch,
            boolean startsSegment,
            ByteBuf batches) {
        long startOffset = RecordBatches.getBaseOffset(batches, batches.readerIndex());
        LogPosition end = new LogPosition(
                RecordBatches.getLeaderEpoch(batches, batches.readerIndex()), RecordBatches.findEndOffset(batches));
        ByteBuf compressed = null;
        if (policy.allowsAttempt(batches)) {
            compressed = codec.compressBlock(batches);
            policy.recordAttempt(batches.readableBytes(), compressed != null);
        }
        ByteBuf stored = compressed == null ? batches.retain() : compressed;
        try {
            return wrapStoredBytes(
                    allocator,
                    partitionId,
                    leaderEpoch,
                    startOffset,
                    end,
                    startsSegment,
                    batches.readableBytes(),
                    stored);
        } finally {
            stored.release();
        }
    }

    /** Copies {@code stored}, which is one zstd frame if it is smaller than {@code sizeBytes}, and otherwise the batches. */
    public static TailBlock wrapStoredBytes(
            ByteBufAllocator allocator,
            PartitionId partitionId,
            int leaderEpoch,
            long startOffset,
            LogPosition end,
            boolean startsSegment,
            int sizeBytes,
            ByteBuf stored) {
        ByteBuf encoded = allocator
                .buffer(HEADER_BYTES + stored.readableBytes())
                .writeLong(startOffset)
                .writeInt(end.epoch())
                .writeBoolean(startsSegment)
                .writeInt(stored.readableBytes())
                .writeInt(sizeBytes)
                .writeBoolean(stored.readableBytes() < sizeBytes)
                .writeInt(Checksums.computeCrc32c(stored.nioBuffer()))
                .writeBytes(stored, stored.readerIndex(), stored.readableBytes());
        return new TailBlock(partitionId, leaderEpoch, startOffset, end, sizeBytes, encoded);
    }

    /** Reads one block of at most {@code maxSizeBytes} uncompressed bytes from {@code input}, a part of the object {@code key}. */
    static Batches decodeBlock(BlockCodec codec, ByteBuf input, int maxSizeBytes, String key)
            throws CorruptDataException {
        long startOffset = input.readLong();
        int epoch = input.readInt();
        boolean startsSegment = input.readBoolean();
        StoredBlock block = new StoredBlock(
                0,
                Decoder.readCount(input, "storedBytes", 1),
                input.readInt(),
                input.readBoolean() ? StoredBlock.Codec.ZSTD : StoredBlock.Codec.NONE,
                input.readInt());
        if (epoch < 0 || block.sizeBytes() < 1 || block.sizeBytes() > maxSizeBytes) {
            throw new CorruptDataException(
                    "A block of key=%s has epoch=%d and sizeBytes=%d".formatted(key, epoch, block.sizeBytes()));
        }
        ByteBuf batches = codec.decodeBlock(block, input.readSlice(block.storedBytes()), 0, key);
        try {
            long endOffset = RecordBatches.verifyBatches(batches, startOffset, epoch);
            return new Batches(
                    startOffset,
                    new LogPosition(epoch, endOffset),
                    startsSegment,
                    Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches)));
        } finally {
            batches.release();
        }
    }
}
