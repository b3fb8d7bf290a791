package io.tierlog.storage.segment;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntFunction;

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

    private long endPosition;

    DirectAppender(Disk disk, Path path) throws IOException {
        this.disk = disk;
        this.path = path;
        this.file = disk.openFile(path, Disk.Mode.WRITE_DIRECT);
    }

    /** Writes {@code sourceCount} buffers from {@code position} on, through the aligned buffer {@code staging}. */
    void appendBytes(long position, int sourceCount, IntFunction<ByteBuffer> sources, ByteBuffer staging)
            throws IOException {
        if (position != endPosition && !readLastBlock(position, staging)) {
            appendThroughPageCache(position, sourceCount, sources);
            return;
        }
        long blockPosition = position & -Disk.BLOCK_SIZE;
        int stagedBytes = (int) (position - blockPosition);
        staging.clear().put(0, lastBlock, 0, stagedBytes);
        for (int index = 0; index < sourceCount; index++) {
            ByteBuffer source = sources.apply(index);
            for (int sourceIndex = source.position(); sourceIndex < source.limit(); ) {
                int length = Math.min(source.limit() - sourceIndex, staging.capacity() - stagedBytes);
                staging.put(stagedBytes, source, sourceIndex, length);
                sourceIndex += length;
                stagedBytes += length;
                if (stagedBytes == staging.capacity()) {
                    file.write(staging.slice(0, stagedBytes), blockPosition);
                    blockPosition += stagedBytes;
                    stagedBytes = 0;
                }
            }
        }
        writeRemainder(staging, stagedBytes, blockPosition);
    }

    /** Cuts the file to {@code sizeBytes}, which removes the padding and anything that a truncation left. */
    void truncateFile(long sizeBytes) throws IOException {
        file.truncate(sizeBytes);
    }

    void syncFile() throws IOException {
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeRemainder(ByteBuffer staging, int stagedBytes, long blockPosition) throws IOException {
        int lastBlockBytes = stagedBytes % Disk.BLOCK_SIZE;
        int length = stagedBytes - lastBlockBytes;
        if (lastBlockBytes > 0) {
            staging.get(length, lastBlock, 0, lastBlockBytes);
            Arrays.fill(lastBlock, lastBlockBytes, Disk.BLOCK_SIZE, (byte) 0);
            staging.put(length, lastBlock);
            length += Disk.BLOCK_SIZE;
        }
        if (length > 0) {
            file.write(staging.slice(0, length), blockPosition);
        }
        endPosition = blockPosition + stagedBytes;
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
    private void appendThroughPageCache(long startPosition, int sourceCount, IntFunction<ByteBuffer> sources)
            throws IOException {
        endPosition = -1;
        try (DiskFile buffered = disk.openFile(path, Disk.Mode.WRITE)) {
            long position = startPosition;
            for (int index = 0; index < sourceCount; index++) {
                ByteBuffer source = sources.apply(index);
                int length = source.remaining();
                buffered.write(source, position);
                position += length;
            }
            buffered.sync();
        }
    }
}
