package io.tierlog.cli.client;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** Reads the intact batches of a retained segment, which has zeros or damaged bytes in the place of its damaged blocks. */
final class RetainedBatches {
    private final ByteBuffer content;
    private final int leaderEpoch;
    private int position;
    private long nextOffset;
    private long skippedBytes;

    /** {@code fileName} is {@code START_OFFSET-EPOCH.log}. */
    RetainedBatches(String fileName, ByteBuffer content) {
        int separatorIndex = fileName.indexOf('-');
        this.content = content;
        this.nextOffset = Long.parseLong(fileName.substring(0, separatorIndex));
        this.leaderEpoch = Integer.parseInt(fileName.substring(separatorIndex + 1, fileName.indexOf('.')));
    }

    /** Returns null at the end of the file. */
    @Nullable
    RecordBatch readNextBatch() {
        for (boolean followsDamage = false; position < content.limit(); followsDamage = true) {
            RecordBatch batch = parseBatch();
            // A record's value inside a damaged batch can itself be a valid batch.
            if (batch != null
                    && (!followsDamage
                            || (batch.partitionLeaderEpoch() == leaderEpoch && batch.baseOffset() >= nextOffset))
                    && batch.isValid()) {
                position += batch.sizeInBytes();
                nextOffset = batch.nextOffset();
                return batch;
            }
            position++;
            skippedBytes++;
        }
        return null;
    }

    long getSkippedBytes() {
        return skippedBytes;
    }

    private @Nullable RecordBatch parseBatch() {
        int remainingBytes = content.limit() - position;
        if (remainingBytes < DefaultRecordBatch.RECORD_BATCH_OVERHEAD
                || content.get(position + Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2) {
            return null;
        }
        long sizeBytes = Records.LOG_OVERHEAD + (long) content.getInt(position + Records.SIZE_OFFSET);
        return sizeBytes < DefaultRecordBatch.RECORD_BATCH_OVERHEAD || sizeBytes > remainingBytes
                ? null
                : MemoryRecords.readableRecords(content.slice(position, (int) sizeBytes))
                        .firstBatch();
    }
}
