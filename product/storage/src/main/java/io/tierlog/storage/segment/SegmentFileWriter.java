package io.tierlog.storage.segment;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Writes, replaces and deletes the segment files of one shard, and tracks what is unsynced. Thread-safe, if calls for the
 * same file do not overlap.
 */
public final class SegmentFileWriter implements Closeable {
    /** A reused file is idle if less than this fraction of its old batches is overwritten between two checks. */
    private static final int IDLE_OVERWRITE_DIVISOR = 32;

    private final SegmentIo io;
    private final Disk disk;
    private final int maxOpenFiles;
    private final AlignedBufferPool buffers;
    private final SpareFiles spareFiles;

    /** The open files that no thread is writing, least recently used first. */
    private final LinkedHashMap<SegmentFile, DirectAppender> appenders = new LinkedHashMap<>();

    private final Set<SegmentFile> unsyncedFiles = new LinkedHashSet<>();
    private final Set<Path> unsyncedDirectories = new LinkedHashSet<>();

    /** The reused files that still end with old batches, and their amount at the last {@link #truncateReusedFiles}. */
    private final Map<SegmentFile, Long> reusedFiles = new LinkedHashMap<>();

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

    public SegmentFileWriter(SegmentIo io, int maxOpenFiles) {
        this.io = io;
        this.disk = io.disk();
        this.buffers = io.buffers();
        this.spareFiles = io.spareFiles();
        this.maxOpenFiles = maxOpenFiles;
    }

    /**
     * Writes batches that the WAL holds too.
     *
     * @param isReplayed whether the write repeats one of an earlier process, so that bypassed batches may follow it
     */
    public void writeBatches(SegmentWrite write, boolean isReplayed) throws IOException {
        DirectAppender appender = acquireAppender(write.file(), write.position());
        appendBatches(appender, write, isReplayed).run();
        releaseAppender(write.file(), appender);
        markUnsynced(write.file());
    }

    /** Like {@link #writeBatches}, for the last batches of a segment. {@code summary} goes into the footer. */
    public void writeLastBatches(SegmentWrite write, boolean isReplayed, SegmentSummary summary) throws IOException {
        SegmentFile file = write.file();
        try (DirectAppender appender = acquireAppender(file, write.position())) {
            appendBatches(appender, write, isReplayed).run();
            BlockIndex blocks = write.blocks();
            long position = blocks == null ? summary.getSizeBytes() : blocks.getFileBytes();
            ByteBuffer footer = new FileFooter(summary, blocks).encodeFooter(file);
            appendBytes(appender, file, position, ByteRanges.wrapBuffer(footer), false, footer::remaining);
            appender.truncateFile(position + footer.remaining());
            spareFiles.recordOverwrite(file, Long.MAX_VALUE);
        }
        markUnsynced(file);
    }

    /**
     * Completes {@code blocks} with what {@code file} holds, before a write that does not follow one with the same index.
     *
     * @param wasClosed whether a truncation has reopened the segment, so that {@code blocks} is empty and the file may have a footer
     */
    public void recoverIndex(SegmentFile file, BlockIndex blocks, boolean wasClosed) throws IOException {
        if (!disk.exists(file.getPath())) {
            return;
        }
        long indexedBytes = blocks.getFileBytes();
        DirectAppender appender = acquireAppender(file, indexedBytes);
        if (wasClosed) {
            try {
                blocks.copyFrom(Objects.requireNonNull(
                        FileFooter.readFooter(io, file, appender.getFile()).blocks()));
            } catch (IOException e) {
                BlockReader.rethrowUnlessDamage(e);
            }
        }
        new BlockReader(io, file, appender.getFile(), blocks).scanBlocks();
        releaseAppender(file, appender);
        if (blocks.getFileBytes() > indexedBytes) {
            markUnsynced(file);
        }
    }

    /** Writes batches that bypass the WAL, and makes the file durable up to their end. */
    public void writeSyncedBatches(SegmentWrite write) throws IOException {
        SegmentFile file = write.file();
        DirectAppender appender = acquireAppender(file, write.position());
        Runnable updateIndex = appendBatches(appender, write, false);
        appender.syncFile();
        // A checkpoint may store the index at any time, without a sync of this file.
        updateIndex.run();
        releaseAppender(file, appender);
        if (!file.isEntrySynced) {
            disk.syncDirectory(Objects.requireNonNull(file.getDirectory().getParent()));
            disk.syncDirectory(file.getDirectory());
            file.isEntrySynced = true;
        }
    }

    /** Durably renames the synced file {@code replacement}, in the same directory, to {@code file}. */
    public void replaceFile(SegmentFile file, Path replacement) throws IOException {
        closeAppender(file);
        disk.rename(replacement, file.getPath());
        disk.syncDirectory(file.getDirectory());
    }

    /** Removes a file from its directory; if it {@code isReusable}, a later segment may overwrite it. */
    public void deleteFile(SegmentFile file, boolean isReusable) throws IOException {
        closeAppender(file);
        spareFiles.removeFile(file, isReusable);
    }

