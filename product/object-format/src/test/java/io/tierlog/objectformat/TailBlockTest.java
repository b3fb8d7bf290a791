package io.tierlog.objectformat;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CompressionPolicy;
import io.tierlog.common.format.CorruptDataException;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TailBlockTest {
    private static final int VALUE_BYTES = 8 << 10;

    private final BlockCodec codec = new BlockCodec(UnpooledByteBufAllocator.DEFAULT);
    private final CompressionPolicy policy = new CompressionPolicy();
    private final Random random = new Random(1);

    @Test
    void skipsOneAttemptAfterABlockThatDidNotShrink() throws CorruptDataException {
        assertThat(compressesValue(Compression.NONE, VALUE_BYTES, 4)).isTrue();
        assertThat(compressesValue(Compression.NONE, VALUE_BYTES, 256)).isFalse();
        assertThat(compressesValue(Compression.NONE, VALUE_BYTES, 4)).isFalse();
        assertThat(compressesValue(Compression.NONE, VALUE_BYTES, 4)).isTrue();
    }

    @Test
    void compressesALargeBlockAfterSmallOnesThatDidNotShrink() throws CorruptDataException {
        for (int index = 0; index < 10; index++) {
            assertThat(compressesValue(Compression.NONE, 500, 256)).isFalse();
        }
        assertThat(compressesValue(Compression.NONE, VALUE_BYTES, 4)).isTrue();
    }

    @Test
    void makesNoAttemptOnALargeBatchThatItsProducerCompressed() throws CorruptDataException {
        // The entropy coder of zstd would halve what lz4 makes of this value.
        assertThat(compressesValue(Compression.lz4().build(), VALUE_BYTES, 16)).isFalse();
        assertThat(compressesValue(Compression.lz4().build(), VALUE_BYTES / 4, 16))
                .isTrue();
    }

    /** Encodes one batch with a random value, checks that it decodes, and returns whether the block is compressed. */
    private boolean compressesValue(Compression compression, int sizeBytes, int distinctByteCount)
            throws CorruptDataException {
        ByteBuf value = Unpooled.buffer(sizeBytes);
        random.ints(sizeBytes, 0, distinctByteCount).forEach(value::writeByte);
        ByteBuf batch =
                Unpooled.copiedBuffer(MemoryRecords.withRecords(0, compression, 1, new SimpleRecord(0, value.array()))
                        .buffer());
        TailBlock block = TailBlock.encodeBlock(
                codec, policy, UnpooledByteBufAllocator.DEFAULT, new PartitionId(new UUID(1, 2), 0), 1, true, batch);
        boolean isCompressed = block.encoded().readableBytes() < batch.readableBytes();
        assertThat(TailBlock.decodeBlock(codec, block.encoded(), batch.readableBytes(), "key")
                        .content())
                .isEqualTo(batch);
        block.encoded().release();
        return isCompressed;
    }
}
