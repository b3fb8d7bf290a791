package io.tierlog.simulatedio;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The access of one process to a {@link SimulatedDisk}. After the process has crashed, every call throws. */
final class ProcessDisk implements Disk {
    private final SimulatedDisk disk;
    /** Null for the access of the test itself. */
    private final @Nullable SimulatedProcess process;

    ProcessDisk(SimulatedDisk disk, @Nullable SimulatedProcess process) {
        this.disk = disk;
        this.process = process;
    }

    @Override
    public DiskFile openFile(Path path, Mode mode) throws IOException {
        checkAlive();
        if (process != null && disk.isInaccessible.test(path)) {
            throw disk.random.nextBoolean()
                    ? new AccessDeniedException(path.toString())
                    : new FileSystemException(path.toString(), null, "Too many open files");
        }
        if (mode.isWritable() && !exists(path)) {
            beginModification();
            disk.tree.createEntry(path, new FileInode());
        }
        DiskFile file = new OpenFile(path, disk.tree.getFile(path), mode);
        if (process != null) {
            disk.openFileCount++;
        }
        return file;
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        beginModification();
        disk.tree.createDirectories(directory);
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        checkAlive();
        return switch (disk.tree.findInode(directory)) {
            case DirectoryInode inode -> List.copyOf(inode.entries.keySet());
            case FileInode _ -> throw new NotDirectoryException(directory.toString());
            case null -> List.of();
        };
    }

    @Override
    public boolean exists(Path path) {
        checkAlive();
        return disk.tree.findInode(path) != null;
    }

    @Override
    public long getFileSize(Path path) throws IOException {
        checkAlive();
        return disk.tree.getFile(path).getSize();
    }

    @Override
    public void delete(Path path) throws IOException {
        beginModification();
        disk.tree.deleteEntry(path);
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        beginModification();
        disk.tree.renameEntry(source, target);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        beginModification();
        if (process != null && disk.areSyncsFailing) {
            throw new IOException("Input/output error: injected sync failure for directory=" + directory);
        }
        disk.tree.syncDirectory(directory);
    }

    @Override
    public long getUsableBytes(Path directory) {
        return Math.max(0, disk.capacityBytes - disk.getUsedBytes());
    }

    @Override
    public long getTotalBytes(Path directory) {
        return disk.capacityBytes;
    }

    @Override
    public ByteBuffer allocateAlignedBuffer(int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes);
    }

    private void checkAlive() {
        if (process != null) {
            process.checkAlive();
        }
    }

    private @Nullable Runnable countOperation() {
        checkAlive();
        return process == null ? null : disk.countOperation();
    }

    private void beginModification() {
        runCrash(countOperation());
    }

    private void runCrash(@Nullable Runnable crashAction) {
        if (crashAction != null) {
            crashAction.run();
            checkAlive();
        }
    }

    private final class OpenFile implements DiskFile {
        private final Path path;
        private final FileInode inode;
        private final Mode mode;
        private boolean isClosed;

        OpenFile(Path path, FileInode inode, Mode mode) {
            this.path = path;
            this.inode = inode;
            this.mode = mode;
        }

        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            checkOpen();
            checkAlignment(destination, position);
            if (process != null && disk.areReadsFailing) {
                throw new IOException("Input/output error: injected read failure for path=" + path);
            }
            int length = inode.read(destination, position);
            if (process != null && disk.isReadCounted.test(path)) {
                disk.readBytes += length;
            }
            return length;
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            checkWritable();
            checkAlignment(source, position);
            int start = Math.toIntExact(position);
            int length = source.remaining();
            int previousSize = inode.getSize();
            if (process != null && position + length - previousSize > getUsableBytes(path)) {
                throw new IOException("No space left on device");
            }
            Runnable crashAction = countOperation();
            if (crashAction != null && disk.random.nextBoolean()) {
                // An interrupted write has transferred a whole number of sectors.
                int end = disk.random.nextInt(start, start + length + 1);
                length = Math.max(0, end - end % FileInode.SECTOR_BYTES - start);
            }
            inode.write(source, start, length);
            disk.tree.recordSizeChange(inode, previousSize);
            if (process != null) {
                disk.writtenBytes += length;
            }
            runCrash(crashAction);
            if (mode == Mode.WRITE_DIRECT_SYNCED && length > 0) {
                beginSync();
                inode.syncRange(start, length);
            }
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            beginModification();
            beginSync();
            inode.sync();
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            checkWritable();
            beginModification();
            int previousSize = inode.getSize();
            inode.truncate((int) Math.min(sizeBytes, previousSize));
            disk.tree.recordSizeChange(inode, previousSize);
        }

        @Override
        public long getSize() throws IOException {
            checkOpen();
            return inode.getSize();
        }

        @Override
        public void close() {
            if (!isClosed && process != null && process.isAlive()) {
                disk.openFileCount--;
            }
            isClosed = true;
        }

        private void beginSync() throws IOException {
            if (process == null) {
                return;
            }
            disk.syncCount++;
            if (disk.areSyncsFailing) {
                int previousSize = inode.getSize();
                inode.discardPageCache(PowerLossMode.RANDOM, disk.random);
                disk.tree.recordSizeChange(inode, previousSize);
                throw new IOException("Input/output error: injected sync failure for path=" + path);
            }
        }

        private void checkOpen() throws IOException {
            checkAlive();
            if (isClosed) {
                throw new ClosedChannelException();
            }
        }

        private void checkWritable() throws IOException {
            checkOpen();
            if (!mode.isWritable()) {
                throw new NonWritableChannelException();
            }
        }

        private void checkAlignment(ByteBuffer buffer, long position) {
            if (position < 0) {
                throw new IllegalArgumentException("Negative position=%d for path=%s".formatted(position, path));
            }
            if (mode.isDirect()) {
                long bufferOffset = (buffer.hasArray() ? buffer.arrayOffset() : 0L) + buffer.position();
                Disk.checkAlignment(path, position, buffer.remaining(), bufferOffset);
            }
        }
    }
}
