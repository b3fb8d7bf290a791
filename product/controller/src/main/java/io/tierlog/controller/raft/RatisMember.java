package io.tierlog.controller.raft;

import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Ratis server under one peer id, with its vote gate. Thread-safe. */
final class RatisMember implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisMember.class);
    private static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.fromString("7e1e7109-0000-4000-8000-000000000001"));
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(500);

    private final int nodeId;
    private final QuorumMember self;
    private final PeerClient client;
    private final RaftDirectory.Identity identity;
    private final ConsensusLog.StateMachine stateMachine;
    private final VoteGate gate = new VoteGate();
    private final RatisTransport transport;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();

    /** Whether a failure of the server stops the node; false while it starts or is being closed. */
    private volatile boolean running;

    /** Starts the server with a closed gate, and applies the entries up to its commit index. */
    RatisMember(
            NodeEnvironment environment,
            RaftConfig config,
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
        this.transport = new RatisTransport(self, config.raftAddresses(), client, gate, stateMachine::getLineage);
        RaftDirectory directory = new RaftDirectory(environment.disk(), config.dataDirectory());
        RaftProperties properties = createProperties(config, directory.getLogDirectory());
        Parameters parameters = new Parameters();
        RatisRpcType.installTransport(transport, properties, parameters);
        AtomicReference<@Nullable Throwable> startFailure = new AtomicReference<>();
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(identity.peerId()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, toRaftPeers(identity.initialMembers())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(parameters)
                .setStateMachine(new RatisStateMachine(
                        stateMachine,
                        environment.disk(),
                        directory.getInitialSnapshotPath(),
                        config.snapshotIntervalEntries() / 4,
                        roleChangeListener,
                        error -> {
                            startFailure.compareAndSet(null, error);
                            if (running) {
                                environment.fatalErrorHandler().accept(error);
                            }
                        }))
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

    VoteGate getGate() {
        return gate;
    }

    PeerMessage handleCall(PeerMessage.RaftCall call) throws IOException {
        return transport.handleCall(call, server, division.getRaftConf().getPeer(server.getId()) != null);
    }

    /** Returns the term in which this member leads and has applied all earlier entries. */
    long getLeaderTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        // The only member of a quorum elects itself without an RPC, so the gate is checked here too.
        return gate.isOpen() && info.isLeaderReady() && info.getCurrentTerm() == term ? term : ConsensusLog.NOT_LEADER;
    }

    /** See {@link ConsensusLog#findWaitReason}. */
    @Nullable
    String findWaitReason() {
        return switch (getRole(division.getRaftConf())) {
            case GATED -> "it waits at the vote gate for the reports of the other controllers";
            case JOINING, UNFORMATTED -> "it waits for a leader to add it to the quorum";
            case LEADER, FOLLOWER, CANDIDATE ->
                division.getInfo().getLeaderId() == null ? "the quorum has no leader that reaches it" : null;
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
        // Despite its name, Ratis's submission blocks for as long as the server's lock is held.
        return CompletableFuture.supplyAsync(() -> submitRequest(request), Thread::startVirtualThread)
                .thenCompose(Function.identity())
                .thenApply(reply -> {
                    if (!reply.isSuccess()) {
                        throw new CompletionException(reply.getException());
                    }
                    return reply.getMessage().getContent().equals(RatisStateMachine.ACCEPTED.getContent());
                })
                .orTimeout(APPEND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Replaces the voters {@code expectedMembers} by {@code members} through joint consensus, and waits for the commit. */
    void changeMembers(List<QuorumMember> expectedMembers, List<QuorumMember> members) throws IOException {
        RaftClientReply reply = server.setConfiguration(new SetConfigurationRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                nextCallId.getAndIncrement(),
                SetConfigurationRequest.Arguments.newBuilder()
                        .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                        .setServersInCurrentConf(toRaftPeers(expectedMembers))
                        .setServersInNewConf(toRaftPeers(members))
                        .build()));
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
    }

    /** Makes {@code successor} the leader, if it can catch up in a short time; otherwise an election follows later. */
    void transferLeadership(String successorPeerId) {
        try {
            server.transferLeadership(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    GROUP_ID,
                    nextCallId.getAndIncrement(),
                    RaftPeerId.valueOf(successorPeerId),
                    TRANSFER_TIMEOUT.toMillis()));
        } catch (IOException e) {
            LOG.info("Cannot transfer controller leadership to peerId={}: {}", successorPeerId, e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        running = false;
        server.close();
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

    private static RaftProperties createProperties(RaftConfig config, Path logDirectory) {
        RaftProperties properties = new RaftProperties();
        TimeDuration electionTimeout =
                TimeDuration.valueOf(config.electionTimeout().toMillis(), TimeUnit.MILLISECONDS);
        RaftServerConfigKeys.setStorageDir(properties, List.of(logDirectory.toFile()));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, electionTimeout);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, electionTimeout.multiply(2));
        // A former leader may have the only log that can win, so it must not abstain for the default of 10 s.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, TimeDuration.ONE_SECOND);
        RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(properties, true);
        RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.valueOf(10, TimeUnit.SECONDS));
        // By default, a pause of one minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));

        SizeInBytes entryLimit = SizeInBytes.valueOf(ConsensusLog.MAX_ENTRY_BYTES + (1 << 20));
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, entryLimit);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(entryLimit.getSize() + 8));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(1 << 20));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(config.logSegmentBytes()));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf(1 << 20));
        // A torn or damaged tail makes the log an old copy, which the vote gate tolerates.
        RaftServerConfigKeys.Log.setCorruptionPolicy(
                properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, config.snapshotIntervalEntries() / 8);

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, config.snapshotIntervalEntries());
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }
}
