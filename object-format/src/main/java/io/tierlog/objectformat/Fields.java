package io.tierlog.objectformat;

import io.tierlog.common.format.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.zip.CRC32C;

/** Field encodings and checks that the object formats share. */
final class Fields {
    private Fields() {}

    static ByteBuffer writeId(ByteBuffer buffer, UUID id) {
        return buffer.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    }

    static UUID readId(ByteBuffer buffer) {
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    /** Returns the CRC32C of the remaining bytes, and consumes them. */
    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    static <T> void checkEqual(String source, String fieldName, T actual, T expected) throws CorruptDataException {
        if (!actual.equals(expected)) {
            throw new CorruptDataException(
                    "%s is damaged: %s=%s, expected %s".formatted(source, fieldName, actual, expected));
        }
    }
}