    /** After a restart: finds the old batches of a reused {@code file}, whose next write starts at the file position {@code endPosition}. */
    public void recoverReusedFile(SegmentFile file, long endPosition) throws IOException {
        spareFiles.recoverReusedTail(file, endPosition);
        trackReusedFile(file);
    }

    /** Cuts the old batches off the reused files; with {@code onlyIdle}, not off those that are being overwritten. */
    public void truncateReusedFiles(boolean onlyIdle) throws IOException {
        for (SegmentFile file : selectReusedFiles(onlyIdle)) {
            synchronized (file) {
                spareFiles.truncateReusedTail(file);
            }
        }
    }

    /** Holds the lock, so that the directory is not deleted between its creation and that of a file. */
    public synchronized void deleteDirectoryIfEmpty(Path directory) throws IOException {
        if (disk.listDirectory(directory).isEmpty()) {
            try {
                disk.delete(directory);
            } catch (DirectoryNotEmptyException _) {
                // A repair has just created its temporary file on another thread.
            }
        }
    }

    public synchronized UnsyncedPaths takeUnsyncedPaths() {
        UnsyncedPaths paths = new UnsyncedPaths(
                unsyncedFiles.stream().map(SegmentFile::getPath).toList(), List.copyOf(unsyncedDirectories));
        unsyncedFiles.clear();
        unsyncedDirectories.clear();
        return paths;
    }

    @Override
    public synchronized void close() throws IOException {
        while (!appenders.isEmpty()) {
            appenders.pollFirstEntry().getValue().close();
        }
    }

    /** Returns the task that adds the written blocks to the file's index. */
    private Runnable appendBatches(DirectAppender appender, SegmentWrite write, boolean isReplayed) throws IOException {
        SegmentFile file = write.file();
        BlockIndex blocks = write.blocks();
        if (blocks == null) {
            appendBytes(appender, file, write.position(), write::visitBatches, isReplayed, write::getSizeBytes);
            return () -> {};
        }
        long position = blocks.getFileBytes();
        BlockWriter blockWriter = new BlockWriter(
                io, write, blocks, isReplayed ? new BlockReader(io, file, appender.getFile(), blocks) : null);
        if (write.getSizeBytes() > 0) {
            appendBytes(appender, file, position, blockWriter, false, () -> blockWriter.getFilePosition() - position);
        }
        return blockWriter::updateIndex;
    }

    private void appendBytes(
            DirectAppender appender,
            SegmentFile file,
            long position,
            ByteRanges bytes,
            boolean preservesTail,
            LongSupplier appendedBytes)
            throws IOException {
        ByteBuffer staging = buffers.acquireBuffer();
        try {
            // A write that bypasses the WAL may overlap truncateReusedFiles.
            synchronized (file) {
                appender.appendBytes(position, bytes, staging, preservesTail);
                spareFiles.recordOverwrite(file, position + appendedBytes.getAsLong());
            }
        } finally {
            buffers.releaseBuffer(staging);
        }
    }

    private synchronized DirectAppender acquireAppender(SegmentFile file, long position) throws IOException {
        DirectAppender appender = appenders.remove(file);
        if (appender != null) {
            return appender;
        }
        Path directory = file.getDirectory();
        boolean isMissing = !disk.exists(file.getPath());
        if (isMissing || !file.isOpened) {
            file.isOpened = true;
            file.isEntrySynced = false;
            if (!disk.exists(directory)) {
                disk.createDirectories(directory);
            }
            if (isMissing && position == 0) {
                spareFiles.reuseSpare(file);
                trackReusedFile(file);
            }
            unsyncedDirectories.add(Objects.requireNonNull(directory.getParent()));
            unsyncedDirectories.add(directory);
        }
        return new DirectAppender(disk, file.getPath());
    }

    private synchronized void releaseAppender(SegmentFile file, DirectAppender appender) throws IOException {
        appenders.put(file, appender);
        if (appenders.size() > maxOpenFiles) {
            appenders.pollFirstEntry().getValue().close();
        }
    }

    private synchronized void trackReusedFile(SegmentFile file) {
        if (file.reusedTailBytes > 0) {
            reusedFiles.put(file, file.reusedTailBytes);
        }
    }

    private synchronized List<SegmentFile> selectReusedFiles(boolean onlyIdle) {
        reusedFiles.keySet().removeIf(file -> file.reusedTailBytes == 0);
        List<SegmentFile> files = reusedFiles.entrySet().stream()
                .filter(entry -> !onlyIdle
                        || entry.getValue() - entry.getKey().reusedTailBytes
                                <= entry.getValue() / IDLE_OVERWRITE_DIVISOR)
                .map(Map.Entry::getKey)
                .toList();
        reusedFiles.replaceAll((file, _) -> file.reusedTailBytes);
        return files;
    }

    private synchronized void markUnsynced(SegmentFile file) {
        unsyncedFiles.add(file);
    }

    /** The caller replaces or removes the file, which therefore needs no sync. */
    private synchronized void closeAppender(SegmentFile file) throws IOException {
        unsyncedFiles.remove(file);
        reusedFiles.remove(file);
        DirectAppender appender = appenders.remove(file);
        if (appender != null) {
            appender.close();
        }
    }
}
