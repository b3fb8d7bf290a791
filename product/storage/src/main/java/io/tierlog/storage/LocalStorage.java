package io.tierlog.storage;

import java.io.IOException;
import java.util.UUID;

/** The data directory of one broker, after recovery. */
public interface LocalStorage {
    /** Returns the id that the directory got when it was first used. */
    UUID getDirectoryId();

    /** Returns whether recovery found that synced writes may be missing from the end of some log. */
    boolean isDamaged();

    /** Durably resets {@link #isDamaged}, which otherwise persists across restarts. Blocking. */
    void clearDamage() throws IOException;

    Quarantine getQuarantine();

    /** Returns the logs of the partitions for which {@link PartitionId#getShardIndex} is {@code shardIndex}. */
    LogStore getLogStore(int shardIndex);

    /** Returns the bytes of all batches in all logs. Thread-safe. */
    long getLogBytes();

    /** Returns the bytes that the directory needs besides its batches: the WAL files, checkpoints and spare files. */
    long getOverheadBytes();

    /** Returns how much the WALs, the checkpoints and the padding of segment files can add to the directory's size. */
    long getOverheadGrowthBytes();

    /** Returns the upper bound of the bytes that the directory needs besides its batches, for its current segments. */
    long getMaxOverheadBytes();
}
