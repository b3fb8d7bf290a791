package io.tierlog.common.format;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C of one piece of data. */
public final class Checksums {
    private Checksums() {}

    /** Returns the CRC32C of the remaining bytes, and consumes them. */
    public static int computeCrc32c(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
