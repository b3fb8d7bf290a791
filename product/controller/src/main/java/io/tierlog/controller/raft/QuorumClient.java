package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import io.tierlog.common.io.NodeEnvironment;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Shows and changes the controller quorum. Every call blocks. Thread-safe. */
public final class QuorumClient {
    /** Includes the time in which a new JVM loads its network and codec classes. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration OVERRIDE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CHANGE_RETRY_PERIOD = Duration.ofSeconds(30);
    private static final Duration CHANGE_RETRY_DELAY = Duration.ofMillis(100);

    /**
     * One controller of the quorum or of the given addresses.
     *
     * @param voter whether its node id is in the newest configuration that any controller reported
     * @param report null if it did not answer
     */
    public record MemberStatus(
            int nodeId,
            Endpoint raftAddress,
            boolean voter,
            @Nullable MemberReport report) {}

    private final PeerClient client;
    private final List<Endpoint> seedAddresses;

    /** Creates a client of the quorum to which at least one of the controller RPC addresses {@code controllers} belongs. */
    public QuorumClient(NodeEnvironment environment, Collection<Endpoint> controllers) {
        this.client =
                new PeerClient(environment, environment.threads().createEventLoop("quorum-client"), REPORT_TIMEOUT);
        this.seedAddresses =
                controllers.stream().map(QuorumMember::toRaftAddress).toList();
    }

    /** Returns the reports of those of the given controllers that answer. */
    public Collection<MemberReport> fetchReports() throws IOException {
        return client.fetchReports(seedAddresses).values();
    }

    /** Returns the voters and the other controllers that answer, in node id order. */
    public List<MemberStatus> describeQuorum() throws IOException {
        return describeQuorum(seedAddresses);
    }

    private List<MemberStatus> describeQuorum(List<Endpoint> addresses) throws IOException {
        Map<Endpoint, MemberReport> reports = client.fetchReports(addresses);
        List<QuorumMember> voters = reports.values().stream()
                .max(Comparator.comparing(MemberReport::lastEntry, MemberReport.LOG_ORDER))
                .orElseThrow(() -> new IOException("No controller answers at the Raft addresses " + addresses))
                .getVoters();
        reports.putAll(client.fetchReports(voters.stream()
                .map(QuorumMember::raftAddress)
                .filter(address -> !addresses.contains(address))
                .toList()));
        SortedMap<Integer, MemberStatus> statuses = new TreeMap<>();
        for (QuorumMember voter : voters) {
            statuses.putIfAbsent(
                    voter.getNodeId(),
                    new MemberStatus(voter.getNodeId(), voter.raftAddress(), true, reports.get(voter.raftAddress())));
        }
        reports.forEach((address, report) ->
                statuses.putIfAbsent(report.nodeId(), new MemberStatus(report.nodeId(), address, false, report)));
        return List.copyOf(statuses.values());
    }

    /** Adds the running controller with the controller RPC address {@code address}, and waits until it has caught up. */
    public void addMember(int nodeId, Endpoint address) throws IOException {
        requestChange(describeQuorum(), new PeerMessage.AddMember(nodeId, QuorumMember.toRaftAddress(address)));
    }

    public void removeMember(int nodeId) throws IOException {
        List<MemberStatus> members = describeQuorum();
        if (members.stream().noneMatch(member -> member.voter() && member.nodeId() == nodeId)) {
            throw new IOException("node.id=%d is not a member of the quorum".formatted(nodeId));
        }
        requestChange(members, new PeerMessage.RemoveMember(nodeId));
    }

    /** Lets a gated controller vote without the missing reports, until its next start. Its disk must be current. */
    public void overrideVoteGate(int nodeId) throws IOException {
        MemberStatus member = describeQuorum().stream()
                .filter(status -> status.nodeId() == nodeId)
                .findFirst()
                .orElseThrow(() -> new IOException("The quorum has no controller with node.id=" + nodeId));
        client.callPeer(
                member.raftAddress(), new PeerMessage.OverrideVoteGate(), PeerMessage.Done.class, OVERRIDE_TIMEOUT);
    }

    /** Adds a command about the controller {@code nodeId} to the audit log. It fails unless a controller is active. */
    public void recordCommand(String operation, int nodeId, String oldValue, String newValue) throws IOException {
        callLeader(describeQuorum(), new PeerMessage.RecordCommand(operation, nodeId, oldValue, newValue));
    }

    /** Repeats {@code request} through elections and concurrent changes, until it succeeds or is refused. */
    private void requestChange(List<MemberStatus> members, PeerMessage request) throws IOException {
        // The change may stop the only seed.
        List<Endpoint> addresses =
                members.stream().map(MemberStatus::raftAddress).toList();
        long startNanos = System.nanoTime();
        while (true) {
            try {
                callLeader(describeQuorum(addresses), request);
                return;
            } catch (RefusalException | InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                if (System.nanoTime() - startNanos > CHANGE_RETRY_PERIOD.toNanos()) {
                    throw e;
                }
            }
            Delays.sleepBeforeRetry(CHANGE_RETRY_DELAY);
        }
    }

    private void callLeader(List<MemberStatus> members, PeerMessage request) throws IOException {
        MemberStatus leader = members.stream()
                .filter(status -> status.report() != null && status.report().role() == MemberReport.Role.LEADER)
                .max(Comparator.comparingLong(
                        status -> Objects.requireNonNull(status.report()).term()))
                .orElseThrow(() -> new IOException("The controller quorum has no leader"));
        client.callPeer(
                leader.raftAddress(), request, PeerMessage.Done.class, RatisConsensusLog.MEMBERSHIP_CHANGE_TIMEOUT);
    }
}
