package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import java.io.IOException;

/** Reads verified runs of batches from a segment file in offset order. Blocking; used by one thread. */
final class BatchScanner {
    /** The unverified batches of a segment, by batch position. */
    interface Source {
        /** Returns between {@code minBytes} and {@code maxBytes} from {@code position} on. The caller releases them. */
        ByteBuf readBytes(long position, int minBytes, int maxBytes) throws IOException;
    }

    private final Source source;
    private final SegmentSummary totals;
    private long offset;
    private long position;

    /** Starts at the batch with {@code offset}, which lies at {@code position}. */
    BatchScanner(Source source, SegmentSummary totals, long offset, long position) {
        this.source = source;
        this.totals = totals;
        this.offset = offset;
        this.position = position;
    }

    long getOffset() {
        return offset;
    }

    long getPosition() {
        return position;
    }

    /**
     * Returns at least one batch, which the caller releases. Further batches end at or below {@code limitOffset}, and
     * within {@code maxBytes}.
     */
    ByteBuf readRun(long limitOffset, int maxBytes) throws IOException {
        ByteBuf bytes = readAtLeastOneBatch(maxBytes);
        try {
            int length = measureRun(bytes, 0, limitOffset, maxBytes);
            offset = RecordBatches.verifyBatches(bytes, 0, length, offset, totals.getEpoch());
            position += length;
            return bytes.writerIndex(length).retain();
        } finally {
            bytes.release();
        }
    }

    /** Returns the size of the run at {@code startIndex}, by the rules of {@link #readRun}; later sizes may be corrupt. */
    static int measureRun(ByteBuf bytes, int startIndex, long limitOffset, int maxBytes) {
        int length = RecordBatches.getSizeBytes(bytes, startIndex);
        int maxLength = Math.min(maxBytes, bytes.writerIndex() - startIndex);
        while (maxLength - length >= RecordBatches.HEADER_BYTES) {
            int sizeBytes = RecordBatches.getSizeBytes(bytes, startIndex + length);
            if (sizeBytes < RecordBatches.HEADER_BYTES
                    || sizeBytes > maxLength - length
                    || RecordBatches.getEndOffset(bytes, startIndex + length) > limitOffset) {
                break;
            }
            length += sizeBytes;
        }
        return length;
    }

    private ByteBuf readAtLeastOneBatch(int maxBytes) throws IOException {
        long remainingBytes = totals.getSizeBytes() - position;
        checkBatchSize(RecordBatches.HEADER_BYTES, remainingBytes);
        int length = (int) Math.min(remainingBytes, Math.max(maxBytes, Disk.BLOCK_SIZE));
        ByteBuf bytes = source.readBytes(position, length == remainingBytes ? length : length / 2, length);
        int sizeBytes = RecordBatches.getSizeBytes(bytes, 0);
        if (sizeBytes >= RecordBatches.HEADER_BYTES && sizeBytes <= bytes.readableBytes()) {
            return bytes;
        }
        bytes.release();
        checkBatchSize(sizeBytes, remainingBytes);
        ByteBuf batch = source.readBytes(position, sizeBytes, sizeBytes);
        if (RecordBatches.getSizeBytes(batch, 0) != sizeBytes) {
            batch.release();
            throw new CorruptDataException("The batch at position=%d changed between two reads".formatted(position));
        }
        return batch;
    }

    private void checkBatchSize(int sizeBytes, long remainingBytes) throws CorruptDataException {
        if (sizeBytes < RecordBatches.HEADER_BYTES
                || sizeBytes > Math.min(remainingBytes, RecordBatches.MAX_BATCH_BYTES)) {
            throw new CorruptDataException(
                    "The batch at offset=%d, position=%d has sizeBytes=%d, with remainingBytes=%d"
                            .formatted(offset, position, sizeBytes, remainingBytes));
        }
    }
}
