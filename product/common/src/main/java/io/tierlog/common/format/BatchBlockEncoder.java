package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.AttemptBackoff;

/** Encodes the blocks of one segment, and compresses them while they shrink. Not thread-safe. */
public final class BatchBlockEncoder {
    private static final int MAX_SKIPPED_BLOCKS = 32;

    /** Smaller batches still shrink when they are compressed together, whatever their own codec is. */
    private static final int MIN_PRECOMPRESSED_BATCH_BYTES = 4096;

    private final ZstdCodec codec;
    private final AttemptBackoff backoff = new AttemptBackoff(1, MAX_SKIPPED_BLOCKS);

    public BatchBlockEncoder(ZstdCodec codec) {
        this.codec = codec;
    }

    /** Returns the readable batches as a block, which may share their memory. */
    public BatchBlock encodeBlock(ByteBuf batches, long startChecksum) {
        boolean attemptsCompression = !backoff.skipAttempt() && !isPrecompressed(batches);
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
