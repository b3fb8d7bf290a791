package io.tierlog.storage;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The local log of one replica: a sequence of epoch markers, which take no offset, and record batches. Owned by the
 * shard's event loop. A change is visible at once and durable later, in the order of the calls; after a crash the log
 * has a prefix of its changes that includes all synced ones. While a future of {@link #truncate} or {@link #reset} is
 * pending, the caller makes no other change but {@link #delete}, and {@link #deleteSegmentsBelow} and {@link
 * #closeSegment} have no effect.
 */
public interface LocalLog {
    /** Receives the events of one log, on the shard's event loop and never from within a call to the log. */
    interface Listener {
        /** Reports that {@link #getSyncedPosition} may have changed; at most once per WAL write. */
        void onSynced();

        /** Reports that a reader found the file of {@code segment} missing, short, unreadable or corrupt. */
        void onSegmentDamaged(LocalSegment segment);

        /** Reports the compression of batches that {@link #appendAsLeader} has appended in the last epoch. They may be unsynced. */
        default void onBlockEncoded(SharedBlock block) {}
    }

    PartitionId getPartitionId();

    void setListener(Listener listener);

    /** Returns the first local offset, which is a segment boundary, or the end offset if no segment is local. */
    long getStartOffset();

    /** Returns an upper bound on the timestamps below {@link #getStartOffset}; {@link Long#MAX_VALUE} unless this log has had all those records. */
    long getPrecedingMaxTimestamp();

    long getEndOffset();

    /** Returns the epoch of the last epoch marker, or {@link LogPosition#NO_EPOCH}. */
    int getLastEpoch();

    /** Returns the end of the longest prefix of the current log that is on stable storage. */
    LogPosition getSyncedPosition();

    /**
     * Returns the epoch markers in epoch order; several may have the same offset. Old epoch markers are dropped with their segments,
     * but the last one below the start offset stays. The epoch marker that {@link #reset} sets has the offset of the reset.
     */
    List<EpochStart> getEpochs();

    /** Returns the highest offset known to be committed: at least the start offset. A restart may lower it by the last second, or by the
     * last 40 ms on an idle shard. */
    long getHighWatermark();

    LogTransactions getTransactions();

    /** Raises the high watermark to {@code offset}, at most the end offset. A lower value has no effect. */
    void advanceHighWatermark(long offset);

    /**
     * Returns the exclusive end of the records that {@code read_uncommitted} consumers may read: a batch boundary, at most the high
     * watermark. Leaders compute it. It is not stored, and only a truncation or a reset lowers it.
     */
    long getVisibleEndOffset();

    /** Like {@link #getVisibleEndOffset}, for {@code read_committed} consumers. */
    long getStableEndOffset();

    /** Raises the visible and the stable end offset, at most to the high watermark, and returns whether one has risen. */
    boolean advanceReadLimits(long visibleEndOffset, long stableEndOffset);

    /** Like {@link #getVisibleEndOffset}, for the records that a leader has known to be in the bucket. */
    long getStoredEndOffset();

    /** Raises the stored end offset, at most to the high watermark, and returns whether it has risen. */
    boolean advanceStoredEnd(long endOffset);

    /** Appends the epoch marker of an epoch above the last one, and closes the open segment. */
    void appendEpochMarker(int epoch);

    /**
     * Checks a validated batch against its producer's state.
     *
     * @return the original of a retried batch, or null if the batch is new or has no producer id
     * @throws RequestException for a stale producer epoch, a sequence gap, or the retry of a committed batch whose offset is
     *     no longer known; a retriable one for the first attempt of a producer whose state may have been lost
     */
    default @Nullable AppendedBatch checkSequence(ByteBuf batch) {
        return checkSequence(batch, 0);
    }

    /** Like {@link #checkSequence(ByteBuf)}, but a producer whose last batch is below {@code renameOffset} counts as one with lost state. */
    @Nullable
    AppendedBatch checkSequence(ByteBuf batch, long renameOffset);

    /** Returns the id and epoch of up to {@code maxCount} producers that have state, the latest first. */
    List<Map.Entry<Long, Short>> listProducers(int maxCount);

    /** Copies one validated batch to the end of the log, with the next offsets and the last epoch in its header. A log append time below that of an earlier batch is first raised to it in {@code batch}. */
    void appendAsLeader(ByteBuf batch);

    /**
     * Copies the readable batches to the end of the log, unchanged and without sequence checks.
     *
     * @throws CorruptDataException if a checksum, an offset or an epoch is wrong; nothing is appended then
     */
    void appendAsFollower(ByteBuf batches) throws CorruptDataException;

    /**
     * Offers the leader's block for appended batches. The segment file gets it if they are not written yet, and if its header
     * describes them. The caller has verified its checksum.
     */
    void addLeaderBlock(SharedBlock block);

    /**
     * Returns whether {@link Listener#onBlockEncoded} will probably report the unsynced batches before they are synced. A
     * later {@link Listener#onSynced} is certain.
     */
    boolean expectsEncodedBlocks();

    /**
     * Returns, at most once, the compressed block of a recent large write of the leader that starts at {@code offset} and ends at or
     * below {@code limitOffset}; otherwise null.
     */
    @Nullable
    SharedBlock takeEncodedBlock(long offset, long limitOffset);

    /** Closes the open segment, if there is one. The next batch starts a new segment, so none is ever empty. */
    void closeSegment();

    /**
     * Removes the epoch markers above {@code position.epoch()} and the batches from {@code position.endOffset()} on, and rolls
     * producer state back. The offset is a batch boundary at or above the high watermark, or the start of any segment,
     * which lowers the high watermark to it. A segment that is cut becomes the open one, and so does a closed one that
     * ends at {@code position} in its epoch.
     *
     * <p>The future completes when the truncation is durable; unlike other changes, it may become visible only shortly
     * before that. If a damaged file prevents a cut inside a segment, the future fails with {@link CorruptDataException}
     * and nothing changes. A file that is only inaccessible delays the truncation, and one at a segment boundary
     * never fails.
     */
    CompletableFuture<Void> truncate(LogPosition position);

    /**
     * Discards the whole log and restarts it at {@code position}, which also becomes the high watermark. The future
     * completes when that is durable.
     *
     * @param producerSnapshot from {@link #readProducerSnapshot}, or empty if the state of all producers is lost
     */
    CompletableFuture<Void> reset(LogPosition position, byte[] producerSnapshot);

    /** Deletes the log and its files. No further call is allowed; the partition may be opened again at once. */
    void delete();

    /**
     * Finds whole batches in the tail cache, from the one that contains {@code offset} on. The range has at least one
     * batch, lies in one segment, ends at or below {@code limitOffset} (a batch boundary above {@code offset}), and
     * otherwise has at most {@code maxBytes}.
     *
     * @return null if {@code offset} is only on disk
     */
    @Nullable
    TailRange findTailRange(long offset, long limitOffset, int maxBytes);

    /** Returns a read-only, random-access view of the segments in offset order. Only the last may be open. */
    List<LocalSegment> getSegments();

    /** Returns the segment that contains {@code offset}, or null. */
    @Nullable
    LocalSegment findSegment(long offset);

    /** Returns the bytes of all batches, whether in segment files or still only in the WAL. */
    long getSizeBytes();

    /** Returns the sum of {@link LocalSegment#getStoredBytes}. */
    long getStoredBytes();

    /**
     * Returns a reader of the file of {@code segment} that covers at least the offsets below {@code minEndOffset}, and
     * writes cached batches to the file first if necessary. It holds no resource. The future fails if the segment is
     * removed meanwhile.
     */
    CompletableFuture<SegmentReader> openSegment(LocalSegment segment, long minEndOffset);

    /**
     * Returns the producer state and the open transactions at {@code offset}: a segment boundary, or a batch boundary at or
     * above the high watermark. It omits
     * batches that can no longer be retried, so its bytes depend on the time of the call.
     */
    default CompletableFuture<byte[]> readProducerSnapshot(long offset) {
        return readProducerSnapshot(offset, Integer.MAX_VALUE);
    }

    /** Returns how many batches of the producer state below {@code endOffset} are so recent that clients may still retry them. */
    int countRecentProducerBatches(long endOffset);

    /** Like {@link #readProducerSnapshot(long)}, with the newest {@code maxBatchCount} batches; other producers count as expired. */
    CompletableFuture<byte[]> readProducerSnapshot(long offset, int maxBatchCount);

    /** Deletes the closed segments that end at or below {@code offset}, which the caller has seen committed remotely. */
    void deleteSegmentsBelow(long offset);

    /** Starts to replace the file of a closed, damaged segment with batches from another replica. */
    SegmentRepair startRepair(LocalSegment segment);
}
