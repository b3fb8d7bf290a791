package io.tierlog.objectformat;

/**
 * One checksummed unit of a segment object: a chunk of batches, or the producer snapshot.
 *
 * @param position its first byte in the object
 * @param sizeBytes its uncompressed size
 * @param checksum the CRC32C of its stored bytes
 */
public record StoredBlock(long position, int storedBytes, int sizeBytes, Codec codec, int checksum) {
    /** How a block is stored. The ordinals are part of the format. */
    public enum Codec {
        NONE,
        ZSTD
    }

    public long getEndPosition() {
        return position + storedBytes;
    }
}
