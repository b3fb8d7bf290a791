package io.tierlog.storage.segment;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.storage.StorageConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes, replaces and deletes the segment files of one shard, and tracks what is unsynced. Used by one thread. */
public final class SegmentFileWriter implements Closeable {
    private final Disk disk;
    private final int maxOpenFiles;
    private final ByteBuffer staging;

    /** Least recently used first. */
    private final LinkedHashMap<SegmentFile, DirectAppender> appenders = new LinkedHashMap<>(16, 0.75f, true);

    private final Set<SegmentFile> unsyncedFiles = new LinkedHashSet<>();
    private final Set<Path> unsyncedDirectories = new LinkedHashSet<>();

    /** Files and directories whose sync makes the writes before {@link #takeUnsyncedPaths} durable. */
    public record UnsyncedPaths(List<Path> files, List<Path> directories) {
        /** Syncs one path at a time, from any thread. What has been deleted meanwhile needs no sync. */
        public void syncAll(Disk disk) throws IOException {
            for (Path path : files) {
                try (DiskFile file = disk.openFile(path, Disk.Mode.READ)) {
                    file.sync();
                } catch (NoSuchFileException _) {
                    // Deleted.
                }
            }
            for (Path directory : directories) {
                try {
                    disk.syncDirectory(directory);
                } catch (NoSuchFileException _) {
                    // Deleted.
                }
            }
        }
    }

    public SegmentFileWriter(Disk disk, StorageConfig config) {
        this.disk = disk;
        this.maxOpenFiles = config.maxOpenFiles();
        this.staging = disk.allocateAlignedBuffer(config.ioBufferBytes());
    }

    /**
     * Writes {@code batches} from {@code position} on.
     *
     * @param closedSummary if the segment ends with these batches, its summary, which becomes the footer
     */
    public void writeBatches(
            SegmentFile file, long position, ByteRanges batches, @Nullable SegmentSummary closedSummary)
            throws IOException {
        DirectAppender appender = openAppender(file);
        unsyncedFiles.add(file);
        if (closedSummary == null) {
            appender.appendBytes(position, batches, staging);
            return;
        }
        byte[] footer = closedSummary.encodeFooter();
        ByteRanges batchesAndFooter = visitor -> {
            batches.visitRanges(visitor);
            visitor.visitRange(ByteBuffer.wrap(footer), 0, footer.length);
        };
        appender.appendBytes(position, batchesAndFooter, staging);
        appender.truncateFile(closedSummary.getSizeBytes() + footer.length);
        closeAppender(file);
    }

    /** Durably renames the synced file {@code replacement}, in the same directory, to {@code file}. */
    public void replaceFile(SegmentFile file, Path replacement) throws IOException {
        closeAppender(file);
        disk.rename(replacement, file.getPath());
        disk.syncDirectory(file.getDirectory());
    }

    /** Deletes a file, without a sync: start-up removes one that reappears. */
    public void deleteFile(SegmentFile file) throws IOException {
        closeAppender(file);
        unsyncedFiles.remove(file);
        disk.delete(file.getPath());
    }

    public void deleteDirectoryIfEmpty(Path directory) throws IOException {
        if (disk.listDirectory(directory).isEmpty()) {
            try {
                disk.delete(directory);
            } catch (DirectoryNotEmptyException _) {
                // A repair has just created its temporary file on another thread.
            }
        }
    }

    public UnsyncedPaths takeUnsyncedPaths() {
        UnsyncedPaths paths = new UnsyncedPaths(
                unsyncedFiles.stream().map(SegmentFile::getPath).toList(), List.copyOf(unsyncedDirectories));
        unsyncedFiles.clear();
        unsyncedDirectories.clear();
        return paths;
    }

    @Override
    public void close() throws IOException {
        while (!appenders.isEmpty()) {
            appenders.pollFirstEntry().getValue().close();
        }
    }

    private DirectAppender openAppender(SegmentFile file) throws IOException {
        DirectAppender appender = appenders.get(file);
        if (appender != null) {
            return appender;
        }
        if (appenders.size() >= maxOpenFiles) {
            appenders.pollFirstEntry().getValue().close();
        }
        Path directory = file.getDirectory();
        if (!file.isEntrySynced || !disk.exists(file.getPath())) {
            file.isEntrySynced = true;
            if (!disk.exists(directory)) {
                disk.createDirectories(directory);
            }
            unsyncedDirectories.add(Objects.requireNonNull(directory.getParent()));
            unsyncedDirectories.add(directory);
        }
        appender = new DirectAppender(disk, file.getPath());
        appenders.put(file, appender);
        return appender;
    }

    private void closeAppender(SegmentFile file) throws IOException {
        DirectAppender appender = appenders.remove(file);
        if (appender != null) {
            appender.close();
        }
    }
}
