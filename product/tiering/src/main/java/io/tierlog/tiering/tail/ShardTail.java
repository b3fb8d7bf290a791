package io.tierlog.tiering.tail;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.storage.LocalLog;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** The cursors of one shard's leaders. A partition whose committed records are in the bucket costs nothing. Owned by the shard's event loop. */
public final class ShardTail {
    private final EventLoop loop;
    private final TailUploader uploader;
    private final TailResources resources;
    private final SnapshotConfirmations confirmations;
    private final ExpectedWrites expectedWrites;
    private final Set<TailCursor> cursors = new LinkedHashSet<>();
    private final Set<TailCursor> unpublishedCursors = new LinkedHashSet<>();

    /** The cursors with committed records that are not in the bucket, in the order in which they are collected. */
    private final SequencedSet<TailCursor> activeCursors = new LinkedHashSet<>();

    private final Set<TailCursor> urgentCursors = new LinkedHashSet<>();
    private MetadataImage image = MetadataImage.EMPTY;

    private volatile OptionalLong oldestCommitNanos = OptionalLong.empty();

    ShardTail(EventLoop loop, TailUploader uploader, TailResources resources, ControllerClient controller) {
        this.loop = loop;
        this.uploader = uploader;
        this.resources = resources;
        this.confirmations = new SnapshotConfirmations(loop, controller, this::resumePublishedCursors);
        this.expectedWrites = new ExpectedWrites(resources.clock(), loop);
    }

    /** Passes each new image, before the changes of single partitions. */
    public void updateImage(MetadataImage newImage) {
        image = newImage;
    }

    /** Starts to upload the tail of a new leader. {@code segmentCloser} closes the segment below its argument, if that is open. */
    public TailCursor openCursor(
            LocalLog log, int leaderEpoch, RemoteLog remoteLog, CommitAge commitAge, LongConsumer segmentCloser) {
        LogPosition confirmedEnd = image.tail().findConfirmedEnd(log.getPartitionId(), remoteLog.endOffset());
        TailCursor cursor = new TailCursor(
                this, log, leaderEpoch, remoteLog, confirmedEnd, segmentCloser, confirmations.requireRound());
        cursors.add(cursor);
        unpublishedCursors.add(cursor);
        cursor.recordCommit(commitAge.computeAgeNanos(cursor.getStoredEndOffset()));
        return cursor;
    }

    EventLoop getLoop() {
        return loop;
    }

    long getMonotonicNanos() {
        return resources.clock().getMonotonicNanos();
    }

    /** Returns when the oldest record that is not in the bucket was committed. Thread-safe. */
    OptionalLong getOldestCommitNanos() {
        return oldestCommitNanos;
    }

    /** Returns how long the metadata has shown commits from {@code storedEndOffset} on, or 0. */
    long computeBacklogAgeMs(PartitionId partitionId, long storedEndOffset) {
        CommittedLog committed = image.getCommittedLog(partitionId);
        return committed.backlogTimeMs() == 0
                        || committed.endOffset() <= storedEndOffset
                        || committed.backlogOffset() < storedEndOffset
                ? 0
                : image.clusterTimeMs() - committed.backlogTimeMs();
    }

    /** Notes a commit of {@code cursor} that is {@code ageNanos} old, and returns its time. */
    long activateCursor(TailCursor cursor, long ageNanos) {
        long commitNanos = getMonotonicNanos() - ageNanos;
        activeCursors.add(cursor);
        if (oldestCommitNanos.isEmpty()) {
            oldestCommitNanos = OptionalLong.of(commitNanos);
            uploader.requestCollection(false);
        } else if (commitNanos - oldestCommitNanos.getAsLong() < 0) {
            oldestCommitNanos = OptionalLong.of(commitNanos);
        }
        return commitNanos;
    }

    void requestUpload(TailCursor cursor) {
        if (urgentCursors.add(cursor) && urgentCursors.size() == 1) {
            uploader.requestCollection(true);
        }
    }

    ExpectedWrites getExpectedWrites() {
        return expectedWrites;
    }

    TailUploader getUploader() {
        return uploader;
    }

