package io.tierlog.controller.raft;

import io.tierlog.controller.consensus.ConsensusLog;
import java.io.IOException;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership away from a controller that brokers do not list or cannot reach, which would fence them. A new leader
 * yields to a follower with more clients. An established one yields only if it has none, so that single brokers that come
 * and go cause no transfer. Owned by the supervisor's thread.
 */
final class LeaderPlacement {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderPlacement.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    // In samples, of which there is one per election timeout.
    private static final int NEW_LEADER_PERIOD = 10;
    private static final int NEW_LEADER_DEFICIT_LIMIT = 2;

    /** Longer than the time for which a standby still counts a broker that has stopped. */
    private static final int ESTABLISHED_LEADER_DEFICIT_LIMIT = 24;

    private final PeerClient client;
    private final IntSupplier clientCounter;
    private long term;
    private long termSampleCount;
    private int deficitCount;

    LeaderPlacement(PeerClient client, IntSupplier clientCounter) {
        this.client = client;
        this.clientCounter = clientCounter;
    }

    void checkLeadership(RatisMember member) throws IOException {
        long leaderTerm = member.getLeaderTerm();
        if (leaderTerm != term) {
            term = leaderTerm;
            termSampleCount = 0;
            deficitCount = 0;
        }
        boolean isNewLeader = ++termSampleCount <= NEW_LEADER_PERIOD;
        if (leaderTerm == ConsensusLog.NOT_LEADER || (!isNewLeader && clientCounter.getAsInt() > 0)) {
            deficitCount = 0;
            return;
        }
        MemberReport report = member.createReport();
        String successorId = null;
        int successorCount = 0;
        for (QuorumMember voter : report.members()) {
            int count = voter.peerId().equals(report.peerId()) ? 0 : fetchClientCount(voter);
            if (count > successorCount) {
                successorId = voter.peerId();
                successorCount = count;
            }
        }
        int ownCount = clientCounter.getAsInt();
        deficitCount = successorCount > ownCount ? deficitCount + 1 : 0;
        if (deficitCount >= (isNewLeader ? NEW_LEADER_DEFICIT_LIMIT : ESTABLISHED_LEADER_DEFICIT_LIMIT)) {
            LOG.warn(
                    "This controller offers its leadership to peerId={}, because {} brokers and readers are connected there, and {} here. Check their controllers setting",
                    successorId,
                    successorCount,
                    ownCount);
            deficitCount = 0;
            termSampleCount = 0;
            member.transferLeadership(successorId);
        }
    }

    private int fetchClientCount(QuorumMember voter) throws IOException {
        try {
            return client.callPeer(
                            voter.raftAddress(),
                            new PeerMessage.GetClientCount(),
                            PeerMessage.ClientCount.class,
                            CALL_TIMEOUT)
                    .count();
        } catch (PeerCallException e) {
            return 0;
        }
    }
}
