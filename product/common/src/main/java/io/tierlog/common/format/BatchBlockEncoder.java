package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;

/** Encodes the blocks of one segment, and compresses them while they shrink. Not thread-safe. */
public final class BatchBlockEncoder {
    private final ZstdCodec codec;
    private final CompressionPolicy policy = new CompressionPolicy();

    public BatchBlockEncoder(ZstdCodec codec) {
        this.codec = codec;
    }

    /** Returns the readable batches as a block, which may share their memory. */
    public BatchBlock encodeBlock(ByteBuf batches, long startChecksum) {
        boolean attemptsCompression = policy.allowsAttempt(batches);
        BatchBlock block = encodeBlock(batches, startChecksum, attemptsCompression);
        if (attemptsCompression) {
            policy.recordAttempt(block.sizeBytes(), block.isCompressed());
        }
        return block;
    }

    /** Like {@link #encodeBlock(ByteBuf, long)}, but the result depends only on the arguments. */
    public BatchBlock encodeBlock(ByteBuf batches, long startChecksum, boolean attemptsCompression) {
        BatchTotals totals = new BatchTotals(startChecksum);
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            totals.addBatch(batches, index);
        }
        ByteBuf compressed = attemptsCompression ? codec.compressBytes(batches) : null;
        if (compressed != null) {
            BatchBlock block = totals.createBlock(batches.readableBytes(), compressed);
            if (decodesToIntactBatches(block, batches)) {
                return block;
            }
            compressed.release();
        }
        return totals.createBlock(batches.readableBytes(), batches.retainedSlice());
    }

    /**
     * A compressed block is copied without being decoded, so it is decoded once after its checksum is computed. If that fails, the
     * batches stay uncompressed, and every reader verifies them.
     */
    private boolean decodesToIntactBatches(BatchBlock block, ByteBuf batches) {
        try {
            ByteBuf decoded = block.decodeBatches(codec);
            boolean isEqual = decoded.nioBuffer().equals(batches.nioBuffer());
            decoded.release();
            RecordBatches.verifyBatches(
                    batches, RecordBatches.getBaseOffset(batches, batches.readerIndex()), RecordBatches.ANY_EPOCH);
            return isEqual;
        } catch (CorruptDataException _) {
            return false;
        }
    }
}
