package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/** A temporary file that receives another replica's copy of a segment. It is open only during a call, because any number of partitions may be under repair. Blocking; used by one thread at a time. */
public final class SegmentReplacement {
    private final SegmentIo io;
    private final Path path;
    private final SegmentSummary expected;
    private final SegmentSummary received;

    public SegmentReplacement(SegmentIo io, Path path, SegmentSummary expected) {
        this.io = io;
        this.path = path;
        this.expected = expected;
        this.received = new SegmentSummary(expected.getStartOffset(), expected.getEpoch());
    }

    public Path getPath() {
        return path;
    }

    /** Verifies and writes the next batches. */
    public void appendBatches(ByteBuf batches) throws IOException {
        RecordBatches.verifyBatches(batches, received.getEndOffset(), expected.getEpoch());
        if (received.getSizeBytes() + batches.readableBytes() > expected.getSizeBytes()) {
            throw new CorruptDataException("The batches for path=%s exceed the segment %s".formatted(path, expected));
        }
        try (DirectAppender appender = openAppender()) {
            writeBytes(appender, batches.nioBuffer());
        }
        received.addBatches(batches, io.indexIntervalBytes());
    }

    /** Checks that the file has exactly the segment's batches, adds the footer, and syncs and closes it. */
    public void finishFile() throws IOException {
        if (!received.hasSameTotals(expected)) {
            throw new CorruptDataException(
                    "The batches for path=%s are %s, expected %s".formatted(path, received, expected));
        }
        byte[] footer = received.encodeFooter();
        try (DirectAppender appender = openAppender()) {
            writeBytes(appender, ByteBuffer.wrap(footer));
            appender.truncateFile(received.getSizeBytes() + footer.length);
            appender.syncFile();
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

    private void writeBytes(DirectAppender appender, ByteBuffer source) throws IOException {
        ByteBuffer staging = io.buffers().acquireBuffer();
        try {
            appender.appendBytes(received.getSizeBytes(), ByteRanges.wrapBuffer(source), staging, false);
        } finally {
            io.buffers().releaseBuffer(staging);
        }
    }
}
