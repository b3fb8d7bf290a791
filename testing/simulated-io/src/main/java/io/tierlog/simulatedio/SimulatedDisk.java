package io.tierlog.simulatedio;

import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory disk of one node, with its faults. Processes reach it through {@code NodeEnvironment.disk()}; a test
 * reaches it through {@link #getFileAccess}.
 */
public final class SimulatedDisk {
    /** A copy of all files, as a process would have read them at one moment. */
    public static final class Snapshot {
        private final DirectoryInode root;

        private Snapshot(DirectoryInode root) {
            this.root = root;
        }
    }

    final RandomGenerator random;
    DirectoryTree tree = new DirectoryTree(new DirectoryInode());
    long capacityBytes = 1L << 40;
    boolean areSyncsFailing;
    boolean areReadsFailing;
    Predicate<Path> isInaccessible = _ -> false;
    long syncCount;
    Predicate<Path> isReadCounted = _ -> true;
    long readBytes;
    long writtenBytes;
    int openFileCount;
    /** The number of modifying operations so far: writes, syncs, truncations and directory operations. */
    private long operationCount;

    private long crashOperationCount;
    private @Nullable Runnable crashAction;

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Returns access for the test itself, which ignores injected faults, is not counted, and outlives every process. */
    public Disk getFileAccess() {
        return new ProcessDisk(this, null);
    }

    /** Sets the size of the file system. A write that would exceed it fails with "No space left on device". */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Makes syncs fail. As on Linux, a failed sync may discard unsynced writes, so a retry proves nothing. */
    public void setSyncsFailing(boolean areSyncsFailing) {
        this.areSyncsFailing = areSyncsFailing;
    }

    /** Makes reads fail with an error of the medium, which counts as damage. */
    public void setReadsFailing(boolean areReadsFailing) {
        this.areReadsFailing = areReadsFailing;
    }

    /**
     * Makes every open of a matching path fail with "Permission denied" or "Too many open files", which is not damage. Open
     * handles keep working. The predicate stays in force across restarts.
     */
    public void setInaccessiblePaths(Predicate<Path> isInaccessible) {
        this.isInaccessible = isInaccessible;
    }

    /** Removes everything. The node should be stopped. */
    public void erase() {
        tree = new DirectoryTree(new DirectoryInode());
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(tree.root.createCopy());
    }

    /** Replaces everything with {@code snapshot}, which stays usable. The node should be stopped. */
    public void restoreSnapshot(Snapshot snapshot) {
        tree = new DirectoryTree(snapshot.root.createCopy());
    }

    /** Durably inverts the byte at {@code position}. */
    public void corruptFile(Path path, long position) {
        getFile(path).corruptByte(Math.toIntExact(position));
    }

    /** Durably shortens a file. */
    public void truncateFile(Path path, long sizeBytes) {
        FileInode file = getFile(path);
        int previousSize = file.getSize();
        file.truncate(Math.toIntExact(sizeBytes));
        file.sync();
        tree.recordSizeChange(file, previousSize);
    }

    /** Returns the absolute paths of all files in a fixed order. */
    public List<Path> listFiles() {
        List<Path> paths = new ArrayList<>();
        tree.visitFiles((path, _) -> paths.add(path));
        return paths;
    }

    public long getFileSize(Path path) {
        return getFile(path).getSize();
    }

    public long getUsedBytes() {
        return tree.getUsedBytes();
    }

    /** Returns the number of file syncs and synced writes so far. */
    public long getSyncCount() {
        return syncCount;
    }

    /** Makes {@link #getReadBytes} count only the reads of the files that satisfy {@code filter}. */
    public void setReadCountFilter(Predicate<Path> filter) {
        isReadCounted = filter;
    }

    public long getReadBytes() {
        return readBytes;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns the number of files that the running process has open. */
    public int getOpenFileCount() {
        return openFileCount;
    }

    /** Cancels a crash or power loss that is scheduled for a disk operation. */
    public void cancelScheduledCrash() {
        crashAction = null;
    }

    void scheduleCrash(int remainingOperationCount, Runnable action) {
        crashOperationCount = operationCount + remainingOperationCount;
        crashAction = action;
    }

    /** Counts a modifying operation and returns the crash that must interrupt it, if any. */
    @Nullable
    Runnable countOperation() {
        return ++operationCount >= crashOperationCount ? crashAction : null;
    }

    void handleProcessExit() {
        crashAction = null;
        openFileCount = 0;
    }

    void applyPowerLoss(PowerLossMode mode) {
        tree.applyPowerLoss(mode, random);
    }

    private FileInode getFile(Path path) {
        try {
            return tree.getFile(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
