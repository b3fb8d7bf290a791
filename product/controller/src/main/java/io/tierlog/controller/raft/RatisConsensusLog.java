package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.controller.consensus.ConsensusLog.StateMachine;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.Requester;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metadata log on Apache Ratis, and the requests of its peers. {@link MemberSupervisor} owns the member. Thread-safe. */
public final class RatisConsensusLog implements ConsensusLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisConsensusLog.class);

    /** The time for a new member to receive the snapshot and the log. */
    static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final RaftConfig config;

    private final EventLoop loop;

    private final PeerServer server;
    private final PeerClient client;

    /** A timeout closes a connection, which must not be one that carries a snapshot. */
    private final PeerClient monitoringClient;

    private final MembershipChanger membershipChanger;
    private final MemberSupervisor supervisor;
    private volatile @Nullable StateMachine stateMachine;
    private volatile Function<AuditAction, CompletableFuture<Void>> auditRecorder = _ -> CompletableFuture.allOf();
    private volatile IntSupplier clientCounter = () -> 0;

    // Owned by the loop.
    private long publishedTerm = NOT_LEADER;

    public RatisConsensusLog(NodeEnvironment environment, RaftConfig config) {
        this.environment = environment;
        this.config = config;

        this.loop = environment.threads().createEventLoop("raft");
        this.client = new PeerClient(environment, loop, REPORT_TIMEOUT);
        this.monitoringClient = new PeerClient(environment, loop, REPORT_TIMEOUT);
        this.server = new PeerServer(loop, this::handleRequest);
        this.membershipChanger = new MembershipChanger(config, client);
        LeaderPlacement placement = new LeaderPlacement(monitoringClient, () -> clientCounter.getAsInt());
        this.supervisor = new MemberSupervisor(environment, config, client, placement, this::publishLeadership);
    }

    /** Makes an unused directory a member of a new quorum of all configured controllers. */
    public static void formatMember(Disk disk, RaftConfig config) throws IOException {
        new RaftDirectory(disk, config.dataDirectory()).formatDirectory(config.nodeId(), config.raftAddresses(), null);
    }

    /** Makes an unused directory the only member of a new quorum whose state is {@code snapshot}. */
    public static void formatSoleMember(Disk disk, RaftConfig config, byte[] snapshot) throws IOException {
        SortedMap<Integer, Endpoint> addresses = new TreeMap<>();
        addresses.put(config.nodeId(), config.getOwnAddress());
        new RaftDirectory(disk, config.dataDirectory()).formatDirectory(config.nodeId(), addresses, snapshot);
    }

    /** Discards a directory of {@link #formatSoleMember} on which no member has run, if {@code isObsolete} accepts its snapshot. */
    public static void discardObsoleteRestore(Disk disk, RaftConfig config, Predicate<byte[]> isObsolete)
            throws IOException {
        RaftDirectory directory = new RaftDirectory(disk, config.dataDirectory());
        if (directory.isNewlyRestored() && isObsolete.test(disk.readFile(directory.getInitialSnapshotPath()))) {
            directory.discardFiles();
        }
    }

    /** Returns the cluster's level when the directory was last used, unless it is new or damaged. Throws for a newer level. */
    public static OptionalInt readFeatureLevel(Disk disk, RaftConfig config) throws IOException {
        return new RaftDirectory(disk, config.dataDirectory()).readFeatureLevel();
    }

    public static boolean isDirectoryUsed(Disk disk, RaftConfig config) throws IOException {
        return new RaftDirectory(disk, config.dataDirectory()).isUsed();
    }

    /** Throws if the directory would be refused by a format. */
    public static void requireUnusedDirectory(Disk disk, RaftConfig config) throws IOException {
        new RaftDirectory(disk, config.dataDirectory()).requireUnused();
    }

    @Override
    public void start(StateMachine newStateMachine) throws IOException {
        stateMachine = newStateMachine;
        supervisor.openMember(newStateMachine);
        // Listening earlier would report an intact directory as unformatted.
        server.listen(environment.network(), config.listenAddress());
        supervisor.startSupervision();
    }

    @Override
    public CompletableFuture<Boolean> appendEntry(byte[] entry) {
        RatisMember currentMember = supervisor.getMember();
        return currentMember == null
                ? CompletableFuture.failedFuture(new IOException("This controller is not a member of the quorum"))
                : currentMember.appendEntry(entry);
    }

    @Override
    public CompletableFuture<List<NodeRelease>> fetchReleases() {
        // A report takes locks of Ratis, for which the caller's event loop must not wait.
        return CompletableFuture.supplyAsync(
                () -> {
                    SortedMap<Integer, CompletableFuture<NodeRelease>> calls = new TreeMap<>();
                    for (QuorumMember voter : createReport().getVoters()) {
                        calls.computeIfAbsent(
                                voter.getNodeId(),
                                nodeId -> nodeId == config.nodeId()
                                        ? CompletableFuture.completedFuture(new NodeRelease(
                                                NodeConfig.Role.CONTROLLER, nodeId, environment.release()))
                                        : monitoringClient.fetchRelease(
                                                nodeId,
                                                client.resolveAddress(voter).raftAddress()));
                    }
                    return calls.values().stream().map(CompletableFuture::join).toList();
                },
                Thread::startVirtualThread);
    }

    @Override
    public @Nullable String findWaitReason() {
        RatisMember currentMember = supervisor.getMember();
        return currentMember == null
                ? "it has no metadata log, and waits for a leader"
                : currentMember.findWaitReason();
    }

    /** Returns whether this controller votes without restrictions: it has everything that was committed before its start. */
    public boolean hasCaughtUp() {
        RatisMember currentMember = supervisor.getMember();
        return currentMember != null
                && currentMember.getGate().isOpen()
                && !currentMember.getGate().hasLogBound();
    }

    /** Hands leadership to the member with the newest log, if this controller is the leader. */
    public void resignLeadership() throws IOException {
        RatisMember currentMember = supervisor.getMember();
        MemberReport ownReport = createReport();
        if (currentMember != null && ownReport.role() == MemberReport.Role.LEADER) {
            supervisor.sampleOtherMembers(ownReport).stream()
                    .filter(report -> report.role() == MemberReport.Role.FOLLOWER)
                    .max(Comparator.comparing(MemberReport::lastEntry, MemberReport.LOG_ORDER)
                            // The next node id in cyclic order, so that repeated transfers reach every member.
                            .thenComparingLong(report -> -Integer.toUnsignedLong(report.nodeId() - ownReport.nodeId())))
                    .ifPresent(successor -> currentMember.transferLeadership(successor.peerId()));
        }
    }

    @Override
    public void requestLeadershipTransfer() {
        Thread.startVirtualThread(() -> {
            try {
                resignLeadership();
            } catch (IOException e) {
                LOG.info("Cannot transfer controller leadership: {}", e.getMessage());
            }
        });
    }

    /** Sets the function that adds an operator's command to the audit log. */
    public void setAuditRecorder(Function<AuditAction, CompletableFuture<Void>> recorder) {
        auditRecorder = recorder;
    }

    /** Sets the thread-safe source of the number of connected brokers and readers. */
    public void setClientCounter(IntSupplier counter) {
        clientCounter = counter;
    }

    public MemberReport createReport() {
        return supervisor.createReport();
    }

    @Override
    public void close() throws IOException {
        supervisor.requestStop();
        server.close();
        supervisor.closeMember();
    }

    private void publishLeadership() {
        if (supervisor.isStopRequested()) {
            return;
        }
        loop.execute(() -> {
            RatisMember currentMember = supervisor.getMember();
            long term = currentMember == null ? NOT_LEADER : currentMember.getLeaderTerm();
            if (term != publishedTerm) {
                publishedTerm = term;
                Objects.requireNonNull(stateMachine).onLeadershipChanged(term);
            }
        });
    }

    private PeerMessage handleRequest(PeerMessage request, String callerHost) throws IOException {
        if (request instanceof PeerMessage.GetReport) {
            return new PeerMessage.Report(createReport());
        }
        if (request instanceof PeerMessage.GetRelease) {
            return new PeerMessage.ReleaseReply(environment.release());
        }
        if (request instanceof PeerMessage.GetClientCount) {
            return new PeerMessage.ClientCount(
                    hasCaughtUp() && findWaitReason() == null ? clientCounter.getAsInt() : 0);
        }
        RatisMember currentMember = supervisor.getMember();
        if (request instanceof PeerMessage.FenceTerms(long term)) {
            if (currentMember != null) {
                currentMember.getGate().raiseTermBound(term);
            }
            return new PeerMessage.Report(createReport());
        }
        if (currentMember == null) {
            throw new PeerCallException("node.id=%d has no metadata log".formatted(config.nodeId()));
        }
        switch (request) {
            case PeerMessage.RaftCall call -> {
                return currentMember.handleCall(call);
            }
            case PeerMessage.Join(int nodeId) -> membershipChanger.admitMember(currentMember, nodeId);
            case PeerMessage.AddMember(int nodeId, Endpoint address) ->
                membershipChanger.addMember(currentMember, nodeId, address);
            case PeerMessage.RemoveMember(int nodeId) -> membershipChanger.removeMember(currentMember, nodeId);
            case PeerMessage.RecordCommand command -> recordCommand(command, callerHost);
            case PeerMessage.OverrideVoteGate _ -> overrideVoteGate(currentMember);
            default -> throw new PeerCallException(request.getClass().getSimpleName() + " is not a request");
        }
        return new PeerMessage.Done();
    }

    private void recordCommand(PeerMessage.RecordCommand command, String callerHost) {
        auditRecorder
                .apply(new AuditAction(
                        Requester.createForNode(callerHost),
                        command.operation(),
                        "controller:" + command.nodeId(),
                        false,
                        command.oldValue(),
                        command.newValue()))
                .orTimeout(AUDIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void overrideVoteGate(RatisMember gatedMember) throws IOException {
        if (gatedMember.getGate().isOpen()) {
            throw new IOException("node.id=%d is not waiting at the vote gate".formatted(config.nodeId()));
        }
        LOG.warn("An operator overrode the vote gate; if this disk is an old copy, committed metadata can be lost");
        gatedMember.openGate(supervisor.sampleOtherMembers(gatedMember.createReport()));
        publishLeadership();
    }
}
