package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.AttemptBackoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;

/**
 * Compresses the frames of one leader stream while they shrink. Replication is two thirds of a broker's traffic.
 * Owned by the shard's event loop.
 */
public final class FrameCompressor {
    static final int MIN_FRAME_BYTES = 2 << 10;
    /** It bounds the memory that a small compressed frame can make a follower allocate. */
    static final int MAX_FRAME_BYTES = 2 << 20;
    /** After a frame that did not shrink, this many are sent without an attempt. */
    static final int SKIPPED_FRAME_COUNT = 16;

    private final ZstdCodec codec;
    private final AttemptBackoff backoff = new AttemptBackoff(SKIPPED_FRAME_COUNT, SKIPPED_FRAME_COUNT);

    public FrameCompressor(ZstdCodec codec) {
        this.codec = codec;
    }

    /** Returns {@code frame}, whose messages may have been replaced by one {@link PullProtocol#COMPRESSED}. */
    public ByteBuf compressFrame(ByteBuf frame) {
        if (frame.readableBytes() < MIN_FRAME_BYTES || frame.readableBytes() > MAX_FRAME_BYTES) {
            return frame;
        }
        if (backoff.skipAttempt()) {
            return frame;
        }
        ByteBuf compressed = codec.compressBytes(frame);
        backoff.recordAttempt(compressed != null);
        if (compressed == null) {
            return frame;
        }
        frame.clear().writeByte(PullProtocol.COMPRESSED).writeBytes(compressed);
        compressed.release();
        return frame;
    }

    /** Returns the messages of a received frame, which the caller releases. */
    public static ByteBuf decompressFrame(ZstdCodec codec, ByteBuf frame) throws CorruptDataException {
        if (!frame.isReadable() || frame.getByte(frame.readerIndex()) != PullProtocol.COMPRESSED) {
            return frame.retain();
        }
        long sizeBytes = ZstdCodec.readContentSize(frame.skipBytes(1));
        if (sizeBytes < 1 || sizeBytes > MAX_FRAME_BYTES) {
            throw new CorruptDataException("A compressed replication frame has sizeBytes=%d, outside [1, %d]"
                    .formatted(sizeBytes, MAX_FRAME_BYTES));
        }
        return codec.decompressBytes(frame, (int) sizeBytes, "A replication frame");
    }
}
