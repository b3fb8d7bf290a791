package io.tierlog.broker.write;

import io.tierlog.metadata.ReadAhead;
import java.util.ArrayDeque;

/**
 * The end offset of each {@link DurabilityLevel} of one partition in one leader epoch. It performs no I/O and reads no clock.
 * Owned by the shard's event loop.
 *
 * <p>With {@code remote.ack.enable}, consumers may read committed records before the bucket has them, within two limits that
 * {@code testing/model/read-ahead.pml} checks. The stored end must lie in this leader's own epoch, and the records at most
 * {@link ReadAhead#MARGIN} offsets above it. An election among restarted replicas skips that margin, so even if every disk has
 * lost those records, their offsets get no others.
 */
final class DurabilityState {
    /** Later commits of markers join the last entry, which only delays the stable end. */
    private static final int MAX_MARKER_COMMIT_COUNT = 64;

    /** A commit of transaction markers below {@code endOffset}, before which the last stable offset was {@code stableLimit}. */
    private record MarkerCommit(long endOffset, long stableLimit) {}

    private final long inheritedEndOffset;

    /** Those that the bucket lacks, oldest first. */
    private final ArrayDeque<MarkerCommit> markerCommits = new ArrayDeque<>(0);

    private boolean readsAhead;
    private boolean isRestorable;
    private boolean hasMargin = true;

    /** Reads pass the stored end only while that is above this offset. */
    private long readAheadStartOffset;

    private long syncedEndOffset;
    private long highWatermark;
    private long lastStableOffset;
    private long visibleEndOffset;
    private long stableEndOffset;
    private long storedEndOffset;

    /**
     * Starts an epoch with the read limits that earlier leaders have given this replica.
     *
     * @param inheritedEndOffset the end of the log at the start of the epoch, with its skip; no earlier leader has served more
     */
    DurabilityState(
            boolean readsAhead,
            long epochStartOffset,
            long inheritedEndOffset,
            long visibleEndOffset,
            long stableEndOffset) {
        this.readsAhead = readsAhead;
        this.readAheadStartOffset = epochStartOffset;
        this.inheritedEndOffset = inheritedEndOffset;
        this.visibleEndOffset = visibleEndOffset;
        this.stableEndOffset = stableEndOffset;
        this.highWatermark = stableEndOffset;
        this.lastStableOffset = stableEndOffset;
    }

    /** Returns the exclusive end of the records that have reached {@code level}, or -1 if not even an empty log has. */
    long getEndOffset(DurabilityLevel level) {
        return switch (level) {
            case SYNCED -> Math.max(syncedEndOffset, highWatermark);
            case COMMITTED -> highWatermark;
            case VISIBLE -> visibleEndOffset;
            case STABLE -> stableEndOffset;
            case STORED -> isRestorable ? Math.min(storedEndOffset, highWatermark) : -1;
        };
    }

    /** Returns the read limit that the committed records reach once the bucket has them. */
    long getCommittedLimit(boolean readCommitted) {
        return readCommitted ? lastStableOffset : highWatermark;
    }

    /** Returns the lowest read limit that no earlier leader has exceeded, once the epoch's marker is committed. */
    long getInheritedLimit(boolean readCommitted) {
        return readCommitted ? Math.min(lastStableOffset, inheritedEndOffset) : inheritedEndOffset;
    }

    /** Sets whether the bucket limits the reads. If not, they end at the high watermark. */
    void setReadsAhead(boolean newReadsAhead) {
        readsAhead = newReadsAhead;
        updateReadLimits();
    }

    /** Sets whether reads may pass the stored end. A topic that follows a link skips no offset, so its reads may not. */
    void setMarginEnabled(boolean enabled) {
        hasMargin = enabled;
    }

    void onSynced(long endOffset) {
        syncedEndOffset = endOffset;
    }

    /** Reports a high watermark and its last stable offset. The log has no transaction marker from {@code markerEndOffset} on. */
    void onCommitted(long newHighWatermark, long newLastStableOffset, long markerEndOffset) {
        if (readsAhead && markerEndOffset > highWatermark && newLastStableOffset > lastStableOffset) {
            long stableLimit = markerCommits.size() < MAX_MARKER_COMMIT_COUNT
                    ? lastStableOffset
                    : markerCommits.removeLast().stableLimit();
            markerCommits.add(new MarkerCommit(Math.min(newHighWatermark, markerEndOffset), stableLimit));
        }
        highWatermark = newHighWatermark;
        lastStableOffset = newLastStableOffset;
        updateReadLimits();
    }

    /** Reports the end of the records in the bucket, and whether a restore would find them. */
    void onStored(long endOffset, boolean newIsRestorable) {
        storedEndOffset = endOffset;
        isRestorable = newIsRestorable;
        updateReadLimits();
    }

    /** Keeps reads from passing the stored end while that is at most {@code endOffset}. */
    void pauseReadAhead(long endOffset) {
        readAheadStartOffset = Math.max(readAheadStartOffset, endOffset);
    }

    /**
     * Returns the stored end if no leader has served a record above it, and otherwise -1. None is served until the bucket has a
     * later record, so an election that finds this stored end needs no skip.
     */
    long releaseReadAhead() {
        if (!readsAhead || storedEndOffset < Math.max(visibleEndOffset, inheritedEndOffset)) {
            return -1;
        }
        pauseReadAhead(storedEndOffset);
        return storedEndOffset;
    }

    private void updateReadLimits() {
        while (!markerCommits.isEmpty()
                && (!readsAhead || markerCommits.getFirst().endOffset() <= storedEndOffset)) {
            markerCommits.removeFirst();
        }
        long durableEndOffset = readsAhead ? Math.min(storedEndOffset, highWatermark) : highWatermark;
        // A read limit is a batch boundary, so it is the high watermark or the stored end, and nothing between them.
        boolean isInMargin = hasMargin
                && isRestorable
                && storedEndOffset > readAheadStartOffset
                && highWatermark <= storedEndOffset + ReadAhead.MARGIN;
        visibleEndOffset = Math.max(visibleEndOffset, isInMargin ? highWatermark : durableEndOffset);
        long stableLimit = markerCommits.isEmpty()
                ? lastStableOffset
                : markerCommits.getFirst().stableLimit();
        stableEndOffset = Math.max(stableEndOffset, Math.min(durableEndOffset, stableLimit));
    }
}
