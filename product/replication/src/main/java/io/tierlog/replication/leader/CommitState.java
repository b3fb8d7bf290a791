package io.tierlog.replication.leader;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The commit rule of one leader epoch. Metadata and the progress of the replicas go in; the high watermark and ISR
 * proposals come out. It performs no I/O and reads no clock. Owned by the shard's event loop.
 *
 * <p>At most one proposal is open. It stays open until the metadata has a higher partition epoch, because only that proves
 * its outcome, and until then a commit requires the union of the committed and the proposed ISR.
 */
final class CommitState {
    /** The result of {@link #advanceHighWatermark} if nothing more is committed. */
    static final long NO_COMMIT = -1;

    /** After this time a lagging follower is removed even below the minimum size, so that producers get a prompt error. */
    static final int MAX_LAG_TICKS_AT_MINIMUM = 100;

    /** The only effect of a proposal, which {@link PartitionState#allowsMemberChange} permits. */
    record MemberChange(ControllerRequest.IsrMember member, boolean joins) {}

    /** A new proposal, and the followers that it removes because they lag or are stalled. */
    record Proposal(
            ControllerRequest.AlterPartition request,
            List<Integer> removedFollowerIds,
            @Nullable MemberChange memberChange) {}

    private final PartitionId partitionId;
    private final int brokerId;
    private final IntFunction<@Nullable BrokerRegistration> brokers;
    private final FollowerWarmUp warmUp;
    private final FollowerStalls stalls;
    private PartitionState state;
    private int configuredMinIsrSize;
    private long remoteEndOffset;
    private FollowerProgress[] followers = {};
    private FollowerProgress[] requiredFollowers = {};
    private ControllerRequest.@Nullable AlterPartition openProposal;
    /** Limits the proposals to one per tick, in case the controller refuses each of them. */
    private boolean proposedInTick;

    private boolean epochMarkerCommitted;
    private long requestedUploadedOffset = -1;
    private long previousTickOffset;

    /** Starts the epoch of {@code state}; {@code brokers} returns the current registration of a broker id. */
    CommitState(
            PartitionId partitionId,
            IntFunction<@Nullable BrokerRegistration> brokers,
            FollowerWarmUp warmUp,
            FollowerStalls stalls,
            PartitionState state,
            int configuredMinIsrSize,
            long remoteEndOffset) {
        this.partitionId = partitionId;
        this.brokerId = state.leaderId();
        this.brokers = brokers;
        this.warmUp = warmUp;
        this.stalls = stalls;
        this.state = state;
        updateMetadata(state, configuredMinIsrSize, remoteEndOffset);
    }

    /** Applies later metadata of the same leader epoch. */
    void updateMetadata(PartitionState newState, int newConfiguredMinIsrSize, long newRemoteEndOffset) {
        if (newState.leaderEpoch() != state.leaderEpoch()
                || newState.leaderId() != brokerId
                || newState.partitionEpoch() < state.partitionEpoch()
                || !newState.isr().contains(brokerId)
                || !newState.replicas().containsAll(newState.isr())) {
            throw new IllegalStateException(
                    "The leader of partition=%s cannot apply %s after %s".formatted(partitionId, newState, state));
        }
        state = newState;
        configuredMinIsrSize = newConfiguredMinIsrSize;
        remoteEndOffset = newRemoteEndOffset;
        if (openProposal != null && openProposal.partitionEpoch() != state.partitionEpoch()) {
            openProposal = null;
        }
        followers = state.replicas().stream()
                .filter(id -> id != brokerId)
                .map(id -> Objects.requireNonNullElseGet(findFollower(id), () -> new FollowerProgress(id)))
                .toArray(FollowerProgress[]::new);
        updateRequiredFollowers();
    }

    PartitionState getState() {
        return state;
    }

    /** Returns the progress of every assigned follower. */
    FollowerProgress[] getFollowers() {
        return followers;
    }

    /** Returns the followers in the union of the committed and the proposed ISR. */
    FollowerProgress[] getRequiredFollowers() {
        return requiredFollowers;
    }

    @Nullable
    FollowerProgress findFollower(int followerId) {
        for (FollowerProgress follower : followers) {
            if (follower.getBrokerId() == followerId) {
                return follower;
            }
        }
        return null;
    }

