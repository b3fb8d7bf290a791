package io.tierlog.storage.segment;

import io.tierlog.common.format.BatchBlockEncoder;
import io.tierlog.common.format.RecordBatches;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The identity of one segment's file, shared by the event loop, the writing thread and readers. The file holds the
 * batches in blocks, each after a {@link BlockHeader}, and, once the segment is closed, a {@link FileFooter}.
 */
public final class SegmentFile {
    /** The start of a batch in the file. */
    record Cursor(long offset, long position, int generation) {}

    private final Path directory;
    private final long startOffset;
    private final long fileId;
    private final long expectedBytes;
    private final boolean isPlain;
    private final AtomicInteger generation = new AtomicInteger();

    /** Where the last read ended, so that a sequential read needs no index. */
    volatile @Nullable Cursor lastCursor;

    /** Whether this process has opened the file for writing. This and the next fields are owned by the writing thread. */
    boolean isOpened;

    /** Whether a write of this process has synced the file's directory entry. */
    boolean isEntrySynced;

    /** How much of a reused file has not been overwritten. */
    long reusedTailBytes;

    /** The size that a reused file had before it was overwritten. */
    long reusedBytes;

    private @Nullable BatchBlockEncoder encoder;

    /**
     * @param fileId distinguishes the file from those of removed segments with the same {@code startOffset}
     * @param expectedBytes an estimate of the segment's final size, or 0
     */
    public SegmentFile(Path directory, long startOffset, long fileId, long expectedBytes, boolean isPlain) {
        this.isPlain = isPlain;
        this.expectedBytes = expectedBytes;
        this.directory = directory;
        this.startOffset = startOffset;
        this.fileId = fileId;
    }

    public Path getDirectory() {
        return directory;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getExpectedBytes() {
        return expectedBytes;
    }

    public long getFileId() {
        return fileId;
    }

    /** Returns whether the file was created by release 0.1.0, and so holds batches without blocks. */
    public boolean isPlain() {
        return isPlain;
    }

    /** Returns a value that distinguishes this file's headers and footer from those of other files. */
    long computeSalt() {
        long salt =
                RecordBatches.mixBits(String.valueOf(directory.getFileName()).hashCode());
        return RecordBatches.mixBits(RecordBatches.mixBits(salt ^ startOffset) ^ fileId);
    }

    BatchBlockEncoder getEncoder(SegmentIo io) {
        if (encoder == null) {
            encoder = new BatchBlockEncoder(io.codec());
        }
        return encoder;
    }

    /** Returns the same identity with its own state for a writing thread. */
    SegmentFile copyIdentity() {
        return new SegmentFile(directory, startOffset, fileId, expectedBytes, isPlain);
    }

    public String getName() {
        String offsetDigits = Long.toString(startOffset);
        return "0".repeat(20 - offsetDigits.length()) + offsetDigits + "-" + fileId + ".log";
    }

    public Path getPath() {
        return directory.resolve(getName());
    }

    public int getGeneration() {
        return generation.get();
    }

    /** Makes existing readers fail. Called before the file is deleted or overwritten, and after it is replaced. */
    public void invalidateReaders() {
        generation.incrementAndGet();
    }
}
