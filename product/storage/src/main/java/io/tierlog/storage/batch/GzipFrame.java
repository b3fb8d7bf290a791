package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Decompresses exactly one gzip member (RFC 1952). The JDK's stream also accepts further members and trailing bytes, of
 * which librdkafka decodes only the first member.
 */
final class GzipFrame extends InputStream {
    static final int MAGIC_AND_METHOD = 0x1F8B08;
    private static final int HEADER_CRC_FLAG = 0x02;
    private static final int EXTRA_FLAG = 0x04;
    private static final int NAME_FLAG = 0x08;
    private static final int COMMENT_FLAG = 0x10;
    private static final int RESERVED_FLAGS = 0xE0;
    private static final int FIXED_HEADER_BYTES = 10;
    private static final int TRAILER_BYTES = 8;

    /** Go's decoder refuses a longer name or comment. */
    private static final int MAX_TEXT_BYTES = 511;

    private final ByteBuf frame;
    private final CRC32 crc = new CRC32();
    private final Inflater inflater;

    /** Reads the header from the readable bytes of {@code frame}. */
    GzipFrame(ByteBuf frame) throws CorruptDataException {
        this.frame = frame;
        skipHeader();
        inflater = new Inflater(true);
        inflater.setInput(frame.nioBuffer());
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
    }

    @Override
    public int read(byte[] destination, int index, int length) throws IOException {
        int count;
        try {
            count = inflater.inflate(destination, index, length);
        } catch (DataFormatException e) {
            throw new CorruptDataException("The gzip member is invalid: " + e.getMessage());
        }
        crc.update(destination, index, count);
        if (count > 0 || length == 0) {
            return count;
        }
        if (!inflater.finished() || inflater.getRemaining() != TRAILER_BYTES) {
            throw new CorruptDataException(
                    "Expected exactly one complete gzip member, but remainingBytes=%d follow its data instead of %d"
                            .formatted(inflater.getRemaining(), TRAILER_BYTES));
        }
        int trailerIndex = frame.writerIndex() - TRAILER_BYTES;
        if (frame.getUnsignedIntLE(trailerIndex) != crc.getValue()
                || frame.getUnsignedIntLE(trailerIndex + Integer.BYTES) != inflater.getBytesWritten()) {
            throw new CorruptDataException("The gzip trailer does not match the decompressed records");
        }
        return -1;
    }

    @Override
    public void close() {
        inflater.end();
    }

    private void skipHeader() throws CorruptDataException {
        int startIndex = frame.readerIndex();
        int magicAndMethod = frame.readUnsignedMedium();
        int flags = frame.readUnsignedByte();
        if (magicAndMethod != MAGIC_AND_METHOD || (flags & RESERVED_FLAGS) != 0) {
            throw new CorruptDataException(
                    "The gzip header has magic=0x%06x and flags=0x%02x".formatted(magicAndMethod, flags));
        }
        frame.readerIndex(startIndex + FIXED_HEADER_BYTES);
        if ((flags & EXTRA_FLAG) != 0) {
            frame.skipBytes(frame.readUnsignedShortLE());
        }
        for (int textCount = Integer.bitCount(flags & (NAME_FLAG | COMMENT_FLAG)); textCount > 0; textCount--) {
            int textBytes = frame.bytesBefore((byte) 0);
            if (textBytes < 0 || textBytes > MAX_TEXT_BYTES) {
                throw new CorruptDataException(
                        "The gzip header has a name or comment of more than %d bytes".formatted(MAX_TEXT_BYTES));
            }
            frame.skipBytes(textBytes + 1);
        }
        if ((flags & HEADER_CRC_FLAG) != 0) {
            crc.update(frame.nioBuffer(startIndex, frame.readerIndex() - startIndex));
            if (frame.readShortLE() != (short) crc.getValue()) {
                throw new CorruptDataException("The gzip header has a wrong checksum");
            }
            crc.reset();
        }
    }
}