    ControllerRequest.@Nullable AlterPartition getOpenProposal() {
        return openProposal;
    }

    boolean isEpochMarkerCommitted() {
        return epochMarkerCommitted;
    }

    /** Returns whether the committed ISR has both the committed and the proposed minimum size. */
    boolean hasMinimumIsr() {
        return state.isr().size() >= Math.max(state.minIsrSize(), openProposal == null ? 0 : openProposal.minIsrSize());
    }

    /** Returns whether {@link PartitionState#fullyUploaded} is set or proposed. */
    boolean mayBeFullyUploaded() {
        return state.fullyUploaded() || (openProposal != null && openProposal.fullyUploadedOffset() >= 0);
    }

    /**
     * Returns whether the controller may elect a replica that confirms nothing to this leader, because the bucket has every record.
     * That includes a replica of a reassignment that this leader has not received.
     */
    boolean hasElectableNonMember() {
        return mayBeFullyUploaded();
    }

    /** Returns whether {@code follower} is in the committed ISR. */
    boolean isMember(FollowerProgress follower) {
        return state.isr().contains(follower.getBrokerId());
    }

    /** Returns whether {@code follower} may join as soon as it has reached the high watermark. */
    boolean isCandidate(FollowerProgress follower) {
        FollowerLink link = follower.getLink();
        if (requiredFollowers.length == followers.length
                || link == null
                || follower.hasFullDisk()
                || follower.needsRepair()
                || follower.getSyncedOffset() < 0
                || isMember(follower)
                || follower.awaitsAdmissionProbe()
                || (follower.isRejoinDelayed() && hasMinimumIsr())) {
            return false;
        }
        BrokerRegistration registration = brokers.apply(follower.getBrokerId());
        return registration != null
                && registration.status() == BrokerRegistration.Status.ACTIVE
                && registration.brokerEpoch() == link.getBrokerEpoch()
                && (!(registration.isDemoted()
                                || warmUp.defersAdmission(registration, partitionId)
                                || stalls.defersAdmission(follower.getBrokerId()))
                        || needsSlowFollower());
    }

    /** Returns whether the ISR, without its lagging and stalled members, needs a broker that is demoted, warms up or has just stalled. */
    private boolean needsSlowFollower() {
        int memberCount = 1;
        for (FollowerProgress follower : requiredFollowers) {
            memberCount += follower.isLagging() || isStalled(follower) ? 0 : 1;
        }
        return memberCount < getMinIsrSizeForSpeed();
    }

    private int getMinIsrSizeForSpeed() {
        return Math.max(state.getMinIsrSizeForDemotion(), configuredMinIsrSize);
    }

    private boolean isStalled(FollowerProgress follower) {
        return stalls.isStalled(follower.getBrokerId());
    }

    /** Returns whether the ISR commits, and the assignment has enough replicas to do without one follower. */
    boolean hasSpareReplica() {
        return followers.length >= getMinIsrSizeForSpeed() && epochMarkerCommitted && hasMinimumIsr();
    }

    /** Measures, in one check of {@link StallMonitor}, how long each required follower lacks what could be committed without it. */
    void measureOvertaking(long leaderSyncedOffset) {
        for (FollowerProgress follower : requiredFollowers) {
            long offsetOfOthers = leaderSyncedOffset;
            int replicaCount = 1;
            for (FollowerProgress other : followers) {
                if (other.getLink() != null && other.getSyncedOffset() > follower.getSyncedOffset()) {
                    offsetOfOthers = Math.min(offsetOfOthers, other.getSyncedOffset());
                    replicaCount++;
                }
            }
            if (follower.getLink() != null && follower.getSyncedOffset() >= 0) {
                follower.measureOvertaking(replicaCount >= getMinIsrSizeForSpeed() ? offsetOfOthers : -1, stalls);
            }
        }
    }

    /** Makes the proposals set {@link PartitionState#fullyUploaded}, for as long as the log ends at {@code endOffset}. */
    void requestFullyUploaded(long endOffset) {
        requestedUploadedOffset = endOffset;
    }

