package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Merges the records that survive a compaction into batches that cover an offset range without a hole. Offsets, timestamps,
 * epochs and codecs stay; producer ids do not, because the producer state is stored apart from the batches.
 *
 * <p>Removed offsets belong to the batch that follows them. In the preceding batch they could lie beyond the end of its
 * leader epoch, which consumers report as a truncation. Not thread-safe.
 */
public final class BatchBuilder {
    private static final int MAX_OFFSET_COUNT = Integer.MAX_VALUE;

    /** What the records of one batch have in common; {@code logAppendTimeMs} is 0 for the type {@code CREATE_TIME}. */
    public record Attributes(
            int leaderEpoch, CompressionType codec, TimestampType timestampType, long logAppendTimeMs) {
        public static Attributes readAttributes(ByteBuf batches, int index) {
            boolean hasLogAppendTime = RecordBatches.hasLogAppendTime(batches, index);
            return new Attributes(
                    RecordBatches.getLeaderEpoch(batches, index),
                    CompressionType.forId(RecordBatches.getCodecId(batches, index)),
                    hasLogAppendTime ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
                    hasLogAppendTime ? RecordBatches.getMaxTimestamp(batches, index) : 0);
        }
    }

    private record OpenBatch(Attributes attributes, long baseTimestamp, BatchOutput output, DataOutputStream records) {}

    private final int targetBytes;
    private final Consumer<ByteBuf> sink;
    private @Nullable OpenBatch openBatch;
    private long baseOffset;
    private long lastOffset;
    private long maxTimestamp;
    private int recordCount;

    /** {@code sink} gets unpooled batches, with at most {@code targetBytes} of uncompressed records or a single record. */
    public BatchBuilder(long startOffset, int targetBytes, Consumer<ByteBuf> sink) {
        this.baseOffset = startOffset;
        this.targetBytes = targetBytes;
        this.sink = sink;
    }

    /** Adds the current record of {@code reader}, whose {@code offset} is above those added so far. */
    public void addRecord(Attributes attributes, long offset, StoredRecordReader reader) throws IOException {
        long timestamp = reader.getTimestamp();
        OpenBatch batch = openBatch;
        if (batch == null
                || !batch.attributes().equals(attributes)
                || offset - baseOffset >= MAX_OFFSET_COUNT
                || (long) batch.records().size() + reader.getFieldBytes() > targetBytes) {
            closeBatch();
            addEmptyBatches(offset + 1 - MAX_OFFSET_COUNT, attributes.leaderEpoch());
            BatchOutput output =
                    new BatchOutput(Compression.of(attributes.codec()).build(), reader.getFieldBytes());
            batch = new OpenBatch(attributes, timestamp, output, new DataOutputStream(output.getStream()));
            openBatch = batch;
            maxTimestamp = timestamp;
            recordCount = 0;
        }
        long timestampDelta = timestamp - batch.baseTimestamp();
        int offsetDelta = (int) (offset - baseOffset);
        DataOutputStream records = batch.records();
        ByteUtils.writeVarint(
                1
                        + ByteUtils.sizeOfVarlong(timestampDelta)
                        + ByteUtils.sizeOfVarint(offsetDelta)
                        + reader.getFieldBytes(),
                records);
        records.write(0);
        ByteUtils.writeVarlong(timestampDelta, records);
        ByteUtils.writeVarint(offsetDelta, records);
        reader.copyFields(records);
        lastOffset = offset;
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        recordCount++;
    }

    /** Covers the remaining offsets up to {@code endOffset}, the last of which has {@code leaderEpoch}. */
    public void finishRange(long endOffset, int leaderEpoch) throws IOException {
        closeBatch();
        addEmptyBatches(endOffset, leaderEpoch);
    }

    /** Frees the codec's native memory after a failure. */
    public void discardOpenBatch() {
        OpenBatch batch = openBatch;
        openBatch = null;
        if (batch != null) {
            try {
                batch.records().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void closeBatch() throws IOException {
        OpenBatch batch = openBatch;
        if (batch != null) {
            openBatch = null;
            emitBatch(batch.output().finishBatch(), batch.attributes(), batch.baseTimestamp());
        }
    }

    private void addEmptyBatches(long endOffset, int leaderEpoch) {
        while (baseOffset < endOffset) {
            lastOffset = Math.min(endOffset, baseOffset + MAX_OFFSET_COUNT) - 1;
            maxTimestamp = RecordBatches.NO_TIMESTAMP;
            recordCount = 0;
            emitBatch(
                    Unpooled.wrappedBuffer(new byte[RecordBatches.HEADER_BYTES]),
                    new Attributes(leaderEpoch, CompressionType.NONE, TimestampType.CREATE_TIME, 0),
                    RecordBatches.NO_TIMESTAMP);
        }
    }

    private void emitBatch(ByteBuf batch, Attributes attributes, long baseTimestamp) {
        DefaultRecordBatch.writeHeader(
                batch.nioBuffer(),
                baseOffset,
                (int) (lastOffset - baseOffset),
                batch.readableBytes(),
                RecordBatches.MAGIC,
                attributes.codec(),
                attributes.timestampType(),
                baseTimestamp,
                maxTimestamp,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                attributes.leaderEpoch(),
                recordCount);
        baseOffset = lastOffset + 1;
        sink.accept(batch);
    }
}
