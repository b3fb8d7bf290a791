package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.AddedField;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and the leadership of one partition.
 *
 * @param replicas all assigned brokers, the preferred leader first; during a reassignment, old and new ones
 * @param eligibleReplicas replicas outside the ISR that hold every committed record
 * @param restartedReplicas the eligible replicas that have restarted since they were in the ISR
 * @param leaderEpoch increases with every election, also when the partition loses its leader or a replica
 * @param partitionEpoch increases with every change of this record
 * @param minIsrSize the minimum ISR size in force; the leader proposes a changed topic setting
 * @param readOnly no log is proven to hold the whole tail, and {@code leaderId} serves only the remote history; it writes no
 *     epoch marker, has no followers and is not in the ISR
 * @param fullyUploaded every committed record is below {@link RemoteLog#endOffset}; while this is set or proposed, the
 *     leader does not advance the high watermark beyond that offset
 * @param resetEpoch a leader whose last epoch marker is below this epoch discards its log and starts at {@link
 *     RemoteLog#endOffset}; {@link LogPosition#NO_EPOCH} unless the partition has resumed from the remote history, or began above offset 0
 * @param restoreReportCount 0, except from a restore until its first election. The ISR in the snapshot may be outdated, so
 *     {@code eligibleReplicas} are then the surviving replicas, of which any this many include a complete one
 * @param suspendedDirectories directories that were eligible until their broker started with another one, or with an old
 *     copy. Nothing has been committed since, so a broker that starts with one of them is eligible again
 * @param recovery set while {@code partition recover} uploads the longest surviving log; no writable leader is elected then
 * @param readAhead read it with {@link #getReadAhead}
 * @param pinned a client has chosen the replicas, so the controller moves none of them for balance
 */
public record PartitionState(
        List<Integer> replicas,
        List<Integer> isr,
        List<Integer> eligibleReplicas,
        List<Integer> restartedReplicas,
        List<Integer> addingReplicas,
        List<Integer> removingReplicas,
        int leaderId,
        int leaderEpoch,
        int partitionEpoch,
        int minIsrSize,
        boolean readOnly,
        boolean fullyUploaded,
        int resetEpoch,
        int restoreReportCount,
        @AddedField List<ReplicaDirectory> suspendedDirectories,
        @AddedField @Nullable TailRecovery recovery,
        @AddedField @Nullable ReadAhead readAhead,
        @AddedField boolean pinned) {
    public static final int NO_LEADER = -1;

    /** The number of low bits of a leader epoch that count elections; the bits above them hold the generation. */
    public static final int EPOCH_COUNTER_BITS = 24;

    /** A leader assigns offsets only below {@code remoteEndOffset} plus this distance; recovery resumes there. */
    public static final long OFFSET_CEILING_DISTANCE = 1L << 40;

    /** Data before feature level 4 lacks {@code readAhead}. Its leaders served no record before the bucket or the metadata had its offset. */
    public PartitionState {
        if (readAhead == null) {
            readAhead = new ReadAhead(new LogPosition(leaderEpoch, Long.MAX_VALUE), 0);
        }
    }

    public ReadAhead getReadAhead() {
        return Objects.requireNonNull(readAhead);
    }

    /** Returns {@link ReadAhead#skipTarget}. */
    public long getSkipTarget() {
        return getReadAhead().skipTarget();
    }

    /** Returns whether a leader exists that accepts writes and followers. */
    public boolean hasWritableLeader() {
        return leaderId != NO_LEADER && !readOnly;
    }

    /** Returns the minimum ISR size that the leader proposes: the topic's setting, limited to the established replicas. */
    public int getEffectiveMinIsrSize(TopicConfig config) {
        return Math.min(config.minIsrSize(), getReplicationFactor());
    }

    /** Returns the number of replicas without those that a reassignment is adding. */
    public int getReplicationFactor() {
        return replicas.size() - addingReplicas.size();
    }

    /** Returns whether {@code brokerId} is the read-only leader that uploads its log for {@link #recovery}. */
    public boolean isUploadingForRecovery(int brokerId) {
        return recovery != null && recovery.brokerId() == brokerId && leaderId == brokerId;
    }

    /** Returns the replicas before the reassignment in progress. */
    public List<Integer> getOriginalReplicas() {
        return omitReplicas(addingReplicas);
    }

    /** Returns the replicas after the reassignment in progress. */
    public List<Integer> getTargetReplicas() {
        return omitReplicas(removingReplicas);
    }

    private List<Integer> omitReplicas(List<Integer> brokerIds) {
        return brokerIds.isEmpty()
                ? replicas
                : replicas.stream()
                        .filter(brokerId -> !brokerIds.contains(brokerId))
                        .toList();
    }

    public boolean isReassigning() {
        return !addingReplicas.isEmpty() || !removingReplicas.isEmpty();
    }

    /** Returns the generation in which {@code leaderEpoch} was assigned. */
    public static int getGeneration(int leaderEpoch) {
        return leaderEpoch >>> EPOCH_COUNTER_BITS;
    }

    /** Returns the lowest leader epoch of {@code generation}. */
    public static int getFirstLeaderEpoch(int generation) {
        return generation << EPOCH_COUNTER_BITS;
    }

    /** Returns how many ISR members must remain without a demoted one. A slow broker is no reason to keep a single copy. */
    public int getMinIsrSizeForDemotion() {
        return Math.max(minIsrSize, 2);
    }

    /**
     * Returns whether {@code brokerId} can join or leave the ISR without an effect on any other component. The ISR has {@link
     * #getMinIsrSizeForDemotion} before and after that, so no replica is eligible, and a restore does not depend on the change.
     */
    public boolean allowsMemberChange(int brokerId, boolean joins) {
        return hasWritableLeader()
                && !isReassigning()
                && !fullyUploaded
                && brokerId != leaderId
                && replicas.contains(brokerId)
                && isr.contains(brokerId) != joins
                && isr.size() - (joins ? 0 : 1) >= getMinIsrSizeForDemotion();
    }

    /** Returns the next state after a change that {@link #allowsMemberChange} permits. */
    public PartitionState withMemberChange(int brokerId, boolean joins) {
        List<Integer> newIsr = new ArrayList<>(replicas);
        newIsr.removeIf(id -> id == brokerId ? !joins : !isr.contains(id));
        return new PartitionState(
                replicas,
                List.copyOf(newIsr),
                eligibleReplicas,
                restartedReplicas,
                addingReplicas,
                removingReplicas,
                leaderId,
                leaderEpoch,
                partitionEpoch + 1,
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

    /** Returns the offsets at whose unreadable tail objects a recovery has stopped, or null. */
    public @Nullable OffsetRange findUnreadableTail() {
        return recovery == null ? null : recovery.findBlockingRange();
    }
}
