package io.tierlog.tiering.tail;

import io.tierlog.common.LogPosition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How far the committed records of one partition are in the bucket, in one leader epoch. Owned by the shard's event loop.
 */
public final class TailCursor {
    /** Further commits join the last mark, which overstates their age. */
    private static final int MAX_MARK_COUNT = 32;

    private static final long SESSION_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** Until a commit has been missing from the bucket for this long, fetches wait for its upload. */
    private static final long MAX_UPLOAD_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

    /** The records below {@code endOffset} that no earlier mark has were committed at or after {@code commitNanos}. */
    private record CommitMark(long endOffset, long commitNanos) {}

    private final ShardTail shard;
    private final LocalLog log;
    private final int leaderEpoch;
    private final LongConsumer segmentCloser;
    private final Runnable witnessListener;
    private final long openNanos;
    private final ArrayDeque<CommitMark> marks = new ArrayDeque<>(0);
    private Runnable listener = () -> {};
    private RemoteLog remoteLog;
    private boolean remoteAckEnabled;

    /** The records below it are in segment objects, or in tail objects that the store has confirmed. */
    private long storedEndOffset;

    /** The records below it are stored, or on their way into the current stream. */
    private long collectedEndOffset;

    /** The round of {@link SnapshotConfirmations} after which a restore finds the stored records. */
    private long requiredRound;

    /** Since when a large backlog has been left to the segment uploads without a controller session. */
    private OptionalLong sessionLossNanos = OptionalLong.empty();

    private boolean hasWaitedForUpload;
    private boolean hasUnmarkedCommit;
    private long unmarkedCommitNanos;
    private boolean closed;

    TailCursor(
            ShardTail shard,
            LocalLog log,
            int leaderEpoch,
            RemoteLog remoteLog,
            LogPosition confirmedEnd,
            LongConsumer segmentCloser,
            Runnable witnessListener,
            long requiredRound) {
        this.shard = shard;
        this.log = log;
        this.leaderEpoch = leaderEpoch;
        this.remoteLog = remoteLog;
        this.segmentCloser = segmentCloser;
        this.witnessListener = witnessListener;
        this.requiredRound = requiredRound;
        this.openNanos = shard.getMonotonicNanos();
        // After an unnoticed rollback of every disk, this log may have other records below the confirmed end.
        LocalSegment segment = log.findSegment(confirmedEnd.endOffset() - 1);
        boolean isInLog = segment != null && segment.getEpoch() == confirmedEnd.epoch();
        this.storedEndOffset = Math.max(remoteLog.endOffset(), isInLog ? confirmedEnd.endOffset() : 0);
        this.collectedEndOffset = storedEndOffset;
    }

    /** Sets the task that runs whenever {@link #isInBucket} may hold for more offsets. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Reports a higher high watermark. It is on the hot path. */
    public void onCommitted() {
        recordCommit(0);
        requestUploadForFetches();
    }

    void recordCommit(long ageNanos) {
        if (!hasUnmarkedCommit && log.getHighWatermark() > storedEndOffset) {
            hasUnmarkedCommit = true;
            unmarkedCommitNanos = shard.activateCursor(this, ageNanos);
        }
    }

    /** Passes the partition's current remote chain and its setting {@code remote.ack.enable}. */
    public void updateMetadata(RemoteLog newRemoteLog, boolean isRemoteAckEnabled) {
        // A restore from an older snapshot would find a hole where uploads were skipped, or elect without reading the
        // tail.
        boolean maySkipUploads =
                Math.min(newRemoteLog.endOffset(), newRemoteLog.getObsoleteEndOffset()) > remoteLog.endOffset();
        if (maySkipUploads || (isRemoteAckEnabled && !remoteAckEnabled)) {
            requiredRound = shard.requireSnapshot(this);
        }
        if (isRemoteAckEnabled) {
            shard.getUploader().getWriteCheck().requirePass();
        }
        remoteLog = newRemoteLog;
        remoteAckEnabled = isRemoteAckEnabled;
        confirmOffsets(newRemoteLog.endOffset());
        updateWitnessedOffset();
    }

    /** Returns whether the records below {@code endOffset} survive the loss of every disk, those of the controllers included. */
    public boolean isInBucket(long endOffset) {
        return shard.getUploader().getWriteCheck().requirePass() && isStored(endOffset);
    }

    /** Starts the upload of the committed records at once, because an acknowledgement waits for it. */
    public void requestUpload() {
        hasWaitedForUpload = true;
        shard.requestUpload(this);
    }

    /** Changes and returns the bytes of the requests that wait for the bucket, in all partitions of the shard. */
    public long changeWaitingBytes(long changeBytes) {
        return shard.changeWaitingBytes(changeBytes);
    }

