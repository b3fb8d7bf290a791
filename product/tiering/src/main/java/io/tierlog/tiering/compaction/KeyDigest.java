package io.tierlog.tiering.compaction;

import io.tierlog.storage.batch.StoredRecordReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Computes a 128-bit digest of the key that is written to it. The digest is cryptographic and each pass has its own salt, so
 * that no choice of keys makes one key's record replace that of another. Not thread-safe.
 */
final class KeyDigest extends OutputStream {
    private static final int DIGEST_BYTES = 32;

    private final MessageDigest digest;
    private final byte[] salt;
    private final ByteBuffer result = ByteBuffer.allocate(DIGEST_BYTES);

    KeyDigest(long salt) {
        this.salt = ByteBuffer.allocate(Long.BYTES).putLong(salt).array();
        try {
            this.digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Digests the key of the current record of {@code reader}, and returns whether that record is a tombstone. */
    boolean digestKey(StoredRecordReader reader) throws IOException {
        digest.update(salt);
        boolean isTombstone = reader.copyKey(this);
        try {
            digest.digest(result.array(), result.arrayOffset(), DIGEST_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        return isTombstone;
    }

    long getHighBits() {
        return result.getLong(0);
    }

    long getLowBits() {
        return result.getLong(Long.BYTES);
    }

    @Override
    public void write(int value) {
        digest.update((byte) value);
    }

    @Override
    public void write(byte[] bytes, int index, int length) {
        digest.update(bytes, index, length);
    }
}
