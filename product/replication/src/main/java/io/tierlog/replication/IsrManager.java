package io.tierlog.replication;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ISR of one leader epoch: which followers a commit must wait for, and the proposals that change them. At most one
 * proposal is open, and it stays open until an image shows a higher partition epoch, because only that proves its
 * outcome. Owned by the shard's event loop.
 */
final class IsrManager {
    private static final Logger LOG = LoggerFactory.getLogger(IsrManager.class);
    /** After this time a lagging follower is removed even below the minimum size, so that producers get a prompt error. */
    private static final int MAX_LAG_TICKS_AT_MINIMUM = 100;

    private final ShardReplication shard;
    private final PartitionReplication replica;
    private final int brokerId;
    private FollowerProgress[] followers = {};
    private FollowerProgress[] requiredFollowers = {};
    private ControllerRequest.@Nullable AlterPartition proposal;
    private boolean proposalInFlight;
    /** Limits the proposals to one per tick, in case the controller keeps refusing them. */
    private boolean proposedInTick;

    private long requestedUploadedOffset = -1;

    IsrManager(ShardReplication shard, PartitionReplication replica) {
        this.shard = shard;
        this.replica = replica;
        this.brokerId = shard.getContext().brokerId();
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

    /** Returns whether the committed ISR has both the committed and the proposed minimum size. */
    boolean hasMinimumSize() {
        PartitionState state = replica.getState();
        return state.isr().size() >= Math.max(state.minIsrSize(), proposal == null ? 0 : proposal.minIsrSize());
    }

    /** Returns whether the controller may believe that every committed record is uploaded. */
    boolean mayBeFullyUploaded() {
        return replica.getState().fullyUploaded() || (proposal != null && proposal.fullyUploadedOffset() >= 0);
    }

    /** Asks to record that every committed record is uploaded, for as long as the log ends at {@code endOffset}. */
    void requestFullyUploaded(long endOffset) {
        requestedUploadedOffset = endOffset;
    }

    /** Returns whether a tick could lead to a proposal even though nothing is waiting for a commit. */
    boolean needsTick() {
        if (proposal != null || hasSettingChange()) {
            return true;
        }
        for (FollowerProgress follower : followers) {
            if (isMember(follower)
                    ? follower.isLagging() || follower.getSubscription() == null
                    : follower.getSubscription() != null) {
                return true;
            }
        }
        return false;
    }

    void onMetadataChanged() {
        PartitionState state = replica.getState();
        if (proposal != null && proposal.partitionEpoch() != state.partitionEpoch()) {
            proposal = null;
        }
        followers = state.replicas().stream()
                .filter(id -> id != brokerId)
                .map(id -> Objects.requireNonNullElseGet(findFollower(id), () -> new FollowerProgress(id)))
                .toArray(FollowerProgress[]::new);
        updateRequiredFollowers();
    }

    void onTick() {
        proposedInTick = false;
        if (proposal != null && !proposalInFlight) {
            sendProposal(proposal);
        }
        proposeChanges();
    }

    /**
     * Returns the offset up to which the high watermark may move without passing a follower that is about to join.
     * Under continuous load, a follower that is a little slower than the ISR would otherwise never reach it.
     */
    long getJoinLimitOffset() {
        long limitOffset = Long.MAX_VALUE;
        if (requiredFollowers.length < followers.length && proposal == null) {
            for (FollowerProgress follower : followers) {
                if (follower.isKeepingUp() && isCandidate(follower)) {
                    limitOffset = Math.min(limitOffset, follower.getSyncedOffset());
                }
            }
        }
        return limitOffset;
    }

    /** Proposes the ISR and the settings that should be in force, if they differ from the committed ones. */
    void proposeChanges() {
        if (proposal != null || proposedInTick) {
            return;
        }
        PartitionState state = replica.getState();
        List<FollowerProgress> members = new ArrayList<>();
        boolean changed = hasSettingChange();
        for (FollowerProgress follower : followers) {
            if (isMember(follower)) {
                members.add(follower);
            } else if (isCandidate(follower)
                    && follower.getSyncedOffset() >= replica.getLog().getHighWatermark()) {
                follower.resetLag();
                members.add(follower);
                changed = true;
            }
        }
        List<FollowerProgress> lagging =
                members.stream().filter(FollowerProgress::isLagging).toList();
        boolean keepsMinimum = 1 + members.size() - lagging.size() >= state.minIsrSize();
        for (FollowerProgress follower : lagging) {
            if (keepsMinimum || follower.getLagTicks() >= MAX_LAG_TICKS_AT_MINIMUM) {
                LOG.debug(
                        "Removing brokerId={} from the ISR of partition={}",
                        follower.getBrokerId(),
                        replica.getLog().getPartitionId());
                shard.countIsrShrink();
                follower.delayRejoin();
                members.remove(follower);
                changed = true;
            }
        }
        if (changed) {
            openProposal(members);
        }
    }

    /** Returns whether {@code follower} is in the committed ISR. */
    boolean isMember(FollowerProgress follower) {
        return replica.getState().isr().contains(follower.getBrokerId());
    }

    /** Returns whether {@code follower} may join as soon as it has reached the high watermark. */
    boolean isCandidate(FollowerProgress follower) {
        Subscription subscription = follower.getSubscription();
        if (subscription == null
                || follower.getSyncedOffset() < 0
                || isMember(follower)
                || (follower.isRejoinDelayed() && hasMinimumSize())) {
            return false;
        }
        BrokerRegistration registration = shard.getImage().getBroker(follower.getBrokerId());
        return registration != null
                && registration.status() == BrokerRegistration.Status.ACTIVE
                && registration.brokerEpoch() == subscription.getStream().getBrokerEpoch();
    }

    private boolean hasSettingChange() {
        PartitionState state = replica.getState();
        return state.minIsrSize() != getConfiguredMinIsrSize()
                || state.fullyUploaded() != (getFullyUploadedOffset() >= 0);
    }

    private int getConfiguredMinIsrSize() {
        return replica.getState().getEffectiveMinIsrSize(replica.getTopic().config());
    }

    private long getFullyUploadedOffset() {
        long endOffset = replica.getLog().getEndOffset();
        boolean requested = replica.getState().fullyUploaded() || requestedUploadedOffset == endOffset;
        return requested && endOffset == replica.getRemoteEndOffset() ? endOffset : -1;
    }

    private void openProposal(List<FollowerProgress> members) {
        List<ControllerRequest.IsrMember> isr = new ArrayList<>();
        isr.add(new ControllerRequest.IsrMember(brokerId, shard.getBrokerEpoch()));
        for (FollowerProgress member : members) {
            BrokerRegistration registration =
                    Objects.requireNonNull(shard.getImage().getBroker(member.getBrokerId()));
            isr.add(new ControllerRequest.IsrMember(member.getBrokerId(), registration.brokerEpoch()));
        }
        PartitionState state = replica.getState();
        ControllerRequest.AlterPartition request = new ControllerRequest.AlterPartition(
                replica.getLog().getPartitionId(),
                state.leaderEpoch(),
                state.partitionEpoch(),
                isr,
                getConfiguredMinIsrSize(),
                getFullyUploadedOffset());
        proposal = request;
        proposedInTick = true;
        updateRequiredFollowers();
        sendProposal(request);
    }

    private void sendProposal(ControllerRequest.AlterPartition request) {
        proposalInFlight = true;
        ReplicationContext context = shard.getContext();
        context.loop()
                .handleCompletion(
                        context.controller().sendRequest(request),
                        done -> proposalInFlight = false,
                        failure -> proposalInFlight = false);
    }

    private void updateRequiredFollowers() {
        requiredFollowers = Arrays.stream(followers)
                .filter(follower -> isMember(follower) || isProposed(follower))
                .toArray(FollowerProgress[]::new);
    }

    private boolean isProposed(FollowerProgress follower) {
        return proposal != null
                && proposal.isr().stream().anyMatch(member -> member.brokerId() == follower.getBrokerId());
    }
}
