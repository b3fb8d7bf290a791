package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;

/** Checks that records are exactly one complete Zstandard frame (RFC 8878). The decoder checks its contents. */
final class ZstdFrame {
    private static final int MAGIC = 0xFD2FB528;
    private static final int SINGLE_SEGMENT_FLAG = 0x20;
    private static final int CHECKSUM_FLAG = 0x04;
    private static final int DICTIONARY_MASK = 0x03;
    private static final int RLE_BLOCK_TYPE = 1;

    /** librdkafka's default {@code receive.message.max.bytes}, which also limits its buffer for one frame. */
    private static final int MAX_DECLARED_BYTES = 100_000_000;

    /** Without a declared size, librdkafka triples that buffer until the frame fits or the buffer exceeds the limit. */
    private static final int MAX_UNDECLARED_BYTES = MAX_DECLARED_BYTES / 3;

    private ZstdFrame() {}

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
