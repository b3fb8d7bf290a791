package io.tierlog.objectformat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectFormatTest {
    private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);
    private static final PartitionId PARTITION_ID = TestObjects.IDENTITY.partitionId();

    private final Random random = new Random(1);

    private List<ByteBuf> createBatches(int batchCount, int maxValueBytes, IntPredicate isCompressible) {
        return IntStream.range(0, batchCount)
                .mapToObj(index -> createBatch(
                        maxValueBytes / 2 + random.nextInt(maxValueBytes / 2), isCompressible.test(index), index))
                .toList();
    }

    private ByteBuf createBatch(int valueBytes, boolean compressible, long timestamp) {
        byte[] value = new byte[valueBytes];
        if (compressible) {
            Arrays.fill(value, (byte) random.nextInt());
        } else {
            random.nextBytes(value);
        }
        return Unpooled.copiedBuffer(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestamp, value))
                .buffer());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesWhatItEncodedWhateverThePartSizeIs(boolean direct) throws IOException {
        ByteBufAllocator allocator = new UnpooledByteBufAllocator(direct, true);
        List<ByteBuf> batches = createBatches(100, 3000, index -> index % 40 < 20);
        TestObjects object = TestObjects.encodeObject(allocator, batches, 2500, 777);
        assertThat(object.decodeObject(object.content())).isEqualTo(object.batches());
        assertThat(object.footer().chunks())
                .extracting(chunk -> chunk.block().codec())
                .contains(StoredBlock.Codec.values());
        assertThat(object.footer().createEntry(0).objectSizeBytes())
                .isEqualTo(object.content().readableBytes());
        assertThat(TestObjects.encodeObject(allocator, batches, 2500, 1 << 20).content())
                .isEqualTo(object.content());
    }

    @Test
    void resumesCompressionAfterIncompressibleData() throws IOException {
        TestObjects object =
                TestObjects.encodeObject(HEAP, createBatches(200, 8000, index -> index >= 100), 1, 1 << 20);
        assertThat(object.footer().chunks().subList(0, 100))
                .allMatch(chunk -> chunk.block().codec() == StoredBlock.Codec.NONE);
        assertThat(object.footer().chunks().subList(133, 200))
                .allMatch(chunk -> chunk.block().codec() == StoredBlock.Codec.ZSTD);
    }

    @Test
    void detectsEveryChangedByteOfAnObject() throws IOException {
        TestObjects object = TestObjects.encodeObject(HEAP, createBatches(8, 400, index -> index < 4), 400, 1 << 20);
        for (int index = 0; index < object.content().readableBytes(); index++) {
            ByteBuf damaged = object.content().copy();
            damaged.setByte(index, damaged.getByte(index) ^ (1 << random.nextInt(8)));
            assertThatThrownBy(() -> object.decodeObject(damaged)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void refusesANewerVersion() {
        byte[] envelope = new BlobFormat("footer", 0x544c4f46, 3).encode(new byte[200]);
        assertThatThrownBy(() -> SegmentFooter.decodeFooter(appendTrailer(envelope), "key"))
                .isInstanceOf(NewerVersionException.class);
        PageReference page = createPage().reference();
        byte[] content = new BlobFormat("page", 0x544c4d50, 3).encode(new byte[200]);
        assertThatThrownBy(() -> ManifestPages.decodePage(PARTITION_ID, page, content))
                .isInstanceOf(NewerVersionException.class);
    }

    @Test
    void decodesAPageOnlyForItsOwnReference() throws IOException {
        ManifestPages.EncodedPage page = createPage();
        List<RemoteSegment> entries = ManifestPages.decodePage(PARTITION_ID, page.reference(), page.content());
        assertThat(entries).isEqualTo(createEntries());
        assertThat(page.reference().expiredBytes()).isEqualTo(2 * 1000);
        byte[] otherPage = ManifestPages.encodePage(PARTITION_ID, new UUID(8, 9), 3, entries, 0)
                .content();
        assertThatThrownBy(() -> ManifestPages.decodePage(PARTITION_ID, page.reference(), otherPage))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void parsesExactlyTheKeysThatItFormats() {
        String key = TestObjects.IDENTITY.formatKey();
        assertThat(key)
                .isEqualTo("data/00000000-0000-0001-0000-000000000002/07/00000000-0000-0003-0000-000000000004"
                        + "_5_0000000000000000100_9_00000000-0000-0006-0000-000000000007.segment");
        assertThat(ObjectKeys.parseKey(key).upload())
                .isEqualTo(new OpenUpload(OpenUpload.Kind.SEGMENT, new UUID(6, 7), 9, 100));
        assertThat(ObjectKeys.parseKey(key.replace("/07/", "/08/"))).isNull();
        assertThat(ObjectKeys.parseKey(key.replace("_5_", "_9999999999_"))).isNull();
    }

    /** The mutations get valid checksums, so that they reach the checks behind them. */
    @Test
    void throwsOnlyCorruptDataExceptionForMutatedInput() throws IOException {
        TestObjects object = TestObjects.encodeObject(HEAP, createBatches(8, 400, index -> index < 4), 400, 1 << 20);
        long endNanos = System.nanoTime()
                + Duration.ofSeconds(Long.getLong("fuzz.seconds", 1)).toNanos();
        int refusedCount = 0;
        for (int iteration = 0; iteration < 1000 || System.nanoTime() < endNanos; iteration++) {
            try {
                switch (iteration % 4) {
                    case 0 -> decodeMutatedFooter(object);
                    case 1 -> decodeMutatedChunk(object);
                    case 2 -> decodeMutatedPage();
                    default ->
                        ObjectKeys.parseKey(new String(
                                mutateBytes(object.key().getBytes(StandardCharsets.UTF_8)), StandardCharsets.UTF_8));
                }
            } catch (CorruptDataException _) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isGreaterThan(300);
    }

    private void decodeMutatedFooter(TestObjects object) throws IOException {
        byte[] encoded = object.footer().encodeFooter();
        byte[] payload = mutateBytes(Arrays.copyOfRange(encoded, 12, encoded.length - 8));
        byte[] mutated = appendTrailer(new BlobFormat("footer", 0x544c4f46, 1).encode(payload));
        SegmentFooter footer = SegmentFooter.decodeCommittedFooter(
                mutated, object.key(), object.footer().createEntry(0));
        assertThat(object.decodeBlocks(footer, object.content())).isEqualTo(object.batches());
    }

    private void decodeMutatedChunk(TestObjects object) throws IOException {
        Chunk chunk = object.footer()
                .chunks()
                .get(random.nextInt(object.footer().chunks().size()));
        StoredBlock block = chunk.block();
        byte[] stored =
                mutateBytes(ByteBufUtil.getBytes(object.content(), (int) block.position(), block.storedBytes()));
        StoredBlock mutatedBlock = new StoredBlock(
                0, stored.length, block.sizeBytes(), block.codec(), Checksums.computeCrc32c(ByteBuffer.wrap(stored)));
        ByteBuf batches = new BlockCodec(HEAP)
                .decodeChunk(
                        new Chunk(chunk.startOffset(), chunk.endOffset(), 0, 0, mutatedBlock),
                        TestObjects.DATA_EPOCH,
                        Unpooled.wrappedBuffer(stored),
                        0,
                        "key");
        assertThat(batches).isEqualTo(object.batches().slice((int) chunk.batchPosition(), block.sizeBytes()));
    }

    private void decodeMutatedPage() throws IOException {
        ManifestPages.EncodedPage page = createPage();
        byte[] payload = mutateBytes(Arrays.copyOfRange(page.content(), 12, page.content().length - 4));
        PageReference original = page.reference();
        PageReference reference = new PageReference(
                original.pageId(), 3, 0, 50, 5, 5000, 0, 0, 0, 0, Checksums.computeCrc32c(ByteBuffer.wrap(payload)), 0);
        assertThat(ManifestPages.decodePage(
                        PARTITION_ID, reference, new BlobFormat("page", 0x544c4d50, 1).encode(payload)))
                .hasSize(5);
    }

    private byte[] mutateBytes(byte[] original) {
        byte[] mutated = Arrays.copyOf(
                original, random.nextInt(8) == 0 ? 1 + random.nextInt(original.length + 40) : original.length);
        for (int count = random.nextInt(3); count >= 0; count--) {
            mutated[random.nextInt(mutated.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(3) - 1);
        }
        return mutated;
    }

    private static byte[] appendTrailer(byte[] envelope) {
        return ByteBuffer.allocate(envelope.length + 4)
                .put(envelope)
                .putInt(envelope.length + 4)
                .array();
    }

    private static ManifestPages.EncodedPage createPage() {
        return ManifestPages.encodePage(PARTITION_ID, new UUID(8, 8), 3, createEntries(), 25);
    }

    private static List<RemoteSegment> createEntries() {
        return LongStream.range(0, 5)
                .mapToObj(index -> new RemoteSegment(
                        new UUID(9, index), 3, 10 * index, 10 * index + 10, 2, 1000, 77, -index, 900, 200, 5 + index))
                .toList();
    }
}
