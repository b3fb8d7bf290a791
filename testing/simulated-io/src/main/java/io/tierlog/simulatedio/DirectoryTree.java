package io.tierlog.simulatedio;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The name space of one disk, with the directory operations that are not yet durable. Relative paths start at the root. */
final class DirectoryTree {
    private record Entry(DirectoryInode directory, String name) {}

    /** A creation has no {@code source}, a deletion has no {@code target}, and a rename has both. */
    private record Operation(
            @Nullable Entry source, @Nullable Entry target, Inode inode) {
        void persistOperation() {
            // An operation on an entry whose creation was lost is lost too.
            boolean hasSource = source == null || source.directory.durableEntries.remove(source.name, inode);
            if (hasSource && target != null) {
                target.directory.durableEntries.put(target.name, inode);
            }
        }
    }

    final DirectoryInode root;
    private final List<Operation> unsyncedOperations = new ArrayList<>();
    private long usedBytes;

    DirectoryTree(DirectoryInode root) {
        this.root = root;
        visitFiles((_, file) -> usedBytes += file.getSize());
    }

    long getUsedBytes() {
        return usedBytes;
    }

    void recordSizeChange(FileInode file, int previousSize) {
        if (file.isLinked) {
            usedBytes += file.getSize() - previousSize;
        }
    }

    @Nullable
    Inode findInode(@Nullable Path path) {
        Inode inode = root;
        for (int index = 0; path != null && index < path.getNameCount(); index++) {
            if (!(inode instanceof DirectoryInode directory)) {
                return null;
            }
            inode = directory.entries.get(path.getName(index).toString());
        }
        return inode;
    }

    FileInode getFile(Path path) throws IOException {
        return switch (findInode(path)) {
            case FileInode file -> file;
            case DirectoryInode _ -> throw new FileSystemException(path.toString(), null, "Is a directory");
            case null -> throw new NoSuchFileException(path.toString());
        };
    }

    void createEntry(Path path, Inode inode) throws IOException {
        Entry entry = resolveEntry(path);
        if (entry.directory.entries.putIfAbsent(entry.name, inode) != null) {
            throw new FileAlreadyExistsException(path.toString());
        }
        unsyncedOperations.add(new Operation(null, entry, inode));
    }

    void createDirectories(@Nullable Path directory) throws IOException {
        if (directory != null && !(findInode(directory) instanceof DirectoryInode)) {
            createDirectories(directory.getParent());
            createEntry(directory, new DirectoryInode());
        }
    }

    void deleteEntry(Path path) throws IOException {
        Inode inode = findInode(path);
        if (inode == null) {
            return;
        }
        if (inode instanceof DirectoryInode directory && !directory.entries.isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
        Entry entry = resolveEntry(path);
        unlinkInode(entry.directory.entries.remove(entry.name));
        unsyncedOperations.add(new Operation(entry, null, inode));
    }

    void renameEntry(Path sourcePath, Path targetPath) throws IOException {
        Entry source = resolveEntry(sourcePath);
        Entry target = resolveEntry(targetPath);
        Inode inode = source.directory.entries.remove(source.name);
        if (inode == null) {
            throw new NoSuchFileException(sourcePath.toString());
        }
        unlinkInode(target.directory.entries.put(target.name, inode));
        unsyncedOperations.add(new Operation(source, target, inode));
    }

    /** Persists the operations of {@code path}, and those that a rename between directories depends on. */
    void syncDirectory(@Nullable Path path) throws IOException {
        List<DirectoryInode> directories = new ArrayList<>(List.of(getDirectory(path)));
        List<Operation> synced = new ArrayList<>();
        for (int index = unsyncedOperations.size() - 1; index >= 0; index--) {
            Operation operation = unsyncedOperations.get(index);
            Entry source = operation.source;
            Entry target = operation.target;
            boolean hasSource = source != null && directories.contains(source.directory);
            boolean hasTarget = target != null && directories.contains(target.directory);
            if (hasSource || hasTarget) {
                synced.add(unsyncedOperations.remove(index));
                if (source != null && target != null && hasSource != hasTarget) {
                    directories.add(hasSource ? target.directory : source.directory);
                }
            }
        }
        synced.reversed().forEach(Operation::persistOperation);
    }

    void applyPowerLoss(PowerLossMode mode, RandomGenerator random) {
        PowerLossMode directoryMode = mode.resolveMode(random);
        for (Operation operation : unsyncedOperations) {
            if (directoryMode.drawSurvival(random)) {
                operation.persistOperation();
            }
        }
        unsyncedOperations.clear();
        usedBytes = 0;
        restoreDurableState(root, mode, random);
    }

    void visitFiles(BiConsumer<Path, FileInode> visitor) {
        visitFiles(Path.of("/"), root, visitor);
    }

    private static void visitFiles(Path path, Inode inode, BiConsumer<Path, FileInode> visitor) {
        switch (inode) {
            case FileInode file -> visitor.accept(path, file);
            case DirectoryInode directory ->
                directory.entries.forEach((name, child) -> visitFiles(path.resolve(name), child, visitor));
        }
    }

    private void restoreDurableState(Inode inode, PowerLossMode mode, RandomGenerator random) {
        switch (inode) {
            case FileInode file -> {
                file.discardPageCache(mode, random);
                file.isLinked = true;
                usedBytes += file.getSize();
            }
            case DirectoryInode directory -> {
                directory.entries.clear();
                directory.entries.putAll(directory.durableEntries);
                directory.entries.values().forEach(child -> restoreDurableState(child, mode, random));
            }
        }
    }

    private void unlinkInode(@Nullable Inode inode) {
        if (inode instanceof FileInode file) {
            file.isLinked = false;
            usedBytes -= file.getSize();
        }
    }

    private Entry resolveEntry(Path path) throws IOException {
        return new Entry(getDirectory(path.getParent()), String.valueOf(path.getFileName()));
    }

    private DirectoryInode getDirectory(@Nullable Path path) throws IOException {
        if (findInode(path) instanceof DirectoryInode directory) {
            return directory;
        }
        throw new NoSuchFileException(String.valueOf(path));
    }
}
