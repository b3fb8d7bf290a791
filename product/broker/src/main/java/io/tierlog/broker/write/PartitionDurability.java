package io.tierlog.broker.write;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.common.WindowLimit;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.metadata.TopicLink;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.replication.protocol.EpochHistory;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogTransactions;
import io.tierlog.tiering.tail.ExpectedWrites;
import io.tierlog.tiering.tail.TailCursor;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the syncs, commits and uploads of one leader epoch into its {@link DurabilityState}, and applies the results: it answers
 * the waiting requests, and passes the read limits to fetches and followers. Owned by the shard's event loop.
 */
public final class PartitionDurability {
    /** The estimated memory of a waiting request besides its batch. */
    private static final int REQUEST_OVERHEAD_BYTES = 512;

    /** How long the latest offset waits for the upload of committed records, before it omits them. */
    private static final int UPLOAD_WAIT_MS = 1_000;

    private final ServedPartition partition;
    private final LocalLog log;
    private final PartitionLeader leader;
    private final TailCursor cursor;
    private final ShardWaits shardWaits;
    private final DurabilityState state;
    private final OffsetWaiters waiters;
    private final StoreBackpressure backpressure;
    private boolean followsSource;
    private boolean tickRequested;
    private boolean closed;

    /** Starts after {@code leader} has started its epoch, and before it appends a record. */
    public PartitionDurability(
            ServedPartition partition, LocalLog log, PartitionLeader leader, TailCursor cursor, ShardWaits shardWaits) {
        this.partition = partition;
        this.log = log;
        this.leader = leader;
        this.cursor = cursor;
        this.shardWaits = shardWaits;
        this.state = new DurabilityState(
                partition.getTopic().readsAheadOfBucket(),
                log.getEpochs().getLast().startOffset(),
                log.getEndOffset(),
                log.getVisibleEndOffset(),
                Math.min(
                        Math.max(
                                log.getStableEndOffset(), StableOffsets.findLastStableOffset(partition.getRemoteLog())),
                        log.getTransactions().getLastStableOffset()));
        this.waiters = new OffsetWaiters(state, shardWaits::addStoreWaitingBytes);
        this.backpressure = new StoreBackpressure(state, waiters, cursor, shardWaits::getStoreWaitingBytes);
        state.onSynced(log.getSyncedPosition().endOffset());
        readHighWatermark();
        cursor.setListener(this::onStored);
        onMetadataChanged();
    }

    /**
     * Completes once the records below {@code endOffset} are committed and in the bucket, whatever the topic's settings. It fails
     * with a retriable {@link RequestException} after {@code timeoutMs}, during a store outage or at the end of the leadership.
     */
    public CompletableFuture<Void> awaitBucket(long endOffset, int timeoutMs) {
        return awaitOffset(DurabilityLevel.STORED, endOffset, timeoutMs);
    }

    /** Like {@link #awaitBucket}, until the offsets below {@code endOffset} can get no other records. */
    public CompletableFuture<Void> awaitVisible(long endOffset, int timeoutMs) {
        return awaitOffset(DurabilityLevel.VISIBLE, endOffset, timeoutMs);
    }

    /**
     * Completes once the read limit may be reported as the latest offset: it includes the records that are committed now, or, if
     * their upload is late, at least what earlier leaders may have reported. The caller has confirmed the epoch.
     */
    public CompletableFuture<Void> awaitLatestOffset(boolean readCommitted, int timeoutMs) {
        DurabilityLevel level = DurabilityLevel.selectReadLevel(readCommitted);
        TopicLink link = partition.getTopic().link();
        if (link != null && link.state() == TopicLink.State.DRAINING && !readCommitted) {
            // The link takes this answer for the final end, so it must include the last accepted writes.
            return awaitOffset(level, log.getEndOffset(), timeoutMs);
        }
        long inheritedLimit = state.getInheritedLimit(readCommitted);
        long committedLimit = state.getCommittedLimit(readCommitted);
        return committedLimit <= inheritedLimit
                ? awaitOffset(level, inheritedLimit, timeoutMs)
                : awaitOffset(level, committedLimit, Math.min(UPLOAD_WAIT_MS, timeoutMs / 2))
                        .exceptionallyCompose(_ -> awaitOffset(level, inheritedLimit, timeoutMs));
    }

    /** Returns the position up to which the bucket has every record that consumers may have read, or null; see {@link DurabilityState#releaseReadAhead}. */
    public @Nullable LogPosition releaseReadAhead() {
        long offset = closed ? -1 : state.releaseReadAhead();
        return offset <= 0
                ? null
                : EpochHistory.findPositionAt(partition.getRecords().getEpochs(), offset);
    }

    /** Returns whether the leadership has ended, or every appended batch is committed, answered and, if reads depend on that, stored. */
    public boolean isDrained() {
        long endOffset = log.getEndOffset();
        return closed
                || (waiters.isEmpty()
                        && log.getHighWatermark() >= endOffset
                        && (!partition.getTopic().readsAheadOfBucket() || cursor.getStoredEndOffset() >= endOffset));
    }

    /** Fails every waiting request, because the next leader may or may not have its records. */
    public void failWaiters() {
        waiters.failWaiters(_ -> true, _ -> partition.createNotLeaderException());
    }

    public void onSynced() {
        state.onSynced(log.getSyncedPosition().endOffset());
        waiters.releaseWaiters();
    }

    void onCommitted() {
        readHighWatermark();
        cursor.onCommitted();
        applyState();
    }

