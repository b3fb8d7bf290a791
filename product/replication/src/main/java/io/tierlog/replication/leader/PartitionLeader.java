package io.tierlog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.copies.EpochStartReporter;
import io.tierlog.replication.copies.ProgressReporter;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.Pacing;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.SharedBlock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The leader of one partition in one epoch: it appends, feeds {@link CommitState} and applies its results. Owned by the
 * shard's event loop.
 */
public final class PartitionLeader implements Leadership {
    /** A caller that waits until every required follower has answered {@code probe}. */
    private record Confirmation(long probe, CompletableFuture<Void> result) {}

    private static final int COMMIT_STALL_TICKS = 10;

    private final LocalLog log;
    private final int leaderEpoch;
    private final CommitState commitState;
    private final LeaderRequests requests;
    private final EpochStartReporter epochStartReporter;
    private final ProgressReporter progressReporter;
    private final ClusterView cluster;
    private final Pacing pacing;
    private final StallMonitor stallMonitor;
    private final ProbeCounter probes;
    private final TickQueue ticks;
    private final LastFollowerSampler followerSampler;
    private final DiskBudget diskBudget;
    private final Consumer<PartitionLeader> subscriptionSource;
    private final Runnable commitListener;
    private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>(0);
    private Topic topic;
    private long remoteEndOffset;
    private boolean proposalInFlight;
    private boolean epochStartInFlight;
    private boolean tickRequested;
    private boolean monitored;
    private boolean resignedInTick;
    private boolean stopped;
    private int stalledTicks;

    /**
     * Creates the leader of the epoch in {@code partition}.
     *
     * @param subscriptionSource attaches the pending subscriptions for the given leader's epoch
     * @param commitListener runs after the high watermark has risen or the epoch marker is committed
     */
    PartitionLeader(
            LocalLog log,
            Topic topic,
            Partition partition,
            ClusterView cluster,
            LeaderRequests requests,
            EpochStartReporter epochStartReporter,
            ProgressReporter progressReporter,
            Pacing pacing,
            FollowerWarmUp warmUp,
            StallMonitor stallMonitor,
            ProbeCounter probes,
            TickQueue ticks,
            LastFollowerSampler followerSampler,
            DiskBudget diskBudget,
            Consumer<PartitionLeader> subscriptionSource,
            Runnable commitListener) {
        PartitionState state = partition.state();
        this.log = log;
        this.topic = topic;
        this.remoteEndOffset = partition.remoteLog().endOffset();
        this.leaderEpoch = state.leaderEpoch();
        this.commitState = new CommitState(
                log.getPartitionId(),
                cluster::findBroker,
                warmUp,
                stallMonitor.getStalls(),
                state,
                state.getEffectiveMinIsrSize(topic.config()),
                remoteEndOffset);
        this.requests = requests;
        this.epochStartReporter = epochStartReporter;
        this.progressReporter = progressReporter;
        this.cluster = cluster;
        this.pacing = pacing;
        this.stallMonitor = stallMonitor;
        this.probes = probes;
        this.ticks = ticks;
        this.followerSampler = followerSampler;
        this.diskBudget = diskBudget;
        this.subscriptionSource = subscriptionSource;
        this.commitListener = commitListener;
    }

    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    @Override
    public boolean isEpochMarkerCommitted() {
        return commitState.isEpochMarkerCommitted();
    }

    /** Returns whether frames arrive from every follower that commits wait for, and no other one can be elected. */
    public boolean reachesIsr() {
        return !commitState.hasElectableNonMember()
                && Arrays.stream(commitState.getRequiredFollowers()).noneMatch(FollowerProgress::isUnreachable);
    }

    @Override
    public boolean hasMinimumIsr() {
        return commitState.hasMinimumIsr();
    }

