package io.tierlog.metadata.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.Connection;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.codec.StoredNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/**
 * Frames the records of one sealed interface: the length and the characters of the record's name, and the record in the
 * format of {@link MetadataCodec}, whose version is the feature level. Thread-safe.
 */
public final class MessageCodec<T> {
    private final Class<T> messageType;
    private final Map<String, Class<? extends T>> typesByName = new HashMap<>();

    public MessageCodec(Class<T> messageType) {
        this.messageType = messageType;
        for (Class<?> type : messageType.getPermittedSubclasses()) {
            typesByName.put(StoredNames.getTypeName(type), type.asSubclass(messageType));
        }
    }

    public byte[] encodeMessage(T message, int featureLevel) {
        byte[] name = StoredNames.getTypeName(message.getClass()).getBytes(StandardCharsets.US_ASCII);
        byte[] value = MetadataCodec.encodeValue(message, featureLevel);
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
            return MetadataCodec.decodeValue(ByteBufUtil.getBytes(frame), type);
        } catch (IllegalArgumentException e) {
            throw e.getCause() instanceof NewerVersionException newer
                    ? newer
                    : new CorruptDataException(description + " is damaged: " + e.getMessage());
        }
    }
}
