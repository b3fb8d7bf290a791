package io.tierlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CompressionBackoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Compresses WAL frames while that shortens their writes. A compressed frame keeps its range in the files, and only the start of
 * it is written: {@code frameHeader tag:4 storedBytes:4 zstdFrame}. Blocking; used by the WAL's thread.
 */
final class CompressedFrames {
    private static final int TAG = Integer.MIN_VALUE;
    private static final int PREFIX_BYTES = WalFormat.FRAME_HEADER_BYTES + 8;
    private static final int MIN_FRAME_BYTES = 4 * Disk.BLOCK_SIZE;

    /** One frame in this many is written the other way, which keeps both estimates current. */
    private static final int PROBE_INTERVAL = 16;

    private static final double SMOOTHING_FACTOR = 0.05;

    private final TailRing ring;
    private final WalFiles files;
    private final ZstdCodec codec;
    private final Clock clock;
    private final ByteBuffer memory;
    private final CompressionBackoff backoff = new CompressionBackoff(16, 256);

    /** The smoothed nanoseconds per byte of a write without and with compression. */
    private final double[] nanosPerByte = new double[2];

    private long frameCount;

    CompressedFrames(TailRing ring, WalFiles files, ZstdCodec codec, Clock clock, ByteBuffer memory) {
        this.ring = ring;
        this.files = files;
        this.codec = codec;
        this.clock = clock;
        this.memory = memory;
    }

    /** Durably writes the frame that the ring holds in {@code [startPosition, endPosition)}. */
    void writeFrame(long startPosition, long endPosition, long filePosition) throws IOException {
        long length = endPosition - startPosition;
        ByteBuffer frame = ring.sliceBytes(startPosition, length);
        boolean isEligible = length >= MIN_FRAME_BYTES && length <= memory.capacity() && frame.capacity() == length;
        long startNanos = clock.getMonotonicNanos();
        boolean isCompressed = isEligible
                && (nanosPerByte[1] <= nanosPerByte[0]) != (++frameCount % PROBE_INTERVAL == 0)
                && !backoff.skipInput()
                && writeCompressed(frame, filePosition);
        if (!isCompressed) {
            files.writeRange(ring, startPosition, WalFormat.alignToBlock(endPosition), filePosition);
        }
        if (isEligible) {
            int index = isCompressed ? 1 : 0;
            double sample = (double) (clock.getMonotonicNanos() - startNanos) / length;
            nanosPerByte[index] += SMOOTHING_FACTOR * (sample - nanosPerByte[index]);
        }
    }

    /** Replaces a compressed frame of {@code length} in the ring by its records. Returns false if it is torn. */
    static boolean expandFrame(TailRing ring, ZstdCodec codec, long position, long length) {
        ByteBuf buffer = ring.getBuffer();
        if (buffer.getInt(ring.getIndex(position) + WalFormat.FRAME_HEADER_BYTES) != TAG) {
            return true;
        }
        int storedBytes = buffer.getInt(ring.getIndex(position) + WalFormat.FRAME_HEADER_BYTES + 4);
        if (storedBytes < 1 || storedBytes > length - PREFIX_BYTES) {
            return false;
        }
        ByteBuf stored = Unpooled.buffer(storedBytes);
        while (stored.readableBytes() < storedBytes) {
            stored.writeBytes(ring.sliceBytes(
                    position + PREFIX_BYTES + stored.readableBytes(), storedBytes - stored.readableBytes()));
        }
        try {
            ByteBuf records = codec.decompressBytes(stored, (int) length - WalFormat.FRAME_HEADER_BYTES, "A WAL frame");
            while (records.isReadable()) {
                records.readBytes(ring.sliceBytes(position + length - records.readableBytes(), records.readableBytes()));
            }
            records.release();
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private boolean writeCompressed(ByteBuffer frame, long filePosition) throws IOException {
        ByteBuf source = Unpooled.wrappedBuffer(frame);
        ByteBuf stored = codec.compressBytes(source.skipBytes(WalFormat.FRAME_HEADER_BYTES));
        backoff.recordAttempt(stored != null);
        if (stored == null) {
            return false;
        }
        ByteBuf staging = Unpooled.wrappedBuffer(memory).clear();
        staging.writeBytes(source, 0, WalFormat.FRAME_HEADER_BYTES).writeInt(TAG);
        staging.writeInt(stored.readableBytes()).writeBytes(stored);
        stored.release();
        files.reserveFrame(filePosition, WalFormat.alignToBlock(frame.capacity()));
        files.writeBytes(memory.slice(0, (int) WalFormat.alignToBlock(staging.writerIndex())), filePosition);
        return true;
    }
}
