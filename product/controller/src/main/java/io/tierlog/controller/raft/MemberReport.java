package io.tierlog.controller.raft;

import io.tierlog.metadata.MetadataPosition;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One controller's state and its view of the quorum.
 *
 * @param peerId empty while the controller has no usable data directory
 * @param lineage see {@link io.tierlog.controller.consensus.ConsensusLog.StateMachine#getLineage}
 * @param members the voters of the last configuration in its log
 * @param previousMembers the voters that must also agree while a change is in progress; otherwise empty
 */
public record MemberReport(
        int nodeId,
        String peerId,
        String lineage,
        Role role,
        long term,
        MetadataPosition lastEntry,
        long commitIndex,
        List<QuorumMember> members,
        List<QuorumMember> previousMembers) {
    /** The order of logs in a Raft election. */
    static final Comparator<MetadataPosition> LOG_ORDER =
            Comparator.comparingLong(MetadataPosition::term).thenComparingLong(MetadataPosition::index);

    /** The part that a controller takes in the quorum. */
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        /** Started, and waiting at the vote gate for the reports of other members. */
        GATED,
        /** Has a new peer id, and waits until the leader adds it. */
        JOINING,
        /** Has an empty or damaged data directory, and waits for a leader. */
        UNFORMATTED
    }

    static MemberReport createUnformatted(int nodeId) {
        return new MemberReport(nodeId, "", "", Role.UNFORMATTED, 0, MetadataPosition.NONE, -1, List.of(), List.of());
    }

    /** Returns whether two lineages can belong to one history. */
    static boolean areCompatible(String firstLineage, String secondLineage) {
        return firstLineage.isEmpty() || secondLineage.isEmpty() || firstLineage.equals(secondLineage);
    }

    /** Returns the current members, followed by the previous ones. */
    List<QuorumMember> getVoters() {
        return Stream.concat(members.stream(), previousMembers.stream()).toList();
    }

    /** Returns whether this controller's last configuration is the joint one that adds it, which may never commit. */
    boolean isBeingAdded() {
        return !previousMembers.isEmpty()
                && hasVoter(peerId)
                && previousMembers.stream().noneMatch(member -> member.peerId().equals(peerId));
    }

    boolean hasVoter(String voterPeerId) {
        return getVoters().stream().anyMatch(member -> member.peerId().equals(voterPeerId));
    }
}
