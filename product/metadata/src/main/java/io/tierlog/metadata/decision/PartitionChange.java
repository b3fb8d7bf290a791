package io.tierlog.metadata.decision;

import static io.tierlog.metadata.PartitionState.NO_LEADER;
import static io.tierlog.metadata.decision.BrokerIds.concatenateLists;
import static io.tierlog.metadata.decision.BrokerIds.removeIds;
import static io.tierlog.metadata.decision.BrokerIds.retainIds;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.ReplicaDirectory;
import io.tierlog.metadata.TailRecovery;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change of one {@link PartitionState} in progress. It keeps the eligible set consistent with the ISR, and raises each
 * epoch at most once.
 */
final class PartitionChange {
    private final PartitionId partitionId;
    private final Partition original;
    private List<Integer> replicas;
    private List<Integer> isr;
    private List<Integer> eligibleReplicas;
    private List<Integer> restartedReplicas;
    private List<Integer> addingReplicas;
    private List<Integer> removingReplicas;
    private int leaderId;
    private int leaderEpoch;
    private int minIsrSize;
    private boolean readOnly;
    private boolean fullyUploaded;
    private int resetEpoch;
    private int restoreReportCount;
    private List<ReplicaDirectory> suspendedDirectories;
    private @Nullable TailRecovery recovery;
    private ReadAhead readAhead;
    private boolean pinned;

