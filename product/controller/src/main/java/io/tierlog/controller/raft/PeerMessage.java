package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.common.format.Release;

/** The requests and replies on the Raft port. The names of the records are part of the wire format. */
sealed interface PeerMessage {
    /** The Raft RPCs. */
    enum RaftMethod {
        REQUEST_VOTE,
        APPEND_ENTRIES,
        INSTALL_SNAPSHOT,
        START_LEADER_ELECTION
    }

    /** A Ratis protocol buffer for the peer {@code destinationPeerId}; answered by {@link RaftReply}. */
    record RaftCall(RaftMethod method, String destinationPeerId, String lineage, byte[] request)
            implements PeerMessage {}

    record RaftReply(byte[] reply) implements PeerMessage {}

    /** Answered by {@link Report}. */
    record GetReport() implements PeerMessage {}

    /** Requests that the receiver refuse the leaders of all terms below {@code term}; answered by a later {@link Report}. */
    record FenceTerms(long term) implements PeerMessage {}

    record Report(MemberReport report) implements PeerMessage {}

    /** Answered by {@link ReleaseReply}. */
    record GetRelease() implements PeerMessage {}

    record ReleaseReply(Release release) implements PeerMessage {}

    /** Answered by {@link ClientCount}. */
    record GetClientCount() implements PeerMessage {}

    /** The number of brokers and readers that are connected to a controller; 0 if it could not become the leader. */
    record ClientCount(int count) implements PeerMessage {}

    /** Requests that the leader add the sender's new peer id. This and the following requests are answered by {@link Done}. */
    record Join(int nodeId) implements PeerMessage {}

    record AddMember(int nodeId, Endpoint raftAddress) implements PeerMessage {}

    record RemoveMember(int nodeId) implements PeerMessage {}

    record OverrideVoteGate() implements PeerMessage {}

    /** Requests that the leader add a completed command about the controller {@code nodeId} to the audit log. */
    record RecordCommand(String operation, int nodeId, String oldValue, String newValue) implements PeerMessage {}

    record Done() implements PeerMessage {}

    /** The reply to a request that failed with a {@link RefusalException}. */
    record Refusal(String message) implements PeerMessage {}

    /** The reply to any other request that failed. */
    record Failure(String message) implements PeerMessage {}
}
