package io.tierlog.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.Disk.Mode;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final Path ROOT = Path.of("/");
    private static final Path FILE = Path.of("/file");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.createNode("node");
    private final Disk disk = node.start().disk();

    @Test
    void keepsUnsyncedWritesInCrashAndLosesThemInPowerLoss() throws IOException {
        disk.replaceFile(FILE, new byte[] {1});
        disk.openFile(FILE, Mode.WRITE).write(ByteBuffer.wrap(new byte[] {2, 3}), 0);
        disk.openFile(Path.of("/unsynced-entry"), Mode.WRITE).sync();
        node.crash();
        assertThatThrownBy(() -> disk.exists(FILE)).isInstanceOf(ProcessTerminatedError.class);
        assertThat(node.start().disk().readFile(FILE)).containsExactly(2, 3);
        node.losePower(PowerLossMode.LOSE_ALL);
        assertThat(node.start().disk().readFile(FILE)).containsExactly(1);
        assertThat(node.getDisk().listFiles()).containsExactly(FILE);
        assertThat(node.getDisk().getUsedBytes()).isEqualTo(1);
    }

    @Test
    void tearsUnsyncedWriteAtSectorBoundaries() throws IOException {
        disk.replaceFile(FILE, createBytes(64 * 512, 1));
        disk.openFile(FILE, Mode.WRITE).write(ByteBuffer.wrap(createBytes(64 * 512, 2)), 0);
        node.losePower(PowerLossMode.TEAR);
        byte[] content = node.start().disk().readFile(FILE);
        assertThat(content).contains(1, 2).containsOnly(1, 2);
        for (int start = 0; start < content.length; start += 512) {
            assertThat(Arrays.copyOfRange(content, start, start + 512)).containsOnly(content[start]);
        }
    }

    @Test
    void persistsOnlyTheRangeOfSyncedDirectWrite() throws IOException {
        disk.openFile(FILE, Mode.WRITE).write(ByteBuffer.wrap(createBytes(4096, 1)), 0);
        disk.openFile(FILE, Mode.WRITE_DIRECT_SYNCED).write(ByteBuffer.wrap(createBytes(4096, 2)), 4096);
        disk.syncDirectory(ROOT);
        node.losePower(PowerLossMode.LOSE_ALL);
        assertThat(node.start().disk().readFile(FILE))
                .startsWith(new byte[4096])
                .endsWith(createBytes(4096, 2))
                .hasSize(8192);
    }

    @Test
    void replacesFileAtomicallyWhicheverOperationThePowerLossInterrupts() throws IOException {
        disk.replaceFile(FILE, createBytes(2000, 0));
        Set<Boolean> outcomes = new HashSet<>();
        byte[] previous = createBytes(2000, 0);
        for (int round = 1; round <= 300; round++) {
            byte[] next = createBytes(1000 + 7 * round, round);
            NodeEnvironment environment = node.getEnvironment();
            node.losePowerAtDiskOperation(1 + round % 8, PowerLossMode.RANDOM);
            CompletableFuture<Boolean> result = environment
                    .threads()
                    .createWorker("writer", 1, Threads.Priority.LIVE)
                    .submit(() -> {
                        environment.disk().replaceFile(FILE, next);
                        return true;
                    });
            simulation.runUntil(() -> result.isDone() || !node.isRunning());
            node.losePower();
            byte[] content = node.start().disk().readFile(FILE);
            assertThat(content).isIn(next, result.isDone() ? next : previous);
            if (!result.isDone()) {
                outcomes.add(Arrays.equals(content, next));
            }
            previous = content;
        }
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void persistsRenameBetweenDirectoriesWithSyncOfTarget() throws IOException {
        disk.createDirectoriesDurably(Path.of("/a/b"));
        disk.openFile(FILE, Mode.WRITE).close();
        disk.rename(FILE, Path.of("/a/b/file"));
        disk.syncDirectory(Path.of("/a/b"));
        node.losePower(PowerLossMode.LOSE_ALL);
        assertThat(node.getDisk().listFiles()).containsExactly(Path.of("/a/b/file"));
    }

    @Test
    void enforcesCapacityAndFailsSyncs() throws IOException {
        node.getDisk().setCapacityBytes(100);
        disk.replaceFile(FILE, new byte[100]);
        DiskFile other = disk.openFile(Path.of("/other"), Mode.WRITE);
        assertThatThrownBy(() -> other.write(ByteBuffer.allocate(1), 0)).hasMessage("No space left on device");
        disk.delete(FILE);
        other.write(ByteBuffer.allocate(60), 0);
        assertThat(disk.getUsableBytes(ROOT)).isEqualTo(40);
        node.getDisk().setSyncsFailing(true);
        assertThatThrownBy(other::sync).isInstanceOf(IOException.class);
    }

    @Test
    void corruptsTruncatesErasesAndRollsBack() throws IOException {
        disk.replaceFile(FILE, new byte[] {1, 2, 3});
        SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
        node.getDisk().corruptFile(FILE, 0);
        node.getDisk().truncateFile(FILE, 2);
        node.losePower(PowerLossMode.LOSE_ALL);
        assertThat(node.getDisk().getFileAccess().readFile(FILE)).containsExactly(-2, 2);
        node.getDisk().erase();
        assertThat(node.getDisk().listFiles()).isEmpty();
        node.getDisk().restoreSnapshot(snapshot);
        assertThat(node.start().disk().readFile(FILE)).containsExactly(1, 2, 3);
    }

    private static byte[] createBytes(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }
}
