package io.tierlog.storage.batch;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.TestBatches;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.Snappy;

/** Each refused form holds valid records, which at least one decoder returns and another does not. */
class CompressedFrameTest {
    private static final int MAX_BYTES = 1 << 20;

    private final ByteBuf plainBatch = TestBatches.createBatch(Compression.NONE, -1, -1, -1, new byte[300], 1, 2, 3);
    private final byte[] records = ByteBufUtil.getBytes(
            plainBatch, RecordBatches.HEADER_BYTES, plainBatch.writerIndex() - RecordBatches.HEADER_BYTES);
    private final BatchValidator validator = new BatchValidator();

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void refusesTwoFrames(CompressionType codec) throws IOException {
        assertRefused(
                codec,
                concatenate(
                        compress(codec, Arrays.copyOf(records, 500)),
                        compress(codec, Arrays.copyOfRange(records, 500, records.length))));
        assertRefused(codec, concatenate(compress(codec, records), compress(codec, new byte[0])));
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void refusesEveryTrailingOrMissingByte(CompressionType codec) throws IOException {
        byte[] frame = compress(codec, records);
        for (int length = 0; length < frame.length + 20; length++) {
            if (length == frame.length) {
                validateFrame(codec, frame);
            } else {
                assertRefused(codec, Arrays.copyOf(frame, length));
            }
        }
    }

    @Test
    void checksTheGzipHeaderAndTrailer() throws IOException {
        byte[] frame = compress(CompressionType.GZIP, records);
        byte[] body = Arrays.copyOfRange(frame, 10, frame.length);
        ByteBuf header = Unpooled.buffer()
                .writeBytes(frame, 0, 10)
                .setByte(3, 0x1E)
                .writeShortLE(2)
                .writeShort(7)
                .writeBytes(new byte[] {'a', 0, 'b', 0});
        CRC32 crc = new CRC32();
        crc.update(header.nioBuffer());
        byte[] withAllFields = concatenate(ByteBufUtil.getBytes(header.writeShortLE((int) crc.getValue())), body);

        validateFrame(CompressionType.GZIP, withAllFields);
        assertRefused(CompressionType.GZIP, flipBits(withAllFields, 18, 1));
        assertRefused(CompressionType.GZIP, flipBits(frame, 3, 0x40));
        assertRefused(CompressionType.GZIP, flipBits(frame, frame.length - 1, 1));
        assertRefused(CompressionType.GZIP, flipBits(frame, frame.length - 5, 1));
        byte[] longName = ("a".repeat(512) + "\0").getBytes(StandardCharsets.US_ASCII);
        assertRefused(CompressionType.GZIP, concatenate(flipBits(Arrays.copyOf(frame, 10), 3, 0x08), longName, body));
    }

    @Test
    void acceptsRawSnappyButNoOtherXerialVersionOrEmptyBlock() throws IOException {
        byte[] frame = compress(CompressionType.SNAPPY, records);

        validateFrame(CompressionType.SNAPPY, Snappy.compress(records));
        assertRefused(CompressionType.SNAPPY, concatenate(Snappy.compress(records), new byte[1]));
        assertRefused(CompressionType.SNAPPY, flipBits(frame, 11, 2));
        assertRefused(CompressionType.SNAPPY, concatenate(frame, new byte[] {0, 0, 0, 1, 0}));
    }

    @Test
    void checksTheLz4ContentSizeAndChecksum() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (OutputStream stream = new LZ4FrameOutputStream(
                output,
                BLOCKSIZE.SIZE_64KB,
                records.length,
                FLG.Bits.BLOCK_INDEPENDENCE,
                FLG.Bits.BLOCK_CHECKSUM,
                FLG.Bits.CONTENT_SIZE,
                FLG.Bits.CONTENT_CHECKSUM)) {
            stream.write(records);
        }
        byte[] frame = output.toByteArray();
        byte[] wrongSize = flipBits(frame, 6, 1);
        wrongSize[14] = (byte) (XXHashFactory.safeInstance().hash32().hash(wrongSize, 4, 10, 0) >> 8);

        validateFrame(CompressionType.LZ4, frame);
        assertRefused(CompressionType.LZ4, flipBits(frame, frame.length - 1, 1));
        assertRefused(CompressionType.LZ4, wrongSize);
    }

