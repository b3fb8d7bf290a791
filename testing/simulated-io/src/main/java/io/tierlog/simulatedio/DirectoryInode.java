package io.tierlog.simulatedio;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The entries of one directory. */
final class DirectoryInode implements Inode {
    final NavigableMap<String, Inode> entries = new TreeMap<>();
    final NavigableMap<String, Inode> durableEntries = new TreeMap<>();

    @Override
    public DirectoryInode createCopy() {
        DirectoryInode copy = new DirectoryInode();
        entries.forEach((name, inode) -> copy.entries.put(name, inode.createCopy()));
        copy.durableEntries.putAll(copy.entries);
        return copy;
    }
}