    void onMetadataChanged() {
        if (followsSource && !partition.getTopic().followsSource()) {
            // A restore from an older snapshot would follow the source again, and skip no offset that was read.
            cursor.requireSnapshot();
            state.onStored(cursor.getStoredEndOffset(), cursor.isRestorable());
        }
        followsSource = partition.getTopic().followsSource();
        state.setMarginEnabled(!followsSource);
        state.setReadsAhead(partition.getTopic().readsAheadOfBucket());
        cursor.updateMetadata(
                partition.getRemoteLog(), partition.getTopic().config().remoteAckEnabled());
        onStored();
    }

    /** Fails the requests that wait for a commit. */
    void failUncommittedWaiters(RequestException failure) {
        waiters.failWaiters(
                waiter -> waiter.level() != DurabilityLevel.SYNCED && waiter.endOffset() > log.getHighWatermark(),
                _ -> failure);
    }

    /** Reports that the leader proposes its log end as fully uploaded, which the controller takes for a release. */
    void onFullyUploaded() {
        state.pauseReadAhead(log.getEndOffset());
    }

    void close() {
        closed = true;
        cursor.closeCursor();
        failWaiters();
    }

    /** Throws a retriable refusal if a new batch could not reach the bucket soon. */
    void requireStoreCapacity() {
        String reason = backpressure.findRefusalReason();
        if (reason != null) {
            throw new RequestException(
                    Errors.KAFKA_STORAGE_ERROR,
                    "%s has remote.ack.enable=true and accepts no writes, because %s".formatted(partition, reason));
        }
    }

    /** Calls {@code callback} once the records below {@code endOffset} have reached {@code level}, or with a retriable failure. */
    void awaitOffset(
            DurabilityLevel level, long endOffset, int batchBytes, int timeoutMs, OffsetWaiters.Callback callback) {
        if (level == DurabilityLevel.STORED && !cursor.isRestorable()) {
            cursor.requireBucket();
            state.onStored(cursor.getStoredEndOffset(), cursor.isRestorable());
        }
        waiters.addWaiter(level, endOffset, batchBytes + REQUEST_OVERHEAD_BYTES, timeoutMs, callback);
        requestAwaitedUpload();
        if (!tickRequested && !waiters.isEmpty()) {
            tickRequested = true;
            shardWaits.requestTick(this::onTick);
        }
    }

    /** Tells the shard's {@link ExpectedWrites} about the progress of the batch below {@code endOffset}. */
    void reportWindowLimit(WindowLimit limit, long endOffset, int timeoutMs) {
        if (limit.equals(WindowLimit.NONE)) {
            return;
        }
        ExpectedWrites expectedWrites = cursor.getExpectedWrites();
        CompletableFuture<Void> commit = awaitOffset(DurabilityLevel.COMMITTED, endOffset, timeoutMs);
        if (limit.isSuccessor()) {
            commit.thenRun(expectedWrites::onSuccessorCommitted);
        }
        if (limit.hasSuccessor()) {
            expectedWrites.addRequest(commit, awaitBucket(endOffset, timeoutMs));
        }
    }

    private CompletableFuture<Void> awaitOffset(DurabilityLevel level, long endOffset, int timeoutMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        awaitOffset(level, endOffset, 0, timeoutMs, new OffsetWaiters.Callback() {
            @Override
            public void onReached() {
                result.complete(null);
            }

            @Override
            public void onFailed(RequestException failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    private void readHighWatermark() {
        LogTransactions transactions = log.getTransactions();
        state.onCommitted(
                log.getHighWatermark(), transactions.getLastStableOffset(), transactions.getMarkerEndOffset());
    }

    private void onStored() {
        state.onStored(cursor.getStoredEndOffset(), cursor.isRestorable());
        applyState();
    }

    /** The read limits move first, so that a client can read whatever has been acknowledged. */
    private void applyState() {
        if (log.advanceStoredEnd(cursor.getStoredEndOffset())) {
            leader.offerWatermarks();
        }
        if (log.advanceReadLimits(
                state.getEndOffset(DurabilityLevel.VISIBLE), state.getEndOffset(DurabilityLevel.STABLE))) {
            leader.offerWatermarks();
            partition.notifyWatchers();
        }
        waiters.releaseWaiters();
        requestAwaitedUpload();
    }

    private void requestAwaitedUpload() {
        OffsetWaiters.Waiter first = waiters.findFirstWaiter(DurabilityLevel.STORED);
        if (first != null && first.endOffset() <= log.getHighWatermark()) {
            cursor.requestUpload();
        }
    }

    /** A stall ends all waits for the bucket, because each delays the later responses on its connection. */
    private void onTick() {
        waiters.onTick();
        if (!waiters.isEmpty()) {
            boolean isStalled = backpressure.evaluateStall();
            waiters.failWaiters(
                    waiter -> waiters.isExpired(waiter)
                            || (isStalled && waiter.level().dependsOnBucket()),
                    this::createTimeoutException);
        }
        tickRequested = !waiters.isEmpty();
        if (tickRequested) {
            shardWaits.requestTick(this::onTick);
        }
    }

    private RequestException createTimeoutException(OffsetWaiters.Waiter waiter) {
        return new RequestException(
                Errors.REQUEST_TIMED_OUT,
                "The records of %s below offset=%d are appended, but %s in time"
                        .formatted(
                                partition,
                                waiter.endOffset(),
                                waiter.endOffset() > log.getHighWatermark()
                                        ? "were not committed"
                                        : "have not reached the object store"));
    }
}
