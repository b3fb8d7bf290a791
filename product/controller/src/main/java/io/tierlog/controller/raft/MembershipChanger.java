package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes changes of the quorum on its leader. Each is idempotent, so its sender repeats it after a transient failure. */
final class MembershipChanger {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipChanger.class);

    private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

    private final RaftConfig config;
    private final PeerClient client;

    MembershipChanger(RaftConfig config, PeerClient client) {
        this.config = config;
        this.client = client;
    }

    /** Adds the present directory of a controller that is a member or is listed in {@code controllers}. */
    void admitMember(RatisMember leader, int nodeId) throws IOException {
        Endpoint address = requireLeaderReport(leader).members().stream()
                .filter(member -> member.getNodeId() == nodeId)
                .map(QuorumMember::raftAddress)
                .findFirst()
                .orElse(config.raftAddresses().get(nodeId));
        if (address == null) {
            throw new RefusalException(
                    "node.id=%d is not in the quorum or in the leader's controllers; run 'tierlog controller add'"
                            .formatted(nodeId));
        }
        addMember(leader, nodeId, address);
    }

    /** Adds the controller at {@code raftAddress}, in place of an earlier member with the same {@code nodeId}. */
    void addMember(RatisMember leader, int nodeId, Endpoint raftAddress) throws IOException {
        MemberReport leaderReport = requireLeaderReport(leader);
        MemberReport report = client.fetchReport(raftAddress);
        if (report.nodeId() != nodeId) {
            throw new RefusalException(
                    "the controller at %s has node.id=%d, not %d".formatted(raftAddress, report.nodeId(), nodeId));
        }
        QuorumMember member = new QuorumMember(report.peerId(), raftAddress);
        if (leaderReport.members().contains(member)) {
            awaitConfiguration(leader, member);
            return;
        }
        if (report.role() != MemberReport.Role.JOINING
                || !MemberReport.areCompatible(report.lineage(), leaderReport.lineage())) {
            throw new IOException(
                    "node.id=%d has role=%s, not JOINING; start it with an empty data.directory and with this quorum in its controllers"
                            .formatted(nodeId, report.role()));
        }
        List<QuorumMember> members = new ArrayList<>(excludeNode(leaderReport.members(), nodeId));
        members.add(member);
        leader.changeMembers(leaderReport.members(), members);
        awaitConfiguration(leader, member);
        LOG.info("Added controller node.id={} with peerId={} to the quorum", nodeId, member.peerId());
    }

    void removeMember(RatisMember leader, int nodeId) throws IOException {
        List<QuorumMember> currentMembers = requireLeaderReport(leader).members();
        List<QuorumMember> members = excludeNode(currentMembers, nodeId);
        int reachableCount = client.fetchReports(
                        members.stream().map(QuorumMember::raftAddress).toList())
                .size();
        if (reachableCount <= members.size() / 2) {
            throw new IOException("without node.id=%d, only %d of %d members would be reachable, which is no majority"
                    .formatted(nodeId, reachableCount, members.size()));
        }
        if (nodeId == config.nodeId()) {
            leader.recordOwnRemoval();
        }
        // If an earlier attempt has removed the member, this only confirms that the removal is committed.
        leader.changeMembers(currentMembers, members);
        LOG.info("Removed controller node.id={} from the quorum", nodeId);
    }

    /**
     * Waits until {@code addedMember} and every other reachable follower know that the configuration is committed. A
     * majority commits it without them, but a member that lacks it cannot vote or refuses votes to {@code addedMember}.
     */
    private void awaitConfiguration(RatisMember leader, QuorumMember addedMember) throws IOException {
        long startNanos = System.nanoTime();
        MemberReport leaderReport = requireLeaderReport(leader);
        List<Endpoint> addresses =
                leaderReport.members().stream().map(QuorumMember::raftAddress).toList();
        while (true) {
            Map<Endpoint, MemberReport> reports = client.fetchReports(addresses);
            if (reports.containsKey(addedMember.raftAddress())
                    && reports.values().stream()
                            .filter(report -> report.peerId().equals(addedMember.peerId())
                                    || report.role() == MemberReport.Role.FOLLOWER)
                            .allMatch(report -> report.members().contains(addedMember)
                                    && report.previousMembers().isEmpty()
                                    && report.commitIndex()
                                            >= leaderReport.lastEntry().index())) {
                return;
            }
            if (System.nanoTime() - startNanos > PROPAGATION_TIMEOUT.toNanos()) {
                throw new IOException(
                        "node.id=%d was added, but not every member has received the change after %d s; repeat the command"
                                .formatted(addedMember.getNodeId(), PROPAGATION_TIMEOUT.toSeconds()));
            }
            Delays.sleepBeforeRetry(SAMPLE_INTERVAL);
        }
    }

    private static List<QuorumMember> excludeNode(List<QuorumMember> members, int nodeId) {
        return members.stream().filter(member -> member.getNodeId() != nodeId).toList();
    }

    private static MemberReport requireLeaderReport(RatisMember member) throws IOException {
        MemberReport report = member.createReport();
        if (report.role() != MemberReport.Role.LEADER) {
            throw new IOException("node.id=%d has role=%s, not LEADER".formatted(report.nodeId(), report.role()));
        }
        return report;
    }
}
