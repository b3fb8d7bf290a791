package io.tierlog.storage.wal;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of one shard's WAL: file {@code n} holds the positions from {@code n * fileBytes} on. Every file has its full
 * size, and the file of the next position exists before a write, so a short or missing file proves damage. A new file is
 * sparse; a file that a checkpoint has freed is renamed to a future number, since overwrites need no file system commit.
 *
 * <p>One thread writes, and another may recycle files at the same time.
 */
public final class WalFiles implements Closeable {
    private static final String SUFFIX = ".wal";
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private static final int ERASURE_STEP_BYTES = 256 << 10;

    private final Disk disk;
    private final Path directory;
    private final int fileBytes;
    private final NavigableSet<Long> fileNumbers = new TreeSet<>();
    private volatile int fileCount;

    /** The highest file number that the writing thread may use. */
    private volatile long reservedNumber = -1;

    private @Nullable DiskFile openFile;
    private long openNumber = -1;

    /** The current number of each reused file whose frames are not erased yet, by its previous number. */
    private final NavigableMap<Long, Long> reusedNumbers = new TreeMap<>();

    /** The end of the last write. This and the next fields are owned by the writing thread. */
    private long writtenPosition;

    /** No file holds a frame from below this position. */
    private long erasedPosition;

    /** What remains to be erased of the files that existed at start-up, whose unwritten parts may hold any old frames. */
    private long inheritedPosition;

    private final long inheritedEndPosition;
    private @Nullable ByteBuffer erasureBuffer;

    /** Lists the existing files. */
    public WalFiles(Disk disk, Path directory, int fileBytes) throws IOException {
        this.disk = disk;
        this.directory = directory;
        this.fileBytes = fileBytes;
        for (String name : disk.listDirectory(directory)) {
            if (name.matches("0\\d{18}\\.wal")) {
                fileNumbers.add(Long.parseLong(name.substring(0, name.length() - SUFFIX.length())));
            } else if (name.endsWith(TEMPORARY_SUFFIX)) {
                disk.delete(directory.resolve(name));
            }
        }
        fileCount = fileNumbers.size();
        erasedPosition = fileNumbers.isEmpty() ? 0 : fileNumbers.getFirst() * fileBytes;
        inheritedEndPosition = fileNumbers.isEmpty() ? 0 : (fileNumbers.getLast() + 1) * fileBytes;
    }

    /** Thread-safe. */
    public long getSizeBytes() {
        return (long) fileCount * fileBytes;
    }

    /** Returns whether there are more files than an idle WAL keeps: the current one and one spare. Thread-safe. */
    public boolean hasExcessFiles() {
        return fileCount > 2;
    }

    /** Durably creates the missing files from the one with {@code startPosition} to the one with {@code lastPosition}. */
    public synchronized void reserveFiles(long startPosition, long lastPosition) throws IOException {
        for (long number = startPosition / fileBytes; number <= lastPosition / fileBytes; number++) {
            // A spare file holds no data, so a short one is replaced now rather than reported as damage by a later
            // start.
            boolean isSpare = number > Math.max(reservedNumber, startPosition / fileBytes);
            if (fileNumbers.add(number) || (isSpare && disk.getFileSize(getPath(number)) != fileBytes)) {
                createFile(number);
            }
        }
        reservedNumber = lastPosition / fileBytes;
        fileCount = fileNumbers.size();
    }

    /**
     * Reuses or deletes the files below {@code checkpointPosition}. The number of spare files follows the number that was
     * freed, so it shrinks with the load.
     */
    public void recycleFiles(long checkpointPosition) throws IOException {
        List<Path> obsoletePaths = new ArrayList<>();
        renameFreedFiles(checkpointPosition, obsoletePaths);
        for (Path path : obsoletePaths) {
            disk.delete(path);
        }
    }

