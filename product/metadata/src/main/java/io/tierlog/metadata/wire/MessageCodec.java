package io.tierlog.metadata.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.codec.StoredNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/**
 * Frames the records of one sealed interface: the protocol version, the length and the characters of the record's
 * name, and the record in the format of {@link MetadataCodec}. Thread-safe.
 */
public final class MessageCodec<T> {
    private static final int PROTOCOL_VERSION = FeatureLevels.SUPPORTED.minLevel();
    private static final int HEADER_BYTES = 2;

    private final Class<T> messageType;
    private final Map<String, Class<? extends T>> typesByName = new HashMap<>();

    public MessageCodec(Class<T> messageType) {
        this.messageType = messageType;
        for (Class<?> type : messageType.getPermittedSubclasses()) {
            typesByName.put(StoredNames.getTypeName(type), type.asSubclass(messageType));
        }
    }

    public byte[] encodeMessage(T message) {
        byte[] name = StoredNames.getTypeName(message.getClass()).getBytes(StandardCharsets.US_ASCII);
        byte[] value = MetadataCodec.encodeValue(message);
        return ByteBuffer.allocate(HEADER_BYTES + name.length + value.length)
                .put((byte) PROTOCOL_VERSION)
                .put((byte) name.length)
                .put(name)
                .put(value)
                .array();
    }

    public ByteBuf encodeFrame(T message) {
        return Unpooled.wrappedBuffer(encodeMessage(message));
    }

    /** Decodes the readable bytes of {@code frame}; throws for damaged input and for a newer version. */
    public T decodeFrame(ByteBuf frame) throws IOException {
        String description = messageType.getSimpleName();
        if (frame.readableBytes() < HEADER_BYTES) {
            throw new CorruptDataException("%s has only %d bytes".formatted(description, frame.readableBytes()));
        }
        int version = frame.readUnsignedByte();
        if (version > FeatureLevels.SUPPORTED.maxLevel()) {
            throw new NewerVersionException(description, version, FeatureLevels.SUPPORTED.maxLevel());
        }
        if (version < PROTOCOL_VERSION) {
            throw new CorruptDataException(description + " has the unsupported version=" + version);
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
            return MetadataCodec.decodeValue(ByteBufUtil.getBytes(frame), type);
        } catch (IllegalArgumentException e) {
            throw new CorruptDataException(description + " is damaged: " + e.getMessage());
        }
    }
}
