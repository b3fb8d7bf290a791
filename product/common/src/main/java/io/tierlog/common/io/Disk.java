package io.tierlog.common.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Blocking file operations, called from a {@link Worker} or during start-up. Thread-safe. File contents survive a power
 * loss only after {@link DiskFile#sync}, and a creation, rename or deletion only after {@link #syncDirectory}.
 */
public interface Disk {
    /** The alignment of positions, lengths and buffer addresses in the direct modes. */
    int BLOCK_SIZE = 4096;

    /** How a file is opened. The write modes also allow reads, and create a missing file. */
    enum Mode {
        READ,
        WRITE,
        /** Reads that bypass the page cache. */
        READ_DIRECT,
        /** Writes that bypass the page cache; they are durable only after a sync. */
        WRITE_DIRECT,
        /** Writes that bypass the page cache and are durable when they return. */
        WRITE_DIRECT_SYNCED;

        public boolean isWritable() {
            return this != READ && this != READ_DIRECT;
        }

        public boolean isDirect() {
            return this != READ && this != WRITE;
        }
    }

    /** Opens a file; the read modes throw {@link NoSuchFileException} for a missing one. */
    DiskFile openFile(Path path, Mode mode) throws IOException;

    /** Creates a directory and its missing parents. Each new entry needs a sync of its parent. */
    void createDirectories(Path directory) throws IOException;

    /** Returns the entry names of a directory in sorted order, or an empty list if it does not exist. */
    List<String> listDirectory(Path directory) throws IOException;

    boolean exists(Path path) throws IOException;

    long getFileSize(Path path) throws IOException;

    /** Deletes a file or an empty directory, if it exists. Open handles of a deleted file stay valid. */
    void delete(Path path) throws IOException;

    /** Atomically renames a file, replacing {@code target}. */
    void rename(Path source, Path target) throws IOException;

    void syncDirectory(Path directory) throws IOException;

    /** Returns the free bytes of the file system that holds {@code directory}. */
    long getUsableBytes(Path directory) throws IOException;

    /** Returns the size of the file system that holds {@code directory}. */
    long getTotalBytes(Path directory) throws IOException;

    /** Returns a zeroed buffer that is aligned for the direct modes. It is expensive: allocate once and reuse it. */
    ByteBuffer allocateAlignedBuffer(int sizeBytes);

    /** For implementations: rejects a transfer in a direct mode that is not aligned to {@link #BLOCK_SIZE}. */
    static void checkAlignment(Path path, long position, int length, long bufferOffset) {
        if ((position | length | bufferOffset) % BLOCK_SIZE != 0) {
            throw new IllegalArgumentException(
                    "Direct I/O on path=%s is not aligned to %d bytes: position=%d, length=%d, bufferOffset=%d"
                            .formatted(path, BLOCK_SIZE, position, length, bufferOffset));
        }
    }

    /** Creates an absolute {@code directory} and its missing parents so that they survive a power loss. */
    default void createDirectoriesDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !exists(parent)) {
            createDirectoriesDurably(parent);
        }
        createDirectories(directory);
        if (parent != null) {
            syncDirectory(parent);
        }
    }

    /** Returns the size of the files that are {@code depth} levels below {@code path}. */
    default long measureFileBytes(Path path, int depth) throws IOException {
        if (depth == 0) {
            return getFileSize(path);
        }
        long sizeBytes = 0;
        for (String name : listDirectory(path)) {
            sizeBytes += measureFileBytes(path.resolve(name), depth - 1);
        }
        return sizeBytes;
    }

    /** Returns the contents of a small file. */
    default byte[] readFile(Path path) throws IOException {
        try (DiskFile file = openFile(path, Mode.READ)) {
            byte[] content = new byte[Math.toIntExact(file.getSize())];
            file.read(ByteBuffer.wrap(content), 0);
            return content;
        }
    }

    /** Durably replaces a small file: after a power loss it has either the old or the new contents. */
    default void replaceFile(Path path, byte[] content) throws IOException {
        replaceFile(path, List.of(ByteBuffer.wrap(content)));
    }

    /** Like {@link #replaceFile(Path, byte[])}, with the concatenation of {@code parts}, which it consumes. */
    default void replaceFile(Path path, List<ByteBuffer> parts) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        try (DiskFile file = openFile(temporaryPath, Mode.WRITE)) {
            file.truncate(0);
            long position = 0;
            for (ByteBuffer part : parts) {
                int length = part.remaining();
                file.write(part, position);
                position += length;
            }
            file.sync();
        }
        rename(temporaryPath, path);
        syncDirectory(Objects.requireNonNull(path.getParent()));
    }
}
