package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.ConsensusLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata log on Apache Ratis. A supervisor thread samples the other controllers until this one is a member that
 * has caught up: it opens the vote gate, or gives an empty, damaged or replaced directory a new peer id and has the
 * leader add it. Thread-safe.
 */
public final class RatisConsensusLog implements ConsensusLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisConsensusLog.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final Duration WAIT_LOG_INTERVAL = Duration.ofSeconds(10);

    /** The time for a new member to receive the snapshot and the log. */
    static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final RaftConfig config;
    private final RaftDirectory directory;
    private final EventLoop loop;
    private final PeerClient client;
    private final PeerServer server;
    private final MembershipChanger membershipChanger;
    private final Thread supervisor =
            Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::superviseMember);
    private volatile @Nullable StateMachine stateMachine;
    private volatile @Nullable RatisMember member;
    private volatile boolean closed;

    // Owned by the loop.
    private long publishedTerm = NOT_LEADER;

    // Owned by the supervisor.
    private long nextWaitLogNanos;

    public RatisConsensusLog(NodeEnvironment environment, RaftConfig config) {
        this.environment = environment;
        this.config = config;
        this.directory = new RaftDirectory(environment.disk(), config.dataDirectory());
        this.loop = environment.threads().createEventLoop("raft");
        this.client = new PeerClient(environment, loop, REPORT_TIMEOUT);
        this.server = new PeerServer(loop, this::handleRequest);
        this.membershipChanger = new MembershipChanger(config, client);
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

    /** Throws if the directory would be refused by a format. */
    public static void requireUnusedDirectory(Disk disk, RaftConfig config) throws IOException {
        new RaftDirectory(disk, config.dataDirectory()).requireUnused();
    }

    @Override
    public void start(StateMachine newStateMachine) throws IOException {
        stateMachine = newStateMachine;
        try {
            RaftDirectory.Identity identity = directory.readIdentity();
            if (identity != null) {
                member = startMember(identity);
            }
        } catch (IOException e) {
            if (!indicatesDamage(e)) {
                throw e;
            }
            LOG.error(
                    "The metadata log in {} is damaged; it will be copied from the leader", config.dataDirectory(), e);
            newStateMachine.restoreSnapshot(null);
        }
        // Listening earlier would report an intact directory as unformatted.
        server.listen(environment.network(), config.listenAddress());
        nextWaitLogNanos = environment.clock().getMonotonicNanos() + WAIT_LOG_INTERVAL.toNanos() / 2;
        supervisor.start();
    }

    @Override
    public CompletableFuture<Boolean> appendEntry(byte[] entry) {
        RatisMember currentMember = member;
        return currentMember == null
                ? CompletableFuture.failedFuture(new IOException("This controller is not a member of the quorum"))
                : currentMember.appendEntry(entry);
    }

    /** Returns whether this controller votes without restrictions: it has everything that was committed before its start. */
    public boolean hasCaughtUp() {
        RatisMember currentMember = member;
        return currentMember != null
                && currentMember.getGate().isOpen()
                && !currentMember.getGate().hasLogBound();
    }

    public MemberReport createReport() {
        RatisMember currentMember = member;
        return currentMember == null ? MemberReport.createUnformatted(config.nodeId()) : currentMember.createReport();
    }

    /** Hands leadership to the member with the newest log, if this controller is the leader. */
    public void resignLeadership() throws IOException {
        RatisMember currentMember = member;
        MemberReport ownReport = createReport();
        if (currentMember != null && ownReport.role() == MemberReport.Role.LEADER) {
            sampleOtherMembers(ownReport).stream()
                    .filter(report -> report.role() == MemberReport.Role.FOLLOWER)
                    .max(Comparator.comparing(MemberReport::lastEntry, MemberReport.LOG_ORDER))
                    .ifPresent(successor -> currentMember.transferLeadership(successor.peerId()));
        }
    }

    @Override
    public void close() throws IOException {
        closed = true;
        server.close();
        supervisor.interrupt();
        try {
            supervisor.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        RatisMember currentMember = member;
        if (currentMember != null) {
            currentMember.close();
        }
    }

    private RatisMember startMember(RaftDirectory.Identity identity) throws IOException {
        int storedNodeId = new QuorumMember(identity.peerId(), config.getOwnAddress()).getNodeId();
        if (storedNodeId != config.nodeId()) {
            throw new IOException("data.directory=%s belongs to controller node.id=%d, not %d"
                    .formatted(config.dataDirectory(), storedNodeId, config.nodeId()));
        }
        return new RatisMember(
                environment, config, identity, client, Objects.requireNonNull(stateMachine), this::publishLeadership);
    }

    /** Ratis reports an unreadable log as an {@link IllegalStateException}, and a locked directory without one. */
    private static boolean indicatesDamage(Throwable error) {
        List<Throwable> causes =
                Stream.iterate(error, Objects::nonNull, Throwable::getCause).toList();
        return causes.stream()
                        .noneMatch(cause -> cause instanceof NewerVersionException
                                || cause instanceof OverlappingFileLockException
                                || cause instanceof AccessDeniedException)
                && causes.stream()
                        .anyMatch(cause ->
                                cause instanceof CorruptDataException || cause instanceof IllegalStateException);
    }

    private void publishLeadership() {
        if (closed) {
            return;
        }
        loop.execute(() -> {
            RatisMember currentMember = member;
            long term = currentMember == null ? NOT_LEADER : currentMember.getLeaderTerm();
            if (term != publishedTerm) {
                publishedTerm = term;
                Objects.requireNonNull(stateMachine).onLeadershipChanged(term);
            }
        });
    }

    private PeerMessage handleRequest(PeerMessage request) throws IOException {
        if (request instanceof PeerMessage.GetReport) {
            return new PeerMessage.Report(createReport());
        }
        RatisMember currentMember = member;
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
            case PeerMessage.OverrideVoteGate _ -> overrideVoteGate(currentMember);
            default -> throw new PeerCallException(request.getClass().getSimpleName() + " is not a request");
        }
        return new PeerMessage.Done();
    }

    private void overrideVoteGate(RatisMember gatedMember) throws IOException {
        if (gatedMember.getGate().isOpen()) {
            throw new IOException("node.id=%d is not waiting at the vote gate".formatted(config.nodeId()));
        }
        LOG.warn("An operator overrode the vote gate; if this disk is an old copy, committed metadata can be lost");
        gatedMember.getGate().applyReports(sampleOtherMembers(gatedMember.createReport()));
        publishLeadership();
    }

    private void superviseMember() {
        try {
            while (!closed && !advanceMembership()) {
                Thread.sleep(SAMPLE_INTERVAL);
            }
        } catch (InterruptedException | IOException | RuntimeException e) {
            if (!closed) {
                environment.fatalErrorHandler().accept(e);
            }
        }
    }

    /** Takes one step, and returns whether this controller is now a voter without restrictions. */
    private boolean advanceMembership() throws IOException {
        RatisMember currentMember = member;
        List<MemberReport> otherReports = sampleOtherMembers(createReport());
        MemberReport ownReport = createReport();
        MemberReport leaderReport = otherReports.stream()
                .filter(report -> report.role() == MemberReport.Role.LEADER)
                .max(Comparator.comparingLong(MemberReport::term))
                .orElse(null);
        if (currentMember == null) {
            if (leaderReport != null) {
                replaceDirectory(false);
            } else {
                logWait(
                        "This controller has no metadata log, and waits for a leader to join. To create a new cluster, stop it and run 'tierlog format'");
            }
            return false;
        }
        if (ownReport.role() == MemberReport.Role.JOINING) {
            requestAdmission(currentMember, leaderReport);
            return false;
        }
        VoteGate gate = currentMember.getGate();
        if (!gate.isOpen() && leaderReport != null && isReplaced(ownReport, leaderReport)) {
            boolean wasVoter = ownReport.lastEntry().index() >= 0 && ownReport.hasVoter(ownReport.peerId());
            boolean isListed = leaderReport.members().stream().anyMatch(voter -> voter.getNodeId() == config.nodeId());
            replaceDirectory(
                    !isListed && (wasVoter || currentMember.getIdentity().removed()));
            return false;
        }
        if (VoteGate.areReportsSufficient(ownReport, otherReports)) {
            gate.applyReports(otherReports);
            publishLeadership();
        } else if (!gate.isOpen()) {
            logWait(
                    "Waiting at the vote gate: of the voters %s, only %s have reported. Start the others, or see 'tierlog controller --help'"
                            .formatted(
                                    ownReport.members().stream()
                                            .map(QuorumMember::getNodeId)
                                            .toList(),
                                    otherReports.stream()
                                            .map(MemberReport::nodeId)
                                            .toList()));
        }
        gate.applyOwnLastEntry(ownReport.lastEntry());
        return gate.isOpen() && !gate.hasLogBound();
    }

    private static boolean isReplaced(MemberReport ownReport, MemberReport leaderReport) {
        return !leaderReport.hasVoter(ownReport.peerId())
                && MemberReport.LOG_ORDER.compare(leaderReport.lastEntry(), ownReport.lastEntry()) >= 0;
    }

    private void replaceDirectory(boolean removed) throws IOException {
        RatisMember oldMember = member;
        member = null;
        if (oldMember != null) {
            oldMember.close();
        }
        RaftDirectory.Identity identity = new RaftDirectory.Identity(
                QuorumMember.formatPeerId(
                        config.nodeId(),
                        HexFormat.of().toHexDigits(environment.random().nextLong())),
                List.of(),
                removed);
        LOG.info(
                "This controller holds no log of a current member; it continues with the new peerId={}",
                identity.peerId());
        directory.replaceIdentity(identity);
        RatisMember newMember = startMember(identity);
        // A new peer id has no past that it could contradict.
        newMember.getGate().applyReports(List.of());
        member = newMember;
    }

    private void requestAdmission(RatisMember joiningMember, @Nullable MemberReport leaderReport) throws IOException {
        if (joiningMember.getIdentity().removed()) {
            logWait("This controller was removed from the quorum; run 'tierlog controller add' to add it again");
            return;
        }
        Optional<QuorumMember> leader = Stream.ofNullable(leaderReport)
                .flatMap(report -> report.getVoters().stream()
                        .filter(voter -> voter.peerId().equals(report.peerId())))
                .findFirst();
        if (leader.isEmpty()) {
            logWait("This controller waits for a leader to add it to the quorum");
            return;
        }
        try {
            client.callPeer(
                    leader.get().raftAddress(),
                    new PeerMessage.Join(config.nodeId()),
                    PeerMessage.Done.class,
                    MEMBERSHIP_CHANGE_TIMEOUT);
        } catch (PeerCallException e) {
            logWait("Cannot join the quorum yet. " + e.getMessage());
        }
    }

    /** Returns the reports of the other configured controllers, of this log's voters, and of the voters that they name. */
    private List<MemberReport> sampleOtherMembers(MemberReport ownReport) throws InterruptedIOException {
        Set<Endpoint> addresses = new LinkedHashSet<>(config.raftAddresses().values());
        ownReport.getVoters().forEach(voter -> addresses.add(voter.raftAddress()));
        addresses.remove(config.getOwnAddress());
        List<MemberReport> reports =
                new ArrayList<>(client.fetchReports(addresses).values());
        reports.addAll(client.fetchReports(reports.stream()
                        .flatMap(report -> report.getVoters().stream())
                        .filter(voter ->
                                voter.getNodeId() != config.nodeId() && !addresses.contains(voter.raftAddress()))
                        .map(QuorumMember::raftAddress)
                        .toList())
                .values());
        return reports.stream()
                .filter(report -> report.nodeId() != config.nodeId()
                        && MemberReport.areCompatible(report.lineage(), ownReport.lineage()))
                .toList();
    }

    private void logWait(String message) {
        long nowNanos = environment.clock().getMonotonicNanos();
        if (nowNanos - nextWaitLogNanos >= 0) {
            nextWaitLogNanos = nowNanos + WAIT_LOG_INTERVAL.toNanos();
            LOG.warn("{}", message);
        }
    }
}