    /**
     * Returns the lowest offset that the leader and every required follower have synced, which the caller must make the
     * high watermark, or {@link #NO_COMMIT}. The first result of an epoch commits its epoch marker, and need not exceed
     * {@code highWatermark}.
     */
    long advanceHighWatermark(LogPosition leaderSyncedPosition, long highWatermark) {
        if (leaderSyncedPosition.epoch() != state.leaderEpoch() || !hasMinimumIsr()) {
            return NO_COMMIT;
        }
        long offset = leaderSyncedPosition.endOffset();
        if (offset < highWatermark) {
            throw new IllegalStateException("highWatermark=%d exceeds the leader's synced %s (partition=%s)"
                    .formatted(highWatermark, leaderSyncedPosition, partitionId));
        }
        for (FollowerProgress follower : requiredFollowers) {
            offset = Math.min(offset, follower.getSyncedOffset());
        }
        if (offset < 0) {
            return NO_COMMIT;
        }
        if (mayBeFullyUploaded()) {
            offset = Math.min(offset, remoteEndOffset);
        }
        // The first commit of an epoch has no join limit: it must reach everything that earlier leaders may have
        // committed.
        if (epochMarkerCommitted) {
            offset = Math.min(offset, getJoinLimitOffset());
            if (offset <= highWatermark) {
                return NO_COMMIT;
            }
        }
        epochMarkerCommitted = true;
        return offset;
    }

    /** Returns the highest probe, up to {@code lastProbe}, that confirms this epoch, or 0. */
    long getConfirmedProbe(long lastProbe) {
        long confirmedProbe = epochMarkerCommitted ? lastProbe : 0;
        for (FollowerProgress follower : requiredFollowers) {
            confirmedProbe = Math.min(confirmedProbe, follower.getConfirmedProbe());
        }
        return confirmedProbe;
    }

    /** Measures the followers' lag against {@code leaderSyncedOffset} and {@code pendingProbe}, and allows a proposal. */
    void onTick(long leaderSyncedOffset, long pendingProbe) {
        for (FollowerProgress follower : followers) {
            follower.measureLag(leaderSyncedOffset, pendingProbe);
            if (!isMember(follower)
                    && follower.isKeepingUp()
                    && leaderSyncedOffset > previousTickOffset
                    && follower.getBrokerId() == state.replicas().getFirst()) {
                warmUp.offerCanary(follower.getBrokerId(), partitionId);
            }
        }
        previousTickOffset = leaderSyncedOffset;
        proposedInTick = false;
    }

