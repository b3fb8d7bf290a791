package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SpareFilesTest {
    private SimulatedStorage fixture;

    /** Leaves an empty log, and the file of its deleted first segment. */
    @BeforeEach
    void deleteFirstSegment() throws IOException {
        fixture = new SimulatedStorage();
        appendIncompressible(4, 5000);
        fixture.log.closeSegment();
        fixture.log.deleteSegmentsBelow(4);
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(fixture.findFiles("logs", ".spare")).hasSize(1);
    }

    @Test
    void reusesTheFileAndCutsItWhenTheSegmentCloses() throws IOException {
        long overheadBytes = fixture.storage.getOverheadBytes();
        appendIncompressible(1, 3000);

        Path path = fixture.log.getSegments().getFirst().getPath();
        assertThat(fixture.findFiles("logs", "")).containsExactly(path);
        assertThat(fixture.disk.getFileSize(path)).isGreaterThan(20_000);
        assertThat(fixture.storage.getOverheadBytes()).isEqualTo(overheadBytes - fixture.log.getStoredBytes());

        fixture.log.closeSegment();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(fixture.disk.getFileSize(path)).isLessThan(Disk.BLOCK_SIZE);
        assertThat(fixture.storage.getOverheadBytes()).isLessThan(overheadBytes - 20_000);
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(1);
    }

    @Test
    void deletesAFileThatNoSegmentReuses() {
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(fixture.findFiles("logs", "")).isEmpty();
    }

    @Test
    void deletesTheSpareFilesOfThePreviousProcess() throws IOException {
        fixture.restartNode();
        fixture.simulation.runFor(Duration.ofSeconds(11));

        assertThat(fixture.findFiles("logs", "")).isEmpty();
    }

    @Test
    void createsANewFileIfTheOperatorDeletedTheSpareOne() throws IOException {
        fixture.deleteDurably(fixture.findFiles("logs", ".spare").getFirst());
        appendIncompressible(1, 3000);

        assertThat(fixture.readAllBatches()).isEqualTo(1);
    }

    @Test
    void deletesAFileThatCannotBeMoved() throws IOException {
        appendIncompressible(4, 5000);
        Path spareDirectory = SimulatedStorage.DIRECTORY.resolve("logs/spare");
        fixture.deleteDurably(spareDirectory);
        fixture.disk.getFileAccess().replaceFile(spareDirectory, new byte[1]);
        fixture.log.closeSegment();
        fixture.log.deleteSegmentsBelow(8);
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(fixture.findFiles("logs", "")).containsExactly(spareDirectory);
    }

    @Test
    void keepsNoFurtherFileOnAnAlmostFullDisk() {
        appendIncompressible(4, 5000);
        fixture.log.closeSegment();
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 70_000);
        fixture.log.deleteSegmentsBelow(8);
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(fixture.findFiles("logs", "")).isEmpty();
    }

    @Test
    void appendsWhileTheFilesOfADeletedLogAreBeingDeleted() {
        appendIncompressible(4, 5000);
        fixture.node.stallWorkers(name -> name.startsWith("file-deletion"));
        fixture.log.delete();
        fixture.log = fixture.store.openLog(SimulatedStorage.PARTITION);
        fixture.log.appendEpochMarker(2);
        appendIncompressible(200, 1000);

        assertThat(fixture.findFiles("logs", ".spare")).hasSize(1);
        fixture.node.resumeWorkers();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(fixture.findFiles("logs", ".spare")).isEmpty();
    }

    private void appendIncompressible(int batchCount, int valueBytes) {
        for (int index = 0; index < batchCount; index++) {
            fixture.appendSynced(TestBatches.createIncompressibleBatch(fixture.simulation.getRandom(), valueBytes));
        }
    }
}
