package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.OptionalInt;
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
    private static final int WINDOW_BYTES = 32 * 1024;
    private static final int COPY_BYTES = 4096;

    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private ByteBuf source = Unpooled.EMPTY_BUFFER;
    private @Nullable InputStream stream;
    private int index;
    private int limit;

    /** The position in the decompressed records of index 0 of {@code source}. */
    private long sourcePosition;

    private long maxRecordBytes;
    private long decompressedBytes;
    private long timestampDelta;
    private int offsetDelta;
    private int keyLength;
    private int recordLength;
    private long recordPosition;
    private byte[] copyBuffer = new byte[0];

    /** Starts on the stored batch at {@code batchIndex}. The caller then calls {@link #closeBatch}. */
    void openStoredBatch(ByteBuf buffer, int batchIndex) throws IOException {
        openBatch(buffer, batchIndex, Long.MAX_VALUE, false);
    }

    /**
     * Like {@link #openStoredBatch}, for a producer's batch, whose size is valid. If all records are read and {@link
     * #hasRemainingBytes} is false, compressed records were one complete frame that every client decodes.
     */
    void openReceivedBatch(ByteBuf buffer, int batchIndex, long maxRecordBytes) throws IOException {
        openBatch(buffer, batchIndex, maxRecordBytes, true);
    }

    /** Returns how many bytes this scanner has decompressed since its creation. */
    long getDecompressedBytes() {
        return decompressedBytes;
    }

    /** Reads the next record, whose deltas the getters then return. */
    void readRecord() throws IOException {
        readRecordHeader();
        skipBytes(Math.max(keyLength, 0));
        skipField("valueLength", -1);
        int headerCount = readVarint();
        if (headerCount < 0) {
            throw new CorruptDataException("A record has headerCount=" + headerCount);
        }
        for (int header = 0; header < headerCount; header++) {
            skipField("headerKeyLength", 0);
            skipField("headerValueLength", -1);
        }
        if (getPosition() - recordPosition != recordLength) {
            throw new CorruptDataException("A record has length=%d, but its fields have %d bytes"
                    .formatted(recordLength, getPosition() - recordPosition));
        }
    }

    /** Reads the next record up to the first byte of its key. */
    void readRecordHeader() throws IOException {
        recordLength = readVarint();
        recordPosition = getPosition();
        readByte();
        timestampDelta = readVarlong();
        offsetDelta = readVarint();
        keyLength = readFieldLength("keyLength", -1);
    }

    /** Returns -1 for a null key. */
    int getKeyLength() {
        return keyLength;
    }

    int getRemainingRecordBytes() {
        return (int) (recordPosition + recordLength - getPosition());
    }

    void copyBytes(int byteCount, OutputStream output) throws IOException {
        if (copyBuffer.length == 0) {
            copyBuffer = new byte[COPY_BYTES];
        }
        for (int remainingBytes = byteCount; remainingBytes > 0; ) {
            if (index == limit) {
                requireNextWindow();
            }
            int length = Math.min(Math.min(remainingBytes, limit - index), copyBuffer.length);
            source.getBytes(index, copyBuffer, 0, length);
            output.write(copyBuffer, 0, length);
            index += length;
            remainingBytes -= length;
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

    private void openBatch(ByteBuf buffer, int batchIndex, long maxRecordBytes, boolean checksFrame)
            throws IOException {
        this.maxRecordBytes = maxRecordBytes;

        source = buffer;
        index = batchIndex + RecordBatches.HEADER_BYTES;
        limit = batchIndex + RecordBatches.getSizeBytes(buffer, batchIndex);
        sourcePosition = -index;
        int codecId = RecordBatches.getCodecId(buffer, batchIndex);
        if (codecId != 0) {
            openStream(codecId, checksFrame);
        }
    }

    private void openStream(int codecId, boolean checksFrame) throws IOException {
        if (codecId > CompressionType.ZSTD.id) {
            throw new CorruptDataException("Unknown compression codecId=" + codecId);
        }
        CompressionType codec = CompressionType.forId(codecId);
        try {
            stream = checksFrame ? openCheckedDecoder(codec, source.slice(index, limit - index)) : openDecoder(codec);
        } catch (KafkaException e) {
            throw new CorruptDataException("Invalid %s header: %s".formatted(codec, e.getMessage()));
        } catch (IndexOutOfBoundsException _) {
            throw new CorruptDataException("The %s frame is incomplete".formatted(codec));
        }
        if (window.capacity() == 0) {
            window = Unpooled.wrappedBuffer(new byte[WINDOW_BYTES]);
        }
        source = window;
        index = 0;
        limit = 0;
        sourcePosition = 0;
    }

    private InputStream openCheckedDecoder(CompressionType codec, ByteBuf frame) throws IOException {
        return switch (codec) {
            case GZIP -> new GzipFrame(frame);
            case SNAPPY -> {
                SnappyFrame.checkFrame(frame, maxRecordBytes);
                yield openDecoder(codec);
            }
            case LZ4 -> {
                OptionalInt checksum = Lz4Frame.checkFrame(frame);
                yield checksum.isEmpty()
                        ? openDecoder(codec)
                        : Lz4Frame.verifyChecksum(openDecoder(codec), checksum.getAsInt());
            }
            case ZSTD -> {
                maxRecordBytes = Math.min(maxRecordBytes, ZstdFrame.checkFrame(frame));
                yield new ZstdDecoder(frame.readerIndex(0));
            }
            case NONE -> throw new IllegalArgumentException("codec=none has no frame");
        };
    }

    private InputStream openDecoder(CompressionType codec) {
        return Compression.of(codec)
                .build()
                .wrapForInput(source.nioBuffer(index, limit - index).slice(), RecordBatches.MAGIC, codecBuffers);
    }

    private long getPosition() {
        return sourcePosition + index;
    }

    private void skipField(String name, int minimumLength) throws IOException {
        skipBytes(Math.max(readFieldLength(name, minimumLength), 0));
    }

    int readFieldLength(String name, int minimumLength) throws IOException {
        int length = readVarint();
        if (length < minimumLength) {
            throw new CorruptDataException("A record has %s=%d".formatted(name, length));
        }
        return length;
    }

    void skipBytes(int byteCount) throws IOException {
        int remainingBytes = byteCount;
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
        decompressedBytes += limit;
        if (sourcePosition + limit > maxRecordBytes) {
            throw new SizeLimitException(maxRecordBytes);
        }
        return limit > 0;
    }
}
