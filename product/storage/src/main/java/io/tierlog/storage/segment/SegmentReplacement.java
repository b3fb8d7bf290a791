package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A temporary file that receives another replica's copy of a segment. It is open only during a call, because any number of partitions may be under repair. Blocking; used by one thread at a time. */
public final class SegmentReplacement {
    private final SegmentIo io;
    private final Path path;
    private final SegmentSummary expected;
    private final SegmentSummary received;

    private final SegmentFile file;
    private final @Nullable BlockIndex blocks;

    public SegmentReplacement(SegmentIo io, SegmentFile replacedFile, Path path, SegmentSummary expected) {
        this.file = replacedFile.copyIdentity();
        this.blocks = file.isPlain() ? null : new BlockIndex();
        this.io = io;
        this.path = path;
        this.expected = expected;
        this.received = new SegmentSummary(expected.getStartOffset(), expected.getEpoch());
    }

    public Path getPath() {
        return path;
    }

    /** Returns the size of the file without its footer. */
    public long getStoredBytes() {
        return blocks == null ? received.getSizeBytes() : blocks.getFileBytes();
    }

    /** Verifies and writes the next batches. */
    public void appendBatches(ByteBuf batches) throws IOException {
        RecordBatches.verifyBatches(batches, received.getEndOffset(), expected.getEpoch());
        if (received.getSizeBytes() + batches.readableBytes() > expected.getSizeBytes()) {
            throw new CorruptDataException("The batches for path=%s exceed the segment %s".formatted(path, expected));
        }
        try (DirectAppender appender = openAppender()) {
            if (blocks == null) {
                writeBytes(appender, ByteRanges.wrapBuffer(batches.nioBuffer()));
            } else {
                SegmentWrite write = SegmentWrite.createUnshared(
                        file,
                        blocks,
                        received.getSizeBytes(),
                        received.getChecksum(),
                        batches.readableBytes(),
                        ByteRanges.wrapBatches(batches));
                BlockWriter blockWriter = new BlockWriter(io, write, blocks, null);
                writeBytes(appender, blockWriter);
                blockWriter.updateIndex();
            }
        }
        received.addBatches(batches, io.indexIntervalBytes());
    }

    /** Checks that the file has exactly the segment's batches, adds the footer, and syncs and closes it. */
    public void finishFile() throws IOException {
        if (!received.hasSameTotals(expected)) {
            throw new CorruptDataException(
                    "The batches for path=%s are %s, expected %s".formatted(path, received, expected));
        }
        ByteBuffer footer = new FileFooter(received, blocks).encodeFooter(file);
        try (DirectAppender appender = openAppender()) {
            writeBytes(appender, ByteRanges.wrapBuffer(footer));
            appender.truncateFile(getStoredBytes() + footer.remaining());
            appender.syncFile();
        }
    }

    /** Reads the first block of the finished file from the device. It fails if the disk accepts writes, but returns nothing. */
    public void readFirstBlock() throws IOException {
        ByteBuffer buffer = io.buffers().acquireBuffer();
        try (DiskFile input = io.disk().openFile(path, Disk.Mode.READ_DIRECT)) {
            input.read(buffer.clear().limit(Disk.BLOCK_SIZE), 0);
        } finally {
            io.buffers().releaseBuffer(buffer);
        }
    }

    public void discardFile() throws IOException {
        io.disk().delete(path);
    }

    private DirectAppender openAppender() throws IOException {
        if (received.getSizeBytes() == 0) {
            io.disk().createDirectoriesDurably(Objects.requireNonNull(path.getParent()));
        }
        return new DirectAppender(io.disk(), path);
    }

    private void writeBytes(DirectAppender appender, ByteRanges source) throws IOException {
        ByteBuffer staging = io.buffers().acquireBuffer();
        try {
            appender.appendBytes(getStoredBytes(), source, staging, false);
        } finally {
            io.buffers().releaseBuffer(staging);
        }
    }
}
