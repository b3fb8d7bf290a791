package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes changes of the quorum on its leader. */
final class MembershipChanger {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipChanger.class);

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
            throw new IOException(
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
            throw new IOException(
                    "the controller at %s has node.id=%d, not %d".formatted(raftAddress, report.nodeId(), nodeId));
        }
        QuorumMember member = new QuorumMember(report.peerId(), raftAddress);
        if (leaderReport.members().contains(member)) {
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
        LOG.info("Added controller node.id={} with peerId={} to the quorum", nodeId, member.peerId());
    }

    void removeMember(RatisMember leader, int nodeId) throws IOException {
        List<QuorumMember> currentMembers = requireLeaderReport(leader).members();
        List<QuorumMember> members = excludeNode(currentMembers, nodeId);
        if (members.size() == currentMembers.size()) {
            throw new IOException("node.id=%d is not a member of the quorum".formatted(nodeId));
        }
        int reachableCount = client.fetchReports(
                        members.stream().map(QuorumMember::raftAddress).toList())
                .size();
        if (reachableCount <= members.size() / 2) {
            throw new IOException("without node.id=%d, only %d of %d members would be reachable, which is no majority"
                    .formatted(nodeId, reachableCount, members.size()));
        }
        leader.changeMembers(currentMembers, members);
        LOG.info("Removed controller node.id={} from the quorum", nodeId);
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
