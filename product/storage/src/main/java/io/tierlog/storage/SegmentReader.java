package io.tierlog.storage;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Blocking, verified reads of the batches that a segment file had when the reader was created. Thread-safe, and called
 * from a {@link Worker}. Any call throws {@link CorruptDataException} if the file is damaged, which is also
 * reported to the log's listener. It throws another {@link IOException} if the file cannot be opened now, or if the segment
 * has been deleted or truncated since; the caller then looks the offset up again.
 */
public interface SegmentReader {
    /** Returns the exclusive end offset of the readable batches. */
    long getEndOffset();

    /**
     * Returns whole batches, from the one that contains {@code offset} on, with verified checksums, offsets and epoch: at
     * least one, none at or above {@code limitOffset}, and otherwise at most {@code maxBytes}. The caller releases them.
     */
    ByteBuf readBatches(long offset, long limitOffset, int maxBytes) throws IOException;

    /** Returns the first record in {@code range} with a timestamp at or after {@code timestamp}, or null. */
    @Nullable
    TimestampMatch findTimestamp(long timestamp, OffsetRange range) throws IOException;

    /** Returns the first record with the highest timestamp in {@code range}, or null if it has no record. */
    @Nullable
    TimestampMatch findMaxTimestamp(OffsetRange range) throws IOException;

    /**
     * Returns the start of the first chunk at or after {@code position}, or the size of the readable batches. A chunk is a compressed
     * block that an upload can copy. Positions count the uncompressed bytes of the preceding batches.
     */
    long findChunkPosition(long position) throws IOException;

    /** Returns the chunk at a result of {@link #findChunkPosition}, with a verified checksum. The caller releases its stored bytes. */
    BatchBlock readChunk(long position) throws IOException;

    /** Writes what is left of the batches, uncompressed, to {@code target}. Damaged blocks leave zeros, and cause no exception. */
    void copyUnverifiedBatches(DiskFile target) throws IOException;
}
