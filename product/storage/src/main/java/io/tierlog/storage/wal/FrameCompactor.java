package io.tierlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes a frame of the {@link TailRing} without the bodies of its bypassed batches, through a staging buffer. Blocking;
 * used by the WAL's thread.
 */
final class FrameCompactor {
    private final TailRing ring;
    private final ByteBuf source;
    private final WalFiles files;
    private final long salt;
    private final ByteBuffer memory;
    private final ByteBuf staging;

    FrameCompactor(TailRing ring, WalFiles files, long salt, ByteBuffer memory) {
        this.ring = ring;
        this.source = ring.getBuffer().duplicate();
        this.files = files;
        this.salt = salt;
        this.memory = memory;
        this.staging = Unpooled.wrappedBuffer(memory);
    }

    /** Durably writes the frame that the ring holds in {@code [startPosition, endPosition)} to {@code filePosition}. */
    void writeFrame(long startPosition, long endPosition, long filePosition) throws IOException {
        long firstPosition = startPosition + WalFormat.FRAME_HEADER_BYTES;
        long length = WalFormat.FRAME_HEADER_BYTES;
        long checksum = 0;
        for (long position = firstPosition; position < endPosition; position = skipRecord(position)) {
            length += WalFormat.getRecordBytes(source, ring.getIndex(position));
            checksum = WalFormat.updateBodyChecksum(checksum, source, ring.getIndex(position));
        }
        files.reserveFrame(filePosition, WalFormat.alignToBlock(length));
        WalFormat.writeFrameHeader(staging, 0, salt, filePosition, length, checksum);
        staging.setIndex(0, WalFormat.FRAME_HEADER_BYTES);

        long nextFilePosition = filePosition;
        for (long position = firstPosition; position < endPosition; position = skipRecord(position)) {
            int index = ring.getIndex(position);
            int endIndex = index + (int) WalFormat.getRecordBytes(source, index);
            while (index < endIndex) {
                int copiedBytes = Math.min(endIndex - index, staging.writableBytes());
                staging.writeBytes(source, index, copiedBytes);
                index += copiedBytes;
                if (!staging.isWritable()) {
                    nextFilePosition = writeStagedBytes(nextFilePosition);
                }
            }
        }
        writeStagedBytes(nextFilePosition);
    }

    private long skipRecord(long position) {
        return position + WalFormat.getCachedRecordBytes(source, ring.getIndex(position));
    }

    private long writeStagedBytes(long filePosition) throws IOException {
        int length = (int) WalFormat.alignToBlock(staging.writerIndex());
        files.writeBytes(memory.slice(0, length), filePosition);
        staging.clear();
        return filePosition + length;
    }
}