    /**
     * Overwrites one range of old frames with zeros, and returns false once none from below {@code checkpointPosition} remains.
     * Called by the writing thread, between two frames.
     */
    public synchronized boolean eraseNextRange(long checkpointPosition) throws IOException {
        inheritedPosition = Math.max(inheritedPosition, writtenPosition);
        Long inheritedNumber = fileNumbers.ceiling(inheritedPosition / fileBytes);
        if (inheritedNumber != null && inheritedNumber * fileBytes < inheritedEndPosition) {
            inheritedPosition = Math.max(inheritedPosition, inheritedNumber * fileBytes);
            inheritedPosition += eraseRange(inheritedPosition, fileBytes);
            return true;
        }
        for (; erasedPosition < checkpointPosition; erasedPosition = getFileEnd(erasedPosition)) {
            long number = erasedPosition / fileBytes;
            reusedNumbers.headMap(number).clear();
            long currentNumber = reusedNumbers.getOrDefault(number, number);
            long shiftBytes = (currentNumber - number) * fileBytes;
            long position = shiftBytes == 0 ? erasedPosition : Math.max(erasedPosition, writtenPosition - shiftBytes);
            if (fileNumbers.contains(currentNumber) && position < getFileEnd(erasedPosition)) {
                boolean isDue = position < checkpointPosition;
                erasedPosition =
                        position + (isDue ? eraseRange(position + shiftBytes, checkpointPosition - position) : 0);
                return isDue;
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }

    /**
     * Called after a recovery without damage, so a short file holds no needed data. A later start, whose search for frames
     * reaches that file, would report it as damage, possibly while another replica's disk is lost.
     */
    synchronized void replaceShortFiles() throws IOException {
        for (long number : fileNumbers) {
            if (disk.getFileSize(getPath(number)) != fileBytes) {
                createFile(number);
            }
        }
    }

    /** Sets the end of the frames that recovery has replayed. */
    void setWrittenPosition(long position) {
        writtenPosition = position;
    }

    /** Called before any part of a frame is written, since replay reads the whole length in a torn frame's header. */
    void reserveFrame(long startPosition, long length) throws IOException {
        if ((startPosition + length) / fileBytes > reservedNumber) {
            reserveFiles(startPosition, startPosition + length);
        }
    }

    /** Durably writes the block-aligned range {@code [startPosition, endPosition)} of {@code ring} to {@code filePosition}. */
    void writeRange(TailRing ring, long startPosition, long endPosition, long filePosition) throws IOException {
        reserveFrame(filePosition, endPosition - startPosition);
        for (long position = startPosition; position < endPosition; ) {
            ByteBuffer source = ring.sliceBytes(position, endPosition - position);
            writeBytes(source, filePosition + position - startPosition);
            position += source.capacity();
        }
    }

    /** Durably writes all of the block-aligned {@code source} to {@code startPosition}. */
    void writeBytes(ByteBuffer source, long startPosition) throws IOException {
        long endPosition = startPosition + source.capacity();
        writtenPosition = Math.max(writtenPosition, endPosition);

        for (long position = startPosition; position < endPosition; position = getFileEnd(position)) {
            if (openFile == null || openNumber != position / fileBytes) {
                close();
                openNumber = position / fileBytes;
                openFile = disk.openFile(getPath(openNumber), Disk.Mode.WRITE_DIRECT_SYNCED);
            }
            int length = (int) (Math.min(endPosition, getFileEnd(position)) - position);
            openFile.write(source.slice((int) (position - startPosition), length), position % fileBytes);
        }
    }

    int getFileBytes() {
        return fileBytes;
    }

    /** Returns the exclusive end position of the file that holds {@code position}. */
    long getFileEnd(long position) {
        return (position / fileBytes + 1) * fileBytes;
    }

    DiskFile openForReading(long position) throws IOException {
        return disk.openFile(getPath(position / fileBytes), Disk.Mode.READ_DIRECT);
    }

    private synchronized void renameFreedFiles(long checkpointPosition, List<Path> obsoletePaths) throws IOException {
        List<Long> freedNumbers = List.copyOf(fileNumbers.headSet(checkpointPosition / fileBytes));
        NavigableSet<Long> spareNumbers = fileNumbers.tailSet(reservedNumber, false);
        int maxSpareCount = 2 * freedNumbers.size() + 1;
        long nextNumber = reservedNumber + 1;
        for (long number : freedNumbers) {
            fileNumbers.remove(number);
            if (spareNumbers.size() < maxSpareCount) {
                while (!fileNumbers.add(nextNumber)) {
                    nextNumber++;
                }
                disk.rename(getPath(number), getPath(nextNumber));
                reusedNumbers.put(number, nextNumber);
            } else {
                obsoletePaths.add(renameToTemporary(number));
            }
        }
        while (spareNumbers.size() > maxSpareCount) {
            obsoletePaths.add(renameToTemporary(spareNumbers.removeLast()));
        }
        if (!freedNumbers.isEmpty() || !obsoletePaths.isEmpty()) {
            disk.syncDirectory(directory);
        }
        fileCount = fileNumbers.size();
    }

    /** Erases at most {@code maxBytes} of one file, and returns how many. Zeros are not written again, so a sparse file stays sparse. */
    private int eraseRange(long position, long maxBytes) throws IOException {
        if (erasureBuffer == null) {
            erasureBuffer = disk.allocateAlignedBuffer(Math.min(ERASURE_STEP_BYTES, fileBytes));
        }
        int length = (int) Math.min(Math.min(maxBytes, erasureBuffer.capacity()), getFileEnd(position) - position);
        ByteBuffer blocks = erasureBuffer.slice(0, length);
        boolean hasData = false;
        try (DiskFile file = openForReading(position)) {
            file.read(blocks.slice(), position % fileBytes);
        } catch (IOException _) {
            // No frame in this range is needed, so an unreadable block is just overwritten.
            hasData = true;
        }
        for (int index = 0; index < length; index += Long.BYTES) {
            hasData |= blocks.getLong(index) != 0;
            blocks.putLong(index, 0);
        }
        if (hasData) {
            try (DiskFile file = disk.openFile(getPath(position / fileBytes), Disk.Mode.WRITE_DIRECT_SYNCED)) {
                file.write(blocks, position % fileBytes);
            }
        }
        return length;
    }

    /** A deletion is slow, so it happens later, without the lock and under a name that the writing thread never uses. */
    private Path renameToTemporary(long number) throws IOException {
        Path path = directory.resolve("obsolete-" + number + TEMPORARY_SUFFIX);
        disk.rename(getPath(number), path);
        return path;
    }

    private void createFile(long number) throws IOException {
        Path temporaryPath = directory.resolve("new-" + number + TEMPORARY_SUFFIX);
        try (DiskFile file = disk.openFile(temporaryPath, Disk.Mode.WRITE)) {
            file.write(ByteBuffer.allocate(1), fileBytes - 1);
            file.sync();
        }
        disk.rename(temporaryPath, getPath(number));
        disk.syncDirectory(directory);
    }

    private Path getPath(long number) {
        return directory.resolve(String.format(Locale.ROOT, "%019d%s", number, SUFFIX));
    }
}
