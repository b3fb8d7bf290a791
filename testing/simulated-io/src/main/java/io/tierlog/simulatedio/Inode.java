package io.tierlog.simulatedio;

/** A file or a directory, with both its visible and its durable state. */
sealed interface Inode permits FileInode, DirectoryInode {
    /** Returns an independent copy of the visible state, in which everything is durable. */
    Inode createCopy();
}
