package io.tierlog.storage;

import java.nio.file.Path;

/** A live view of one local segment: batches of one epoch, never none. Owned by the shard's event loop. */
public interface LocalSegment {
    long getStartOffset();

    /** Returns the exclusive end offset. */
    long getEndOffset();

    int getEpoch();

    /** Returns the size of the batches. */
    long getSizeBytes();

    /** Returns the size of the batches on the disk. Those that are not in the file yet count uncompressed. */
    long getStoredBytes();

    long getMaxTimestamp();

    /** Returns the checksum of the batches, which depends only on their bytes and so is equal on every replica. */
    long getChecksum();

    boolean isClosed();

    /** Returns whether a reader has found the file damaged, and it has not been repaired since. */
    boolean isDamaged();

    /** Returns the path of the file, which may not exist yet. */
    Path getPath();
}
