package io.tierlog.tiering.tail;

import io.tierlog.common.LogPosition;
import io.tierlog.common.format.CompressionPolicy;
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

    /** The records below {@code endOffset} that no earlier mark has were committed at or after {@code commitNanos}. */
    private record CommitMark(long endOffset, long commitNanos) {}

    private final ShardTail shard;
    private final LocalLog log;
    private final int leaderEpoch;
    private final LongConsumer segmentCloser;

    private final ArrayDeque<CommitMark> marks = new ArrayDeque<>(0);
    private final CompressionPolicy compressionPolicy = new CompressionPolicy();
    private Runnable listener = () -> {};
    private RemoteLog remoteLog;
    private boolean remoteAckEnabled;

    /** Whether any answer of this leader has depended on the bucket. */
    private boolean isBucketRequired;

    /** The records below it are in segment objects, or in tail objects that the store has confirmed. */
    private long storedEndOffset;

    /** The records below it are stored, or on their way into the current stream. */
    private long collectedEndOffset;

    /** The round of {@link SnapshotConfirmations} after which a restore finds the stored records. */
    private long requiredRound;

    /** Since when a large backlog has been left to the segment uploads without a controller session. */
    private OptionalLong sessionLossNanos = OptionalLong.empty();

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
            long requiredRound) {
        this.shard = shard;
        this.log = log;
        this.leaderEpoch = leaderEpoch;
        this.remoteLog = remoteLog;
        this.segmentCloser = segmentCloser;

        this.requiredRound = requiredRound;

        // After an unnoticed rollback of every disk, this log may have other records below the confirmed end.
        LocalSegment segment = log.findSegment(confirmedEnd.endOffset() - 1);
        boolean isInLog = segment != null && segment.getEpoch() == confirmedEnd.epoch();
        this.storedEndOffset = Math.max(
                Math.max(remoteLog.endOffset(), log.getStoredEndOffset()), isInLog ? confirmedEnd.endOffset() : 0);
        this.collectedEndOffset = storedEndOffset;
    }

    /** Sets the task that runs whenever {@link #getStoredEndOffset} or {@link #isRestorable} may have changed. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Reports a higher high watermark. It is on the hot path. */
    public void onCommitted() {
        recordCommit(0);
        requestUploadForReads();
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
            requireSnapshot();
        }
        isBucketRequired |= isRemoteAckEnabled;
        remoteLog = newRemoteLog;
        remoteAckEnabled = isRemoteAckEnabled;
        confirmOffsets(newRemoteLog.endOffset());
    }

    /** Makes {@link #isRestorable} false, and pauses the uploads, until the bucket has the current metadata. */
    public void requireSnapshot() {
        requiredRound = shard.requireSnapshot(this);
    }

    /** Returns the exclusive end of the records that the bucket is known to have. */
    public long getStoredEndOffset() {
        return storedEndOffset;
    }

    /**
     * Returns whether the stored records survive the loss of every disk, those of the controllers included: the bucket's snapshots
     * have the partition's metadata, and the store enforces seals. It is false until {@link #requireBucket}.
     */
    public boolean isRestorable() {
        return isBucketRequired && shard.getUploader().getWriteCheck().requirePass() && isPublished();
    }

    /** Reports that an answer depends on the bucket, even if the topic lacks {@code remote.ack.enable}. */
    public void requireBucket() {
        isBucketRequired = true;
    }

    /** Starts the upload of the committed records at once, because a client waits for it. */
    public void requestUpload() {
        if (hasCollectableRecords()) {
            shard.requestUpload(this);
        }
    }

    public ExpectedWrites getExpectedWrites() {
        return shard.getExpectedWrites();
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

    CompressionPolicy getCompressionPolicy() {
        return compressionPolicy;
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
        if (!isBucketRequired || shard.getUploader().hasControllerSession()) {
            sessionLossNanos = OptionalLong.empty();
            return true;
        }
        if (sessionLossNanos.isEmpty()) {
            sessionLossNanos = OptionalLong.of(nowNanos);
        }
        return nowNanos - sessionLossNanos.getAsLong() < SESSION_TIMEOUT_NANOS;
    }

    /** Gives the segment uploads a share of a limited store if answers depend on them. */
    void prioritizeSegments() {
        if (isBucketRequired) {
            shard.getUploader().getGate().prioritizeSegments();
        }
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
            requestUploadForReads();
            listener.run();
        }
    }

    /** Consumers of such a topic wait for the bucket too, also for {@code acks=1} records. */
    private void requestUploadForReads() {
        if (remoteAckEnabled) {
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
