package io.tierlog.storage.segment;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Appends bytes of any length to a file with direct writes, which must cover whole blocks. The last block is padded with
 * zeros, and written again, with the same leading bytes, by the next append. Used by one thread at a time.
 */
final class DirectAppender implements Closeable {
    private final Disk disk;
    private final Path path;
    private final DiskFile file;

    /** The bytes of the incomplete block before {@code endPosition}. */
    private final byte[] lastBlock = new byte[Disk.BLOCK_SIZE];

    /** The end of the bytes that have been staged or written, or -1 if {@code lastBlock} is unknown. */
    private long endPosition;

    private int stagedBytes;

    DirectAppender(Disk disk, Path path) throws IOException {
        this.disk = disk;
        this.path = path;
        this.file = disk.openFile(path, Disk.Mode.WRITE_DIRECT);
    }

    /**
     * Writes {@code ranges} from {@code position} on, through the aligned buffer {@code staging}.
     *
     * @param preservesTail whether the last block is completed with the file's bytes instead of zeros
     */
    void appendBytes(long position, ByteRanges ranges, ByteBuffer staging, boolean preservesTail) throws IOException {
        if (position != endPosition && !readLastBlock(position, staging)) {
            appendThroughPageCache(position, ranges);
            return;
        }
        endPosition = position;
        stagedBytes = (int) (position % Disk.BLOCK_SIZE);
        staging.clear().put(0, lastBlock, 0, stagedBytes);
        ranges.visitRanges((source, index, length) -> stageBytes(source, index, index + length, staging));
        writeRemainder(staging, preservesTail);
    }

    /** Cuts the file to {@code sizeBytes}, which removes the padding and anything that a truncation left. */
    void truncateFile(long sizeBytes) throws IOException {
        SpareFiles.truncateInSteps(file, sizeBytes);
    }

    DiskFile getFile() {
        return file;
    }

    void syncFile() throws IOException {
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void stageBytes(ByteBuffer source, int startIndex, int endIndex, ByteBuffer staging) throws IOException {
        for (int index = startIndex; index < endIndex; ) {
            int length = Math.min(endIndex - index, staging.capacity() - stagedBytes);
            staging.put(stagedBytes, source, index, length);
            index += length;
            stagedBytes += length;
            endPosition += length;
            if (stagedBytes == staging.capacity()) {
                file.write(staging.slice(0, stagedBytes), endPosition - stagedBytes);
                stagedBytes = 0;
            }
        }
    }

    private void writeRemainder(ByteBuffer staging, boolean preservesTail) throws IOException {
        int lastBlockBytes = stagedBytes % Disk.BLOCK_SIZE;
        int length = stagedBytes - lastBlockBytes;
        long position = endPosition - stagedBytes;
        if (lastBlockBytes > 0) {
            staging.get(length, lastBlock, 0, lastBlockBytes);
            Arrays.fill(lastBlock, lastBlockBytes, Disk.BLOCK_SIZE, (byte) 0);
            if (preservesTail && !readTail(position + length, lastBlockBytes, staging.slice(length, Disk.BLOCK_SIZE))) {
                file.write(staging.slice(0, length), position);
                appendThroughPageCache(
                        position + length, ByteRanges.wrapBuffer(ByteBuffer.wrap(lastBlock, 0, lastBlockBytes)));
                return;
            }
            staging.put(length, lastBlock);
            length += Disk.BLOCK_SIZE;
        }
        if (length > 0) {
            file.write(staging.slice(0, length), position);
        }
    }

    /** Copies the bytes from {@code startIndex} on of the block at {@code position} to {@code lastBlock}. */
    private boolean readTail(long position, int startIndex, ByteBuffer block) {
        try {
            int length = file.read(block, position);
            block.get(startIndex, lastBlock, startIndex, Math.max(0, length - startIndex));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Bytes that a short file lacks become zeros, which a reader later reports as damage. */
    private boolean readLastBlock(long position, ByteBuffer staging) {
        Arrays.fill(lastBlock, (byte) 0);
        if (position % Disk.BLOCK_SIZE != 0) {
            try {
                int length = file.read(staging.clear().slice(0, Disk.BLOCK_SIZE), position & -Disk.BLOCK_SIZE);
                staging.get(0, lastBlock, 0, length);
            } catch (IOException _) {
                return false;
            }
        }
        return true;
    }

    /** Leaves the unreadable block to the operating system, since padding it with zeros would destroy synced batches. */
    private void appendThroughPageCache(long position, ByteRanges ranges) throws IOException {
        endPosition = position;
        try (DiskFile buffered = disk.openFile(path, Disk.Mode.WRITE)) {
            ranges.visitRanges((source, index, length) -> {
                buffered.write(source.slice(index, length), endPosition);
                endPosition += length;
            });
            buffered.sync();
        } finally {
            endPosition = -1;
        }
    }
}
