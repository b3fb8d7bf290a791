package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.AttemptBackoff;

/** Decides which blocks of one partition's batches are worth an attempt to compress them. Thread-safe. */
public final class CompressionPolicy {
    private static final int MAX_SKIPPED_BLOCKS = 32;

    /** Smaller batches still shrink when they are compressed together, whatever their own codec is. */
    private static final int MIN_PRECOMPRESSED_BATCH_BYTES = 4096;

    /** A block that did not shrink predicts nothing for one of more than this multiple of its size. */
    private static final int MAX_SIZE_RATIO = 4;

    private final AttemptBackoff backoff = new AttemptBackoff(1, MAX_SKIPPED_BLOCKS);

    /** The largest block that did not shrink since one last did. */
    private int maxFailedBytes;

    /** Returns whether to compress the readable {@code batches}. If so, the caller passes the outcome to {@link #recordAttempt}. */
    public synchronized boolean allowsAttempt(ByteBuf batches) {
        boolean isSkipped = backoff.skipAttempt() && batches.readableBytes() / MAX_SIZE_RATIO <= maxFailedBytes;
        return !isSkipped && !isPrecompressed(batches);
    }

    /** {@code sizeBytes} is the uncompressed size of the block. */
    public synchronized void recordAttempt(int sizeBytes, boolean hasShrunk) {
        backoff.recordAttempt(hasShrunk);
        maxFailedBytes = hasShrunk ? 0 : Math.max(maxFailedBytes, sizeBytes);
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
}