    /**
     * Returns the highest disk pressure among this broker and the followers that commits wait for. Followers with a full disk
     * are ignored if the ISR keeps its minimum size without them: they refuse the next batch, and are removed.
     */
    public float getDiskPressure() {
        float pressure = diskBudget.getPressure();
        int memberCountWithSpace = 1;
        FollowerProgress[] followers = commitState.getRequiredFollowers();
        for (FollowerProgress follower : followers) {
            FollowerLink link = follower.getLink();
            if (!follower.hasFullDisk()) {
                memberCountWithSpace++;
                pressure = link == null ? pressure : Math.max(pressure, link.getDiskPressure());
            }
        }
        return memberCountWithSpace <= followers.length
                        && memberCountWithSpace < commitState.getState().minIsrSize()
                ? DiskBudget.FULL_PRESSURE
                : pressure;
    }

    /** Returns whether the ISR is too small to commit, has committed nothing in this epoch, or nothing for a second although it should. */
    public boolean isCommitStalled() {
        return stalledTicks >= COMMIT_STALL_TICKS || !hasMinimumIsr() || !isEpochMarkerCommitted();
    }

    /**
     * Requests another leader if an in-sync follower accepts writes. Followers with a full disk must leave the ISR first:
     * leaders that resign to each other never finish the upload that would free their disks.
     */
    public void resignForFullDisk() {
        boolean followerHasSpace = Arrays.stream(commitState.getRequiredFollowers())
                .map(FollowerProgress::getLink)
                .anyMatch(link -> link != null && link.getDiskPressure() < 1);
        boolean followerMayBeFull = Arrays.stream(commitState.getRequiredFollowers())
                .map(FollowerProgress::getLink)
                .anyMatch(link -> link == null || link.getDiskPressure() == DiskBudget.FULL_PRESSURE);
        if (followerHasSpace && !followerMayBeFull && !resignedInTick) {
            resignedInTick = true;
            requests.resignLeadership(log.getPartitionId(), leaderEpoch, "the disk is full");
            requestTick();
        }
    }

    /**
     * A follower ends its subscription, withdraws, which raises the partition epoch, and truncates its log. So after a new partition
     * epoch, earlier progress admits it only if the subscription still answers.
     */
    private void probeNonMembers() {
        for (FollowerProgress follower : commitState.getFollowers()) {
            if (follower.getLink() != null && !commitState.isMember(follower)) {
                follower.setAdmissionProbe(probes.allocateProbe());
                requestProbe(follower);
            }
        }
    }

    /** Appends a validated batch, for which the log store has capacity, and offers it to the followers. */
    public void appendBatch(ByteBuf batch) {
        log.appendAsLeader(batch);
        pacing.countAppend(topic.config().remoteAckEnabled());
        pacing.getCommitTimer().recordAppend(log.getPartitionId(), log.getEndOffset());
        followerSampler.recordAppend(log.getPartitionId(), log.getEndOffset());
        forEachLink(FollowerLink::offerEntries);
        if (commitState.mayBeFullyUploaded()) {
            proposeChanges();
        }
        if (!monitored && commitState.hasSpareReplica()) {
            monitored = true;
            stallMonitor.addPendingLeader(this);
        }
        requestTick();
    }

    /** Runs one check of {@link StallMonitor}, and returns whether a commit is pending that needs further ones. */
    boolean measureFollowers() {
        monitored = !stopped && commitState.hasSpareReplica() && stalledTicks < COMMIT_STALL_TICKS;
        if (monitored) {
            commitState.measureOvertaking(log.getSyncedPosition().endOffset());
            monitored = log.getHighWatermark() < log.getEndOffset();
        }
        return monitored;
    }

    /** Offers a block of this epoch's batches to the followers. */
    public void offerBlock(SharedBlock block) {
        forEachLink(link -> link.offerBlock(block));
    }

    public void onSynced() {
        forEachLink(FollowerLink::onLeaderSynced);
        advanceHighWatermark();
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        Confirmation confirmation = new Confirmation(probes.allocateProbe(), new CompletableFuture<>());
        confirmations.add(confirmation);
        forEachLink(FollowerLink::requestProbe);
        requestTick();
        completeConfirmations();
        return confirmation.result();
    }

    /** Proposes to record that every committed record is uploaded, unless another record is appended first. */
    public void recordFullyUploaded() {
        commitState.requestFullyUploaded(log.getEndOffset());
        proposeChanges();
        requestTick();
    }

