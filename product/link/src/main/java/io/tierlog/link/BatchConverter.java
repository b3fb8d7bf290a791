package io.tierlog.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.ProducerIds;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.metadata.PartitionState;
import io.tierlog.storage.batch.SnappyFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Turns the batches of one fetch into ones that continue a local log without a hole. Records keep their bytes. Producer ids move to
 * a range of their own, and offsets without a record get empty batches.
 */
final class BatchConverter {
    /** The size from which a buffer takes no further batch. A shard appends one buffer in one task. */
    private static final int BUFFER_BYTES = 256 << 10;

    private static final int MAX_RECORD_BYTES = 64 << 20;

    private final List<ByteBuf> buffers = new ArrayList<>();
    private final ByteBuf source;

    /** The end of the last buffer in {@link #source}, or -1 unless that buffer is a slice of it. */
    private int sliceEndIndex = -1;

    private long endOffset;

    private BatchConverter(long startOffset, ByteBuf source) {
        this.endOffset = startOffset;
        this.source = source;
    }

    /**
     * Returns unpooled buffers of consecutive batches from {@code startOffset} on. They share the bytes of {@code records}, which change.
     *
     * @throws RuntimeException if a batch is invalid or too large
     */
    static List<ByteBuf> convertBatches(MemoryRecords records, long startOffset, long highWatermark) {
        // The slices need no release, and each may get one.
        ByteBuf bytes = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(records.buffer()));
        BatchConverter converter = new BatchConverter(startOffset, bytes);
        for (RecordBatch batch : records.batches()) {
            batch.ensureValid();
            // No checksum covers a base offset, and a wrong one would become a gap.
            if (batch.lastOffset() >= highWatermark
                    || batch.lastOffset() < batch.baseOffset()
                    || (batch.isControlBatch() && batch.lastOffset() != batch.baseOffset())
                    || batch.baseOffset() - startOffset > PartitionState.OFFSET_CEILING_DISTANCE) {
                throw new CorruptRecordException(
                        "The source has a batch with the offsets %d to %d, and highWatermark=%d"
                                .formatted(batch.baseOffset(), batch.lastOffset(), highWatermark));
            }
            converter.addBatch(batch, bytes.readSlice(batch.sizeInBytes()));
        }
        return converter.buffers;
    }

    /** The plain iterator of {@code batch}, and Snappy, would allocate whatever a compressed batch declares as a size or a count. */
    static CloseableIterator<Record> openRecords(RecordBatch batch) {
        if (batch.compressionType() == CompressionType.SNAPPY && batch.magic() == RecordBatch.MAGIC_VALUE_V2) {
            ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
            batch.writeTo(bytes);
            try {
                SnappyFrame.checkFrame(
                        Unpooled.wrappedBuffer(bytes.flip()).skipBytes(RecordBatches.HEADER_BYTES), MAX_RECORD_BYTES);
            } catch (IOException | IndexOutOfBoundsException e) {
                throw new CorruptRecordException("The source has an invalid batch at offset=" + batch.baseOffset(), e);
            }
        }
        return batch.streamingIterator(BufferSupplier.NO_CACHING, MAX_RECORD_BYTES);
    }

    private void addBatch(RecordBatch batch, ByteBuf bytes) {
        if (batch.nextOffset() <= endOffset) {
            return;
        }
        if (batch.magic() < RecordBatch.MAGIC_VALUE_V2 || (batch.baseOffset() < endOffset && !batch.isControlBatch())) {
            rebuildBatch(batch);
        } else if (RecordBatches.getRecordCount(bytes, 0) > 0) {
            copyBatch(batch, bytes, source.readerIndex() - bytes.readableBytes());
        }
        // Compaction also leaves empty batches, which must neither begin nor end a transaction.
        addEmptyBatches(batch.nextOffset());
    }

    /** Copies the records from the end offset on into the current format. */
    private void rebuildBatch(RecordBatch batch) {
        MemoryRecordsBuilder builder = null;
        try (var records = openRecords(batch)) {
            while (records.hasNext()) {
                Record record = records.next();
                if (record.offset() >= endOffset) {
                    if (builder == null) {
                        TimestampType type = batch.timestampType() == TimestampType.LOG_APPEND_TIME
                                ? TimestampType.LOG_APPEND_TIME
                                : TimestampType.CREATE_TIME;
                        builder = MemoryRecords.builder(
                                ByteBuffer.allocate(batch.sizeInBytes()),
                                RecordBatch.MAGIC_VALUE_V2,
                                Compression.of(batch.compressionType()).build(),
                                type,
                                record.offset(),
                                batch.maxTimestamp(),
                                batch.producerId(),
                                (short) Math.max(0, batch.producerEpoch()),
                                0,
                                batch.isTransactional(),
                                RecordBatch.NO_PARTITION_LEADER_EPOCH);
                    }
                    builder.appendWithOffset(record.offset(), record);
                }
            }
        }
        if (builder != null) {
            copyBatch(batch, Unpooled.wrappedBuffer(builder.build().buffer()), -1);
        }
    }

    /** {@code sourceIndex} is where {@link #source} has {@code bytes}, or -1. */
    private void copyBatch(RecordBatch batch, ByteBuf bytes, int sourceIndex) {
        if (bytes.readableBytes() > RecordBatches.MAX_BATCH_BYTES) {
            throw new KafkaException("The batch at offset=%d has sizeBytes=%d, above the limit of %d"
                    .formatted(batch.baseOffset(), bytes.readableBytes(), RecordBatches.MAX_BATCH_BYTES));
        }
        int sequence = RecordBatch.NO_SEQUENCE;
        if (batch.isControlBatch()) {
            ControlRecordType type;
            try (var records = openRecords(batch)) {
                type = ControlRecordType.parse(records.next().key());
            }
            if (type != ControlRecordType.COMMIT && type != ControlRecordType.ABORT) {
                return;
            }
            sequence = TransactionMarkers.selectSequence(type == ControlRecordType.COMMIT);
        }
        addEmptyBatches(RecordBatches.getBaseOffset(bytes, 0));
        RecordBatches.setProducer(
                bytes, 0, ProducerIds.markImported(batch.producerId()), Math.max(0, batch.producerEpoch()), sequence);
        RecordBatches.updateLengthAndCrc(bytes);
        writeBatch(bytes, sourceIndex);
    }

    private void addEmptyBatches(long targetOffset) {
        while (endOffset < targetOffset) {
            writeBatch(
                    RecordBatches.createEmptyBatch(
                            endOffset, (int) Math.min(targetOffset - endOffset, Integer.MAX_VALUE)),
                    -1);
        }
    }

    /** A buffer is a slice of the fetched bytes until it needs a batch that does not follow it there. */
    private void writeBatch(ByteBuf batch, int sourceIndex) {
        int sizeBytes = batch.readableBytes();
        endOffset = RecordBatches.getEndOffset(batch, 0);
        boolean fitsLastBuffer = !buffers.isEmpty() && buffers.getLast().readableBytes() + sizeBytes <= BUFFER_BYTES;
        if (sourceIndex >= 0 && (!fitsLastBuffer || sourceIndex == sliceEndIndex)) {
            int startIndex = fitsLastBuffer ? sourceIndex - buffers.removeLast().readableBytes() : sourceIndex;
            sliceEndIndex = sourceIndex + sizeBytes;
            buffers.add(source.slice(startIndex, sliceEndIndex - startIndex));
            return;
        }
        if (!fitsLastBuffer || sliceEndIndex >= 0) {
            ByteBuf prefix = fitsLastBuffer ? buffers.removeLast() : Unpooled.EMPTY_BUFFER;
            int capacity = Math.min(prefix.readableBytes() + sizeBytes + source.readableBytes(), BUFFER_BYTES);
            buffers.add(Unpooled.buffer(capacity).writeBytes(prefix));
        }
        sliceEndIndex = -1;
        buffers.getLast().writeBytes(batch);
    }
}
