package io.tierlog.storage;

import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a recovery from damage could not use, as {@code quarantine/WAL_ID/ORIGINAL_PATH}. Only a start adds files,
 * and the operator may delete them at any time. Blocking.
 */
public final class Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

    /** {@code WAL_ID}, {@code logs} or {@code wal}, the directory of a log or a WAL, and the file. */
    private static final int FILE_DEPTH = 4;

    private final Disk disk;
    private final Path dataDirectory;
    private final Path root;

    public Quarantine(Disk disk, Path dataDirectory) {
        this.disk = disk;
        this.dataDirectory = dataDirectory;
        this.root = dataDirectory.resolve("quarantine");
    }

    public long measureBytes() throws IOException {
        return disk.measureFileBytes(root, FILE_DEPTH);
    }

    public void deleteFiles() throws IOException {
        deleteTree(root, FILE_DEPTH);
        disk.syncDirectory(dataDirectory);
    }

    public void addFiles(long walId, Path directory, List<String> names) throws IOException {
        Path target = root.resolve(HexFormat.of().toHexDigits(walId)).resolve(dataDirectory.relativize(directory));
        disk.createDirectoriesDurably(target);
        for (String name : names) {
            disk.rename(directory.resolve(name), target.resolve(name));
        }
        disk.syncDirectory(target);
        disk.syncDirectory(directory);
        LOG.warn("Moved {} files that recovery could not use from {} to {}", names.size(), directory, target);
    }

    private void deleteTree(Path path, int depth) throws IOException {
        if (depth > 0) {
            for (String name : disk.listDirectory(path)) {
                deleteTree(path.resolve(name), depth - 1);
            }
        }
        disk.delete(path);
    }
}
