package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;

/** Encodes the blocks of one segment, and compresses them while they shrink. Not thread-safe. */
public final class BatchBlockEncoder {
    private static final int MAX_SKIPPED_BLOCKS = 32;

    /** Smaller batches still shrink when they are compressed together, whatever their own codec is. */
    private static final int MIN_PRECOMPRESSED_BATCH_BYTES = 4096;

    private final ZstdCodec codec;
    private final CompressionBackoff backoff = new CompressionBackoff(1, MAX_SKIPPED_BLOCKS);

    public BatchBlockEncoder(ZstdCodec codec) {
        this.codec = codec;
    }

    /** Returns the readable batches as a block, which may share their memory. */
    public BatchBlock encodeBlock(ByteBuf batches, long startChecksum) {
        boolean attemptsCompression = !backoff.skipInput() && !isPrecompressed(batches);
        BatchBlock block = encodeBlock(batches, startChecksum, attemptsCompression);
        if (attemptsCompression) {
            backoff.recordAttempt(block.isCompressed());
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
        ByteBuf compressed = attemptsCompression && areIntact(batches) ? codec.compressBytes(batches) : null;
        ByteBuf stored = compressed != null ? compressed : batches.retainedSlice();
        return totals.createBlock(batches.readableBytes(), stored);
    }

    private static boolean isPrecompressed(ByteBuf batches) {
        int precompressedBytes = 0;
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            int sizeBytes = RecordBatches.getSizeBytes(batches, index);
            if (RecordBatches.getCodecId(batches, index) != 0 && sizeBytes >= MIN_PRECOMPRESSED_BATCH_BYTES) {
                precompressedBytes += sizeBytes;
            }
        }
        return precompressedBytes > batches.readableBytes() / 4 * 3;
    }

    /** A compressed block is copied without being decoded. Corrupt batches stay uncompressed, so that every reader detects them. */
    private static boolean areIntact(ByteBuf batches) {
        try {
            RecordBatches.verifyBatches(
                    batches, RecordBatches.getBaseOffset(batches, batches.readerIndex()), RecordBatches.ANY_EPOCH);
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }
}
