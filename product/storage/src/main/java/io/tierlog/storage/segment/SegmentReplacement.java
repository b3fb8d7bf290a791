package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A temporary file that receives another replica's copy of a segment. Blocking; used by one thread at a time. */
public final class SegmentReplacement {
    private final SegmentIo io;
    private final Path path;
    private final SegmentSummary expected;
    private final SegmentSummary received;
    private @Nullable DirectAppender appender;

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
        writeBytes(batches.nioBuffer());
        received.addBatches(batches, io.indexIntervalBytes());
    }

    /** Checks that the file has exactly the segment's batches, adds the footer, and syncs and closes it. */
    public void finishFile() throws IOException {
        if (!received.hasSameTotals(expected)) {
            throw new CorruptDataException(
                    "The batches for path=%s are %s, expected %s".formatted(path, received, expected));
        }
        byte[] footer = received.encodeFooter();
        try (DirectAppender finished = writeBytes(ByteBuffer.wrap(footer))) {
            finished.truncateFile(received.getSizeBytes() + footer.length);
            finished.syncFile();
        }
        appender = null;
    }

    public void discardFile() throws IOException {
        if (appender != null) {
            appender.close();
            appender = null;
        }
        io.disk().delete(path);
    }

    private DirectAppender writeBytes(ByteBuffer source) throws IOException {
        if (appender == null) {
            io.disk().createDirectoriesDurably(Objects.requireNonNull(path.getParent()));
            appender = new DirectAppender(io.disk(), path);
        }
        ByteBuffer staging = io.buffers().acquireBuffer();
        try {
            appender.appendBytes(received.getSizeBytes(), ByteRanges.wrapBuffer(source), staging, false);
        } finally {
            io.buffers().releaseBuffer(staging);
        }
        return appender;
    }
}
