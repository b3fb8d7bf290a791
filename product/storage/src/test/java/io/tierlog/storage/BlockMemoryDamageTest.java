package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.BatchBlockEncoder;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.ZstdCodec;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers and uploads copy a compressed block without decoding it, so its checksum must never cover damage. */
class BlockMemoryDamageTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40, 60, 80})
    void encodesNoBlockThatWasDamagedBeforeItsChecksum(int damagedIndex) throws CorruptDataException {
        byte[] value = "compressible text ".repeat(200).getBytes(StandardCharsets.UTF_8);
        ByteBuf batch = Unpooled.directBuffer()
                .writeBytes(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1000, value))
                        .buffer());
        ZstdCodec codec = new ZstdCodec(new DamagingAllocator(damagedIndex));

        BatchBlock block = new BatchBlockEncoder(codec).encodeBlock(batch, 0);

        assertThat(block.decodeBatches(codec)).isEqualTo(batch);
    }

    /** Flips a bit in each direct buffer when its content is complete. Only the output of the compression is direct. */
    private static final class DamagingAllocator extends AbstractByteBufAllocator {
        private final int damagedIndex;

        DamagingAllocator(int damagedIndex) {
            this.damagedIndex = damagedIndex;
        }

        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return Unpooled.buffer(initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            return new UnpooledDirectByteBuf(this, initialCapacity, maxCapacity) {
                @Override
                public ByteBuf writerIndex(int writerIndex) {
                    setByte(damagedIndex, getByte(damagedIndex) ^ 1);
                    return super.writerIndex(writerIndex);
                }
            };
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
