package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;

/** Reads the fields of a stored structure, and reports one that ends early or has a wrong count as corrupt. */
@FunctionalInterface
public interface Decoder<T> {
    T readValue(ByteBuf input) throws IOException;

    /** Decodes all readable bytes of {@code input}; {@code name} describes them in error messages. */
    static <T> T decodeAll(String name, ByteBuf input, Decoder<T> decoder) throws IOException {
        T value;
        try {
            value = decoder.readValue(input);
        } catch (IndexOutOfBoundsException _) {
            throw new CorruptDataException("The %s ends unexpectedly at index=%d".formatted(name, input.readerIndex()));
        }
        if (input.isReadable()) {
            throw new CorruptDataException("The %s has %d trailing bytes".formatted(name, input.readableBytes()));
        }
        return value;
    }

    /** Verifies the envelope of {@code encoded} and decodes its payload. */
    static <T> T decodeBlob(BlobFormat format, byte[] encoded, Object source, Decoder<T> decoder) throws IOException {
        byte[] payload = format.decode(encoded, source).payload();
        return decodeAll(format.name(), Unpooled.wrappedBuffer(payload), decoder);
    }

    /** Reads a number of elements, each of at least {@code minimumElementBytes}, that the rest of the input can hold. */
    static int readCount(ByteBuf input, String name, int minimumElementBytes) throws CorruptDataException {
        int count = input.readInt();
        if (count < 0 || count > input.readableBytes() / minimumElementBytes) {
            throw new CorruptDataException(
                    "%s=%d does not fit into remainingBytes=%d".formatted(name, count, input.readableBytes()));
        }
        return count;
    }
}
