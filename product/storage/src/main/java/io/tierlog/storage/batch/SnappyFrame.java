package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import java.io.IOException;

/** Checks that records are one raw Snappy block, or one xerial header of version 1 with its blocks. */
public final class SnappyFrame {
    private static final long XERIAL_MAGIC = 0x82534E4150505900L;

    /** The version and the compatible version. kafka-python takes any other value for the start of a raw block. */
    private static final long XERIAL_VERSIONS = 1L << 32 | 1;

    /** Snappy's densest element encodes 64 bytes in 3. */
    private static final int MAX_RATIO = 22;

    private static final int MAX_LENGTH_BITS = 35;

    private SnappyFrame() {}

    /** The Snappy library allocates whatever length a block declares, so each length is also bounded here. */
    public static void checkFrame(ByteBuf frame, long maxRecordBytes) throws IOException {
        if (frame.readableBytes() < Long.BYTES || frame.getLong(frame.readerIndex()) != XERIAL_MAGIC) {
            checkBlock(frame, frame.readableBytes(), maxRecordBytes);
            return;
        }
        long versions = frame.skipBytes(Long.BYTES).readLong();
        if (versions != XERIAL_VERSIONS) {
            throw new CorruptDataException("The snappy header has versions=0x%016x".formatted(versions));
        }
        while (frame.isReadable()) {
            // A second header has a negative length.
            checkBlock(frame, frame.readInt(), maxRecordBytes);
        }
    }

    private static void checkBlock(ByteBuf frame, int blockBytes, long maxRecordBytes) throws IOException {
        if (blockBytes <= 0 || blockBytes > frame.readableBytes()) {
            throw new CorruptDataException("A snappy block has an invalid length=" + blockBytes);
        }
        int endIndex = frame.readerIndex() + blockBytes;
        long declaredBytes = 0;
        byte next = -1;
        for (int shift = 0; next < 0 && shift < MAX_LENGTH_BITS; shift += 7) {
            next = frame.readByte();
            declaredBytes |= (next & 0x7FL) << shift;
        }
        if (next < 0 || declaredBytes == 0 || declaredBytes > (long) blockBytes * MAX_RATIO) {
            throw new CorruptDataException(
                    "A snappy block of length=%d declares decompressedLength=%d".formatted(blockBytes, declaredBytes));
        }
        if (declaredBytes > maxRecordBytes) {
            throw new SizeLimitException(maxRecordBytes);
        }
        frame.readerIndex(endIndex);
    }
}
