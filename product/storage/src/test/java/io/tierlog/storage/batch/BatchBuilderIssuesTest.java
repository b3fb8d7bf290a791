package io.tierlog.storage.batch;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.simulatedio.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

/** Batches that can stop the compaction of a partition. */
class BatchBuilderIssuesTest {
    private interface Encoder {
        ByteBuffer compressRecords(byte[] records) throws IOException;
    }

    @Test
    void rewritesASnappyBatchOfTheReferenceEncoder() throws IOException {
        ByteBuf batch = createSnappyBatch(16_000, 30_000_000, records -> ByteBuffer.wrap(Snappy.compress(records)));
        assertThat(batch.readableBytes()).isLessThan(RecordBatches.MAX_BATCH_BYTES);

        assertThatCode(() -> removeFirstRecord(batch)).doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure("A batch cannot lose a record if the broker cannot compress its survivors into 20 MiB")
    void rewritesASnappyBatchThatOnlyItsProducerCanCompress() throws IOException {
        ByteBuf batch = createSnappyBatch(33_000, 22_440_000, records -> compressAtDistance(records, 33_000));

        assertPromise(
                "exceeds maxOutputBytes",
                () -> assertThatCode(() -> removeFirstRecord(batch)).doesNotThrowAnyException());
    }

    private static void removeFirstRecord(ByteBuf batch) throws IOException {
        BitSet removedRecords = new BitSet();
        removedRecords.set(0);
        List<ByteBuf> output = new ArrayList<>();
        new BatchBuilder(0, 64 << 10, output::add).addBatch(batch, removedRecords);
        assertThat(MemoryRecords.readableRecords(output.getLast().nioBuffer()).records())
                .hasSize(1);
    }

    /** Returns a batch of two records; the value of the second repeats at {@code distance}. */
    private static ByteBuf createSnappyBatch(int distance, int valueBytes, Encoder encoder) throws IOException {
        int blockCount = valueBytes / distance;
        byte[] block = new byte[distance];
        new Random(1).nextBytes(block);
        ByteBuffer value = ByteBuffer.allocate(blockCount * block.length);
        IntStream.range(0, blockCount).forEach(_ -> value.put(block));
        byte[] plain = Utils.toArray(MemoryRecords.withRecords(
                        Compression.NONE, new SimpleRecord(0, new byte[1]), new SimpleRecord(0, value.array()))
                .buffer());
        ByteBuf batch = Unpooled.buffer()
                .writeBytes(plain, 0, RecordBatches.HEADER_BYTES)
                .writeBytes(
                        encoder.compressRecords(Arrays.copyOfRange(plain, RecordBatches.HEADER_BYTES, plain.length)));
        RecordBatches.updateLengthAndCrc(batch.setShort(RecordBatches.ATTRIBUTES_INDEX, CompressionType.SNAPPY.id));
        assertThat(MemoryRecords.readableRecords(batch.nioBuffer()).records()).hasSize(2);
        return batch;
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