    PartitionChange(PartitionId partitionId, Partition partition) {
        this.partitionId = partitionId;
        original = partition;
        PartitionState state = partition.state();
        replicas = state.replicas();
        isr = state.isr();
        eligibleReplicas = state.eligibleReplicas();
        restartedReplicas = state.restartedReplicas();
        addingReplicas = state.addingReplicas();
        removingReplicas = state.removingReplicas();
        leaderId = state.leaderId();
        leaderEpoch = state.leaderEpoch();
        minIsrSize = state.minIsrSize();
        readOnly = state.readOnly();
        fullyUploaded = state.fullyUploaded();
        resetEpoch = state.resetEpoch();
        restoreReportCount = state.restoreReportCount();
        suspendedDirectories = state.suspendedDirectories();
        recovery = state.recovery();
        readAhead = state.getReadAhead();
        pinned = state.pinned();
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    RemoteLog getRemoteLog() {
        return original.remoteLog();
    }

    PartitionState getOriginalState() {
        return original.state();
    }

    /** Returns the state with the changes so far, and the original partition epoch. */
    PartitionState getState() {
        return buildState(original.state().partitionEpoch());
    }

    PartitionState buildNextState() {
        return buildState(original.state().partitionEpoch() + 1);
    }

    /**
     * Sets the ISR and its minimum. Below the minimum the high watermark has stopped, so the members that leave hold every
     * committed record until the minimum is restored.
     */
    void setIsr(List<Integer> newIsr, int newMinIsrSize) {
        List<Integer> completeReplicas =
                newIsr.size() >= newMinIsrSize ? List.of() : concatenateLists(eligibleReplicas, isr);
        isr = retainIds(replicas, newIsr);
        minIsrSize = newMinIsrSize;
        suspendedDirectories = newIsr.size() >= newMinIsrSize
                ? List.of()
                : suspendedDirectories.stream()
                        .filter(directory -> replicas.contains(directory.brokerId()))
                        .toList();
        setEligibleReplicas(removeIds(retainIds(replicas, completeReplicas), isr));
    }

    /**
     * Takes a broker out of the ISR and the leadership. If the minimum would hold only by counting silent members, they
     * leave in the same change, so that all stay eligible. Otherwise the first broker to return from a power loss would
     * lose its eligibility to members that may never return.
     */
    void removeBroker(int brokerId, IntPredicate hasRecentHeartbeat) {
        if (isr.contains(brokerId)) {
            List<Integer> otherMembers = removeIds(isr, List.of(brokerId));
            List<Integer> responsiveMembers =
                    otherMembers.stream().filter(hasRecentHeartbeat::test).toList();
            boolean dependsOnSilentMembers = otherMembers.size() >= minIsrSize && responsiveMembers.size() < minIsrSize;
            setIsr(dependsOnSilentMembers ? responsiveMembers : otherMembers, minIsrSize);
        }
        if (readOnly ? leaderId == brokerId : leaderId != NO_LEADER && !isr.contains(leaderId)) {
            setLeader(NO_LEADER, false);
        }
    }

    void markRestarted(int brokerId) {
        restartedReplicas = retainIds(eligibleReplicas, concatenateLists(restartedReplicas, List.of(brokerId)));
    }

    void removeEligibility(int brokerId) {
        setEligibleReplicas(removeIds(eligibleReplicas, List.of(brokerId)));
    }

    /** Makes an eligible broker ineligible until it starts with {@code directory} again. */
    void suspendEligibility(ReplicaDirectory directory) {
        if (eligibleReplicas.contains(directory.brokerId())) {
            removeEligibility(directory.brokerId());
            suspendedDirectories = Stream.concat(suspendedDirectories.stream(), Stream.of(directory))
                    .toList();
        }
    }

    /** Makes a broker that has started with {@code directory} eligible again, if that directory is suspended. */
    void resumeEligibility(ReplicaDirectory directory) {
        if (suspendedDirectories.contains(directory)) {
            suspendedDirectories = suspendedDirectories.stream()
                    .filter(other -> !other.equals(directory))
                    .toList();
            setEligibleReplicas(retainIds(replicas, concatenateLists(eligibleReplicas, List.of(directory.brokerId()))));
        }
    }

    /** Replaces the assignment of a partition that has had no election since the restore. */
    void replaceRestoredState(PartitionState state) {
        setLeader(NO_LEADER, false);
        replicas = state.replicas();
        addingReplicas = state.addingReplicas();
        removingReplicas = state.removingReplicas();
        eligibleReplicas = state.eligibleReplicas();
        restartedReplicas = state.restartedReplicas();
        suspendedDirectories = state.suspendedDirectories();
        minIsrSize = state.minIsrSize();
        restoreReportCount = state.restoreReportCount();
        pinned = state.pinned();
    }

    /** Elects an ISR member, or, if the ISR is empty, a replica that becomes its only member. */
    void electLeader(int brokerId) {
        if (restoreReportCount > 0) {
            // The reports prove only that the winner is complete.
            restoreReportCount = 0;
            setEligibleReplicas(List.of());
        }
        if (isr.isEmpty()) {
            // A suspended old copy now follows the leader, and is incomplete until it has joined the ISR.
            suspendedDirectories = List.of();
            setIsr(List.of(brokerId), minIsrSize);
        }
        setLeader(brokerId, false);
    }

    /** Makes the leaders skip what consumers may have read above {@code storedEnd}. */
    void skipReadAhead(LogPosition storedEnd) {
        readAhead = readAhead.withSkip(storedEnd);
    }

    /** Makes every eligible replica report its log before it can lead. */
    void markAllRestarted() {
        restartedReplicas = eligibleReplicas;
    }

    void releaseReadAhead(LogPosition storedEnd) {
        readAhead = readAhead.withRelease(storedEnd);
    }

    void electReadOnlyLeader(int brokerId) {
        setLeader(brokerId, true);
    }

    /** Elects a replica that discards its log and continues at the remote end offset. */
    void electLeaderWithReset(int brokerId) {
        setEligibleReplicas(List.of());
        electLeader(brokerId);
        resetEpoch = leaderEpoch;
    }

    /** Gives the current leader a new epoch of at least {@code minLeaderEpoch}. */
    void reelectLeader(int minLeaderEpoch) {
        electLeader(leaderId);
        leaderEpoch = Math.max(leaderEpoch, minLeaderEpoch);
    }

    /** Ends the wait for a complete log. The chosen broker becomes a replica, until the ISR can do without it. */
    void startRecovery(TailRecovery newRecovery) {
        discardEligibility();
        recovery = newRecovery;
        List<Integer> uploader = List.of(newRecovery.brokerId());
        if (!replicas.containsAll(uploader)) {
            setReplicas(
                    concatenateLists(replicas, uploader),
                    concatenateLists(addingReplicas, uploader),
                    concatenateLists(removingReplicas, uploader));
        }
        electReadOnlyLeader(newRecovery.brokerId());
    }

    /** Discards the records above the remote end offset, so that every remaining record is uploaded. */
    void abandonTail() {
        if (!isr.isEmpty()) {
            // Only a partition that is created in the same entry has a writable leader here.
            setIsr(List.of(), minIsrSize);
            setLeader(NO_LEADER, false);
        }
        discardEligibility();
        if (recovery != null) {
            // A new leader epoch ends the uploads.
            setLeader(leaderId, readOnly);
            recovery = null;
        }
        setFullyUploaded(true);
    }

    void setFullyUploaded(boolean isFullyUploaded) {
        fullyUploaded = isFullyUploaded;
        if (isFullyUploaded) {
            releaseReadAhead(getRemoteLog().getEndPosition());
        }
    }

    /**
     * Sets the assignment. A broker that leaves it leaves the ISR, the eligible set and the leadership too. It may delete its
     * log whenever it applies that change, possibly after it has been assigned again. So a removal starts a leader epoch, and a
     * subscription or log report of that epoch proves that the deletion is past.
     */
    void setReplicas(List<Integer> newReplicas, List<Integer> newAddingReplicas, List<Integer> newRemovingReplicas) {
        if (!newReplicas.containsAll(replicas)) {
            setLeader(leaderId, readOnly);
        }
        replicas = List.copyOf(newReplicas);
        addingReplicas = newAddingReplicas;
        removingReplicas = newRemovingReplicas;
        setIsr(retainIds(isr, replicas), minIsrSize);
        if (leaderId != NO_LEADER && !replicas.contains(leaderId)) {
            setLeader(NO_LEADER, false);
        }
    }

    void setPinned(boolean isPinned) {
        pinned = isPinned;
    }

    private void setLeader(int brokerId, boolean isReadOnly) {
        leaderId = brokerId;
        readOnly = isReadOnly;
        leaderEpoch = Math.incrementExact(original.state().leaderEpoch());
    }

    private void discardEligibility() {
        setEligibleReplicas(List.of());
        suspendedDirectories = List.of();
        restoreReportCount = 0;
    }

    private void setEligibleReplicas(List<Integer> brokerIds) {
        eligibleReplicas = brokerIds;
        restartedReplicas = retainIds(eligibleReplicas, restartedReplicas);
    }

    private PartitionState buildState(int partitionEpoch) {
        return new PartitionState(
                replicas,
                isr,
                eligibleReplicas,
                restartedReplicas,
                addingReplicas,
                removingReplicas,
                leaderId,
                leaderEpoch,
                partitionEpoch,
                minIsrSize,
                readOnly,
                fullyUploaded,
                resetEpoch,
                restoreReportCount,
                suspendedDirectories,
                recovery,
                readAhead,
                pinned);
    }
}
