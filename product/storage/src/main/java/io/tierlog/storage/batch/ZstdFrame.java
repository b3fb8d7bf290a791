package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;

/** The framing of records as exactly one complete Zstandard frame (RFC 8878). The decoder checks its contents. */
final class ZstdFrame {
    private static final int MAGIC = 0xFD2FB528;
    private static final int SINGLE_SEGMENT_FLAG = 0x20;
    private static final int CHECKSUM_FLAG = 0x04;
    private static final int DICTIONARY_MASK = 0x03;
    private static final int RLE_BLOCK_TYPE = 1;
    private static final int CONTENT_SIZE_MASK = 0xC0;
    private static final int FOUR_BYTE_CONTENT_SIZE_FLAG = 0x80;
    private static final int MIN_WINDOW_LOG = 10;

    /** The index of the frame header descriptor in a batch. The window descriptor follows it. */
    private static final int DESCRIPTOR_INDEX = RecordBatches.HEADER_BYTES + Integer.BYTES;

    /** librdkafka's default {@code receive.message.max.bytes}, which also limits its buffer for one frame. */
    static final int MAX_DECLARED_BYTES = 100_000_000;

    /** Without a declared size, librdkafka triples that buffer until the frame fits or the buffer exceeds the limit. */
    private static final int MAX_UNDECLARED_BYTES = MAX_DECLARED_BYTES / 3;

    private ZstdFrame() {}

    /**
     * Returns {@code batch} if its frame declares its content size, and otherwise an unpooled copy that declares {@code
     * contentBytes}, whose length and CRC the caller sets. Some clients decode only small frames without that field.
     */
    static ByteBuf declareContentSize(ByteBuf batch, int contentBytes) {
        int descriptor = batch.getUnsignedByte(DESCRIPTOR_INDEX);
        if ((descriptor & (CONTENT_SIZE_MASK | SINGLE_SEGMENT_FLAG)) != 0) {
            return batch;
        }
        int fieldIndex = DESCRIPTOR_INDEX + 2;
        return Unpooled.buffer(batch.readableBytes() + Integer.BYTES)
                .writeBytes(batch, 0, fieldIndex)
                .writeIntLE(contentBytes)
                .writeBytes(batch, fieldIndex, batch.readableBytes() - fieldIndex)
                .setByte(DESCRIPTOR_INDEX, descriptor | FOUR_BYTE_CONTENT_SIZE_FLAG);
    }

    /** Returns the base-2 logarithm, rounded up, of the longest match distance in {@code contentBytes} of the frame of {@code batch}. */
    static int computeWindowLog(ByteBuf batch, long contentBytes) {
        int contentLog = Long.SIZE - Long.numberOfLeadingZeros(contentBytes);
        return (batch.getByte(DESCRIPTOR_INDEX) & SINGLE_SEGMENT_FLAG) != 0
                ? contentLog
                : Math.min(contentLog, MIN_WINDOW_LOG + Math.ceilDiv(batch.getUnsignedByte(DESCRIPTOR_INDEX + 1), 8));
    }

    /** Returns the decompressed size up to which every client decodes the frame. */
    static long checkFrame(ByteBuf frame) throws CorruptDataException {
        int magic = frame.readIntLE();
        int descriptor = frame.readUnsignedByte();
        if (magic != MAGIC || (descriptor & DICTIONARY_MASK) != 0) {
            throw new CorruptDataException(
                    "The zstd header has magic=0x%08x and descriptor=0x%02x".formatted(magic, descriptor));
        }
        boolean isSingleSegment = (descriptor & SINGLE_SEGMENT_FLAG) != 0;
        int sizeFieldCode = descriptor >> 6;
        int sizeFieldBytes = sizeFieldCode == 0 && !isSingleSegment ? 0 : 1 << sizeFieldCode;
        frame.skipBytes(isSingleSegment ? sizeFieldBytes : 1 + sizeFieldBytes);
        int blockHeader;
        do {
            blockHeader = frame.readUnsignedMediumLE();
            frame.skipBytes((blockHeader >> 1 & 3) == RLE_BLOCK_TYPE ? 1 : blockHeader >> 3);
        } while ((blockHeader & 1) == 0);
        if (frame.skipBytes((descriptor & CHECKSUM_FLAG) != 0 ? Integer.BYTES : 0)
                .isReadable()) {
            throw new CorruptDataException(
                    "Expected exactly one zstd frame, but %d bytes follow it".formatted(frame.readableBytes()));
        }
        return sizeFieldBytes == 0 ? MAX_UNDECLARED_BYTES : MAX_DECLARED_BYTES;
    }
}