    LocalLog getLog() {
        return log;
    }

    /** Returns the lowest offset from which a follower that holds {@code followerLogBytes} continues without a reset. */
    long findMinCopyOffset(long followerLogBytes) {
        long limitBytes =
                CatchUpLimit.computeLimitBytes(followerLogBytes, topic.config().segmentBytes(), hasMinimumIsr());
        return CatchUpLimit.findMinOffset(log.getSegments(), getResetOffset(), limitBytes);
    }

    /** Returns the offset at which a reset follower starts. It is a segment boundary in the local log. */
    long getResetOffset() {
        return topic.getPolicy().keepsLocalCopy() ? log.getStartOffset() : remoteEndOffset;
    }

    /** Returns whether commits wait for {@code follower}, or could resume through it. */
    boolean needsFollower(FollowerProgress follower) {
        return commitState.isMember(follower) || !hasMinimumIsr();
    }

    boolean isStopped() {
        return stopped;
    }

    boolean awaitsProbeAbove(long probe) {
        return !confirmations.isEmpty() && confirmations.getLast().probe() > probe;
    }

    /** Appends the epoch marker, and an empty batch up to the skip target if the log ends below it. The log store has capacity for that. */
    public void startEpoch() {
        log.appendEpochMarker(leaderEpoch);
        long skipCount = commitState.getState().getSkipTarget() - log.getEndOffset();
        if (skipCount > 0) {
            requests.reportSkip(log.getPartitionId(), log.getEndOffset(), log.getEndOffset() + skipCount);
            log.appendAsLeader(RecordBatches.createEmptyBatch(log.getEndOffset(), Math.toIntExact(skipCount)));
        }
        // Only committed records are uploaded, and a restart may have left the high watermark below them.
        log.advanceHighWatermark(remoteEndOffset);
        recordEpochStart();
        awaitStoredAssignment();
        requestTick();
    }

    public void stopLeading() {
        stopped = true;
        forEachLink(link -> link.endSubscription(false));
        failConfirmations(Errors.NOT_LEADER_OR_FOLLOWER, "The leadership has ended");
    }

    /** Requests a reservation of the offsets below {@code endOffset}. */
    public void reserveOffsets(long endOffset) {
        requests.reserveOffsets(log.getPartitionId(), leaderEpoch, endOffset);
    }

    /** Applies later metadata of this leader epoch. */
    public void updateMetadata(Topic newTopic, Partition partition) {
        topic = newTopic;
        remoteEndOffset = partition.remoteLog().endOffset();
        FollowerProgress[] previousFollowers = commitState.getFollowers();
        boolean stateChanged =
                partition.state().partitionEpoch() != commitState.getState().partitionEpoch();
        commitState.updateMetadata(
                partition.state(), partition.state().getEffectiveMinIsrSize(topic.config()), remoteEndOffset);
        for (FollowerProgress follower : previousFollowers) {
            FollowerLink link = follower.getLink();
            if (link != null && commitState.findFollower(follower.getBrokerId()) == null) {
                link.revokeSubscription();
            }
        }
        if (stateChanged) {
            probeNonMembers();
            subscriptionSource.accept(this);
        }
        proposeChanges();
        advanceHighWatermark();
        completeConfirmations();
        awaitStoredAssignment();
        requestTick();
    }

    /**
     * Returns the progress of a follower that the current and the stored assignment name, or null for any other broker. It is
     * also null for a required follower whose {@code brokerEpoch} the metadata here lacks: the controller has removed that
     * broker from the ISR, and relies on nothing being committed without the directory of its previous process.
     * It is null for a replaced process too: the controller elects its successor, which has another log.
     */
    @Nullable
    FollowerProgress findFollower(int brokerId, long brokerEpoch) {
        FollowerProgress follower = isStoredReplica(brokerId) ? commitState.findFollower(brokerId) : null;
        BrokerRegistration registration = cluster.findBroker(brokerId);
        if (registration != null && brokerEpoch < registration.brokerEpoch()) {
            return null;
        }
        boolean isUnknownProcess = registration == null || registration.brokerEpoch() < brokerEpoch;
        return isUnknownProcess
                        && Arrays.asList(commitState.getRequiredFollowers()).contains(follower)
                ? null
                : follower;
    }

