package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.AttemptBackoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the frames of one leader stream while they shrink. Replication is two thirds of a broker's traffic. The batches are
 * compressed apart from the other fields, because only those differ between followers. Owned by the shard's event loop.
 */
public final class FrameCompressor {
    static final int MIN_FRAME_BYTES = 2 << 10;

    /** It bounds the memory that a small compressed frame can make a follower allocate. */
    static final int MAX_FRAME_BYTES = 2 << 20;

    /** After a frame that did not shrink, this many are sent without an attempt. */
    static final int SKIPPED_FRAME_COUNT = 16;

    /** A smaller section saves too few bytes for the fixed cost of a compression. */
    private static final int MIN_SECTION_BYTES = 256;

    private final SharedCompressions compressions;
    private final AttemptBackoff backoff = new AttemptBackoff(SKIPPED_FRAME_COUNT, SKIPPED_FRAME_COUNT);

    public FrameCompressor(SharedCompressions compressions) {
        this.compressions = compressions;
    }

    /**
     * Returns {@code frame}, whose messages may have been replaced by one {@link PullProtocol#COMPRESSED}. It must have no {@link
     * PullProtocol#BLOCK}.
     */
    public ByteBuf compressFrame(ByteBuf frame) {
        int sizeBytes = frame.readableBytes();
        if (sizeBytes < MIN_FRAME_BYTES || sizeBytes > MAX_FRAME_BYTES || backoff.skipAttempt()) {
            return frame;
        }
        ByteBuf fields = frame.alloc().ioBuffer(sizeBytes / 16);
        ByteBuf batches = frame.alloc().ioBuffer(sizeBytes);
        try {
            ByteBuf messages = frame.duplicate();
            copyMessages(messages, messages, fields, batches);
            ByteBuf storedFields = selectStoredBytes(
                    fields,
                    fields.readableBytes() < MIN_SECTION_BYTES
                            ? null
                            : compressions.getCodec().compressBytes(fields));
            ByteBuf storedBatches = selectStoredBytes(
                    batches,
                    batches.readableBytes() < MIN_SECTION_BYTES ? null : compressions.compressBatches(batches));
            boolean hasShrunk =
                    storedFields.readableBytes() + storedBatches.readableBytes() < sizeBytes - sizeBytes / 8;
            backoff.recordAttempt(hasShrunk);
            if (hasShrunk) {
                frame.clear().writeByte(PullProtocol.COMPRESSED);
                writeSection(frame, fields.readableBytes(), storedFields);
                writeSection(frame, batches.readableBytes(), storedBatches);
            }
            storedFields.release();
            storedBatches.release();
            return frame;
        } catch (CorruptDataException e) {
            throw new IllegalArgumentException("The leader has written an invalid frame", e);
        } finally {
            fields.release();
            batches.release();
        }
    }

    /** Returns the messages of a received frame, which the caller releases. */
    public static ByteBuf decompressFrame(ZstdCodec codec, ByteBuf frame) throws CorruptDataException {
        if (!frame.isReadable() || frame.getByte(frame.readerIndex()) != PullProtocol.COMPRESSED) {
            return frame.retain();
        }
        ByteBuf fields = readSection(codec, frame.skipBytes(1), MAX_FRAME_BYTES);
        try {
            ByteBuf batches = readSection(codec, frame, MAX_FRAME_BYTES - fields.readableBytes());
            ByteBuf messages = frame.alloc().ioBuffer(fields.readableBytes() + batches.readableBytes());
            try {
                copyMessages(fields, batches, messages, messages);
                if (batches.isReadable() || frame.isReadable()) {
                    throw new CorruptDataException("A compressed replication frame has bytes that no message uses");
                }
                return messages.retain();
            } finally {
                batches.release();
                messages.release();
            }
        } finally {
            fields.release();
        }
    }

    /** Separates the batches of a frame from its other fields if the sources are one buffer, and joins them if the targets are. */
    private static void copyMessages(ByteBuf fieldSource, ByteBuf batchSource, ByteBuf fieldTarget, ByteBuf batchTarget)
            throws CorruptDataException {
        while (fieldSource.isReadable()) {
            byte type = PullProtocol.readMessageType(fieldSource);
            fieldTarget.writeByte(type).writeBytes(fieldSource, PullProtocol.getFixedBytes(type));
            // The last fixed-size field of these is the size of the bytes that follow.
            if (type == PullProtocol.BATCHES || type == PullProtocol.RESET) {
                int sizeBytes = fieldSource.getInt(fieldSource.readerIndex() - Integer.BYTES);
                PullProtocol.checkReadable(batchSource, sizeBytes);
                batchTarget.writeBytes(batchSource, sizeBytes);
            }
        }
    }

    private static ByteBuf selectStoredBytes(ByteBuf section, @Nullable ByteBuf compressed) {
        return compressed == null ? section.retain() : compressed;
    }

    private static void writeSection(ByteBuf frame, int sizeBytes, ByteBuf stored) {
        frame.writeInt(sizeBytes)
                .writeInt(stored.readableBytes())
                .writeBytes(stored, stored.readerIndex(), stored.readableBytes());
    }

    private static ByteBuf readSection(ZstdCodec codec, ByteBuf frame, int maxBytes) throws CorruptDataException {
        PullProtocol.checkReadable(frame, 2 * Integer.BYTES);
        int sizeBytes = frame.readInt();
        if (sizeBytes < 0 || sizeBytes > maxBytes) {
            throw new CorruptDataException(
                    "A section of a compressed replication frame has sizeBytes=%d, outside [0, %d]"
                            .formatted(sizeBytes, maxBytes));
        }
        ByteBuf stored = PullProtocol.readSizedBytes(frame);
        return stored.readableBytes() == sizeBytes
                ? stored.retain()
                : codec.decompressBytes(stored, sizeBytes, "A replication frame");
    }
}
