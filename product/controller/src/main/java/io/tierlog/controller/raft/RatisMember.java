package io.tierlog.controller.raft;

import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Ratis server under one peer id, with its vote gate. Thread-safe. */
final class RatisMember implements RatisTransport.Owner, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisMember.class);
    static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(UUID.fromString("7e1e7109-0000-4000-8000-000000000001"));
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CHANGE_CHECK_INTERVAL = Duration.ofMillis(10);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(500);

    /** In election timeouts: 9.6 s by default. */
    private static final int MAX_NEW_MEMBER_SILENCE = 32;

    private final int nodeId;
    private final QuorumMember self;
    private final PeerClient client;
    private final RaftDirectory directory;
    private final RaftDirectory.Identity identity;
    private final ConsensusLog.StateMachine stateMachine;
    private final VoteGate gate = new VoteGate();
    private final RatisTransport transport;
    private final Duration electionTimeout;
    private final RaftProperties properties;
    private final RatisStateMachine adapter;
    private final RaftServer server;
    private final GuardedServer guardedServer;
    private final ProgressMonitor progress = new ProgressMonitor();
    private final Thread monitorThread =
            Thread.ofPlatform().name("raft-monitor").daemon().unstarted(this::monitorProgress);
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();

    /** Whether a failure of the server stops the node; false while it starts or is being closed. */
    private volatile boolean running;

    /** Whether the stored configuration lets this member elect itself without an RPC, which the gate would not see. */
    private volatile boolean selfElecting;

    /** Starts the server with a closed gate, and applies the entries up to its commit index. */
    RatisMember(
            NodeEnvironment environment,
            RaftConfig config,
            RaftDirectory directory,
            RaftDirectory.Identity identity,
            PeerClient client,
            ConsensusLog.StateMachine stateMachine,
            Runnable roleChangeListener)
            throws IOException {
        this.nodeId = config.nodeId();
        this.identity = identity;
        this.stateMachine = stateMachine;
        this.self = new QuorumMember(identity.peerId(), config.getOwnAddress());
        this.client = client;
        this.transport = new RatisTransport(this, self, config.raftAddresses(), client, gate, stateMachine::getLineage);
        this.directory = directory;
        directory.checkTermFile(GROUP_ID.getUuid().toString());
        this.electionTimeout = config.electionTimeout();
        this.properties = RatisProperties.createProperties(config, directory.getLogDirectory());
        Parameters parameters = new Parameters();
        RatisRpcType.installTransport(transport, properties, parameters);
        AtomicReference<@Nullable Throwable> startFailure = new AtomicReference<>();
        this.adapter = new RatisStateMachine(
                stateMachine,
                environment.disk(),
                directory.getInitialSnapshotPath(),
                config.snapshotIntervalEntries() / 4,
                roleChangeListener,
                this::applyStoredConfiguration,
                error -> {
                    startFailure.compareAndSet(null, error);
                    if (running) {
                        environment.fatalErrorHandler().accept(error);
                    }
                });
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(identity.peerId()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, toRaftPeers(identity.initialMembers())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(parameters)
                .setStateMachine(adapter)
                .build();
        try {
            server.start();
            this.division = server.getDivision(GROUP_ID);
            // The lineage must be known before the first report.
            while (division.getInfo().getLastAppliedIndex()
                            < division.getRaftLog().getLastCommittedIndex()
                    && startFailure.get() == null) {
                Thread.sleep(1);
            }
        } catch (IOException | RuntimeException | InterruptedException e) {
            server.close();
            throw new IOException("Cannot open the metadata log in " + directory.getLogDirectory(), e);
        }
        this.guardedServer = new GuardedServer(server, division.getRaftLog()::getFlushIndex);
        monitorThread.start();
        running = true;
        if (startFailure.get() != null) {
            close();
            throw new IOException(
                    "Cannot replay the metadata log in " + directory.getLogDirectory(), startFailure.get());
        }
    }

    RaftDirectory.Identity getIdentity() {
        return identity;
    }

    /**
     * Durably notes that this leader is about to remove itself; its log will then look like that of an interrupted join. If the
     * removal fails, the note has no effect on a voter.
     */
    synchronized void recordOwnRemoval() throws IOException {
        directory.writeIdentity(new RaftDirectory.Identity(identity.peerId(), identity.initialMembers(), true));
    }

    VoteGate getGate() {
        return gate;
    }

    boolean isSelfElecting() {
        return selfElecting;
    }

    /** Opens the gate with the bounds of {@code otherReports}, and starts the election timer of a self-electing member. */
    synchronized void openGate(List<MemberReport> otherReports) throws IOException {
        gate.applyReports(otherReports);
        if (selfElecting) {
            selfElecting = false;
            RatisProperties.allowFirstElection(properties);
            // Only a vote request makes Ratis replace a running timer. This one names no log, and can elect nobody.
            server.requestVote(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(server.getId().toByteString())
                            .setReplyId(server.getId().toByteString())
                            .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP_ID.toByteString())))
                    .setCandidateTerm(createReport().term() + 1)
                    .build());
        }
    }

    PeerMessage handleCall(PeerMessage.RaftCall call) throws IOException {
        return transport.handleCall(call, guardedServer, isVoter());
    }

    /** Ratis lets a new member vote only after a leader's append, but a quorum of two has no leader without that vote. */
    @Override
    public RequestVoteReplyProto castVote(RequestVoteRequestProto request) throws IOException {
        if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
            if (isVoter()) {
                // This append changes neither the log nor the term.
                guardedServer.appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(request.getServerRequest())
                        .setLeaderTerm(division.getInfo().getCurrentTerm())
                        .build());
            } else if (isFromSoleVoter(request)) {
                // The gate stands in for the stored vote. The server would stop at its first election timeout.
                if (!request.getPreVote()) {
                    gate.raiseTermBound(request.getCandidateTerm());
                }
                return RequestVoteReplyProto.newBuilder()
                        .setServerReply(RatisTransport.createReplyHeader(request.getServerRequest(), true))
                        .setTerm(request.getCandidateTerm())
                        .build();
            }
        }
        return guardedServer.requestVote(request);
    }

    @Override
    public boolean isAbstaining() {
        return progress.isAbstaining();
    }

    @Override
    public boolean isBeingAdded() {
        return createReport().isBeingAdded();
    }

    @Override
    public void verifySnapshot(long index) throws IOException {
        adapter.verifySnapshot(index);
    }

    /** Starts to write a new snapshot if this member leads and could not send its latest one. */
    void replaceDamagedSnapshot() throws IOException {
        if (division.getInfo().isLeader() && adapter.isSnapshotDamaged()) {
            LOG.warn("The latest snapshot of the metadata log is damaged or missing; writing a new one");
            server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                            clientId,
                            server.getId(),
                            GROUP_ID,
                            nextCallId.getAndIncrement(),
                            APPEND_TIMEOUT.toMillis(),
                            1))
                    .exceptionally(_ -> null);
        }
    }

    /** Returns the term in which this member leads and has applied all earlier entries. */
    long getLeaderTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return gate.isOpen() && info.isLeaderReady() && info.getCurrentTerm() == term ? term : ConsensusLog.NOT_LEADER;
    }

    /** See {@link ConsensusLog#findWaitReason}. */
    @Nullable
    String findWaitReason() {
        return switch (getRole(division.getRaftConf())) {
            case GATED -> "it waits at the vote gate for the reports of the other controllers";
            case JOINING, UNFORMATTED -> "it waits for a leader to add it to the quorum";
            case LEADER, FOLLOWER, CANDIDATE -> {
                String stallReason = progress.findStallReason();
                yield stallReason == null && division.getInfo().getLeaderId() == null
                        ? "the quorum has no leader that reaches it"
                        : stallReason;
            }
        };
    }

    MemberReport createReport() {
        RaftConfiguration configuration = division.getRaftConf();
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (snapshot != null && (lastEntry == null || lastEntry.getIndex() < snapshot.getIndex())) {
            lastEntry = snapshot.getTermIndex();
        }
        return new MemberReport(
                nodeId,
                identity.peerId(),
                stateMachine.getLineage(),
                getRole(configuration),
                // The bound stands for terms that this member may have forgotten.
                Math.max(division.getInfo().getCurrentTerm(), gate.getTermBound()),
                lastEntry == null
                        ? MetadataPosition.NONE
                        : new MetadataPosition(lastEntry.getTerm(), lastEntry.getIndex()),
                division.getRaftLog().getLastCommittedIndex(),
                toMembers(configuration.getCurrentPeers()),
                toMembers(configuration.getPreviousPeers()));
    }

    CompletableFuture<Boolean> appendEntry(byte[] entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(nextCallId.getAndIncrement())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .build();
        long term = division.getInfo().getCurrentTerm();
        // Despite its name, Ratis's submission blocks for as long as the server's lock is held.
        return CompletableFuture.supplyAsync(() -> submitRequest(request), Thread::startVirtualThread)
                .thenCompose(Function.identity())
                .thenApply(reply -> {
                    if (!reply.isSuccess()) {
                        throw new CompletionException(reply.getException());
                    }
                    return reply.getMessage().getContent().equals(RatisStateMachine.ACCEPTED.getContent());
                })
                .orTimeout(APPEND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, error) -> {
                    if (error instanceof TimeoutException && division.getInfo().getCurrentTerm() == term) {
                        progress.recordAppendTimeout();
                    }
                });
    }

    /** Replaces the voters {@code expectedMembers} by {@code members} through joint consensus, and waits for the commit. */
    void changeMembers(List<QuorumMember> expectedMembers, List<QuorumMember> members) throws IOException {
        long startNanos = System.nanoTime();
        CompletableFuture<RaftClientReply> change = server.setConfigurationAsync(new SetConfigurationRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                nextCallId.getAndIncrement(),
                SetConfigurationRequest.Arguments.newBuilder()
                        .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                        .setServersInCurrentConf(toRaftPeers(expectedMembers))
                        .setServersInNewConf(toRaftPeers(members))
                        .build()));
        // Ratis checks its own staging timeout only when it is idle, and only a new term ends a staging otherwise.
        while (!change.isDone()) {
            Delays.sleepBeforeRetry(CHANGE_CHECK_INTERVAL);
            for (QuorumMember member : members) {
                Duration silence = transport.measureSilence(member.peerId(), startNanos);
                if (division.getRaftConf().getPeer(RaftPeerId.valueOf(member.peerId())) == null
                        && silence.compareTo(electionTimeout.multipliedBy(MAX_NEW_MEMBER_SILENCE)) > 0
                        && !change.isDone()) {
                    String reason = "the new member peerId=%s has not answered for %d ms"
                            .formatted(member.peerId(), silence.toMillis());
                    stepDown(reason);
                    throw new IOException(reason);
                }
            }
        }
        RaftClientReply reply = IOUtils.getFromFuture(change, () -> "the change of the voters");
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
    }

    /** Makes {@code successorPeerId} the leader, if it can catch up in a short time. With null, an election follows. */
    void transferLeadership(@Nullable String successorPeerId) {
        try {
            server.transferLeadership(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    GROUP_ID,
                    nextCallId.getAndIncrement(),
                    successorPeerId == null ? null : RaftPeerId.valueOf(successorPeerId),
                    TRANSFER_TIMEOUT.toMillis()));
        } catch (IOException e) {
            LOG.info("Cannot transfer controller leadership to peerId={}: {}", successorPeerId, e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        running = false;
        monitorThread.interrupt();
        server.close();
    }

    private boolean isVoter() {
        return division.getRaftConf().getPeer(server.getId()) != null;
    }

    /** Returns whether the candidate is the only voter that this log knows, and has this member's term and entries. */
    private boolean isFromSoleVoter(RequestVoteRequestProto request) {
        MemberReport report = createReport();
        return report.getVoters().size() == 1
                && report.hasVoter(request.getServerRequest().getRequestorId().toStringUtf8())
                && request.getCandidateTerm() >= report.term()
                && MemberReport.LOG_ORDER.compare(RatisTransport.getCandidateLastEntry(request), report.lastEntry())
                        >= 0;
    }

    private void applyStoredConfiguration(RaftConfiguration configuration) {
        Collection<RaftPeer> voters = configuration.getPreviousPeers().isEmpty()
                ? configuration.getCurrentPeers()
                : configuration.getPreviousPeers();
        selfElecting = voters.size() == 1 && voters.contains(self.toRaftPeer());
        if (selfElecting) {
            RatisProperties.postponeFirstElection(properties);
        }
    }

    /** A leader's heartbeats prevent elections even if it commits nothing. This thread never waits for the disk. */
    private void monitorProgress() {
        SlowSyncDetector slowSyncs = new SlowSyncDetector();
        try {
            while (true) {
                Thread.sleep(electionTimeout);
                RaftLog log = division.getRaftLog();
                if (progress.recordSample(new ProgressMonitor.Sample(
                        division.getInfo().isLeader(),
                        log.getNextIndex() - 1,
                        log.getFlushIndex(),
                        log.getLastCommittedIndex(),
                        division.getInfo().getLastAppliedIndex(),
                        transport.getLeaderCommitIndex()))) {
                    stepDown("its entries are not committed and applied in time");
                }
                long[] followerIndexes =
                        Objects.requireNonNullElse(division.getInfo().getFollowerMatchIndices(), new long[0]);
                if (slowSyncs.recordSample(log.getFlushIndex(), followerIndexes)) {
                    stepDown("its disk syncs more slowly than those of its followers");
                }
            }
        } catch (InterruptedException | IllegalStateException e) {
            LOG.debug("The member has been closed", e);
        }
    }

    /** Ends this member's leadership. Unlike a transfer, it needs no commit, and works during a change of the voters. */
    private void stepDown(String reason) {
        LOG.warn("This controller gives up its Raft leadership, because {}", reason);
        Thread.startVirtualThread(() -> transferLeadership(null));
    }

    private CompletableFuture<RaftClientReply> submitRequest(RaftClientRequest request) {
        try {
            return server.submitClientRequestAsync(request);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private MemberReport.Role getRole(RaftConfiguration configuration) {
        DivisionInfo info = division.getInfo();
        if (!gate.isOpen()) {
            return MemberReport.Role.GATED;
        } else if (info.isLeader()) {
            return MemberReport.Role.LEADER;
        } else if (configuration.getPeer(server.getId()) == null) {
            return MemberReport.Role.JOINING;
        }
        return info.isCandidate() ? MemberReport.Role.CANDIDATE : MemberReport.Role.FOLLOWER;
    }

    private static List<RaftPeer> toRaftPeers(List<QuorumMember> members) {
        return members.stream().map(QuorumMember::toRaftPeer).toList();
    }

    private List<QuorumMember> toMembers(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(QuorumMember::fromRaftPeer)
                .map(member -> member.peerId().equals(self.peerId()) ? self : client.resolveAddress(member))
                .sorted(Comparator.comparingInt(QuorumMember::getNodeId))
                .toList();
    }
}
