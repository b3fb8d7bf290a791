package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.CheckedInputStream;
import net.jpountz.xxhash.StreamingXXHash32;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Checks that records are exactly one complete LZ4 frame. Kafka's decoder checks the header and the blocks. Unlike other
 * clients, it ignores trailing bytes, the content size, the content checksum and matches at distance 0.
 */
final class Lz4Frame {
    private static final int BLOCK_CHECKSUM_FLAG = 0x10;
    private static final int CONTENT_SIZE_FLAG = 0x08;
    private static final int CONTENT_CHECKSUM_FLAG = 0x04;
    private static final int MIN_MATCH_BYTES = 4;
    private static final int EXTENDED_LENGTH = 15;

    private Lz4Frame() {}

    /** Returns the content checksum, if the frame has one. */
    static OptionalInt checkFrame(ByteBuf frame) throws CorruptDataException {
        int flags = frame.skipBytes(Integer.BYTES).readUnsignedByte();
        frame.skipBytes(1);
        long declaredBytes = (flags & CONTENT_SIZE_FLAG) != 0 ? frame.readLongLE() : 0;
        frame.skipBytes(1);
        long contentBytes = 0;
        for (int blockHeader = frame.readIntLE(); blockHeader != 0; blockHeader = frame.readIntLE()) {
            // The highest bit marks a block that is stored uncompressed.
            ByteBuf block = frame.readSlice(blockHeader & Integer.MAX_VALUE);
            long blockBytes = blockHeader < 0 ? block.readableBytes() : measureBlock(block.nioBuffer());
            if (blockBytes == 0) {
                throw new CorruptDataException("The lz4 frame has an empty block");
            }
            contentBytes += blockBytes;
            frame.skipBytes((flags & BLOCK_CHECKSUM_FLAG) != 0 ? Integer.BYTES : 0);
        }
        OptionalInt checksum =
                (flags & CONTENT_CHECKSUM_FLAG) != 0 ? OptionalInt.of(frame.readIntLE()) : OptionalInt.empty();
        if (frame.isReadable()) {
            throw new CorruptDataException(
                    "Expected exactly one lz4 frame, but %d bytes follow it".formatted(frame.readableBytes()));
        }
        if (declaredBytes != 0 && declaredBytes != contentBytes) {
            throw new CorruptDataException(
                    "The lz4 frame declares contentSize=%d, but has %d".formatted(declaredBytes, contentBytes));
        }
        return checksum;
    }

    /** Returns a stream that throws at the end of {@code content} unless it had {@code expectedChecksum}. */
    static InputStream verifyChecksum(InputStream content, int expectedChecksum) {
        StreamingXXHash32 hash = XXHashFactory.safeInstance().newStreamingHash32(0);
        return new CheckedInputStream(content, hash.asChecksum()) {
            @Override
            public int read(byte[] destination, int index, int length) throws IOException {
                int count = super.read(destination, index, length);
                if (count < 0 && hash.getValue() != expectedChecksum) {
                    throw new CorruptDataException("The lz4 frame has a wrong content checksum");
                }
                return count;
            }
        };
    }

    /** Returns the decompressed size of a block. It runs once per match of every batch, so it uses absolute indexes. */
    private static long measureBlock(ByteBuffer block) throws CorruptDataException {
        long sizeBytes = 0;
        int index = block.position();
        while (true) {
            int token = block.get(index++) & 0xFF;
            long literalBytes = token >> 4;
            for (int next = literalBytes == EXTENDED_LENGTH ? 0xFF : 0; next == 0xFF; literalBytes += next) {
                next = block.get(index++) & 0xFF;
            }
            sizeBytes += literalBytes;
            if (literalBytes >= block.limit() - index) {
                return sizeBytes;
            }
            index += (int) literalBytes;
            if (block.getShort(index) == 0) {
                throw new CorruptDataException("The lz4 frame has a match at distance=0");
            }
            index += Short.BYTES;
            sizeBytes += MIN_MATCH_BYTES + (token & EXTENDED_LENGTH);
            for (int next = (token & EXTENDED_LENGTH) == EXTENDED_LENGTH ? 0xFF : 0; next == 0xFF; sizeBytes += next) {
                next = block.get(index++) & 0xFF;
            }
        }
    }
}
