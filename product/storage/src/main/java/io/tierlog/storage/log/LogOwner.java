package io.tierlog.storage.log;

import io.tierlog.common.PartitionId;
import io.tierlog.storage.producer.ProducerSnapshot;
import java.util.concurrent.CompletableFuture;

/** What the logs of one shard share: their identifiers, the order of their changes, and the size of all of them. */
interface LogOwner {
    int allocateLogId();

    /** Replay allocates the same ids as the original run, because it creates the same segments in the same order. */
    long allocateFileId();

    /** Returns whether the WAL of release 0.1.0 is being replayed. */
    boolean createsPlainFiles();

    /** Encodes at most {@code maxBatchCount} batches of {@code snapshot}; a large one on a worker. Completes on the event loop. */
    CompletableFuture<byte[]> encodeSnapshot(ProducerSnapshot snapshot, int maxBatchCount);

    void appendChange(int logId, LogChange change);

    /** Runs {@code task} when the change that has just been appended is durable; during replay, at once. */
    void runWhenDurable(Runnable task);

    /** Includes the log of {@code member} in the next WAL write. */
    void addChangedLog(SyncGroupMember member);

    void addLogBytes(long deltaBytes);

    void addSegmentCount(int deltaCount);

    void removeLog(PartitionId partitionId);

    /** A log with changes in one WAL write. The methods are called in this order. */
    interface SyncGroupMember extends SegmentFlusher.CachedLog {
        void sealPosition();

        void confirmSealedPosition();

        void notifySynced();
    }

    /** Runs {@code write} later and returns true, except during replay; see {@link DeferredWrites}. */
    boolean queueHighWatermarkWrite(Runnable write);
}
