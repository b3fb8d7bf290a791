package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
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
 * <p>Removed offsets belong to the batch that follows them, or to an empty one. In the preceding batch they could lie beyond the end of its
 * leader epoch, which consumers report as a truncation. Not thread-safe.
 */
public final class BatchBuilder {
    private static final int MAX_OFFSET_COUNT = Integer.MAX_VALUE;

    /** A compressed batch with more surviving bytes is not split, because its records may compress well only together. */
    private static final int MAX_SPLIT_BYTES = 2 << 20;

    /** The margin covers longer offset deltas, and a lower compression level than the producer's. */
    private static final int MAX_OUTPUT_BYTES = RecordBatches.MAX_BATCH_BYTES * 5 / 4;

    /** Sarama converts a delta to 64-bit nanoseconds, which overflow at 292 years. */
    private static final long MAX_TIMESTAMP_DELTA_MS =
            Duration.ofDays(100 * 365).toMillis();

    /** What the records of one batch have in common; {@code logAppendTimeMs} is 0 for the type {@code CREATE_TIME}. */
    private record Attributes(
            int leaderEpoch, CompressionType codec, TimestampType timestampType, long logAppendTimeMs) {
        static Attributes readAttributes(ByteBuf batches, int index) {
            boolean hasLogAppendTime = RecordBatches.hasLogAppendTime(batches, index);
            return new Attributes(
                    RecordBatches.getLeaderEpoch(batches, index),
                    CompressionType.forId(RecordBatches.getCodecId(batches, index)),
                    hasLogAppendTime ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
                    hasLogAppendTime ? RecordBatches.getMaxTimestamp(batches, index) : 0);
        }
    }

    private record OpenBatch(Attributes attributes, long baseTimestamp, BatchOutput output) {}

    private final int targetBytes;
    private final Consumer<ByteBuf> sink;
    private final StoredRecordReader reader = new StoredRecordReader();
    private @Nullable OpenBatch openBatch;
    private int lastSourceEpoch;
    private long baseOffset;
    private long lastOffset;
    private long maxTimestamp;
    private int recordCount;

    /** {@code sink} gets unpooled batches, with at most {@code targetBytes} of uncompressed records or those of one source batch. */
    public BatchBuilder(long startOffset, int targetBytes, Consumer<ByteBuf> sink) {
        this.baseOffset = startOffset;
        this.targetBytes = targetBytes;
        this.sink = sink;
    }

    /** Adds the records of {@code source} whose indexes are not in {@code removedRecords}. It is one batch, and follows the previous one. */
    public void addBatch(ByteBuf source, BitSet removedRecords) throws IOException {
        Attributes attributes = Attributes.readAttributes(source, 0);
        long splitBytes = attributes.codec() == CompressionType.NONE ? 0 : estimateSplitBytes(source, removedRecords);
        long sourceTimestamp = RecordBatches.getBaseTimestamp(source, 0);
        if (splitBytes <= MAX_SPLIT_BYTES) {
            visitSurvivors(source, removedRecords, (_, offset) -> mergeRecord(attributes, sourceTimestamp, offset));
        } else {
            closeBatch();
            addEmptyBatches(RecordBatches.getBaseOffset(source, 0), lastSourceEpoch);
            if (removedRecords.isEmpty()) {
                copyBatch(source, attributes);
            } else {
                OpenBatch batch =
                        startBatch(attributes, sourceTimestamp, BatchOutput.createHighRatioOutput(source, splitBytes));
                visitSurvivors(source, removedRecords, (_, offset) -> writeRecord(batch, offset));
                closeBatch();
            }
        }
        lastSourceEpoch = attributes.leaderEpoch();
    }

    /** Returns the size of the survivors if each were an uncompressed batch. */
    private long estimateSplitBytes(ByteBuf source, BitSet removedRecords) throws IOException {
        AtomicLong sizeBytes = new AtomicLong();
        visitSurvivors(
                source,
                removedRecords,
                (_, _) -> sizeBytes.addAndGet(RecordBatches.HEADER_BYTES + (long) reader.getFieldBytes()));
        return sizeBytes.get();
    }

