package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.DamageClassifier;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.consensus.ConsensusLog.StateMachine;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns this controller's {@link RatisMember}. A thread samples the other controllers until this one is a member that has
 * caught up: it opens the vote gate, or gives an empty, damaged or replaced directory a new peer id and has the leader
 * add it. Afterwards it replaces a damaged snapshot, and runs {@link LeaderPlacement}. Thread-safe.
 */
final class MemberSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final Duration WAIT_LOG_INTERVAL = Duration.ofSeconds(10);

    private final NodeEnvironment environment;
    private final RaftConfig config;
    private final RaftDirectory directory;
    private final PeerClient client;
    private final LeaderPlacement placement;
    private final Runnable leadershipListener;
    private final Thread thread =
            Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::superviseMember);
    private volatile @Nullable StateMachine stateMachine;
    private volatile @Nullable RatisMember member;
    private volatile boolean stopRequested;
    // Owned by the thread.
    private long nextWaitLogNanos;
    private boolean newlyRestored;

    /** {@code leadershipListener} runs on any thread, whenever the member's leadership may have changed. */
    MemberSupervisor(
            NodeEnvironment environment,
            RaftConfig config,
            PeerClient client,
            LeaderPlacement placement,
            Runnable leadershipListener) {
        this.placement = placement;
        this.environment = environment;
        this.config = config;
        this.directory = new RaftDirectory(environment.disk(), config.dataDirectory());
        this.client = client;
        this.leadershipListener = leadershipListener;
    }

    /** Starts the member that the directory holds, unless the directory is empty or damaged. */
    void openMember(StateMachine newStateMachine) throws IOException {
        stateMachine = newStateMachine;
        directory.checkFileAccess();
        try {
            RaftDirectory.Identity identity = directory.readIdentity();
            if (identity != null) {
                requireOwnNodeId(identity);
                newlyRestored = directory.isNewlyRestored();
                if (newlyRestored) {
                    // A copy of this directory starts another history, which must not pass for that of this member.
                    QuorumMember self = new QuorumMember(generatePeerId(), config.getOwnAddress());
                    identity = new RaftDirectory.Identity(self.peerId(), List.of(self), false);
                    directory.writeIdentity(identity);
                }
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
    }

    void startSupervision() {
        nextWaitLogNanos = environment.clock().getMonotonicNanos() + WAIT_LOG_INTERVAL.toNanos() / 2;
        thread.start();
    }

    @Nullable
    RatisMember getMember() {
        return member;
    }

    MemberReport createReport() {
        RatisMember currentMember = member;
        try {
            return currentMember == null
                    ? MemberReport.createUnformatted(config.nodeId())
                    : currentMember.createReport();
        } catch (IllegalStateException failure) {
            // replaceDirectory changes the field before it closes the old member's log.
            if (Objects.equals(currentMember, member)) {
                throw failure;
            }
            return createReport();
        }
    }

    void requestStop() {
        stopRequested = true;
    }

    boolean isStopRequested() {
        return stopRequested;
    }

    /** Ends the thread and closes the member. Called after {@link #requestStop}. */
    void closeMember() throws IOException {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        RatisMember currentMember = member;
        if (currentMember != null) {
            currentMember.close();
        }
    }

    private void requireOwnNodeId(RaftDirectory.Identity identity) throws IOException {
        int storedNodeId = new QuorumMember(identity.peerId(), config.getOwnAddress()).getNodeId();
        if (storedNodeId != config.nodeId()) {
            throw new IOException("data.directory=%s belongs to controller node.id=%d, not %d"
                    .formatted(config.dataDirectory(), storedNodeId, config.nodeId()));
        }
    }

    private String generatePeerId() {
        return QuorumMember.formatPeerId(
                config.nodeId(), HexFormat.of().toHexDigits(environment.random().nextLong()));
    }

    private RatisMember startMember(RaftDirectory.Identity identity) throws IOException {
        return new RatisMember(
                environment,
                config,
                directory,
                identity,
                client,
                Objects.requireNonNull(stateMachine),
                leadershipListener);
    }

    /**
     * Ratis reports a corrupt log as an {@link IllegalStateException}, but wraps every other failure to read it in one too, so
     * a failure of the operating system decides wherever there is one.
     */
    private static boolean indicatesDamage(Throwable error) {
        List<Throwable> causes =
                Stream.iterate(error, Objects::nonNull, Throwable::getCause).toList();
        return causes.stream().noneMatch(MemberSupervisor::excludesDamage)
                && causes.stream()
                        .anyMatch(cause ->
                                cause instanceof CorruptDataException || cause instanceof IllegalStateException);
    }

    private static boolean excludesDamage(Throwable cause) {
        return switch (cause) {
            case NewerVersionException _, OverlappingFileLockException _, VirtualMachineError _ -> true;
            case FileSystemException failure -> !DamageClassifier.indicatesDamage(failure);
            // java.io throws this for every failed open, with the reason in parentheses.
            case FileNotFoundException failure ->
                !String.valueOf(failure.getMessage()).endsWith("(No such file or directory)");
            default -> false;
        };
    }

    private void superviseMember() {
        try {
            while (!stopRequested && !advanceMembership()) {
                Thread.sleep(SAMPLE_INTERVAL);
            }
            while (!stopRequested) {
                RatisMember voter = Objects.requireNonNull(member);
                directory.recordFeatureLevel(
                        Objects.requireNonNull(stateMachine).getFeatureLevel());
                voter.replaceDamagedSnapshot();
                placement.checkLeadership(voter);
                Thread.sleep(config.electionTimeout());
            }
        } catch (InterruptedException | IOException | RuntimeException e) {
            if (!stopRequested) {
                environment.fatalErrorHandler().accept(e);
            }
        }
    }

    /** Takes one step, and returns whether this controller is now a voter without restrictions. */
    private boolean advanceMembership() throws IOException {
        RatisMember currentMember = member;
        Map<Endpoint, MemberReport> allReports = fetchOtherReports(createReport());
        MemberReport ownReport = createReport();
        List<MemberReport> otherReports = selectCompatibleReports(allReports, ownReport);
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
        if (leaderReport != null && mustReplaceDirectory(currentMember, ownReport, leaderReport, otherReports)) {
            boolean wasVoter = ownReport.lastEntry().index() >= 0
                    && ownReport.hasVoter(ownReport.peerId())
                    && !ownReport.isBeingAdded();
            boolean isListed = leaderReport.members().stream().anyMatch(voter -> voter.getNodeId() == config.nodeId());
            replaceDirectory(
                    !isListed && (wasVoter || currentMember.getIdentity().removed()));
            return false;
        }
        if (gate.isOpen()) {
            if (VoteGate.areReportsSufficient(ownReport, otherReports)) {
                gate.applyReports(otherReports);
            }
        } else {
            tryToOpenGate(currentMember, ownReport, allReports);
        }
        gate.applyOwnLastEntry(ownReport.lastEntry());
        return gate.isOpen()
                && !gate.hasLogBound()
                && ownReport.hasVoter(ownReport.peerId())
                && !ownReport.isBeingAdded();
    }

    private void tryToOpenGate(RatisMember gatedMember, MemberReport ownReport, Map<Endpoint, MemberReport> allReports)
            throws IOException {
        List<MemberReport> reports = selectCompatibleReports(allReports, ownReport);
        Set<Integer> requiredIds = new TreeSet<>();
        ownReport.members().forEach(voter -> requiredIds.add(voter.getNodeId()));
        boolean sufficient = VoteGate.areReportsSufficient(ownReport, reports);
        if (gatedMember.isSelfElecting()) {
            if (!VoteGate.allowsSelfElection(ownReport, reports)) {
                logWait(
                        "Waiting at the vote gate: another controller has entries that this disk lacks, so it is an old copy. Start all other controllers");
                return;
            }
            // The quorum may have grown by any configured controller since this disk was copied.
            requiredIds.addAll(config.raftAddresses().keySet());
            sufficient &= newlyRestored
                    || requiredIds.stream()
                            .allMatch(nodeId -> nodeId == config.nodeId()
                                    || allReports.values().stream().anyMatch(report -> report.nodeId() == nodeId));
        } else if (sufficient && VoteGate.mayHaveUnreportedLeader(ownReport, reports)) {
            List<Endpoint> addresses = allReports.keySet().stream()
                    .filter(address -> MemberReport.areCompatible(
                            Objects.requireNonNull(allReports.get(address)).lineage(), ownReport.lineage()))
                    .toList();
            reports = selectCompatibleReports(
                    client.fetchReports(addresses, new PeerMessage.FenceTerms(VoteGate.findHighestTerm(reports) + 1)),
                    ownReport);
            sufficient = VoteGate.areReportsSufficient(ownReport, reports);
        }
        if (sufficient) {
            gatedMember.openGate(reports);
            leadershipListener.run();
        } else if (!VoteGate.findNewestReport(ownReport, reports).hasVoter(ownReport.peerId())) {
            logWait(
                    "Waiting at the vote gate: another controller has a newer log without this one, and this log's voters have not confirmed that. Start them; if they have all been replaced, or if that controller has halted, see docs/controllers.md");
        } else {
            logWait(
                    "Waiting at the vote gate: of the controllers %s, only %s have reported. Start the others, or see 'tierlog controller --help'"
                            .formatted(
                                    requiredIds,
                                    reports.stream().map(MemberReport::nodeId).toList()));
        }
    }

    private static boolean mustReplaceDirectory(
            RatisMember currentMember, MemberReport ownReport, MemberReport leaderReport, List<MemberReport> reports) {
        if ((currentMember.getGate().isOpen() && !ownReport.isBeingAdded())
                || MemberReport.LOG_ORDER.compare(leaderReport.lastEntry(), ownReport.lastEntry()) < 0) {
            return false;
        }
        // A self-electing member could not follow the leader without an election timer.
        return currentMember.isSelfElecting()
                || (!leaderReport.hasVoter(ownReport.peerId()) && isRemovalConfirmed(ownReport, reports));
    }

    /**
     * One leader proves nothing, because an old disk can lead a quorum of its own. A majority of this log's voters must confirm
     * the removal, and one of them under the peer id that this log has for it.
     */
    private static boolean isRemovalConfirmed(MemberReport ownReport, List<MemberReport> reports) {
        if (ownReport.lastEntry().index() < 0 || !ownReport.hasVoter(ownReport.peerId())) {
            return true;
        }
        List<Integer> voterIds = (ownReport.previousMembers().isEmpty()
                        ? ownReport.members()
                        : ownReport.previousMembers())
                .stream().map(QuorumMember::getNodeId).toList();
        long otherVoterCount =
                voterIds.stream().filter(nodeId -> nodeId != ownReport.nodeId()).count();
        List<MemberReport> confirmations = reports.stream()
                .filter(report -> voterIds.contains(report.nodeId())
                        && (report.role() == MemberReport.Role.LEADER || report.role() == MemberReport.Role.FOLLOWER)
                        && !report.hasVoter(ownReport.peerId()))
                .toList();
        return confirmations.size() >= Math.min(otherVoterCount, voterIds.size() / 2 + 1)
                && confirmations.stream().anyMatch(report -> ownReport.hasVoter(report.peerId()));
    }

    private void replaceDirectory(boolean removed) throws IOException {
        RatisMember oldMember = member;
        member = null;
        if (oldMember != null) {
            oldMember.close();
        }
        RaftDirectory.Identity identity = new RaftDirectory.Identity(generatePeerId(), List.of(), removed);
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
                    RatisConsensusLog.MEMBERSHIP_CHANGE_TIMEOUT);
        } catch (PeerCallException | RefusalException e) {
            logWait("Cannot join the quorum yet. " + e.getMessage());
        }
    }

    /** Returns the reports of the other configured controllers, of this log's voters, and of the voters that they name. */
    List<MemberReport> sampleOtherMembers(MemberReport ownReport) throws InterruptedIOException {
        return selectCompatibleReports(fetchOtherReports(ownReport), ownReport);
    }

    private Map<Endpoint, MemberReport> fetchOtherReports(MemberReport ownReport) throws InterruptedIOException {
        Set<Endpoint> addresses = new LinkedHashSet<>(config.raftAddresses().values());
        ownReport.getVoters().forEach(voter -> addresses.add(voter.raftAddress()));
        addresses.remove(config.getOwnAddress());
        Map<Endpoint, MemberReport> reports = client.fetchReports(addresses);
        reports.putAll(client.fetchReports(reports.values().stream()
                .flatMap(report -> report.getVoters().stream())
                .filter(voter -> voter.getNodeId() != config.nodeId() && !addresses.contains(voter.raftAddress()))
                .map(QuorumMember::raftAddress)
                .toList()));
        return reports;
    }

    private List<MemberReport> selectCompatibleReports(Map<Endpoint, MemberReport> reports, MemberReport ownReport) {
        return reports.values().stream()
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
