package io.tierlog.storage.batch;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.simulatedio.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;

/** An open bug that stops the compaction of a partition. */
class BatchBuilderIssuesTest {
    /** The producer's raw block has matches at a distance of 33,000 bytes, and the broker writes blocks of 32 KiB. */
    @Test
    @ExpectedFailure("A batch cannot lose a record if the broker cannot compress its survivors into 20 MiB")
    void rewritesASnappyBatchThatOnlyItsProducerCanCompress() {
        byte[] block = new byte[33_000];
        new Random(1).nextBytes(block);
        ByteBuffer value = ByteBuffer.allocate(680 * block.length);
        IntStream.range(0, 680).forEach(_ -> value.put(block));
        byte[] plain = Utils.toArray(MemoryRecords.withRecords(
                        Compression.NONE, new SimpleRecord(0, new byte[1]), new SimpleRecord(0, value.array()))
                .buffer());
        ByteBuf batch = Unpooled.buffer()
                .writeBytes(plain, 0, RecordBatches.HEADER_BYTES)
                .writeBytes(compressAtDistance(
                        Arrays.copyOfRange(plain, RecordBatches.HEADER_BYTES, plain.length), block.length));
        RecordBatches.updateLengthAndCrc(batch.setShort(RecordBatches.ATTRIBUTES_INDEX, CompressionType.SNAPPY.id));
        assertThat(MemoryRecords.readableRecords(batch.nioBuffer()).records()).hasSize(2);
        BitSet removedRecords = new BitSet();
        removedRecords.set(0);

        assertPromise(
                "exceeds maxOutputBytes",
                () -> assertThatCode(() -> new BatchBuilder(0, 64 << 10, _ -> {}).addBatch(batch, removedRecords))
                        .doesNotThrowAnyException());
    }

    /** Returns a raw Snappy block in which each 60 bytes are a literal, or a copy from {@code distance} bytes before. */
    private static ByteBuffer compressAtDistance(byte[] content, int distance) {
        ByteBuffer output = ByteBuffer.allocate(2 << 20).order(ByteOrder.LITTLE_ENDIAN);
        ByteUtils.writeUnsignedVarint(content.length, output);
        for (int start = 0; start < content.length; start += 60) {
            int end = Math.min(start + 60, content.length);
            int lengthBits = (end - start - 1) << 2;
            if (start >= distance && Arrays.equals(content, start, end, content, start - distance, end - distance)) {
                output.put((byte) (lengthBits | 2)).putShort((short) distance);
            } else {
                output.put((byte) lengthBits).put(content, start, end - start);
            }
        }
        return output.flip();
    }
}
