package io.tierlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCompressorTest {
    private static final int FRAME_BYTES = 8 << 10;

    private final Random random = new Random(1);
    private UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresACompressedFrame(boolean direct) throws CorruptDataException {
        allocator = new UnpooledByteBufAllocator(direct);
        ZstdCodec codec = new ZstdCodec(allocator);
        ByteBuf frame = createFrame(FRAME_BYTES, 4);
        byte[] expected = ByteBufUtil.getBytes(frame);
        ByteBuf sent = new FrameCompressor(codec).compressFrame(frame);
        assertThat(sent.readableBytes()).isLessThan(FRAME_BYTES / 2);

        ByteBuf received = FrameCompressor.decompressFrame(codec, sent);
        assertThat(ByteBufUtil.getBytes(received)).isEqualTo(expected);
        assertThat(received.release()).isTrue();
        assertThat(sent.release()).isTrue();
    }

    @Test
    void pausesAfterAnIncompressibleFrame() {
        FrameCompressor compressor = new FrameCompressor(new ZstdCodec(allocator));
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
        ZstdCodec codec = new ZstdCodec(allocator);
        ByteBuf frame = createFrame(FrameCompressor.MAX_FRAME_BYTES + 1, 1);
        assertThat(new FrameCompressor(codec).compressFrame(frame).readableBytes())
                .isEqualTo(FrameCompressor.MAX_FRAME_BYTES + 1);
        ByteBuf oversized = Unpooled.buffer().writeByte(PullProtocol.COMPRESSED).writeBytes(codec.compressBytes(frame));
        assertThatThrownBy(() -> FrameCompressor.decompressFrame(codec, oversized))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("sizeBytes=" + (FrameCompressor.MAX_FRAME_BYTES + 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesATruncatedFrame(boolean direct) {
        allocator = new UnpooledByteBufAllocator(direct);
        ZstdCodec codec = new ZstdCodec(allocator);
        ByteBuf sent = new FrameCompressor(codec).compressFrame(createFrame(FRAME_BYTES, 4));
        for (int length = 1; length < sent.readableBytes(); length++) {
            ByteBuf truncated = sent.slice(0, length);
            assertThatThrownBy(() -> FrameCompressor.decompressFrame(codec, truncated))
                    .isInstanceOf(CorruptDataException.class);
        }
        sent.release();
    }

    private ByteBuf createFrame(int sizeBytes, int distinctByteCount) {
        ByteBuf frame = allocator.buffer(sizeBytes).writeByte(PullProtocol.BATCHES);
        random.ints(sizeBytes - 1, 0, distinctByteCount).forEach(frame::writeByte);
        return frame;
    }
}