    private void visitSurvivors(ByteBuf source, BitSet removedRecords, StoredRecordReader.RecordVisitor visitor)
            throws IOException {
        if (removedRecords.cardinality() < RecordBatches.getRecordCount(source, 0)) {
            reader.readBatch(source, 0, (recordIndex, offset) -> {
                if (!removedRecords.get(recordIndex)) {
                    visitor.visitRecord(recordIndex, offset);
                }
            });
        }
    }

    /** Emits the compressed records of {@code source}, which {@link #reader} has read last, under a new header. */
    private void copyBatch(ByteBuf source, Attributes attributes) {
        ByteBuf copy = Unpooled.copiedBuffer(source);
        lastOffset = RecordBatches.getEndOffset(source, 0) - 1;
        maxTimestamp = RecordBatches.getMaxTimestamp(source, 0);
        recordCount = RecordBatches.getRecordCount(source, 0);
        emitBatch(
                attributes.codec() == CompressionType.ZSTD
                        ? ZstdFrame.declareContentSize(copy, reader.getDecompressedBytes())
                        : copy,
                attributes,
                RecordBatches.getBaseTimestamp(source, 0));
    }

    private void mergeRecord(Attributes attributes, long sourceBaseTimestamp, long offset) throws IOException {
        long timestamp = reader.getTimestamp();
        // Sarama ignores a negative base timestamp, so only a record that had one may get one.
        long baseTimestamp = timestamp < 0 ? sourceBaseTimestamp : timestamp;
        OpenBatch batch = openBatch;
        if (batch == null
                || !batch.attributes().equals(attributes)
                || offset - baseOffset >= MAX_OFFSET_COUNT
                || (long) batch.output().getStream().size() + reader.getFieldBytes() > targetBytes
                || (baseTimestamp != batch.baseTimestamp()
                        && (Math.min(baseTimestamp, batch.baseTimestamp()) < 0
                                || Math.abs((double) timestamp - batch.baseTimestamp()) > MAX_TIMESTAMP_DELTA_MS))) {
            closeBatch();
            addEmptyBatches(offset + 1 - MAX_OFFSET_COUNT, attributes.leaderEpoch());
            batch = startBatch(
                    attributes,
                    baseTimestamp,
                    BatchOutput.createOutput(Compression.of(attributes.codec()).build(), reader.getFieldBytes()));
        }
        writeRecord(batch, offset);
    }

    private OpenBatch startBatch(Attributes attributes, long baseTimestamp, BatchOutput output) {
        openBatch = new OpenBatch(attributes, baseTimestamp, output);
        maxTimestamp = RecordBatches.NO_TIMESTAMP;
        recordCount = 0;
        return openBatch;
    }

    private void writeRecord(OpenBatch batch, long offset) throws IOException {
        long timestamp = reader.getTimestamp();
        long timestampDelta = timestamp - batch.baseTimestamp();
        int offsetDelta = (int) (offset - baseOffset);
        DataOutputStream records = batch.output().getStream();
        ByteUtils.writeVarint(
                1
                        + ByteUtils.sizeOfVarlong(timestampDelta)
                        + ByteUtils.sizeOfVarint(offsetDelta)
                        + reader.getFieldBytes(),
                records);
        records.write(0);
        ByteUtils.writeVarlong(timestampDelta, records);
        ByteUtils.writeVarint(offsetDelta, records);
        reader.copyFields(batch.output(), MAX_OUTPUT_BYTES);
        lastOffset = offset;
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        recordCount++;
    }

    /** Covers the remaining offsets up to {@code endOffset}. */
    public void finishRange(long endOffset) throws IOException {
        closeBatch();
        addEmptyBatches(endOffset, lastSourceEpoch);
    }

    /** Frees the codec's native memory after a failure. */
    public void discardOpenBatch() {
        OpenBatch batch = openBatch;
        openBatch = null;
        if (batch != null) {
            try {
                batch.output().getStream().close();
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
                Math.max(baseTimestamp, 0),
                maxTimestamp,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                attributes.leaderEpoch(),
                recordCount);
        if (baseTimestamp < 0) {
            // Kafka's writer refuses a time before 1970, which its readers accept.
            RecordBatches.setBaseTimestamp(batch, 0, baseTimestamp);
            RecordBatches.updateLengthAndCrc(batch);
        }
        baseOffset = lastOffset + 1;
        sink.accept(batch);
    }
}
