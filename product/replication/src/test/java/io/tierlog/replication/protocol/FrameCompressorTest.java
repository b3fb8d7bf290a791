package io.tierlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCompressorTest {
    private static final int FRAME_BYTES = 8 << 10;

    private final Random random = new Random(1);
    private UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    private ZstdCodec codec = new ZstdCodec(allocator);
    private SharedCompressions compressions = new SharedCompressions(codec);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresACompressedFrame(boolean direct) throws CorruptDataException {
        selectAllocator(direct);
        ByteBuf frame = createFrame(FRAME_BYTES, 4);
        byte[] expected = ByteBufUtil.getBytes(frame);
        ByteBuf sent = new FrameCompressor(compressions).compressFrame(frame);
        assertThat(sent.readableBytes()).isLessThan(FRAME_BYTES / 2);

        ByteBuf received = FrameCompressor.decompressFrame(codec, sent);
        assertThat(ByteBufUtil.getBytes(received)).isEqualTo(expected);
        assertThat(received.release()).isTrue();
        assertThat(sent.release()).isTrue();
    }

    @Test
    void compressesTheBatchesOfTwoFollowersOnce() throws CorruptDataException {
        selectAllocator(true);
        List<ByteBuf> ranges =
                Stream.generate(() -> createBytes(1000, 4)).limit(20).toList();
        assertRoundTrip(createMixedFrame(0, ranges));
        long retainedBytes = allocator.metric().usedDirectMemory();

        assertRoundTrip(createMixedFrame(500, ranges));
        assertThat(allocator.metric().usedDirectMemory()).isPositive().isEqualTo(retainedBytes);

        ranges.getLast().setByte(999, 9);
        assertRoundTrip(createMixedFrame(500, ranges));
        assertThat(allocator.metric().usedDirectMemory()).isGreaterThan(retainedBytes);

        compressions.clearEntries();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void boundsTheRetainedBatches() throws CorruptDataException {
        selectAllocator(true);
        int frameBytes = SharedCompressions.MAX_RETAINED_BYTES / 4;
        for (int index = 0; index < 4; index++) {
            assertRoundTrip(createFrame(frameBytes, 4));
        }
        long retainedBytes = allocator.metric().usedDirectMemory();
        assertRoundTrip(createFrame(frameBytes, 4));
        assertThat(allocator.metric().usedDirectMemory()).isEqualTo(retainedBytes);
        compressions.clearEntries();
    }

    @Test
    void compressesAFrameWithoutBatches() throws CorruptDataException {
        assertRoundTrip(createMixedFrame(0, Collections.nCopies(100, Unpooled.EMPTY_BUFFER)));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void refusesSectionsThatDisagree(int sizeDifference) {
        ByteBuf sent = new FrameCompressor(compressions).compressFrame(createFrame(FRAME_BYTES, 4));
        // The first section is stored uncompressed, and ends with the size of the batches.
        int sizeIndex = 15;
        assertThat(sent.getInt(sizeIndex)).isEqualTo(FRAME_BYTES - 10);
        sent.setInt(sizeIndex, FRAME_BYTES - 10 + sizeDifference);
        assertThatThrownBy(() -> FrameCompressor.decompressFrame(codec, sent)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void pausesAfterAnIncompressibleFrame() {
        FrameCompressor compressor = new FrameCompressor(compressions);
        assertThat(compressor.compressFrame(createFrame(FRAME_BYTES, 256)).readableBytes())
                .isEqualTo(FRAME_BYTES);
        for (int index = 0; index < FrameCompressor.SKIPPED_FRAME_COUNT; index++) {
            assertThat(compressor.compressFrame(createFrame(FRAME_BYTES, 4)).readableBytes())
                    .isEqualTo(FRAME_BYTES);
        }
        assertThat(compressor.compressFrame(createFrame(FRAME_BYTES, 4)).readableBytes())
                .isLessThan(FRAME_BYTES);
    }

    @Test
    void neitherSendsNorAcceptsACompressedFrameAboveTheLimit() {
        ByteBuf frame = createFrame(FrameCompressor.MAX_FRAME_BYTES + 1, 1);
        assertThat(new FrameCompressor(compressions).compressFrame(frame).readableBytes())
                .isEqualTo(FrameCompressor.MAX_FRAME_BYTES + 1);
        ByteBuf compressed = codec.compressBytes(frame);
        ByteBuf oversized = Unpooled.buffer()
                .writeByte(PullProtocol.COMPRESSED)
                .writeInt(frame.readableBytes())
                .writeInt(compressed.readableBytes())
                .writeBytes(compressed);
        assertThatThrownBy(() -> FrameCompressor.decompressFrame(codec, oversized))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("sizeBytes=" + (FrameCompressor.MAX_FRAME_BYTES + 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesATruncatedFrame(boolean direct) {
        selectAllocator(direct);
        ByteBuf sent = new FrameCompressor(compressions).compressFrame(createFrame(FRAME_BYTES, 4));
        for (int length = 1; length < sent.readableBytes(); length++) {
            ByteBuf truncated = sent.slice(0, length);
            assertThatThrownBy(() -> FrameCompressor.decompressFrame(codec, truncated))
                    .isInstanceOf(CorruptDataException.class);
        }
        sent.release();
    }

    private ByteBuf createFrame(int sizeBytes, int distinctByteCount) {
        return writeBatches(allocator.buffer(sizeBytes), 0, createBytes(sizeBytes - 10, distinctByteCount));
    }

    private ByteBuf createBytes(int sizeBytes, int distinctByteCount) {
        ByteBuf bytes = Unpooled.buffer(sizeBytes);
        random.ints(sizeBytes, 0, distinctByteCount).forEach(bytes::writeByte);
        return bytes;
    }

    private static ByteBuf writeBatches(ByteBuf frame, int handle, ByteBuf batches) {
        return frame.writeByte(PullProtocol.BATCHES)
                .writeInt(handle)
                .writeBoolean(false)
                .writeInt(batches.readableBytes())
                .writeBytes(batches.duplicate());
    }

    /** Returns a frame with each type of message that a leader compresses, and handles from {@code firstHandle} on. */
    private ByteBuf createMixedFrame(int firstHandle, List<ByteBuf> ranges) {
        ByteBuf frame = allocator.buffer();
        frame.writeByte(PullProtocol.EPOCH_MARKER).writeInt(firstHandle).writeInt(7);
        PullProtocol.writePosition(frame.writeByte(PullProtocol.TRUNCATE).writeInt(1), new LogPosition(2, 3));
        PullProtocol.writePosition(frame.writeByte(PullProtocol.RESET).writeInt(2), new LogPosition(4, 5));
        frame.writeInt(3).writeMedium(0x010203);
        for (int index = 0; index < ranges.size(); index++) {
            writeBatches(frame, firstHandle + index, ranges.get(index));
            frame.writeByte(PullProtocol.HIGH_WATERMARK)
                    .writeInt(firstHandle + index)
                    .writeZero(32);
        }
        frame.writeByte(PullProtocol.END).writeInt(3);
        return frame.writeByte(PullProtocol.PROBE).writeLong(firstHandle).writeByte(PullProtocol.SYNC);
    }

    private void assertRoundTrip(ByteBuf frame) throws CorruptDataException {
        byte[] expected = ByteBufUtil.getBytes(frame);
        ByteBuf sent = new FrameCompressor(compressions).compressFrame(frame);
        assertThat(sent.readableBytes()).isLessThan(expected.length / 2);
        ByteBuf received = FrameCompressor.decompressFrame(codec, sent);
        assertThat(ByteBufUtil.getBytes(received)).isEqualTo(expected);
        received.release();
        sent.release();
    }

    private void selectAllocator(boolean direct) {
        allocator = new UnpooledByteBufAllocator(direct);
        codec = new ZstdCodec(allocator);
        compressions = new SharedCompressions(codec);
    }
}
