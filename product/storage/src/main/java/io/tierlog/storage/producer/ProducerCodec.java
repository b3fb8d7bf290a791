package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.storage.producer.BatchEntries.Batch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored forms of producer state. Version 2 lists the batches in offset order, as variable-length differences from the
 * preceding batch, and version 3 adds the highest timestamp of the dropped ones. Version 1 lists fixed-size batches by producer; objects in the bucket keep it.
 */
public final class ProducerCodec {
    public static final int VERSION = 3;

    static final BlobFormat SNAPSHOT_FORMAT = new BlobFormat("producer snapshot", 0x544C5053, VERSION);

    private static final int MIN_BATCH_BYTES = 7;
    private static final int VERSION_1_BATCH_BYTES = 3 * Long.BYTES + Short.BYTES;
    private static final Batch INITIAL_BATCH = new Batch(0, 0, 0, 0, 0, BatchEntries.PLACEHOLDER_OFFSET, 0);

    private ProducerCodec() {}

    /** Decodes the result of {@link ProducerSnapshot#encodeSnapshot}; an empty array means no producers. */
    public static ProducerState decodeSnapshot(byte[] snapshot) throws IOException {
        if (snapshot.length == 0) {
            return new ProducerState(new ProducerTable());
        }
        BlobFormat.Blob blob = SNAPSHOT_FORMAT.decode(snapshot, "of a log reset");
        return Decoder.decodeAll(
                SNAPSHOT_FORMAT.name(),
                Unpooled.wrappedBuffer(blob.payload()),
                input -> readState(input, blob.version()));
    }

    /**
     * Returns {@code snapshot} for a log that continues above a gap. Its placeholders stand for batches that follow the snapshot, and
     * would make the retries of those lost batches count as duplicates.
     */
    public static byte[] removePlaceholders(byte[] snapshot) throws IOException {
        if (snapshot.length == 0) {
            return snapshot;
        }
        ProducerState state = decodeSnapshot(snapshot);
        state.table().removePlaceholders();
        return state.table()
                .takeSnapshot(Long.MAX_VALUE, Long.MAX_VALUE)
                .withOpenTransactions(state.openTransactions())
                .encodeSnapshot(ProducerTable.MAX_BATCH_COUNT);
    }

    /** Returns the state of a log without earlier batches. With an empty array instead, a reset above offset 0 takes their state for lost. */
    public static byte[] encodeInitialSnapshot() {
        return new ProducerTable()
                .takeSnapshot(Long.MAX_VALUE, Long.MAX_VALUE)
                .encodeSnapshot(ProducerTable.MAX_BATCH_COUNT);
    }

    /** Returns the part of {@code snapshot} below {@code endOffset}, without open transactions. Its batches must be committed. */
    public static byte[] cutSnapshot(byte[] snapshot, long endOffset) throws IOException {
        return decodeSnapshot(snapshot)
                .table()
                .takeSnapshot(endOffset, Long.MAX_VALUE)
                .encodeSnapshot(ProducerTable.MAX_BATCH_COUNT);
    }

    /** Reads a table and, from version 2 on, the open transactions that follow it. */
    public static ProducerState readState(ByteBuf input, int version) throws CorruptDataException {
        return new ProducerState(readTable(input, version), version == 1 ? List.of() : OpenTransaction.readList(input));
    }

    public static ProducerTable readTable(ByteBuf input, int version) throws CorruptDataException {
        if (version == 1) {
            return readVersion1Table(input);
        }
        DroppedBatches dropped = version == 2
                ? DroppedBatches.fromStoredId(readVarlong(input))
                : new DroppedBatches(readVarlong(input), readVarlong(input));
        long lastLogAppendTimeMs = readVarlong(input);
        List<AppendTimes.Range> ranges = new ArrayList<>();
        for (int count = Decoder.readCount(input, "rangeCount", 2); count > 0; count--) {
            ranges.add(new AppendTimes.Range(readVarlong(input), readVarlong(input)));
        }
        int batchCount = Decoder.readCount(input, "batchCount", MIN_BATCH_BYTES);
        checkRange("batchCount", batchCount, ProducerTable.MAX_BATCH_COUNT);
        ProducerTable table = new ProducerTable(new SnapshotHeader(dropped, lastLogAppendTimeMs, ranges), batchCount);
        Batch previous = INITIAL_BATCH;
        for (int index = 0; index < batchCount; index++) {
            previous = readBatch(input, previous);
            table.appendEntry(previous);
        }
        return table;
    }