    void onSubscribed(FollowerProgress follower, LogPosition syncedPosition) {
        if (!confirmations.isEmpty()) {
            requestProbe(follower);
        }
        onProgress(follower, syncedPosition);
        requestTick();
    }

    void onUnsubscribed(FollowerProgress follower, boolean disconnected) {
        follower.clearLink(disconnected);
        if (!stopped) {
            if (disconnected) {
                proposeChanges();
            }
            requestTick();
        }
    }

    void onProgress(FollowerProgress follower, LogPosition syncedPosition) {
        if (syncedPosition.epoch() != leaderEpoch) {
            return;
        }
        follower.setSyncedOffset(syncedPosition.endOffset());
        if (commitState.isCandidate(follower)) {
            proposeChanges();
        }
        advanceHighWatermark(follower.getBrokerId());
    }

    /**
     * Withdraws from the leadership and the ISR if a follower that has every committed record needs damaged batches. They are
     * then uncommitted, and perhaps no replica can repair them. A follower whose {@code requiredOffset} is committed has an
     * old disk and cannot take over, so it waits for the repair or the eviction of the segment.
     */
    void onDamageBlocksFollower(FollowerProgress follower, long requiredOffset) {
        if (requiredOffset < Math.max(log.getHighWatermark(), remoteEndOffset)) {
            return;
        }
        if (commitState.isMember(follower)
                || commitState.getState().eligibleReplicas().contains(follower.getBrokerId())) {
            requests.withdrawReplica(
                    log.getPartitionId(), leaderEpoch, commitState.getState().leaderId());
        }
    }

    /** Moves the high watermark to the lowest offset that the leader and every required follower have synced. */
    public void advanceHighWatermark() {
        advanceHighWatermark(LastFollowerSampler.NO_FOLLOWER);
    }

    private void advanceHighWatermark(int reportingFollowerId) {

        long offset = stopped || !(isEpochMarkerCommitted() || isEpochDurable())
                ? CommitState.NO_COMMIT
                : commitState.advanceHighWatermark(log.getSyncedPosition(), log.getHighWatermark());
        if (offset == CommitState.NO_COMMIT) {
            return;
        }
        stalledTicks = 0;
        log.advanceHighWatermark(offset);
        pacing.getCommitTimer().recordCommit(log.getPartitionId(), offset);
        followerSampler.recordCommit(log.getPartitionId(), offset, reportingFollowerId);

        forEachLink(FollowerLink::offerHighWatermark);
        commitListener.run();
        completeConfirmations();
    }

    /** Passes the high watermark and the read limits of the log to the followers. */
    public void offerWatermarks() {
        forEachLink(FollowerLink::offerHighWatermark);
    }

    void completeConfirmations() {
        if (confirmations.isEmpty()) {
            return;
        }
        if (!hasMinimumIsr()) {
            PartitionState state = commitState.getState();
            failConfirmations(
                    Errors.OFFSET_NOT_AVAILABLE,
                    "isr=%s is smaller than min.insync.replicas=%d".formatted(state.isr(), state.minIsrSize()));
            return;
        }
        long confirmedProbe = commitState.getConfirmedProbe(probes.getLastProbe());
        while (!confirmations.isEmpty() && confirmations.getFirst().probe() <= confirmedProbe) {
            CompletableFuture<Void> result = confirmations.removeFirst().result();
            if (commitState.hasElectableNonMember()) {
                confirmWithController(result);
            } else {
                result.complete(null);
            }
        }
    }

    /** The image of an earlier election precedes the barrier's result, and stops this leader. */
    private void confirmWithController(CompletableFuture<Void> result) {
        requests.sendReadBarrier(succeeded -> {
            if (succeeded && !stopped) {
                result.complete(null);
            } else {
                result.completeExceptionally(createConfirmationFailure(
                        Errors.NOT_LEADER_OR_FOLLOWER, "The controller has not confirmed it"));
            }
        });
    }

