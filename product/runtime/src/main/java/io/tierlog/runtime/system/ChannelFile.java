package io.tierlog.runtime.system;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file. An interrupt of a calling thread closes it for all threads; a {@link Worker} is never interrupted. */
final class ChannelFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;
    private final SpaceReserve reserve;
    private final boolean isDirect;

    ChannelFile(Path path, FileChannel channel, Disk.Mode mode, SpaceReserve reserve) {
        this.reserve = reserve;
        this.path = path;
        this.channel = channel;
        this.isDirect = mode.isDirect();
    }

    @Override
    public int read(ByteBuffer destination, long position) throws IOException {
        checkAlignment(destination, position);
        int totalBytes = 0;
        while (destination.hasRemaining()) {
            int readBytes = channel.read(destination, position + totalBytes);
            totalBytes += Math.max(readBytes, 0);
            // A partial block is the end of the file, and a direct read after it would be unaligned.
            if (readBytes < 0 || (isDirect && readBytes % Disk.BLOCK_SIZE != 0)) {
                break;
            }
        }
        return totalBytes;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
        checkAlignment(source, position);
        long nextPosition = position;
        while (source.hasRemaining()) {
            long writePosition = nextPosition;
            nextPosition += reserve.runWithSpace(() -> channel.write(source, writePosition));
        }
    }

    @Override
    public void sync() throws IOException {
        // fdatasync also persists a change of the size.
        channel.force(false);
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
        channel.truncate(sizeBytes);
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void checkAlignment(ByteBuffer buffer, long position) {
        if (isDirect) {
            int bufferOffset =
                    buffer.isDirect() ? buffer.alignmentOffset(buffer.position(), Disk.BLOCK_SIZE) : buffer.position();
            Disk.checkAlignment(path, position, buffer.remaining(), bufferOffset);
        }
    }
}
