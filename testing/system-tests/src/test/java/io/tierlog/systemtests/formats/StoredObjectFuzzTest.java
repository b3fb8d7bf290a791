package io.tierlog.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.format.Checksums;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.objectformat.AuditObject;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailSection;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Mutates, behind valid checksums, the objects of the newest stored data set. */
class StoredObjectFuzzTest {
    private static final int ENVELOPE_HEADER_BYTES = 3 * Integer.BYTES;

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);

    @TempDir
    Path directory;

    private record StoredObject(String key, byte[] content) {}

    private interface ObjectDecoder {
        void decodeMutation(StoredObject object, RandomGenerator random) throws IOException;
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void decodesOrRefusesMutatedObjects() throws Exception {
        FormatFixture.unpackArchive(FormatFixture.listArchives().getLast(), directory);
        FuzzRunner.runDecoders(Map.of(
                "tail index", createTarget("tail/.*", StoredObjectFuzzTest::decodeTailIndex),
                "tail section", createTarget("tail/.*", this::decodeTailSection),
                "object footer", createTarget(".*\\.(segment|compacted)", StoredObjectFuzzTest::decodeFooter),
                "audit object",
                        createTarget(
                                "audit/.*",
                                createMetadataDecoder(bytes -> MetadataCodec.decodeValue(bytes, AuditObject.class))),
                "metadata snapshot",
                        createTarget("metadata/.*/snapshot_.*", createMetadataDecoder(MetadataCodec::decodeSnapshot))));
        assertThat(allocator.metric().usedHeapMemory()).isZero();
    }

    private FuzzRunner.MutationDecoder createTarget(String keyPattern, ObjectDecoder decoder) throws IOException {
        Path bucketDirectory = directory.resolve("object-store/tierlog");
        List<StoredObject> objects = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(bucketDirectory)) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                String key = bucketDirectory.relativize(file).toString();
                if (key.matches(keyPattern) && Files.size(file) > 0) {
                    objects.add(new StoredObject(key, Files.readAllBytes(file)));
                }
            }
        }
        assertThat(objects).as(keyPattern).isNotEmpty();
        return random -> decoder.decodeMutation(objects.get(random.nextInt(objects.size())), random);
    }

    private static void decodeTailIndex(StoredObject object, RandomGenerator random) throws IOException {
        TailObject.decodeIndex(
                Unpooled.wrappedBuffer(Mutations.mutateBlob(object.content(), 0, random)),
                object.key(),
                object.content().length);
    }

    private void decodeTailSection(StoredObject object, RandomGenerator random) throws IOException {
        ByteBuf content = Unpooled.wrappedBuffer(object.content());
        for (TailSection section : TailObject.decodeIndex(content, object.key(), content.capacity())
                .sections()) {
            int position = (int) section.position();
            byte[] stored = Mutations.mutateBytes(
                    Arrays.copyOfRange(object.content(), position, position + section.storedBytes()), random);
            new TailSection(
                            object.key(),
                            section.extent(),
                            section.leaderEpoch(),
                            position,
                            stored.length,
                            section.sizeBytes(),
                            Checksums.computeCrc32c(ByteBuffer.wrap(stored)))
                    .decodeBlocks(Unpooled.wrappedBuffer(stored), new BlockCodec(allocator));
        }
    }

    private static void decodeFooter(StoredObject object, RandomGenerator random) throws IOException {
        int sizeBytes = object.content().length;
        int footerIndex = sizeBytes - ByteBuffer.wrap(object.content()).getInt(sizeBytes - SegmentFooter.TRAILER_BYTES);
        byte[] envelope = Mutations.mutateBlob(Arrays.copyOfRange(object.content(), footerIndex, sizeBytes), 0, random);
        ByteBuffer footer = ByteBuffer.allocate(envelope.length + SegmentFooter.TRAILER_BYTES);
        SegmentFooter.decodeFooter(
                footer.put(envelope).putInt(footer.capacity()).array(), object.key());
    }

    /** The payload of these objects is an envelope of {@link MetadataCodec}, which refuses with an IllegalArgumentException. */
    private static ObjectDecoder createMetadataDecoder(Function<byte[], Object> decoder) {
        return (object, random) -> {
            byte[] payload = Arrays.copyOfRange(object.content(), ENVELOPE_HEADER_BYTES, object.content().length);
            try {
                assertThat(decoder.apply(Mutations.mutateBlob(payload, 0, random)))
                        .isNotNull();
            } catch (IllegalArgumentException refusal) {
                throw new IOException(refusal);
            }
        };
    }
}