    /** Returns whether a tick could lead to a proposal even though nothing is waiting for a commit. */
    boolean needsTick(long logEndOffset) {
        if (openProposal != null || hasSettingChange(logEndOffset)) {
            return true;
        }
        for (FollowerProgress follower : followers) {
            if (isMember(follower) ? follower.isLagging() || follower.getLink() == null : follower.getLink() != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the leader's own disk or network may be what prevents commits. */
    boolean isLeaderSuspect(LogPosition leaderSyncedPosition, long highWatermark) {
        long syncedOffset = leaderSyncedPosition.epoch() == state.leaderEpoch() ? leaderSyncedPosition.endOffset() : -1;
        boolean ownSyncStalled = syncedOffset <= highWatermark;
        for (FollowerProgress follower : requiredFollowers) {
            // A proposed removal ends the stall without an election.
            if ((follower.isUnreachable() && (openProposal == null || isProposed(follower)))
                    || (ownSyncStalled && follower.getSyncedOffset() > syncedOffset && follower.isKeepingUp())) {
                return true;
            }
        }
        return false;
    }

    /** Opens and returns a proposal, which the caller must send, if the ISR or the settings should change. */
    @Nullable
    Proposal proposeChanges(long logEndOffset, long highWatermark) {
        if (openProposal != null || proposedInTick) {
            return null;
        }
        List<FollowerProgress> members = new ArrayList<>();
        boolean changed = hasSettingChange(logEndOffset);
        for (FollowerProgress follower : followers) {
            if (isMember(follower)) {
                members.add(follower);
            } else if (isCandidate(follower) && follower.getSyncedOffset() >= highWatermark) {
                follower.resetLag();
                members.add(follower);
                changed = true;
            }
        }
        List<Integer> removedFollowerIds = removeLaggingFollowers(members);
        removedFollowerIds.addAll(removeStalledFollowers(members));
        if (!changed && removedFollowerIds.isEmpty()) {
            return null;
        }
        List<ControllerRequest.IsrMember> isr = new ArrayList<>();
        isr.add(describeMember(brokerId));
        members.forEach(member -> isr.add(describeMember(member.getBrokerId())));
        ControllerRequest.AlterPartition request = new ControllerRequest.AlterPartition(
                partitionId,
                state.leaderEpoch(),
                state.partitionEpoch(),
                isr,
                configuredMinIsrSize,
                getFullyUploadedOffset(logEndOffset));
        openProposal = request;
        proposedInTick = true;
        updateRequiredFollowers();
        return new Proposal(
                request, removedFollowerIds, hasSettingChange(logEndOffset) ? null : findMemberChange(members));
    }

    private @Nullable MemberChange findMemberChange(List<FollowerProgress> members) {
        MemberChange change = null;
        for (FollowerProgress follower : followers) {
            boolean joins = members.contains(follower);
            if (joins != isMember(follower)) {
                if (change != null || !state.allowsMemberChange(follower.getBrokerId(), joins)) {
                    return null;
                }
                change = new MemberChange(describeMember(follower.getBrokerId()), joins);
            }
        }
        return change;
    }

    private List<Integer> removeLaggingFollowers(List<FollowerProgress> members) {
        List<FollowerProgress> lagging =
                members.stream().filter(FollowerProgress::isLagging).toList();
        boolean keepsMinimum = 1 + members.size() - lagging.size() >= state.minIsrSize();
        List<Integer> removedFollowerIds = new ArrayList<>();
        for (FollowerProgress follower : lagging) {
            if (keepsMinimum || follower.getLagTicks() >= MAX_LAG_TICKS_AT_MINIMUM) {
                follower.delayRejoin();
                members.remove(follower);
                removedFollowerIds.add(follower.getBrokerId());
            }
        }
        return removedFollowerIds;
    }

    private List<Integer> removeStalledFollowers(List<FollowerProgress> members) {
        List<FollowerProgress> stalled = members.stream()
                .filter(follower -> isMember(follower) && isStalled(follower))
                .toList();
        if (stalled.isEmpty()
                || !epochMarkerCommitted
                || 1 + members.size() - stalled.size() < getMinIsrSizeForSpeed()) {
            return List.of();
        }
        members.removeAll(stalled);
        stalled.forEach(_ -> stalls.countRemoval());
        return stalled.stream().map(FollowerProgress::getBrokerId).toList();
    }

    /**
     * Returns the offset up to which the high watermark may move without passing a follower that is about to join.
     * Under continuous load, a follower that is a little slower than the ISR would otherwise never reach it.
     */
    private long getJoinLimitOffset() {
        long limitOffset = Long.MAX_VALUE;
        if (requiredFollowers.length < followers.length && openProposal == null) {
            for (FollowerProgress follower : followers) {
                if (follower.isKeepingUp() && isCandidate(follower)) {
                    limitOffset = Math.min(limitOffset, follower.getSyncedOffset());
                }
            }
        }
        return limitOffset;
    }

    private boolean hasSettingChange(long logEndOffset) {
        return state.minIsrSize() != configuredMinIsrSize
                || state.fullyUploaded() != (getFullyUploadedOffset(logEndOffset) >= 0);
    }

    private long getFullyUploadedOffset(long logEndOffset) {
        // An inherited flag is withdrawn before the next append, whose commit would otherwise need the controller.
        boolean requested = (state.fullyUploaded() && !epochMarkerCommitted) || requestedUploadedOffset == logEndOffset;
        return requested && logEndOffset == remoteEndOffset ? logEndOffset : -1;
    }

    private ControllerRequest.IsrMember describeMember(int memberId) {
        return new ControllerRequest.IsrMember(
                memberId, Objects.requireNonNull(brokers.apply(memberId)).brokerEpoch());
    }

    private void updateRequiredFollowers() {
        requiredFollowers = Arrays.stream(followers)
                .filter(follower -> isMember(follower) || isProposed(follower))
                .toArray(FollowerProgress[]::new);
    }

    private boolean isProposed(FollowerProgress follower) {
        return openProposal != null
                && openProposal.isr().stream().anyMatch(member -> member.brokerId() == follower.getBrokerId());
    }
}