    long requireSnapshot(TailCursor cursor) {
        unpublishedCursors.add(cursor);
        return confirmations.requireRound();
    }

    boolean isConfirmed(long round) {
        return confirmations.isConfirmed(round);
    }

    boolean hasSnapshotFailure() {
        return confirmations.hasStoreFailure();
    }

    void removeCursor(TailCursor cursor) {
        cursors.remove(cursor);
        unpublishedCursors.remove(cursor);
        activeCursors.remove(cursor);
        urgentCursors.remove(cursor);
    }

    /**
     * Encodes about {@code maxBytes} of new batches, first those for which acknowledgements wait, and with {@code urgentOnly} no others.
     * With positive {@code bypassBytes}, it first takes that much of the smallest backlogs, and the other partitions take turns.
     */
    CompletableFuture<TailCollection.Result> collectBlocks(long maxBytes, long bypassBytes, boolean urgentOnly) {
        ArrayDeque<TailCursor> queue = new ArrayDeque<>(bypassBytes > 0 ? Set.of() : urgentCursors);
        Worker encoder = queue.isEmpty() && bypassBytes == 0 ? resources.encoder() : resources.urgentEncoder();
        urgentCursors.clear();
        if (!urgentOnly) {
            updateCommitMarks();

            queue.addAll(activeCursors);
        }
        return new TailCollection(loop, resources, encoder, queue, maxBytes, this::deferCursor)
                .collectBlocks(bypassBytes);
    }

    /**
     * Like {@link #collectBlocks}, for an object that is written at once. It also waits for the {@link ExpectedWrites}, and
     * compresses the other batches meanwhile.
     */
    CompletableFuture<TailCollection.Result> collectAwaitedBlocks(long maxBytes, boolean urgentOnly) {
        CompletableFuture<TailCollection.Result> committed = collectBlocks(maxBytes, 0, urgentOnly);
        CompletableFuture<Boolean> arrival = expectedWrites.awaitSuccessors();
        if (arrival == null) {
            expectedWrites.onCollected();
            return committed;
        }
        return arrival.thenCompose(_ -> committed)
                .thenCompose(first -> Futures.startOn(loop, () -> {
                            expectedWrites.onCollected();
                            return collectBlocks(maxBytes - first.sumBatchBytes(), 0, true);
                        })
                        .thenApply(first::addDelayedResult));
    }

    void confirmBlocks(List<TailCollection.CollectedBlock> blocks) {
        blocks.forEach(collected ->
                collected.cursor().confirmOffsets(collected.block().end().endOffset()));
        updateCommitMarks();
    }

    void rewindCursors() {
        cursors.forEach(TailCursor::rewindCollection);
    }

    void notifyCursors() {
        List.copyOf(cursors).forEach(TailCursor::notifyListener);
    }

    void closeSegments() {
        List.copyOf(cursors).forEach(TailCursor::closeSegment);
    }

    /** Lets the other cursors go first in the next collection. */
    private void deferCursor(TailCursor cursor) {
        if (activeCursors.contains(cursor)) {
            activeCursors.addLast(cursor);
        }
    }

    private void updateCommitMarks() {
        OptionalLong oldestNanos = OptionalLong.empty();
        for (Iterator<TailCursor> iterator = activeCursors.iterator(); iterator.hasNext(); ) {
            OptionalLong commitNanos = iterator.next().updateCommitMarks();
            if (commitNanos.isEmpty()) {
                iterator.remove();
            } else if (oldestNanos.isEmpty() || commitNanos.getAsLong() - oldestNanos.getAsLong() < 0) {
                oldestNanos = commitNanos;
            }
        }
        oldestCommitNanos = oldestNanos;
    }

    private void resumePublishedCursors() {
        for (TailCursor cursor :
                unpublishedCursors.stream().filter(TailCursor::isPublished).toList()) {
            unpublishedCursors.remove(cursor);
            cursor.notifyListener();
            if (cursor.hasCollectableRecords()) {
                // These records have already waited for a snapshot, or on the previous leader.
                cursor.onCommitted();
                requestUpload(cursor);
            }
        }
    }
}
