package io.tierlog.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.io.Disk;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.StoredBlock;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.log.Checkpoint;
import io.tierlog.storage.producer.ProducerCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Mutates, behind valid checksums, every version of the checkpoints, producer snapshots and manifest pages, and compacted chunks. */
class StoredStateFuzzTest {
    private static final Path WAL_DIRECTORY = Path.of("/wal");

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    private final BlockCodec codec = new BlockCodec(allocator);

    /** One decoder for each input, by the name and version of its format. */
    private final Map<String, List<FuzzRunner.MutationDecoder>> inputsByName = new TreeMap<>();

    @TempDir
    Path directory;

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void decodesOrRefusesMutatedState() throws Exception {
        for (String archive : FormatFixture.listArchives()) {
            Path archiveDirectory = Files.createDirectory(directory.resolve(archive));
            FormatFixture.unpackArchive(archive, archiveDirectory);
            try (Stream<Path> paths = Files.walk(archiveDirectory)) {
                for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                    String key = archiveDirectory
                            .resolve("object-store/tierlog")
                            .relativize(file)
                            .toString();
                    if (file.endsWith("checkpoint")) {
                        addCheckpoint(Files.readAllBytes(file));
                    } else if (key.matches("data/.*\\.(segment|compacted)")) {
                        addObject(key, Files.readAllBytes(file));
                    }
                }
            }
        }
        assertThat(inputsByName)
                .containsKeys(
                        "checkpoint 1",
                        "checkpoint 2",
                        "checkpoint 3",
                        "producer snapshot 1",
                        "producer snapshot 2",
                        "producer snapshot 3",
                        "manifest page 1",
                        "manifest page 2",
                        "compacted chunk");
        Map<String, FuzzRunner.MutationDecoder> decoders = new TreeMap<>();
        inputsByName.forEach((name, inputs) -> decoders.put(
                name, random -> inputs.get(random.nextInt(inputs.size())).decodeMutation(random)));
        FuzzRunner.runDecoders(decoders);
        assertThat(allocator.metric().usedHeapMemory()).isZero();
    }

    private void addInput(String name, FuzzRunner.MutationDecoder decoder) {
        inputsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(decoder);
    }

    /** Adds {@code content}, and the same state in the current version. */
    private void addCheckpoint(byte[] content) throws IOException {
        Disk disk = createDisk();
        readCheckpoint(content).copyState().writeFile(disk, WAL_DIRECTORY);
        for (byte[] checkpoint : List.of(content, disk.readFile(WAL_DIRECTORY.resolve("checkpoint")))) {
            addInput(
                    "checkpoint " + getVersion(checkpoint),
                    random -> readCheckpoint(Mutations.mutateBlob(checkpoint, 0, random)));
        }
    }

    private static Checkpoint readCheckpoint(byte[] content) throws IOException {
        Disk disk = createDisk();
        disk.replaceFile(WAL_DIRECTORY.resolve("checkpoint"), content);
        return Checkpoint.readFile(disk, WAL_DIRECTORY, Path.of("/logs"));
    }

    private static Disk createDisk() throws IOException {
        Disk disk = new Simulation(1).createNode("broker").getDisk().getFileAccess();
        disk.createDirectories(WAL_DIRECTORY);
        return disk;
    }

    private void addObject(String key, byte[] content) throws IOException {
        int footerBytes = ByteBuffer.wrap(content).getInt(content.length - SegmentFooter.TRAILER_BYTES);
        SegmentFooter footer = SegmentFooter.decodeFooter(
                Arrays.copyOfRange(content, content.length - footerBytes, content.length), key);
        if (footer.producerSnapshot().storedBytes() > 0) {
            ByteBuf block = codec.decodeBlock(footer.producerSnapshot(), Unpooled.wrappedBuffer(content), 0, key);
            byte[] stored = ByteBufUtil.getBytes(block);
            block.release();
            for (byte[] snapshot : List.of(stored, ProducerCodec.removePlaceholders(stored))) {
                addInput("producer snapshot " + getVersion(snapshot), random -> decodeProducers(snapshot, random));
            }
        }
        RemoteSegment entry = footer.createEntry(1000);
        ManifestPages.EncodedPage page =
                ManifestPages.encodePage(footer.identity().partitionId(), entry.segmentId(), 1, List.of(entry), 0);
        addInput("manifest page " + getVersion(page.content()), random -> decodePage(footer, page, random));
        if (key.endsWith(".compacted")) {
            for (Chunk chunk : footer.chunks()) {
                addInput("compacted chunk", random -> decodeChunk(footer, chunk, content, random));
            }
        }
    }

    /** A follower accepts a snapshot that it can decode, and then rewrites it. */
    private static void decodeProducers(byte[] snapshot, RandomGenerator random) throws IOException {
        byte[] mutated = Mutations.mutateBlob(snapshot, 0, random);
        ProducerCodec.decodeSnapshot(mutated);
        ProducerCodec.decodeSnapshot(ProducerCodec.removePlaceholders(mutated));
        ProducerCodec.decodeSnapshot(ProducerCodec.cutSnapshot(mutated, random.nextLong(400)));
    }

    private static void decodePage(SegmentFooter footer, ManifestPages.EncodedPage page, RandomGenerator random)
            throws IOException {
        byte[] content = Mutations.mutateBlob(page.content(), 0, random);
        int payloadBytes = content.length - BlobFormat.OVERHEAD_BYTES;
        int checksum = Checksums.computeCrc32c(
                ByteBuffer.wrap(content, content.length - Integer.BYTES - payloadBytes, payloadBytes));
        PageReference original = page.reference();
        PageReference reference = new PageReference(
                original.pageId(), 1, original.startOffset(), original.endOffset(), 1, 0, 0, 0, 0, 0, checksum, 0);
        assertThat(ManifestPages.decodePage(footer.identity().partitionId(), reference, content))
                .hasSize(1);
    }

    private void decodeChunk(SegmentFooter footer, Chunk chunk, byte[] content, RandomGenerator random)
            throws IOException {
        StoredBlock block = chunk.block();
        byte[] stored = Mutations.mutateBytes(
                Arrays.copyOfRange(content, (int) block.position(), (int) block.position() + block.storedBytes()),
                random);
        StoredBlock mutatedBlock = new StoredBlock(
                0, stored.length, block.sizeBytes(), block.codec(), Checksums.computeCrc32c(ByteBuffer.wrap(stored)));
        codec.decodeChunk(
                        new Chunk(chunk.startOffset(), chunk.endOffset(), 0, 0, mutatedBlock),
                        footer.dataEpoch(),
                        Unpooled.wrappedBuffer(stored),
                        0,
                        footer.identity().formatKey())
                .release();
    }

    private static int getVersion(byte[] envelope) {
        return ByteBuffer.wrap(envelope).getInt(Integer.BYTES);
    }
}
