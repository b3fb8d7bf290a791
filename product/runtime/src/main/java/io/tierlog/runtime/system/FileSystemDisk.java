package io.tierlog.runtime.system;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Disk} of the operating system. On a file system without direct I/O in blocks of {@link #BLOCK_SIZE} (tmpfs
 * before Linux 6.6, ZFS, NFS), the direct modes use the page cache and keep their durability.
 */
public final class FileSystemDisk implements Disk {
    private static final OpenOption DIRECT = loadDirectOption();

    /** Looking up a directory's file store parses the mount table. Its sizes are read again in each call. */
    private final Map<Path, FileStore> fileStores = new ConcurrentHashMap<>();

    /** Probed once, because a node keeps its files on one file system. */
    private volatile @Nullable Boolean hasCompatibleBlockSize;

    private final SpaceReserve reserve;

    /** Creates a disk on which a lack of space is an error. */
    public FileSystemDisk() {
        this(new SpaceReserve(null));
    }

    FileSystemDisk(SpaceReserve reserve) {
        this.reserve = reserve;
    }

    @Override
    public DiskFile openFile(Path path, Mode mode) throws IOException {
        Set<OpenOption> options = new HashSet<>(List.of(StandardOpenOption.READ));
        if (mode.isWritable()) {
            options.addAll(List.of(StandardOpenOption.WRITE, StandardOpenOption.CREATE));
        }
        if (mode == Mode.WRITE_DIRECT_SYNCED) {
            options.add(StandardOpenOption.DSYNC);
        }
        if (mode.isDirect() && hasCompatibleBlockSize(path)) {
            try {
                options.add(DIRECT);
                return new ChannelFile(
                        path, reserve.runWithSpace(() -> FileChannel.open(path, options)), mode, reserve);
            } catch (FileSystemException | UnsupportedOperationException _) {
                // A cause other than O_DIRECT recurs below.
                options.remove(DIRECT);
            }
        }
        return new ChannelFile(path, reserve.runWithSpace(() -> FileChannel.open(path, options)), mode, reserve);
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        reserve.runWithSpace(() -> Files.createDirectories(directory));
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> String.valueOf(entry.getFileName()))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException("Cannot list directory=" + directory, e);
        }
    }

    /** Unlike {@link Files#exists}, reports an I/O or permission error, which must not look like an empty disk. */
    @Override
    public boolean exists(Path path) throws IOException {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    @Override
    public long getFileSize(Path path) throws IOException {
        return Files.size(path);
    }

    @Override
    public void delete(Path path) throws IOException {
        Files.deleteIfExists(path);
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        reserve.runWithSpace(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    @Override
    public long getUsableBytes(Path directory) throws IOException {
        return reserve.hasWaitingOperation() ? 0 : getFileStore(directory).getUsableSpace();
    }

    @Override
    public long getTotalBytes(Path directory) throws IOException {
        return getFileStore(directory).getTotalSpace();
    }

    private FileStore getFileStore(Path directory) throws IOException {
        FileStore fileStore = fileStores.get(directory);
        if (fileStore == null) {
            fileStore = Files.getFileStore(directory);
            fileStores.put(directory, fileStore);
        }
        return fileStore;
    }

    @Override
    public ByteBuffer allocateAlignedBuffer(int sizeBytes) {
        return NativeBuffers.allocateAlignedBuffer(sizeBytes);
    }

    private boolean hasCompatibleBlockSize(Path path) throws IOException {
        Boolean isCompatible = hasCompatibleBlockSize;
        if (isCompatible == null) {
            Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
            isCompatible = BLOCK_SIZE % Files.getFileStore(directory).getBlockSize() == 0;
            hasCompatibleBlockSize = isCompatible;
        }
        return isCompatible;
    }

    /** Uses reflection, because javac's warning about the class cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("The runtime lacks the module jdk.unsupported", e);
        }
    }
}
