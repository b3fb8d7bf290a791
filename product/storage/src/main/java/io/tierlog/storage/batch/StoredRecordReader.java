package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Reads the records of verified batches, in memory that does not depend on their decompressed size. Not thread-safe. */
public final class StoredRecordReader {
    /** Is called once for each record. It may call either {@link #copyKey} or {@link #copyFields}, once. */
    public interface RecordVisitor {
        void visitRecord(int recordIndex, long offset) throws IOException;
    }

    private static final int COPY_STEP_BYTES = 64 << 10;

    private final RecordScanner scanner = new RecordScanner();
    private long timestamp;
    private long previousDecompressedBytes;

    /** Visits the records of the batch at {@code index}. */
    public void readBatch(ByteBuf batches, int index, RecordVisitor visitor) throws IOException {
        long baseOffset = RecordBatches.getBaseOffset(batches, index);
        long baseTimestamp = RecordBatches.getBaseTimestamp(batches, index);
        long maxTimestamp = RecordBatches.getMaxTimestamp(batches, index);
        boolean hasLogAppendTime = RecordBatches.hasLogAppendTime(batches, index);
        int recordCount = RecordBatches.getRecordCount(batches, index);
        previousDecompressedBytes = scanner.getDecompressedBytes();
        try {
            scanner.openStoredBatch(batches, index);
            for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
                scanner.readRecordHeader();
                timestamp = hasLogAppendTime ? maxTimestamp : baseTimestamp + scanner.getTimestampDelta();
                visitor.visitRecord(recordIndex, baseOffset + scanner.getOffsetDelta());
                scanner.skipBytes(scanner.getRemainingRecordBytes());
            }
        } finally {
            scanner.closeBatch();
        }
    }

    public boolean hasKey() {
        return scanner.getKeyLength() >= 0;
    }

    /** Writes the key of the current record to {@code output}, and returns whether the record is a tombstone. */
    public boolean copyKey(OutputStream output) throws IOException {
        scanner.copyBytes(scanner.getKeyLength(), output);
        return scanner.readFieldLength("valueLength", -1) < 0;
    }

    /** Returns the decompressed size of the records of the compressed batch that was read last. */
    int getDecompressedBytes() {
        return Math.toIntExact(scanner.getDecompressedBytes() - previousDecompressedBytes);
    }

    long getTimestamp() {
        return timestamp;
    }

    /** Returns the size of what {@link #copyFields} writes. */
    int getFieldBytes() {
        return ByteUtils.sizeOfVarint(scanner.getKeyLength()) + scanner.getRemainingRecordBytes();
    }

    /** Writes the encoded key, value and headers of the current record. It throws once {@code output} exceeds {@code maxOutputBytes}. */
    void copyFields(BatchOutput output, int maxOutputBytes) throws IOException {
        ByteUtils.writeVarint(scanner.getKeyLength(), output.getStream());
        while (scanner.getRemainingRecordBytes() > 0) {
            scanner.copyBytes(Math.min(scanner.getRemainingRecordBytes(), COPY_STEP_BYTES), output.getStream());
            if (output.getSizeBytes() > maxOutputBytes) {
                throw new IOException("A rewritten batch exceeds maxOutputBytes=" + maxOutputBytes);
            }
        }
    }
}