    static void writeTable(ByteBuf output, SnapshotHeader header, int batchCount, Stream<Batch> batches) {
        writeVarlong(output, header.dropped().highestProducerId());
        writeVarlong(output, header.dropped().maxTimestamp());
        writeVarlong(output, header.lastLogAppendTimeMs());
        output.writeInt(header.appendTimes().size());
        for (AppendTimes.Range range : header.appendTimes()) {
            writeVarlong(output, range.endOffset());
            writeVarlong(output, range.timeMs());
        }
        output.writeInt(batchCount);
        Batch[] previous = {INITIAL_BATCH};
        batches.forEachOrdered(batch -> {
            writeBatch(output, batch, previous[0]);
            previous[0] = batch;
        });
    }

    private static void writeBatch(ByteBuf output, Batch batch, Batch previous) {
        writeVarlong(output, batch.producerId() - previous.producerId());
        writeVarlong(output, batch.epoch());
        writeVarlong(output, batch.sequence());
        writeVarlong(output, batch.recordCount());
        writeVarlong(output, batch.sequence() - batch.precedingCount());
        writeVarlong(output, batch.baseOffset() - previous.baseOffset());
        writeVarlong(output, batch.maxTimestamp() - previous.maxTimestamp());
    }

    private static Batch readBatch(ByteBuf input, Batch previous) throws CorruptDataException {
        long producerId = previous.producerId() + readVarlong(input);
        int epoch = (int) checkRange("producerEpoch", readVarlong(input), Short.MAX_VALUE);
        int sequence = (int) checkRange("sequence", readVarlong(input), Integer.MAX_VALUE);
        int recordCount = (int) checkRange("recordCount", readVarlong(input), Integer.MAX_VALUE);
        int precedingCount =
                (int) checkRange("precedingCount", sequence - readVarlong(input), BatchEntries.MAX_PRECEDING_COUNT);
        long baseOffset = previous.baseOffset()
                + checkRange("offsetDistance", readVarlong(input), Long.MAX_VALUE - Math.max(0, previous.baseOffset()));
        return new Batch(
                producerId,
                epoch,
                sequence,
                recordCount,
                precedingCount,
                baseOffset,
                previous.maxTimestamp() + readVarlong(input));
    }

    /** The times are dropped, which delays the expiration once. In this version, the sequences of every epoch start at 0. */
    private static ProducerTable readVersion1Table(ByteBuf input) throws CorruptDataException {
        DroppedBatches dropped = DroppedBatches.fromStoredId(input.readLong());
        List<Batch> batches = new ArrayList<>();
        for (int producerCount = Decoder.readCount(input, "producerCount", Long.BYTES);
                producerCount > 0;
                producerCount--) {
            long producerId = input.readLong();
            input.skipBytes(Long.BYTES);
            for (int count = Decoder.readCount(input, "batchCount", VERSION_1_BATCH_BYTES); count > 0; count--) {
                long baseOffset = checkRange("baseOffset", input.readLong(), Long.MAX_VALUE);
                long maxTimestamp = input.readLong();
                int sequence = (int) checkRange("sequence", input.readInt(), Integer.MAX_VALUE);
                int recordCount = (int) checkRange("lastOffsetDelta", input.readInt(), Integer.MAX_VALUE - 1) + 1;
                int epoch = (int) checkRange("producerEpoch", input.readShort(), Short.MAX_VALUE);
                batches.add(new Batch(
                        producerId,
                        epoch,
                        sequence,
                        recordCount,
                        Math.min(sequence, BatchEntries.MAX_PRECEDING_COUNT),
                        baseOffset,
                        maxTimestamp));
            }
        }
        checkRange("batchCount", batches.size(), BatchEntries.MAX_CAPACITY);
        batches.sort(Comparator.comparingLong(Batch::baseOffset));
        ProducerTable table =
                new ProducerTable(new SnapshotHeader(dropped, RecordBatches.NO_TIMESTAMP, List.of()), batches.size());
        batches.forEach(table::appendEntry);
        return table;
    }

    private static long checkRange(String name, long value, long maxValue) throws CorruptDataException {
        if (value < 0 || value > maxValue) {
            throw new CorruptDataException(
                    "The producer state has %s=%d, outside [0, %d]".formatted(name, value, maxValue));
        }
        return value;
    }

    /** Writes a zigzag-encoded value in groups of seven bits, lowest first. */
    private static void writeVarlong(ByteBuf output, long value) {
        long bits = (value << 1) ^ (value >> 63);
        for (; bits >>> 7 != 0; bits >>>= 7) {
            output.writeByte((int) bits | 0x80);
        }
        output.writeByte((int) bits);
    }

    private static long readVarlong(ByteBuf input) throws CorruptDataException {
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.readByte();
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
        throw new CorruptDataException("The producer state has an integer of more than 64 bits");
    }
}
