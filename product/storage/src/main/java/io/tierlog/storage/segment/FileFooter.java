package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The end of the file of a closed segment. Version 1 follows plain batches. Version 2 follows blocks, and is followed by its own size.
 *
 * @param blocks null in version 1
 */
record FileFooter(SegmentSummary summary, @Nullable BlockIndex blocks) {
    private static final int PLAIN_VERSION = 1;
    private static final BlobFormat FORMAT = new BlobFormat("segment footer", 0x544C5346, 2);
    private static final int MAX_FOOTER_BYTES = 64 * 1024 * 1024;

    /** Reads the footer after {@code batchBytes} of plain batches. */
    static FileFooter readPlainFooter(SegmentIo io, SegmentFile file, DiskFile openFile, long batchBytes)
            throws IOException {
        byte[] encoded = readBytes(io, openFile, batchBytes, openFile.getSize());
        return new FileFooter(
                Decoder.decodeBlob(
                        FORMAT.withVersion(PLAIN_VERSION), encoded, file.getPath(), SegmentSummary::readFrom),
                null);
    }

    static FileFooter readFooter(SegmentIo io, SegmentFile file, DiskFile openFile) throws IOException {
        long endPosition = openFile.getSize() - Integer.BYTES;
        int sizeBytes = ByteBuffer.wrap(readBytes(io, openFile, endPosition, endPosition + Integer.BYTES))
                .getInt();
        byte[] encoded = readBytes(io, openFile, endPosition - sizeBytes, endPosition);
        return Decoder.decodeBlob(FORMAT, encoded, file.getPath(), input -> {
            if (input.readLong() != file.computeSalt()) {
                throw new CorruptDataException("The footer belongs to another file than path=" + file.getPath());
            }
            return new FileFooter(SegmentSummary.readFrom(input), new BlockIndex().readFrom(input));
        });
    }

    ByteBuffer encodeFooter(SegmentFile file) {
        ByteBuf output = Unpooled.buffer();
        if (blocks == null) {
            summary.writeTo(output);
            return ByteBuffer.wrap(FORMAT.withVersion(PLAIN_VERSION).encode(ByteBufUtil.getBytes(output)));
        }
        summary.writeTo(output.writeLong(file.computeSalt()));
        blocks.writeTo(output);
        byte[] encoded = FORMAT.encode(ByteBufUtil.getBytes(output));
        return ByteBuffer.allocate(encoded.length + Integer.BYTES)
                .put(encoded)
                .putInt(encoded.length)
                .flip();
    }

    private static byte[] readBytes(SegmentIo io, DiskFile openFile, long startPosition, long endPosition)
            throws IOException {
        if (startPosition < 0 || endPosition <= startPosition || endPosition - startPosition > MAX_FOOTER_BYTES) {
            throw new CorruptDataException("The file has sizeBytes=%d, and no footer at [%d, %d)"
                    .formatted(openFile.getSize(), startPosition, endPosition));
        }
        ByteBuf bytes = io.readRange(openFile, startPosition, (int) (endPosition - startPosition));
        byte[] copy = ByteBufUtil.getBytes(bytes);
        bytes.release();
        return copy;
    }
}
