package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.controller.raft.PeerMessage.RaftCall;
import io.tierlog.controller.raft.PeerMessage.RaftMethod;
import io.tierlog.controller.raft.PeerMessage.RaftReply;
import io.tierlog.metadata.MetadataPosition;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries Ratis's RPCs over {@link Network}, and applies the {@link VoteGate} in both directions. Thread-safe. */
final class RatisTransport implements RaftServerRpc {
    private static final Logger LOG = LoggerFactory.getLogger(RatisTransport.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /** Ratis logs every failed snapshot call and every tenth failed append, so each is retried for this long. */
    private static final Duration RETRY_PERIOD = Duration.ofSeconds(3);

    /** The member that this transport belongs to. */
    interface Owner {
        /** Answers a vote request that the gate allows. */
        RequestVoteReplyProto castVote(RequestVoteRequestProto request) throws IOException;

        /** Returns whether the member must not ask for votes. */
        boolean isAbstaining();

        /** See {@link MemberReport#isBeingAdded}. */
        boolean isBeingAdded();

        /** Throws if the snapshot at {@code index} must not be sent. */
        void verifySnapshot(long index) throws IOException;
    }

    private final Owner owner;
    private final QuorumMember self;
    private final Map<Integer, Endpoint> configuredAddresses;
    private final PeerClient client;
    private final VoteGate gate;
    private final Supplier<String> lineageSupplier;
    private final Map<String, Endpoint> peerAddresses = new ConcurrentHashMap<>();

    /** Per follower: the leader term, and the highest index that the follower has acknowledged in it. */
    private final Map<String, MetadataPosition> acknowledgedPositions = new ConcurrentHashMap<>();

    /** Per follower: the monotonic time of its last reply to an append or a snapshot chunk. */
    private final Map<String, Long> replyTimesNanos = new ConcurrentHashMap<>();

    private final AtomicLong leaderCommitIndex = new AtomicLong(-1);

    RatisTransport(
            Owner owner,
            QuorumMember self,
            Map<Integer, Endpoint> configuredAddresses,
            PeerClient client,
            VoteGate gate,
            Supplier<String> lineageSupplier) {
        this.owner = owner;
        this.self = self;
        this.configuredAddresses = configuredAddresses;
        this.client = client;
        this.gate = gate;
        this.lineageSupplier = lineageSupplier;
    }

    /**
     * Passes an incoming call to {@code server} if it is meant for this directory and the gate allows it.
     *
     * @param isVoter whether the last configuration in the local log names this member
     */
    RaftReply handleCall(RaftCall call, RaftServerProtocol server, boolean isVoter) throws IOException {
        if (!call.destinationPeerId().equals(self.peerId())) {
            throw new PeerCallException("it has peerId=%s, not %s".formatted(self.peerId(), call.destinationPeerId()));
        }
        String lineage = lineageSupplier.get();
        if (!MemberReport.areCompatible(call.lineage(), lineage)) {
            throw new PeerCallException("it belongs to cluster %s, not %s".formatted(lineage, call.lineage()));
        }
        requireOpenGate();
        MessageLite reply = switch (call.method()) {
            case REQUEST_VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.request());
                yield isVoteAllowed(request) ? owner.castVote(request) : createVoteRejection(request);
            }
            case APPEND_ENTRIES -> {
                AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(call.request());
                request.getCommitInfosList()
                        .forEach(info -> leaderCommitIndex.accumulateAndGet(info.getCommitIndex(), Math::max));
                if (request.getLeaderTerm() < gate.getTermBound()) {
                    yield createAppendRejection(request, gate.getTermBound());
                }
                AppendEntriesReplyProto result = server.appendEntries(correctInitializingFlag(request, isVoter));
                // The report that raised the bound meanwhile may lack these entries.
                yield request.getLeaderTerm() < gate.getTermBound()
                        ? createAppendRejection(request, gate.getTermBound())
                        : result;
            }
            case INSTALL_SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(call.request());
                leaderCommitIndex.accumulateAndGet(
                        request.getSnapshotChunk().getTermIndex().getIndex(), Math::max);
                yield request.getLeaderTerm() >= gate.getTermBound()
                        ? server.installSnapshot(request)
                        : InstallSnapshotReplyProto.newBuilder()
                                .setServerReply(createReplyHeader(request.getServerRequest(), false))
                                .setResult(InstallSnapshotResult.NOT_LEADER)
                                .setTerm(gate.getTermBound())
                                .build();
            }
            case START_LEADER_ELECTION ->
                server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.request()));
        };
        return new RaftReply(reply.toByteArray());
    }

    /** Returns the highest index that a leader has reported as committed. */
    long getLeaderCommitIndex() {
        return leaderCommitIndex.get();
    }

    /** Returns the time since the last reply of the follower {@code peerId}, counted from {@code startNanos} at the earliest. */
    Duration measureSilence(String peerId, long startNanos) {
        long nowNanos = System.nanoTime();
        return Duration.ofNanos(
                Math.min(nowNanos - startNanos, nowNanos - replyTimesNanos.getOrDefault(peerId, startNanos)));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        requireOpenGate();
        if (!isVoteAllowed(request) || owner.isAbstaining()) {
            // The rejection also makes this candidate adopt the highest reported term.
            return createVoteRejection(request);
        }
        RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(
                callPeer(RaftMethod.REQUEST_VOTE, request.getServerRequest(), request, CALL_TIMEOUT));
        // A leader that lacks this member's addition takes it for a removed one. The supervisor makes it join again.
        return owner.isBeingAdded() ? reply.toBuilder().setShouldShutdown(false).build() : reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                callPeerWithRetries(RaftMethod.APPEND_ENTRIES, request.getServerRequest(), request, CALL_TIMEOUT));
        String followerId = request.getServerRequest().getReplyId().toStringUtf8();
        long term = request.getLeaderTerm();
        MetadataPosition acknowledged = acknowledgedPositions.getOrDefault(followerId, MetadataPosition.NONE);
        if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            acknowledgedPositions.put(followerId, new MetadataPosition(term, reply.getMatchIndex()));
        } else if (reply.getResult() == AppendResult.INCONSISTENCY
                && acknowledged.term() == term
                && reply.getNextIndex() <= acknowledged.index()) {
            // Ratis never lowers a match index within a term, so only a new term lets this follower catch up.
            LOG.warn(
                    "Controller peerId={} has lost entries: it acknowledged index={}, and now expects index={}. Starting a new term",
                    followerId,
                    acknowledged.index(),
                    reply.getNextIndex());
            return createAppendRejection(request, term + 1);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            try {
                owner.verifySnapshot(request.getSnapshotChunk().getTermIndex().getIndex());
            } catch (IOException e) {
                // Ratis repeats a failed installation without a delay.
                Delays.sleepBeforeRetry(RETRY_DELAY);
                throw e;
            }
        }
        return InstallSnapshotReplyProto.parseFrom(callPeerWithRetries(
                RaftMethod.INSTALL_SNAPSHOT, request.getServerRequest(), request, SNAPSHOT_CHUNK_TIMEOUT));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                callPeer(RaftMethod.START_LEADER_ELECTION, request.getServerRequest(), request, CALL_TIMEOUT));
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        for (RaftPeer peer : peers) {
            QuorumMember member = QuorumMember.fromRaftPeer(peer);
            peerAddresses.put(member.peerId(), member.raftAddress());
        }
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(
                self.raftAddress().host(), self.raftAddress().port());
    }

    @Override
    public RpcType getRpcType() {
        return new RatisRpcType();
    }

    // The listener and the connections outlive one Ratis server, so the following three have nothing to do.

    @Override
    public void start() {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}

    /**
     * A new member takes part in elections from its first append that is not marked as initializing. The leader's flag
     * can change one call after the configuration that names the member, which leaves a voter that refuses to vote, or
     * one call before it, and Ratis closes a member whose election timeout expires outside its own configuration.
     */
    private AppendEntriesRequestProto correctInitializingFlag(AppendEntriesRequestProto request, boolean isVoter) {
        boolean becomesVoter = request.getEntriesList().stream()
                .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
                .anyMatch(peer -> peer.getId().toStringUtf8().equals(self.peerId()));
        return request.toBuilder().setInitializing(!isVoter && !becomesVoter).build();
    }

    private void requireOpenGate() throws PeerCallException {
        if (!gate.isOpen()) {
            throw new PeerCallException("peerId=%s is waiting at the vote gate".formatted(self.peerId()));
        }
    }

    private boolean isVoteAllowed(RequestVoteRequestProto request) {
        // A pre-vote carries the term before the one in which the election would be held.
        long electionTerm = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        return gate.allowsVote(electionTerm, getCandidateLastEntry(request));
    }

    static MetadataPosition getCandidateLastEntry(RequestVoteRequestProto request) {
        return request.hasCandidateLastEntry()
                ? new MetadataPosition(
                        request.getCandidateLastEntry().getTerm(),
                        request.getCandidateLastEntry().getIndex())
                : MetadataPosition.NONE;
    }

    private RequestVoteReplyProto createVoteRejection(RequestVoteRequestProto request) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(createReplyHeader(request.getServerRequest(), false))
                .setTerm(gate.getTermBound())
                .build();
    }

    private static AppendEntriesReplyProto createAppendRejection(AppendEntriesRequestProto request, long term) {
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(createReplyHeader(request.getServerRequest(), false))
                .setResult(AppendResult.NOT_LEADER)
                .setTerm(term)
                .setFollowerCommit(-1)
                .build();
    }

    static RaftRpcReplyProto createReplyHeader(RaftRpcRequestProto request, boolean success) {
        return RaftRpcReplyProto.newBuilder()
                .setSuccess(success)
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setRaftGroupId(request.getRaftGroupId())
                .setCallId(request.getCallId())
                .build();
    }

    private byte[] callPeerWithRetries(
            RaftMethod method, RaftRpcRequestProto header, MessageLite request, Duration timeout) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                byte[] reply = callPeer(method, header, request, timeout);
                replyTimesNanos.put(header.getReplyId().toStringUtf8(), System.nanoTime());
                return reply;
            } catch (PeerCallException e) {
                if (System.nanoTime() - startNanos > RETRY_PERIOD.toNanos()) {
                    throw e;
                }
            }
            Delays.sleepBeforeRetry(RETRY_DELAY);
        }
    }

    private byte[] callPeer(RaftMethod method, RaftRpcRequestProto header, MessageLite request, Duration timeout)
            throws IOException {
        String peerId = header.getReplyId().toStringUtf8();
        Endpoint address = peerAddresses.get(peerId);
        if (address == null) {
            throw new PeerCallException("No address is known for peerId=" + peerId);
        }
        RaftCall call = new RaftCall(method, peerId, lineageSupplier.get(), request.toByteArray());
        QuorumMember peer = client.resolveAddress(new QuorumMember(peerId, address));
        try {
            return client.callPeer(peer.raftAddress(), call, RaftReply.class, timeout)
                    .reply();
        } catch (PeerCallException e) {
            Endpoint configuredAddress = configuredAddresses.get(peer.getNodeId());
            if (configuredAddress != null && !configuredAddress.equals(peer.raftAddress())) {
                // If the peer has moved there, its report redirects the next call.
                client.fetchReports(List.of(configuredAddress));
            }
            throw e;
        }
    }
}