    @Test
    void refusesAnLz4MatchAtDistanceZero() throws IOException {
        byte[] header = Arrays.copyOf(compress(CompressionType.LZ4, records), 7);
        // 14 literals, 4 zeros of the first value as a match, and the remaining bytes as literals.
        int remainingBytes = records.length - 18;
        ByteBuf block = Unpooled.buffer()
                .writeByte(0xE0)
                .writeBytes(records, 0, 14)
                .writeShortLE(1)
                .writeByte(0xF0);
        for (int length = remainingBytes - 15; length >= 0; length -= 255) {
            block.writeByte(Math.min(255, length));
        }
        block.writeBytes(records, 18, remainingBytes);
        byte[] frame = ByteBufUtil.getBytes(Unpooled.buffer()
                .writeBytes(header)
                .writeIntLE(block.readableBytes())
                .writeBytes(block)
                .writeInt(0));

        validateFrame(CompressionType.LZ4, frame);
        assertRefused(CompressionType.LZ4, flipBits(frame, 7 + 4 + 15, 1));
    }

    @Test
    void refusesASkippableZstdFrame() {
        byte[] frame = Zstd.compress(records);
        byte[] skippable = {0x50, 0x2A, 0x4D, 0x18, 0, 0, 0, 0};

        validateFrame(CompressionType.ZSTD, frame);
        assertRefused(CompressionType.ZSTD, concatenate(skippable, frame));
        assertRefused(CompressionType.ZSTD, concatenate(frame, skippable));
    }

    @Test
    void refusesAZstdFrameOfUndeclaredSizeThatLibrdkafkaMayNotDecode() {
        Compression zstd = Compression.zstd().build();
        validateBatch(TestBatches.createBatch(zstd, -1, -1, -1, new byte[1_000_000], new long[33]));

        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(() ->
                        validateBatch(TestBatches.createBatch(zstd, -1, -1, -1, new byte[1_000_000], new long[34])))
                .extracting(RequestException::getError)
                .isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }

    private static byte[] compress(CompressionType codec, byte[] content) throws IOException {
        ByteBufferOutputStream output = new ByteBufferOutputStream(1024);
        try (OutputStream stream = Compression.of(codec).build().wrapForOutput(output, RecordBatches.MAGIC)) {
            stream.write(content);
        }
        return Arrays.copyOf(output.buffer().array(), output.position());
    }

    private static byte[] concatenate(byte[]... parts) {
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts));
    }

    private static byte[] flipBits(byte[] original, int index, int mask) {
        byte[] changed = original.clone();
        changed[index] ^= (byte) mask;
        return changed;
    }

    private void validateFrame(CompressionType codec, byte[] frame) {
        ByteBuf batch = Unpooled.buffer()
                .writeBytes(plainBatch, 0, RecordBatches.HEADER_BYTES)
                .writeBytes(frame);
        batch.setInt(8, batch.writerIndex() - RecordBatches.SIZE_PREFIX_BYTES)
                .setShort(RecordBatches.ATTRIBUTES_INDEX, codec.id);
        validateBatch(TestBatches.updateCrc(batch));
    }

    private void validateBatch(ByteBuf batch) {
        validator.validateBatch(batch, MAX_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED);
    }

    private void assertRefused(CompressionType codec, byte[] frame) {
        assertThatExceptionOfType(RequestException.class)
                .as("a frame of %d bytes", frame.length)
                .isThrownBy(() -> validateFrame(codec, frame))
                .extracting(RequestException::getError)
                .isEqualTo(Errors.INVALID_RECORD);
    }
}
