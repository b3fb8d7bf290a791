package io.tierlog.replication;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader of one partition in one epoch: it appends, and decides what is committed. Owned by the shard's event loop. */
public final class PartitionLeader {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionLeader.class);

    /** A caller that waits until every required follower has answered {@code probe}. */
    private record Confirmation(long probe, CompletableFuture<Void> result) {}

    private final ShardReplication shard;
    private final PartitionReplication replica;
    private final LocalLog log;
    private final int leaderEpoch;
    private final IsrManager isr;
    private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>(0);
    private boolean epochMarkerCommitted;
    private boolean tickRequested;
    private boolean stopped;
    private int stalledTicks;

    PartitionLeader(ShardReplication shard, PartitionReplication replica) {
        this.shard = shard;
        this.replica = replica;
        this.log = replica.getLog();
        this.leaderEpoch = replica.getState().leaderEpoch();
        this.isr = new IsrManager(shard, replica);
    }

    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Returns whether the ISR has synced this epoch's epoch marker, which proves that the high watermark is the latest. */
    public boolean isEpochMarkerCommitted() {
        return epochMarkerCommitted;
    }

    /** Returns whether the ISR is large enough to commit. */
    public boolean hasMinimumIsr() {
        return isr.hasMinimumSize();
    }

    /** Returns the highest disk pressure among this broker and the followers that commits wait for. */
    public float getDiskPressure() {
        float pressure = (float) shard.getContext().diskPressure().getAsDouble();
        for (FollowerProgress follower : isr.getRequiredFollowers()) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                pressure = Math.max(pressure, subscription.getStream().getDiskPressure());
            }
        }
        return pressure;
    }

    /** Appends a validated batch, for which the log store has capacity, and offers it to the followers. */
    public void appendBatch(ByteBuf batch) {
        log.appendAsLeader(batch);
        shard.getPacing().countAppend();
        for (FollowerProgress follower : isr.getFollowers()) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                subscription.offerEntries();
            }
        }
        if (isr.mayBeFullyUploaded()) {
            isr.proposeChanges();
        }
        requestTick();
    }

    /**
     * Returns a future that completes, on the shard's event loop, when the epoch marker is committed and an ISR of minimum size
     * has confirmed this epoch after the call. It fails with {@link RequestException} if the epoch ends or the ISR is too
     * small. The caller applies the timeout, by completing the future.
     */
    public CompletableFuture<Void> confirmLeadership() {
        Confirmation confirmation = new Confirmation(shard.allocateProbe(), new CompletableFuture<>());
        confirmations.add(confirmation);
        for (FollowerProgress follower : isr.getFollowers()) {
            requestProbe(follower);
        }
        requestTick();
        completeConfirmations();
        return confirmation.result();
    }

    /** Has the controller record that every committed record is uploaded, unless another record is appended first. */
    public void recordFullyUploaded() {
        isr.requestFullyUploaded(log.getEndOffset());
        isr.proposeChanges();
        requestTick();
    }

    LocalLog getLog() {
        return log;
    }

    /** Returns the offset below which a follower copies nothing. It is a segment boundary in the local log. */
    long getResetOffset() {
        return replica.getTopic().isInternal() ? log.getStartOffset() : replica.getRemoteEndOffset();
    }

    /** Returns whether commits wait for {@code follower}, or could resume through it. */
    boolean needsFollower(FollowerProgress follower) {
        return isr.isMember(follower) || !isr.hasMinimumSize();
    }

    boolean isStopped() {
        return stopped;
    }

    boolean awaitsProbeAbove(long probe) {
        return !confirmations.isEmpty() && confirmations.getLast().probe() > probe;
    }

    void startEpoch() {
        log.appendEpochMarker(leaderEpoch);
        // Only committed records are uploaded, and a restart may have left the high watermark below them.
        log.advanceHighWatermark(replica.getRemoteEndOffset());
        isr.onMetadataChanged();
        requestTick();
    }

    void stopLeading() {
        stopped = true;
        for (FollowerProgress follower : isr.getFollowers()) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                subscription.endSubscription(false);
            }
        }
        failConfirmations(Errors.NOT_LEADER_OR_FOLLOWER, "The leadership has ended");
    }

    void onMetadataChanged() {
        FollowerProgress[] previousFollowers = isr.getFollowers();
        isr.onMetadataChanged();
        for (FollowerProgress follower : previousFollowers) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null && isr.findFollower(follower.getBrokerId()) == null) {
                subscription.revokeSubscription();
            }
        }
        if (Arrays.stream(isr.getFollowers()).anyMatch(follower -> follower.getSubscription() == null)) {
            shard.attachSubscriptions(this);
        }
        isr.proposeChanges();
        advanceHighWatermark();
        completeConfirmations();
        requestTick();
    }

    /** Returns the progress of an assigned follower, or null for any other broker. */
    @Nullable
    FollowerProgress findFollower(int brokerId) {
        return isr.findFollower(brokerId);
    }

    void onSubscribed(FollowerProgress follower, LogPosition syncedPosition) {
        if (!confirmations.isEmpty()) {
            requestProbe(follower);
        }
        onProgress(follower, syncedPosition);
        requestTick();
    }

    void onUnsubscribed(FollowerProgress follower, boolean disconnected) {
        follower.clearSubscription(disconnected);
        if (!stopped) {
            if (disconnected) {
                isr.proposeChanges();
            }
            requestTick();
        }
    }

    void onProgress(FollowerProgress follower, LogPosition syncedPosition) {
        if (syncedPosition.epoch() != leaderEpoch) {
            return;
        }
        follower.setSyncedOffset(syncedPosition.endOffset());
        if (isr.getRequiredFollowers().length < isr.getFollowers().length && isr.isCandidate(follower)) {
            isr.proposeChanges();
        }
        advanceHighWatermark();
    }

    /**
     * Gives up the leadership and the ISR if a follower that has every committed record needs damaged batches. They are
     * then uncommitted, and perhaps no replica can repair them. A follower whose {@code requiredOffset} is committed has an
     * old disk and cannot take over, so it waits for the repair or the eviction of the segment.
     */
    void onDamageBlocksFollower(FollowerProgress follower, long requiredOffset) {
        if (requiredOffset < Math.max(log.getHighWatermark(), replica.getRemoteEndOffset())) {
            return;
        }
        if (isr.isMember(follower) || replica.getState().eligibleReplicas().contains(follower.getBrokerId())) {
            ReplicationContext context = shard.getContext();
            context.controller()
                    .sendRequest(new ControllerRequest.WithdrawReplica(
                            log.getPartitionId(), leaderEpoch, context.brokerId()));
        }
    }

    /** Moves the high watermark to the lowest offset that the leader and every required follower have synced. */
    void advanceHighWatermark() {
        LogPosition syncedPosition = log.getSyncedPosition();
        if (stopped || syncedPosition.epoch() != leaderEpoch || !isr.hasMinimumSize()) {
            return;
        }
        long offset = syncedPosition.endOffset();
        for (FollowerProgress follower : isr.getRequiredFollowers()) {
            offset = Math.min(offset, follower.getSyncedOffset());
        }
        if (offset < 0) {
            return;
        }
        if (isr.mayBeFullyUploaded()) {
            offset = Math.min(offset, replica.getRemoteEndOffset());
        }
        if (epochMarkerCommitted) {
            // The first commit of an epoch must reach everything that earlier leaders may have committed.
            offset = Math.min(offset, isr.getJoinLimitOffset());
            if (offset <= log.getHighWatermark()) {
                return;
            }
        }
        epochMarkerCommitted = true;
        stalledTicks = 0;
        log.advanceHighWatermark(offset);
        for (FollowerProgress follower : isr.getFollowers()) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                subscription.offerHighWatermark();
            }
        }
        replica.getListener().onCommitted();
        completeConfirmations();
    }

    void completeConfirmations() {
        if (confirmations.isEmpty()) {
            return;
        }
        if (!isr.hasMinimumSize()) {
            PartitionState state = replica.getState();
            failConfirmations(
                    Errors.OFFSET_NOT_AVAILABLE,
                    "isr=%s is smaller than min.insync.replicas=%d".formatted(state.isr(), state.minIsrSize()));
            return;
        }
        long confirmedProbe = epochMarkerCommitted ? shard.getLastProbe() : 0;
        for (FollowerProgress follower : isr.getRequiredFollowers()) {
            confirmedProbe = Math.min(confirmedProbe, follower.getConfirmedProbe());
        }
        while (!confirmations.isEmpty() && confirmations.getFirst().probe() <= confirmedProbe) {
            confirmations.removeFirst().result().complete(null);
        }
    }

    void onTick() {
        tickRequested = false;
        if (stopped) {
            return;
        }
        confirmations.removeIf(confirmation -> confirmation.result().isDone());
        long pendingProbe =
                confirmations.isEmpty() ? 0 : confirmations.getFirst().probe();
        for (FollowerProgress follower : isr.getFollowers()) {
            follower.measureLag(log.getSyncedPosition().endOffset(), pendingProbe);
        }
        isr.onTick();
        advanceHighWatermark();
        boolean commitPending = !epochMarkerCommitted || log.getHighWatermark() < log.getEndOffset();
        stalledTicks = commitPending && isr.hasMinimumSize() ? stalledTicks + 1 : 0;
        if (stalledTicks > 0
                && isOtherLeaderBetter()
                && shard.getResignationBackoff().tryResign(stalledTicks)) {
            resignLeadership();
        }
        if (commitPending || !confirmations.isEmpty() || isr.needsTick()) {
            requestTick();
        }
    }

    /** Returns whether this broker's own disk or network may be what prevents commits. */
    private boolean isOtherLeaderBetter() {
        LogPosition syncedPosition = log.getSyncedPosition();
        long syncedOffset = syncedPosition.epoch() == leaderEpoch ? syncedPosition.endOffset() : -1;
        boolean ownSyncStalled = syncedOffset <= log.getHighWatermark();
        for (FollowerProgress follower : isr.getRequiredFollowers()) {
            if (follower.isUnreachable()
                    || (ownSyncStalled && follower.getSyncedOffset() > syncedOffset && follower.isKeepingUp())) {
                return true;
            }
        }
        return false;
    }

    private void resignLeadership() {
        LOG.debug(
                "Resigning from partition={} (leaderEpoch={}): no commit for {} ticks",
                log.getPartitionId(),
                leaderEpoch,
                stalledTicks);
        stalledTicks = 0;
        shard.countResignation();
        // The leader keeps serving until an image shows another epoch, and asks again if the stall lasts.
        shard.getContext()
                .controller()
                .sendRequest(new ControllerRequest.ResignLeadership(log.getPartitionId(), leaderEpoch));
    }

    private void requestProbe(FollowerProgress follower) {
        Subscription subscription = follower.getSubscription();
        if (subscription != null) {
            subscription.getStream().requestProbe(this);
        }
    }

    private void requestTick() {
        if (!tickRequested) {
            tickRequested = true;
            shard.requestTick(this);
        }
    }

    private void failConfirmations(Errors error, String reason) {
        while (!confirmations.isEmpty()) {
            confirmations
                    .removeFirst()
                    .result()
                    .completeExceptionally(new RequestException(
                            error,
                            "Cannot confirm leaderEpoch=%d of partition=%s: %s"
                                    .formatted(leaderEpoch, log.getPartitionId(), reason)));
        }
    }
}
