package io.tierlog.storage.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.BatchBlockEncoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.storage.TestBatches;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Passes each mutated batch that the validator accepts to the code that reads stored batches. Kafka's decoder checks the results. */
class StoredBatchFuzzTest {
    private static final int MAX_BYTES = 1 << 20;

    private final BatchValidator validator = new BatchValidator();
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    private final ZstdCodec zstd = new ZstdCodec(allocator);

    private record DecodedRecord(
            long offset,
            long timestamp,
            @Nullable ByteBuffer key,
            @Nullable ByteBuffer value,
            List<Header> headers) {}

    @Test
    void preservesTheRecordsOfEveryAcceptedBatch() {
        FuzzRunner.runDecoders(Map.of("batch", this::checkMutatedBatch));
        assertThat(allocator.metric().usedHeapMemory()).isZero();
    }

    private void checkMutatedBatch(RandomGenerator random) throws IOException {
        ByteBuf batch = createMutatedBatch(random);
        try {
            validator.validateBatch(batch, MAX_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED);
        } catch (RequestException refusal) {
            throw new IOException(refusal);
        }
        try {
            checkAcceptedBatch(batch, random);
        } catch (IOException e) {
            throw new AssertionError("An accepted batch is unreadable", e);
        }
    }

    private void checkAcceptedBatch(ByteBuf batch, RandomGenerator random) throws IOException {
        RecordBatches.assignPosition(batch, 0, 100, 1);
        List<DecodedRecord> expected = decodeRecords(batch);

        ByteBuf recompressed = BatchRecompressor.recompressBatch(batch, chooseCodec(random).id, 1, MAX_BYTES);
        assertThat(decodeRecords(recompressed)).as("recompressed").isEqualTo(expected);
        assertThat(BatchComparison.haveSameRecords(batch, recompressed)).isTrue();

        ByteBuf merged = GzipMembers.mergeMembers(batch);
        assertThat(merged).as("an accepted batch has at most one gzip member").isSameAs(batch);
        merged.release();

        BatchBlock block = new BatchBlockEncoder(zstd).encodeBlock(batch, 0, true);
        ByteBuf decoded = BatchBlock.readFrom(block.writeHeader(Unpooled.buffer())
                        .writeBytes(block.stored().duplicate()))
                .decodeBatches(zstd);
        assertThat(decoded).as("block").isEqualTo(batch);
        decoded.release();
        block.stored().release();

        BitSet removedRecords = BitSet.valueOf(new long[] {random.nextLong()}).get(0, expected.size());
        ByteBuf compacted = Unpooled.buffer();
        BatchBuilder builder = new BatchBuilder(90, random.nextInt(1, 500), compacted::writeBytes);
        builder.addBatch(batch, removedRecords);
        builder.finishRange(RecordBatches.getEndOffset(batch, 0));
        assertThat(RecordBatches.verifyBatches(compacted, 90, 1)).isEqualTo(RecordBatches.getEndOffset(batch, 0));
        assertThat(decodeRecords(compacted))
                .as("compacted")
                .isEqualTo(IntStream.range(0, expected.size())
                        .filter(index -> !removedRecords.get(index))
                        .mapToObj(expected::get)
                        .toList());
    }

    /** Mutates the records before their compression, the compressed records, or the whole batch. */
    private static ByteBuf createMutatedBatch(RandomGenerator random) throws IOException {
        ByteBuf plain = TestBatches.createBatch(
                Compression.NONE,
                -1,
                -1,
                -1,
                new byte[random.nextInt(100)],
                random.longs(random.nextInt(1, 6), 0, 1L << random.nextInt(10, 63))
                        .toArray());
        int stage = random.nextInt(3);
        byte[] records = ByteBufUtil.getBytes(plain.duplicate().skipBytes(RecordBatches.HEADER_BYTES));
        CompressionType codec = chooseCodec(random);
        ByteBufferOutputStream output = new ByteBufferOutputStream(256);
        try (OutputStream stream = Compression.of(codec).build().wrapForOutput(output, RecordBatches.MAGIC)) {
            stream.write(stage == 0 ? Mutations.mutateBytes(records, random) : records);
        }
        byte[] compressed =
                ByteBufUtil.getBytes(Unpooled.wrappedBuffer(output.buffer().flip()));
        ByteBuf batch = Unpooled.buffer()
                .writeBytes(plain, RecordBatches.HEADER_BYTES)
                .setShort(RecordBatches.ATTRIBUTES_INDEX, codec.id)
                .writeBytes(stage == 1 ? Mutations.mutateBytes(compressed, random) : compressed);
        if (stage == 2) {
            batch = Unpooled.copiedBuffer(Mutations.mutateBytes(ByteBufUtil.getBytes(batch), random));
        }
        if (batch.readableBytes() >= RecordBatches.HEADER_BYTES) {
            RecordBatches.updateLengthAndCrc(batch);
        }
        return batch;
    }

    private static CompressionType chooseCodec(RandomGenerator random) {
        return CompressionType.values()[random.nextInt(CompressionType.values().length)];
    }

    private static List<DecodedRecord> decodeRecords(ByteBuf batches) {
        List<DecodedRecord> records = new ArrayList<>();
        for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(ByteBufUtil.getBytes(batches)))
                .batches()) {
            batch.ensureValid();
            for (Record record : batch) {
                records.add(new DecodedRecord(
                        record.offset(), record.timestamp(), record.key(), record.value(), List.of(record.headers())));
            }
        }
        return records;
    }
}