    /** Returns whether a restore would find this replica, and a recovery would know which records this epoch replaces. */
    private boolean isEpochDurable() {
        return isStoredReplica(commitState.getState().leaderId())
                && epochStartReporter.isEpochStartRecorded(log.getPartitionId(), leaderEpoch);
    }

    private void recordEpochStart() {
        if (!epochStartInFlight && !epochStartReporter.isEpochStartRecorded(log.getPartitionId(), leaderEpoch)) {
            epochStartInFlight = true;
            epochStartReporter.recordEpochStart(log, remoteEndOffset, () -> {
                epochStartInFlight = false;
                advanceHighWatermark();
            });
        }
    }

    private boolean isStoredReplica(int brokerId) {
        return cluster.getStoredAssignments().containsReplica(log.getPartitionId(), brokerId);
    }

    /** Resumes the subscriptions and the commits that wait until this broker has stored the partition's assignment. */
    private void awaitStoredAssignment() {
        if (!commitState.getState().replicas().stream().allMatch(this::isStoredReplica)) {
            cluster.getStoredAssignments().runAfterWrite(log.getPartitionId(), () -> {
                if (!stopped) {
                    subscriptionSource.accept(this);
                    advanceHighWatermark();
                    awaitStoredAssignment();
                }
            });
        }
    }

    private void onTick() {
        tickRequested = false;
        resignedInTick = false;
        if (stopped) {
            return;
        }
        stallMonitor.addActiveLeader(this);
        confirmations.removeIf(confirmation -> confirmation.result().isDone());
        long pendingProbe =
                confirmations.isEmpty() ? 0 : confirmations.getFirst().probe();
        commitState.onTick(log.getSyncedPosition().endOffset(), pendingProbe);
        ControllerRequest.AlterPartition openProposal = commitState.getOpenProposal();
        if (openProposal != null && !proposalInFlight) {
            proposalInFlight = true;
            requests.sendProposal(openProposal, () -> proposalInFlight = false);
        }
        proposeChanges();
        advanceHighWatermark();
        if (isEpochMarkerCommitted()) {
            progressReporter.recordCommit(log);
        } else {
            recordEpochStart();
        }
        boolean commitPending = !isEpochMarkerCommitted() || log.getHighWatermark() < log.getEndOffset();
        stalledTicks = commitPending && hasMinimumIsr() ? stalledTicks + 1 : 0;
        // A leader that has resigned serves until an image shows another epoch, and resigns again if the stall lasts.
        if (stalledTicks > 0
                && commitState.isLeaderSuspect(log.getSyncedPosition(), log.getHighWatermark())
                && requests.tryResign(log.getPartitionId(), leaderEpoch, stalledTicks)) {
            stalledTicks = 0;
        }
        if (commitPending || !confirmations.isEmpty() || commitState.needsTick(log.getEndOffset())) {
            requestTick();
        }
    }

    void proposeChanges() {
        CommitState.Proposal proposal =
                stopped ? null : commitState.proposeChanges(log.getEndOffset(), log.getHighWatermark());
        if (proposal != null) {
            proposalInFlight = true;
            requests.sendNewProposal(proposal, () -> proposalInFlight = false);
        }
    }

    private void forEachLink(Consumer<FollowerLink> action) {
        for (FollowerProgress follower : commitState.getFollowers()) {
            FollowerLink link = follower.getLink();
            if (link != null) {
                action.accept(link);
            }
        }
    }

    private void requestProbe(FollowerProgress follower) {
        FollowerLink link = follower.getLink();
        if (link != null) {
            link.requestProbe();
        }
    }

    private void requestTick() {
        if (!tickRequested) {
            tickRequested = true;
            ticks.addTask(this::onTick);
        }
    }

    private void failConfirmations(Errors error, String reason) {
        while (!confirmations.isEmpty()) {
            confirmations.removeFirst().result().completeExceptionally(createConfirmationFailure(error, reason));
        }
    }

    private RequestException createConfirmationFailure(Errors error, String reason) {
        return new RequestException(
                error,
                "Cannot confirm leaderEpoch=%d of partition=%s: %s"
                        .formatted(leaderEpoch, log.getPartitionId(), reason));
    }
}
