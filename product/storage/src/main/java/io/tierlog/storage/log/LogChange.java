package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.storage.producer.ProducerCodec;
import io.tierlog.storage.producer.ProducerState;
import io.tierlog.storage.segment.SegmentSummary;
import org.jspecify.annotations.Nullable;

/** A change of a log other than a batch. It holds all that replay needs, so that replay reads no segment file. */
sealed interface LogChange {
    record Create(PartitionId partitionId) implements LogChange {}

    record EpochMarker(int epoch) implements LogChange {}

    record CloseSegment() implements LogChange {}

    /** See {@link LogState#truncateTo}. */
    record Truncate(LogPosition position, @Nullable SegmentSummary reopened) implements LogChange {}

    record Reset(LogPosition position, ProducerState producers) implements LogChange {}

    record DeleteSegments(long offset) implements LogChange {}

    record Delete() implements LogChange {}

    /** Each batch carries the high watermark too, but not the one that commits the last batch. */
    record HighWatermark(long offset) implements LogChange {}

    /** Returns the WAL form: the log id, a type byte and the fields. */
    static byte[] encodeChange(int logId, LogChange change) {
        ByteBuf output = Unpooled.buffer(32).writeInt(logId);
        switch (change) {
            case Create(PartitionId partitionId) -> IdCodec.writePartitionId(output.writeByte(1), partitionId);
            case EpochMarker(int epoch) -> output.writeByte(2).writeInt(epoch);
            case CloseSegment() -> output.writeByte(3);
            case Truncate truncate -> {
                writePosition(output.writeByte(4), truncate.position());
                SegmentSummary reopened = truncate.reopened();
                output.writeBoolean(reopened != null);
                if (reopened != null) {
                    reopened.writeTo(output);
                }
            }
            case Reset(LogPosition position, ProducerState producers) -> {
                writePosition(output.writeByte(10), position);
                producers
                        .table()
                        .takeSnapshot(Long.MAX_VALUE, position.endOffset())
                        .writeTo(output);
                OpenTransaction.writeList(output, producers.openTransactions());
            }
            case DeleteSegments(long offset) -> output.writeByte(6).writeLong(offset);
            case Delete() -> output.writeByte(7);
            case HighWatermark(long offset) -> output.writeByte(9).writeLong(offset);
        }
        return ByteBufUtil.getBytes(output);
    }

    /** Reads what follows the log id. */
    static LogChange readFrom(ByteBuf input) throws CorruptDataException {
        byte type = input.readByte();
        return switch (type) {
            case 1 -> new Create(IdCodec.readPartitionId(input));
            case 2 -> new EpochMarker(input.readInt());
            case 3 -> new CloseSegment();
            case 4 -> new Truncate(readPosition(input), input.readBoolean() ? SegmentSummary.readFrom(input) : null);
            case 5 -> new Reset(readPosition(input), ProducerCodec.readState(input, 1));
            case 6 -> new DeleteSegments(input.readLong());
            case 7 -> new Delete();
            case 8 -> new Reset(readPosition(input), ProducerCodec.readState(input, 2));
            case 9 -> new HighWatermark(input.readLong());
            case 10 -> new Reset(readPosition(input), ProducerCodec.readState(input, 3));
            default -> throw new CorruptDataException("A log change has an unknown type=" + type);
        };
    }

    private static void writePosition(ByteBuf output, LogPosition position) {
        output.writeInt(position.epoch()).writeLong(position.endOffset());
    }

    private static LogPosition readPosition(ByteBuf input) {
        return new LogPosition(input.readInt(), input.readLong());
    }
}