    /** Returns why no acknowledgement can wait for the bucket at present, or null. */
    public @Nullable String findStallReason() {
        if (shard.getUploader().getWriteCheck().hasFailed()) {
            return "the object store ignores If-None-Match. Use a store that enforces it, or set remote.ack.enable=false on the topic or default.remote.ack.enable=false on the controllers";
        }
        return shard.getUploader().isStalled() ? "its leader cannot write to the object store" : null;
    }

    /** Returns whether the controller has failed to store the snapshot that this partition's uploads wait for. */
    public boolean hasSnapshotFailure() {
        return !isPublished() && shard.hasSnapshotFailure();
    }

    /** Returns whether the broker's next tail object has not been stored within {@code durationNanos}. */
    public boolean isUploadBlockedFor(long durationNanos) {
        return shard.getUploader().isBlockedFor(durationNanos);
    }

    /** Ends the uploads, at the end of the leadership. */
    public void closeCursor() {
        closed = true;
        shard.removeCursor(this);
    }

    LocalLog getLog() {
        return log;
    }

    int getLeaderEpoch() {
        return leaderEpoch;
    }

    long getCollectedEndOffset() {
        return collectedEndOffset;
    }

    boolean isPublished() {
        return shard.isConfirmed(requiredRound);
    }

    boolean hasCollectableRecords() {
        return !closed && collectedEndOffset < log.getHighWatermark() && isPublished();
    }

    void markCollected(long endOffset) {
        collectedEndOffset = Math.max(collectedEndOffset, endOffset);
    }

    /** Collects the unconfirmed records again, for another stream. */
    void rewindCollection() {
        collectedEndOffset = storedEndOffset;
    }

    /**
     * Returns whether a large backlog is left to the segment uploads. They need the controllers, so a partition on whose uploads
     * clients wait ends that after {@link #SESSION_TIMEOUT_NANOS} without a session.
     */
    boolean awaitsSegmentUploads(long nowNanos) {
        if (!hasWaitedForUpload || shard.getUploader().hasControllerSession()) {
            sessionLossNanos = OptionalLong.empty();
            return true;
        }
        if (sessionLossNanos.isEmpty()) {
            sessionLossNanos = OptionalLong.of(nowNanos);
        }
        return nowNanos - sessionLossNanos.getAsLong() < SESSION_TIMEOUT_NANOS;
    }

    /** Makes the segment uploads take all committed records. */
    void closeSegment() {
        segmentCloser.accept(log.getHighWatermark());
    }

    void confirmOffsets(long endOffset) {
        if (endOffset > storedEndOffset) {
            storedEndOffset = endOffset;
            markCollected(endOffset);
            notifyListener();
        }
    }

    void notifyListener() {
        if (!closed) {
            updateWitnessedOffset();
            requestUploadForFetches();
            listener.run();
        }
    }

    /**
     * Fetches go on while either the bucket or the metadata log is unavailable. The metadata log keeps only the offset, and not
     * the record, so it suffices only while the uploads are overdue.
     */
    void updateWitnessedOffset() {
        if (!remoteAckEnabled) {
            return;
        }
        long committedEndOffset = shard.getCommittedEndOffset(log.getPartitionId());
        long offset = Math.max(
                isUploadOverdue() ? committedEndOffset : Math.min(committedEndOffset, storedEndOffset),
                isInBucket(storedEndOffset) ? storedEndOffset : 0);
        if (offset > log.getWitnessedEndOffset()) {
            log.advanceWitnessedEndOffset(offset);
            witnessListener.run();
        }
    }

    /** Counts only this leadership: an earlier commit may be stored without a report, or have had no leader to upload it. */
    private boolean isUploadOverdue() {
        for (CommitMark mark : marks) {
            if (!isStored(mark.endOffset())) {
                long nowNanos = shard.getMonotonicNanos();
                return Math.min(nowNanos - mark.commitNanos(), nowNanos - openNanos) >= MAX_UPLOAD_WAIT_NANOS;
            }
        }
        return false;
    }

    private void requestUploadForFetches() {
        if (remoteAckEnabled && hasCollectableRecords()) {
            requestUpload();
        }
    }

    /** Records the time of the commits since the previous call, and returns that of the oldest record that is not in the bucket. */
    OptionalLong updateCommitMarks() {
        if (hasUnmarkedCommit) {
            hasUnmarkedCommit = false;
            long commitNanos = marks.size() < MAX_MARK_COUNT
                    ? unmarkedCommitNanos
                    : marks.removeLast().commitNanos();
            marks.add(new CommitMark(log.getHighWatermark(), commitNanos));
        }
        while (!marks.isEmpty() && isStored(marks.getFirst().endOffset())) {
            marks.removeFirst();
        }
        return marks.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(marks.getFirst().commitNanos());
    }

    private boolean isStored(long endOffset) {
        return endOffset <= storedEndOffset && isPublished();
    }
}
