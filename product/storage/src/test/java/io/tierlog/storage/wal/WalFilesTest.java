package io.tierlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Disk;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class WalFilesTest {
    private static final int FILE_BYTES = 8192;
    private static final Path DIRECTORY = Path.of("/wal");

    @Test
    void replacesAShortSpareFileBeforeItsUse() throws IOException {
        SimulatedDisk simulatedDisk = new Simulation(1).createNode("broker").getDisk();
        Disk disk = simulatedDisk.getFileAccess();
        disk.createDirectories(DIRECTORY);
        new WalFiles(disk, DIRECTORY, FILE_BYTES).reserveFiles(0, FILE_BYTES);
        Path sparePath = simulatedDisk.listFiles().getLast();
        simulatedDisk.truncateFile(sparePath, 100);

        new WalFiles(disk, DIRECTORY, FILE_BYTES).reserveFiles(0, FILE_BYTES);

        assertThat(disk.getFileSize(sparePath)).isEqualTo(FILE_BYTES);
    }
}
