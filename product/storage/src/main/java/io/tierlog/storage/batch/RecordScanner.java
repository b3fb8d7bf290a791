package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of one batch at a time and checks their framing, without copying keys or values. A compressed
 * batch passes through a fixed window, so memory does not depend on its decompressed size. Not thread-safe.
 */
final class RecordScanner {
    /** The records of a compressed batch exceed the limit that was passed to {@link #openBatch}. */
    static final class SizeLimitException extends IOException {
        private static final long serialVersionUID = 1;

        SizeLimitException(long maxRecordBytes) {
            super("The decompressed records exceed the limit of " + maxRecordBytes + " bytes");
        }
    }

    private static final int WINDOW_BYTES = 32 * 1024;
    private static final int SNAPPY_HEADER_BYTES = 16;
    private static final long SNAPPY_MAGIC = 0x82534E4150505900L;

    /** Snappy's densest element encodes 64 bytes in 3. */
    private static final int SNAPPY_MAX_RATIO = 22;

    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private ByteBuf source = Unpooled.EMPTY_BUFFER;
    private @Nullable InputStream stream;
    private int index;
    private int limit;

    /** The position in the decompressed records of index 0 of {@code source}. */
    private long sourcePosition;

    private long maxRecordBytes;
    private long timestampDelta;
    private int offsetDelta;

    /** Starts on the batch at {@code batchIndex}, whose size is valid. The caller then calls {@link #closeBatch}. */
    void openBatch(ByteBuf buffer, int batchIndex, long maxRecordBytes) throws IOException {
        this.maxRecordBytes = maxRecordBytes;
        source = buffer;
        index = batchIndex + RecordBatches.HEADER_BYTES;
        limit = batchIndex + RecordBatches.getSizeBytes(buffer, batchIndex);
        sourcePosition = -index;
        int codecId = RecordBatches.getCodecId(buffer, batchIndex);
        if (codecId != 0) {
            openStream(codecId);
        }
    }

    /** Reads the next record, whose deltas the getters then return. */
    void readRecord() throws IOException {
        int length = readVarint();
        long startPosition = getPosition();
        readByte();
        timestampDelta = readVarlong();
        offsetDelta = readVarint();
        skipField("keyLength", -1);
        skipField("valueLength", -1);
        int headerCount = readVarint();
        if (headerCount < 0) {
            throw new CorruptDataException("A record has headerCount=" + headerCount);
        }
        for (int header = 0; header < headerCount; header++) {
            skipField("headerKeyLength", 0);
            skipField("headerValueLength", -1);
        }
        if (getPosition() - startPosition != length) {
            throw new CorruptDataException("A record has length=%d, but its fields have %d bytes"
                    .formatted(length, getPosition() - startPosition));
        }
    }

    long getTimestampDelta() {
        return timestampDelta;
    }

    int getOffsetDelta() {
        return offsetDelta;
    }

    boolean hasRemainingBytes() throws IOException {
        return index < limit || refillWindow();
    }

    void closeBatch() throws IOException {
        source = Unpooled.EMPTY_BUFFER;
        InputStream openStream = stream;
        if (openStream != null) {
            stream = null;
            openStream.close();
        }
    }

    private void openStream(int codecId) throws IOException {
        if (codecId > CompressionType.ZSTD.id) {
            throw new CorruptDataException("Unknown compression codecId=" + codecId);
        }
        ByteBuffer compressed = source.nioBuffer(index, limit - index).slice();
        CompressionType codec = CompressionType.forId(codecId);
        if (codec == CompressionType.SNAPPY) {
            checkSnappyLengths();
        }
        try {
            stream = Compression.of(codec).build().wrapForInput(compressed, RecordBatches.MAGIC, codecBuffers);
        } catch (KafkaException e) {
            throw new CorruptDataException("Invalid %s header: %s".formatted(codec, e.getMessage()));
        }
        if (window.capacity() == 0) {
            window = Unpooled.wrappedBuffer(new byte[WINDOW_BYTES]);
        }
        source = window;
        index = 0;
        limit = 0;
        sourcePosition = 0;
    }

    /** The Snappy library allocates whatever length a block declares, so each length is bounded first. */
    private void checkSnappyLengths() throws IOException {
        if (!isAtSnappyHeader()) {
            checkSnappyBlock(limit - index);
        }
        while (index < limit) {
            if (isAtSnappyHeader()) {
                index += SNAPPY_HEADER_BYTES;
            } else {
                int blockBytes = limit - index < Integer.BYTES ? -1 : source.getInt(index);
                index += Integer.BYTES;
                checkSnappyBlock(blockBytes);
            }
        }
    }

    private boolean isAtSnappyHeader() {
        return limit - index >= SNAPPY_HEADER_BYTES && source.getLong(index) == SNAPPY_MAGIC;
    }

    private void checkSnappyBlock(int blockBytes) throws IOException {
        if (blockBytes <= 0 || blockBytes > limit - index) {
            throw new CorruptDataException("A snappy block has an invalid length=" + blockBytes);
        }
        int endIndex = index + blockBytes;
        long declaredBytes = readUnsignedVarlong(5);
        if (declaredBytes > (long) blockBytes * SNAPPY_MAX_RATIO) {
            throw new CorruptDataException(
                    "A snappy block of length=%d declares decompressedLength=%d".formatted(blockBytes, declaredBytes));
        }
        if (declaredBytes > maxRecordBytes) {
            throw new SizeLimitException(maxRecordBytes);
        }
        index = endIndex;
    }

    private long getPosition() {
        return sourcePosition + index;
    }

    private void skipField(String name, int minimumLength) throws IOException {
        int length = readVarint();
        if (length < minimumLength) {
            throw new CorruptDataException("A record has %s=%d".formatted(name, length));
        }
        int remainingBytes = Math.max(length, 0);
        while (remainingBytes > limit - index) {
            remainingBytes -= limit - index;
            requireNextWindow();
        }
        index += remainingBytes;
    }

    private int readVarint() throws IOException {
        long value = readUnsignedVarlong(5);
        if (value >>> Integer.SIZE != 0) {
            throw new CorruptDataException("A record has a varint above 32 bits: value=" + value);
        }
        return (int) (value >>> 1) ^ -(int) (value & 1);
    }

    private long readVarlong() throws IOException {
        long value = readUnsignedVarlong(10);
        return (value >>> 1) ^ -(value & 1);
    }

    private long readUnsignedVarlong(int maxBytes) throws IOException {
        long value = 0;
        for (int shift = 0; shift < 7 * maxBytes; shift += 7) {
            byte next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new CorruptDataException("A variable-length integer exceeds maxBytes=" + maxBytes);
    }

    private byte readByte() throws IOException {
        if (index == limit) {
            requireNextWindow();
        }
        return source.getByte(index++);
    }

    private void requireNextWindow() throws IOException {
        if (!refillWindow()) {
            throw new CorruptDataException("The records end unexpectedly at position=" + (sourcePosition + limit));
        }
    }

    private boolean refillWindow() throws IOException {
        if (stream == null) {
            return false;
        }
        sourcePosition += limit;
        index = 0;
        try {
            limit = stream.readNBytes(window.array(), 0, WINDOW_BYTES);
        } catch (RuntimeException e) {
            // The codecs report some malformed input with unchecked exceptions.
            throw new CorruptDataException("Decompression failed: " + e);
        }
        if (sourcePosition + limit > maxRecordBytes) {
            throw new SizeLimitException(maxRecordBytes);
        }
        return limit > 0;
    }
}
