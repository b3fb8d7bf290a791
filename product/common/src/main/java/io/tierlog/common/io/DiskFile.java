package io.tierlog.common.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file with blocking, positional operations. Thread-safe. */
public interface DiskFile extends Closeable {
    /** Reads until {@code destination} is full or the file ends, and returns the number of bytes read. */
    int read(ByteBuffer destination, long position) throws IOException;

    /** Writes all remaining bytes of {@code source}. */
    void write(ByteBuffer source, long position) throws IOException;

    /** Makes the contents and the size durable. */
    void sync() throws IOException;

    /** Shortens the file to {@code sizeBytes}, if it is longer. */
    void truncate(long sizeBytes) throws IOException;

    long getSize() throws IOException;
}
