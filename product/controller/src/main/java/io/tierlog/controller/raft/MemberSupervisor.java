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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns this controller's {@link RatisMember}. A thread samples the other controllers until this one is a member that has
 * caught up: it opens the vote gate, or gives an empty, damaged or replaced directory a new peer id and has the leader
 * add it. Thread-safe.
 */
final class MemberSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final Duration WAIT_LOG_INTERVAL = Duration.ofSeconds(10);

    private final NodeEnvironment environment;
    private final RaftConfig config;
    private final RaftDirectory directory;
    private final PeerClient client;
    private final Runnable leadershipListener;
    private final Thread thread =
            Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::superviseMember);
    private volatile @Nullable StateMachine stateMachine;
    private volatile @Nullable RatisMember member;
    private volatile boolean stopRequested;
    // Owned by the thread.
    private long nextWaitLogNanos;

    /** {@code leadershipListener} runs on any thread, whenever the member's leadership may have changed. */
    MemberSupervisor(NodeEnvironment environment, RaftConfig config, PeerClient client, Runnable leadershipListener) {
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
        return currentMember == null ? MemberReport.createUnformatted(config.nodeId()) : currentMember.createReport();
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

    private RatisMember startMember(RaftDirectory.Identity identity) throws IOException {
        int storedNodeId = new QuorumMember(identity.peerId(), config.getOwnAddress()).getNodeId();
        if (storedNodeId != config.nodeId()) {
            throw new IOException("data.directory=%s belongs to controller node.id=%d, not %d"
                    .formatted(config.dataDirectory(), storedNodeId, config.nodeId()));
        }
        return new RatisMember(
                environment, config, identity, client, Objects.requireNonNull(stateMachine), leadershipListener);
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
        } catch (InterruptedException | IOException | RuntimeException e) {
            if (!stopRequested) {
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
            leadershipListener.run();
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
                    RatisConsensusLog.MEMBERSHIP_CHANGE_TIMEOUT);
        } catch (PeerCallException | RefusalException e) {
            logWait("Cannot join the quorum yet. " + e.getMessage());
        }
    }

    /** Returns the reports of the other configured controllers, of this log's voters, and of the voters that they name. */
    List<MemberReport> sampleOtherMembers(MemberReport ownReport) throws InterruptedIOException {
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
