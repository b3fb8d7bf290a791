package io.tierlog.systemtests.harness;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Decodes local segment files. */
public final class SegmentFiles {
    private static final ZstdCodec CODEC = new ZstdCodec(new UnpooledByteBufAllocator(false));
    private static final int BLOCK_PREFIX_BYTES = 20;

    private SegmentFiles() {}

    /** Returns the batches of the blocks up to the padding, the footer or the first damaged block. */
    public static byte[] readBatches(Path file) throws IOException {
        ByteBuf input = Unpooled.wrappedBuffer(Files.readAllBytes(file));
        ByteBuf batches = Unpooled.buffer();
        try {
            while (input.readableBytes() > BLOCK_PREFIX_BYTES) {
                ByteBuf decoded =
                        BatchBlock.readFrom(input.skipBytes(BLOCK_PREFIX_BYTES)).decodeBatches(CODEC);
                batches.writeBytes(decoded);
            }
        } catch (CorruptDataException _) {
            // The blocks end here.
        }
        return ByteBufUtil.getBytes(batches);
    }
}
