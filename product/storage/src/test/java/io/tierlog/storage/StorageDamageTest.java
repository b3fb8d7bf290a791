package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.simulatedio.FuzzRunner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged files and failing disks. Each batch of {@code appendSynced} takes one 4 KiB frame of the 32 KiB WAL files. */
class StorageDamageTest {
    private SimulatedStorage fixture;

    @BeforeEach
    void startNode() throws IOException {
        fixture = new SimulatedStorage();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 20, 35, 45, 120})
    void keepsThePrefixBeforeACorruptFrameAndReportsDamageUntilItIsCleared(int indexInFrame) throws IOException {
        fixture.appendSynced(12, 100);
        UUID directoryId = fixture.storage.getDirectoryId();
        fixture.disk.corruptFile(fixture.findFiles("wal", ".wal").getFirst(), 5L * Disk.BLOCK_SIZE + indexInFrame);
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isTrue();
        assertThat(fixture.storage.getDirectoryId()).isEqualTo(directoryId);
        assertThat(fixture.log.getEndOffset()).isEqualTo(5);
        assertThat(fixture.findFiles("quarantine", ".wal")).hasSize(2);

        fixture.appendSynced(1, 100);
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isTrue();
        assertThat(fixture.log.getEndOffset()).isEqualTo(6);
        fixture.storage.clearDamage();
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsAMissingOrShortLastWalFile(boolean isMissing) throws IOException {
        fixture.appendSynced(12, 100);
        Path path = fixture.findFiles("wal", ".wal").getLast();
        if (isMissing) {
            fixture.deleteDurably(path);
        } else {
            fixture.disk.truncateFile(path, 2L * Disk.BLOCK_SIZE);
        }
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isTrue();
        assertThat(fixture.log.getEndOffset()).isEqualTo(isMissing ? 8 : 10);
    }

    @Test
    void reportsNoLateDamageForAShortSpareWalFile() throws IOException {
        Path sparePath = fixture.findFiles("wal", ".wal").getFirst().resolveSibling("0000000000000000020.wal");
        fixture.disk.getFileAccess().replaceFile(sparePath, new byte[100]);
        // Each start searches for later frames, and that search reaches the spare file before a write does.
        for (int restartCount = 0; restartCount < 25; restartCount++) {
            fixture.restartNode();
            assertThat(fixture.storage.isDamaged())
                    .as("restartCount=%d", restartCount)
                    .isFalse();
            fixture.log.appendEpochMarker(restartCount + 2);
            fixture.appendSynced(8, 100);
        }
    }

    @Test
    void reportsACorruptFrameWhoseSuccessorsWereInAShortFile() throws IOException {
        fixture.appendSynced(12, 100);
        List<Path> paths = fixture.findFiles("wal", ".wal");
        fixture.disk.corruptFile(paths.getFirst(), 7L * Disk.BLOCK_SIZE);
        fixture.disk.truncateFile(paths.getLast(), 100);
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "storage.metadata"})
    void movesSegmentsAsideWhenTheirDescriptionIsCorrupt(String fileName) throws IOException {
        fixture.appendSynced(3, 100);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        Path foreignPath = SimulatedStorage.DIRECTORY.resolve("other-component");
        fixture.disk.getFileAccess().replaceFile(foreignPath, new byte[1]);
        fixture.disk.corruptFile(fixture.findFiles("", fileName).getFirst(), 20);
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isTrue();
        assertThat(fixture.log.getEndOffset()).isZero();
        assertThat(fixture.findFiles("quarantine", ".log")).hasSize(1);
        assertThat(fixture.disk.listFiles()).contains(foreignPath);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "storage.metadata"})
    void refusesANewerFormatAndChangesNothing(String fileName) throws IOException {
        Path path = fixture.findFiles("", fileName).getFirst();
        int magic = ByteBuffer.wrap(fixture.disk.getFileAccess().readFile(path)).getInt();
        fixture.disk.getFileAccess().replaceFile(path, new BlobFormat(fileName, magic, 99).encode(new byte[0]));
        List<Path> expectedPaths = fixture.disk.listFiles();
        assertThatThrownBy(fixture::restartNode).isInstanceOf(NewerVersionException.class);
        assertThat(fixture.disk.listFiles()).isEqualTo(expectedPaths);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "storage.metadata", "0.wal", "1.wal"})
    void refusesTheStartWhileAFileIsInaccessibleAndLosesNothing(String suffix) throws IOException {
        fixture.appendSynced(3, 100);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.appendSynced(9, 100);
        fixture.disk.setInaccessiblePaths(path -> path.toString().endsWith(suffix));

        assertThatThrownBy(fixture::restartNode).isInstanceOf(IOException.class).hasMessageContaining(suffix);

        fixture.disk.setInaccessiblePaths(_ -> false);
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isFalse();
        assertThat(fixture.findFiles("quarantine", "")).isEmpty();
        assertThat(fixture.readAllBatches()).isEqualTo(12);
    }

    @Test
    void reportsAReadErrorOfTheMediumAsDamageButNotAnInaccessibleSegment() throws IOException {
        fixture.appendSynced(3, 100);
        LocalSegment segment = fixture.log.getSegments().getFirst();
        SegmentReader reader = fixture.openReader(segment);
        fixture.disk.setInaccessiblePaths(segment.getPath()::equals);

        assertThatThrownBy(() -> reader.readBatches(0, 3, 10_000))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(CorruptDataException.class);
        assertThat(fixture.simulation.tryRunUntil(segment::isDamaged, Duration.ofSeconds(1)))
                .isFalse();

        fixture.disk.setInaccessiblePaths(_ -> false);
        fixture.disk.setReadsFailing(true);
        assertThatThrownBy(() -> reader.readBatches(0, 3, 10_000)).isInstanceOf(CorruptDataException.class);
        fixture.simulation.runUntil(segment::isDamaged);
    }

    @Test
    void retriesATruncationUntilTheSegmentIsAccessible() throws IOException {
        fixture.appendSynced(5, 100);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.disk.setInaccessiblePaths(path -> path.toString().endsWith(".log"));

        CompletableFuture<Void> truncation = fixture.log.truncate(new LogPosition(1, 3));
        assertThat(fixture.simulation.tryRunUntil(truncation::isDone, Duration.ofSeconds(5)))
                .isFalse();

        fixture.disk.setInaccessiblePaths(_ -> false);
        fixture.simulation.await(truncation);
        assertThat(fixture.readAllBatches()).isEqualTo(3);
    }

    @Test
    void continuesAnOpenSegmentWhoseFileIsMissingAndRepairsItLater() throws IOException {
        fixture.appendSynced(3, 100);
        ByteBuf copy = Unpooled.buffer();
        fixture.log.findTailRange(0, 3, 10_000).copyTo(copy);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.deleteDurably(fixture.log.getSegments().getFirst().getPath());
        fixture.restartNode();
        assertThat(fixture.storage.isDamaged()).isFalse();
        fixture.appendSynced(1, 100);
        fixture.log.findTailRange(3, 4, 10_000).copyTo(copy);
        fixture.log.closeSegment();
        LocalSegment segment = fixture.log.getSegments().getFirst();
        assertThatThrownBy(() -> fixture.openReader(segment).readBatches(0, 4, 10_000))
                .isInstanceOf(CorruptDataException.class);
        fixture.simulation.runUntil(segment::isDamaged);

        SegmentRepair incomplete = fixture.log.startRepair(segment);
        fixture.simulation.await(incomplete.appendBatches(copy.copy(0, copy.writerIndex() / 2)));
        assertThat(fixture.simulation.awaitFailure(incomplete.commitRepair())).isInstanceOf(CorruptDataException.class);
        SegmentRepair repair = fixture.log.startRepair(segment);
        int openFileCount = fixture.disk.getOpenFileCount();
        fixture.simulation.await(repair.appendBatches(copy.copy(0, copy.writerIndex() / 2)));
        assertThat(fixture.disk.getOpenFileCount())
                .as("files that are open while the repair waits for a peer")
                .isEqualTo(openFileCount);
        fixture.simulation.await(repair.appendBatches(copy.copy(copy.writerIndex() / 2, copy.writerIndex() / 2)));
        fixture.simulation.await(repair.commitRepair());
        assertThat(fixture.openReader(segment).readBatches(0, 4, 10_000)).isEqualTo(copy);
        assertThat(fixture.findFiles("logs", "")).containsExactly(segment.getPath());
    }

    @Test
    void refusesACutAfterCorruptBatchesButTruncatesAtTheSegmentStart() throws IOException {
        fixture.appendSynced(2, 100);
        fixture.log.closeSegment();
        fixture.appendSynced(3, 100);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.disk.corruptFile(fixture.log.getSegments().getLast().getPath(), 100);
        fixture.restartNode();
        fixture.log.advanceHighWatermark(3);
        assertThat(fixture.simulation.awaitFailure(fixture.log.truncate(new LogPosition(1, 4))))
                .isInstanceOf(CorruptDataException.class);
        assertThat(fixture.log.getSyncedPosition()).isEqualTo(new LogPosition(1, 5));
        fixture.simulation.await(fixture.log.truncate(new LogPosition(1, 2)));
        assertThat(fixture.log.getHighWatermark()).isEqualTo(2);
        assertThat(fixture.log.getSyncedPosition()).isEqualTo(new LogPosition(1, 2));
        fixture.restartNode();
        assertThat(fixture.log.getEndOffset()).isEqualTo(2);
    }

    @Test
    void truncatesExactlyWhenOnlyTheIndexIsCorrupt() throws IOException {
        fixture.appendSynced(10, 300);
        fixture.log.appendEpochMarker(2);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        LocalSegment segment = fixture.log.getSegments().getFirst();
        fixture.disk.corruptFile(segment.getPath(), segment.getStoredBytes() + 30);
        fixture.simulation.await(fixture.log.truncate(new LogPosition(1, 7)));
        assertThat(fixture.log.getSyncedPosition()).isEqualTo(new LogPosition(1, 7));
        assertThat(RecordBatches.verifyBatches(fixture.openReader(segment).readBatches(5, 7, 10_000), 5, 1))
                .isEqualTo(7);
    }

    @Test
    void keepsSyncedBatchesWhenTheLastBlockCannotBeReadBeforeAnAppend() throws IOException {
        fixture.appendSynced(3, 100);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.restartNode();
        fixture.disk.setReadsFailing(true);
        fixture.appendSynced(1, 100);
        SegmentReader reader = fixture.openReader(fixture.log.getSegments().getFirst());
        fixture.disk.setReadsFailing(false);
        assertThat(RecordBatches.verifyBatches(reader.readBatches(0, 4, 10_000), 0, 1))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stopsTheNodeWhenASyncFails(boolean isWalSync) {
        fixture.appendSynced(1, 100);
        fixture.node.allowFatalErrors(error -> error instanceof IOException);
        fixture.disk.setSyncsFailing(true);
        if (isWalSync) {
            fixture.log.appendAsLeader(TestBatches.createBatch(100));
        }
        CompletableFuture<Void> checkpoint = fixture.store.writeCheckpoint();
        fixture.simulation.runUntil(() -> !fixture.node.isRunning());
        assertThat(checkpoint).isNotDone();
        assertThat(fixture.log.getSyncedPosition().endOffset()).isEqualTo(1);
    }

    /** Whatever is damaged, start-up succeeds, and a read returns the original bytes or fails. */
    @Test
    void neverServesWrongBytesAfterRandomDamage() {
        FuzzRunner.runSeeds(300, seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            fixture = new SimulatedStorage();
            List<Map<Path, byte[]>> walContents = new ArrayList<>();
            List<ByteBuf> batches = appendRandomBatches(random, walContents);
            Map<Path, List<Long>> corruptedPositions = new HashMap<>();
            fixture.node.crash();
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                List<Path> paths = fixture.disk.listFiles();
                Path path = paths.get(random.nextInt(paths.size()));
                long position = random.nextLong(fixture.disk.getFileSize(path) + 1);
                if (random.nextInt(8) == 0 || position == fixture.disk.getFileSize(path)) {
                    fixture.disk.truncateFile(path, position);
                } else {
                    fixture.disk.corruptFile(path, position);
                    corruptedPositions
                            .computeIfAbsent(path, _ -> new ArrayList<>())
                            .add(position);
                }
            }
            fixture.restartNode();
            if (!fixture.storage.isDamaged()) {
                // Corruption of the last frame looks like a torn write, and so does that of all of the last frames.
                for (long offset = fixture.log.getEndOffset(); offset < batches.size() - 1; offset++) {
                    for (long lostOffset : List.of(offset, offset + 1)) {
                        assertThat(isFrameCorrupted(
                                        walContents.get((int) lostOffset),
                                        walContents.get((int) lostOffset + 1),
                                        corruptedPositions))
                                .as("the frame of the lost offset=%d is corrupted", lostOffset)
                                .isTrue();
                    }
                }
            }
            for (int offset = 0; offset < fixture.log.getEndOffset(); offset++) {
                LocalSegment segment = fixture.log.findSegment(offset);
                try {
                    assertThat(fixture.openReader(segment).readBatches(offset, offset + 1L, 0))
                            .isEqualTo(batches.get(offset));
                } catch (CorruptDataException _) {
                    fixture.simulation.runUntil(segment::isDamaged);
                }
            }
        });
    }

    /** Returns whether a corrupted position lies in a block that differs between the two states of the WAL. */
    private static boolean isFrameCorrupted(
            Map<Path, byte[]> before, Map<Path, byte[]> after, Map<Path, List<Long>> corruptedPositions) {
        return after.keySet().stream()
                .anyMatch(path -> corruptedPositions.getOrDefault(path, List.of()).stream()
                        .anyMatch(position -> {
                            int start = (int) (position - position % Disk.BLOCK_SIZE);
                            byte[] previous = before.getOrDefault(path, new byte[after.get(path).length]);
                            return !Arrays.equals(
                                    previous,
                                    start,
                                    start + Disk.BLOCK_SIZE,
                                    after.get(path),
                                    start,
                                    start + Disk.BLOCK_SIZE);
                        }));
    }

    private Map<Path, byte[]> readWalFiles() throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path path : fixture.disk.listFiles()) {
            if (path.toString().endsWith(".wal")) {
                contents.put(path, fixture.disk.getFileAccess().readFile(path));
            }
        }
        return contents;
    }

    /** Adds the state of the WAL before each batch, and after the last one, to {@code walContents}. */
    private List<ByteBuf> appendRandomBatches(RandomGenerator random, List<Map<Path, byte[]>> walContents)
            throws IOException {
        List<ByteBuf> batches = new ArrayList<>();
        walContents.add(readWalFiles());
        for (int offset = 0; offset < 40; offset++) {
            if (random.nextInt(8) == 0) {
                fixture.log.closeSegment();
            }
            ByteBuf batch = TestBatches.createBatch(random.nextInt(5000));
            fixture.appendSynced(batch);
            RecordBatches.assignPosition(batch, 0, offset, 1);
            batches.add(batch);
            walContents.add(readWalFiles());
        }
        return batches;
    }
}
