package io.tierlog.common.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The envelope of small files and objects: {@code magic}, {@code version}, payload length, payload, and a CRC32C of all
 * preceding bytes; the integers are 32-bit big-endian. The envelope is the same in every version, so that a damaged
 * version field is reported as damage.
 *
 * @param name the kind of data, for error messages
 * @param version the version that is written, and the highest that is read; from 1
 */
public record BlobFormat(String name, int magic, int version) {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** The encoded size minus the payload size. */
    public static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

    /** A verified payload and the version that it was written in. */
    public record Blob(int version, byte[] payload) {}

    /** Returns the format that writes {@code writtenVersion}, for contents that need no later one. */
    public BlobFormat withVersion(int writtenVersion) {
        return new BlobFormat(name, magic, writtenVersion);
    }

    public byte[] encode(byte[] payload) {
        ByteBuffer encoded = ByteBuffer.allocate(OVERHEAD_BYTES + payload.length);
        encodeParts(List.of(payload)).forEach(encoded::put);
        return encoded.array();
    }

    /** Returns the envelope around the concatenation of {@code payloadParts} as buffers, without copying the parts. */
    public List<ByteBuffer> encodeParts(List<byte[]> payloadParts) {
        int payloadBytes = Math.toIntExact(
                payloadParts.stream().mapToLong(part -> part.length).sum());
        List<ByteBuffer> buffers = new ArrayList<>();
        buffers.add(ByteBuffer.allocate(HEADER_BYTES)
                .putInt(magic)
                .putInt(version)
                .putInt(payloadBytes)
                .flip());
        payloadParts.forEach(part -> buffers.add(ByteBuffer.wrap(part)));
        CRC32C checksum = new CRC32C();
        buffers.forEach(buffer -> checksum.update(buffer.duplicate()));
        buffers.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()));
        return buffers;
    }

    /** Verifies {@code encoded}; {@code source} is its path or object key, for error messages. */
    public Blob decode(byte[] encoded, Object source) throws CorruptDataException, NewerVersionException {
        if (encoded.length < OVERHEAD_BYTES) {
            throw createDamageException(
                    source, "size=%d is below the minimum of %d bytes".formatted(encoded.length, OVERHEAD_BYTES));
        }
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        int checksumIndex = encoded.length - Integer.BYTES;
        checkField(source, "magic", buffer.getInt(), magic);
        int storedVersion = buffer.getInt();
        checkField(source, "payloadLength", buffer.getInt(), encoded.length - OVERHEAD_BYTES);
        checkField(source, "checksum", buffer.getInt(checksumIndex), computeChecksum(encoded));
        if (storedVersion > version) {
            throw new NewerVersionException(name + " " + source, storedVersion, version);
        }
        return new Blob(storedVersion, Arrays.copyOfRange(encoded, HEADER_BYTES, checksumIndex));
    }

    private void checkField(Object source, String fieldName, int actual, int expected) throws CorruptDataException {
        if (actual != expected) {
            throw createDamageException(source, "%s=0x%08x, expected 0x%08x".formatted(fieldName, actual, expected));
        }
    }

    private CorruptDataException createDamageException(Object source, String detail) {
        return new CorruptDataException("%s %s is damaged: %s".formatted(name, source, detail));
    }

    private static int computeChecksum(byte[] encoded) {
        return Checksums.computeCrc32c(ByteBuffer.wrap(encoded, 0, encoded.length - Integer.BYTES));
    }
}
