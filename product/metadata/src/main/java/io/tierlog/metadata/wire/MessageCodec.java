package io.tierlog.metadata.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.Connection;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.codec.StoredNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Frames the records of one sealed interface: the length and the characters of the record's name, and the record in the
 * format of {@link MetadataCodec}, whose version is the feature level. The record may be compressed with gzip. Thread-safe.
 */
public final class MessageCodec<T> {
    private static final int MIN_COMPRESSED_BYTES = 2 << 10;
    private static final int GZIP_BUFFER_BYTES = 16 << 10;

    /** Twice the size limit of an entry of the metadata log. */
    private static final int MAX_DECOMPRESSED_BYTES = 32 << 20;

    private final Class<T> messageType;
    private final Map<String, Class<? extends T>> typesByName = new HashMap<>();

    public MessageCodec(Class<T> messageType) {
        this.messageType = messageType;
        for (Class<?> type : messageType.getPermittedSubclasses()) {
            typesByName.put(StoredNames.getTypeName(type), type.asSubclass(messageType));
        }
    }

    public byte[] encodeMessage(T message, int featureLevel) {
        return addName(message, MetadataCodec.encodeValue(message, featureLevel));
    }

    /** Like {@link #encodeMessage}, for a frame that many nodes receive: a large record is compressed. */
    public byte[] encodeBroadcast(T message, int featureLevel) {
        byte[] value = MetadataCodec.encodeValue(message, featureLevel);
        if (value.length < MIN_COMPRESSED_BYTES) {
            return addName(message, value);
        }
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new FastGzipOutput(compressed)) {
            output.write(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return addName(message, compressed.toByteArray());
    }

    private byte[] addName(T message, byte[] value) {
        byte[] name = StoredNames.getTypeName(message.getClass()).getBytes(StandardCharsets.US_ASCII);
        return ByteBuffer.allocate(Byte.BYTES + name.length + value.length)
                .put((byte) name.length)
                .put(name)
                .put(value)
                .array();
    }

    public ByteBuf encodeFrame(T message, int featureLevel) {
        return Unpooled.wrappedBuffer(encodeMessage(message, featureLevel));
    }

    /** Sends {@code message} at the level of {@code connection}. */
    public void sendMessage(Connection connection, T message) {
        connection.sendEncoded(featureLevel -> encodeFrame(message, featureLevel));
    }

    /** Decodes the readable bytes of {@code frame}; throws for damaged input and for a newer version. */
    public T decodeFrame(ByteBuf frame) throws IOException {
        String description = messageType.getSimpleName();
        if (!frame.isReadable()) {
            throw new CorruptDataException(description + " is empty");
        }
        int nameLength = frame.readUnsignedByte();
        Class<? extends T> type = nameLength > frame.readableBytes()
                ? null
                : typesByName.get(frame.readCharSequence(nameLength, StandardCharsets.US_ASCII)
                        .toString());
        if (type == null) {
            throw new CorruptDataException(description + " has an unknown type");
        }
        try {
            return MetadataCodec.decodeValue(readValue(frame), type);
        } catch (IllegalArgumentException e) {
            throw e.getCause() instanceof NewerVersionException newer
                    ? newer
                    : new CorruptDataException(description + " is damaged: " + e.getMessage());
        }
    }

    private byte[] readValue(ByteBuf frame) throws CorruptDataException {
        if (frame.readableBytes() < Short.BYTES
                || frame.getUnsignedShortLE(frame.readerIndex()) != GZIPInputStream.GZIP_MAGIC) {
            return ByteBufUtil.getBytes(frame);
        }
        try (InputStream input = new GZIPInputStream(new ByteBufInputStream(frame), GZIP_BUFFER_BYTES)) {
            // A longer value is cut, and then fails its checksum.
            return input.readNBytes(MAX_DECOMPRESSED_BYTES);
        } catch (IOException e) {
            throw new CorruptDataException(messageType.getSimpleName() + " is damaged: " + e.getMessage());
        }
    }

    private static final class FastGzipOutput extends GZIPOutputStream {
        FastGzipOutput(OutputStream output) throws IOException {
            super(output, GZIP_BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
