package io.tierlog.controller.raft;

import io.tierlog.controller.consensus.ConsensusLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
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

    record Successor(String peerId, int clientCount) {}

    private final PeerClient client;
    private final IntSupplier clientCounter;
    private long term;
    private long termSampleCount;
    private int deficitCount;

    LeaderPlacement(PeerClient client, IntSupplier clientCounter) {
        this.client = client;
        this.clientCounter = clientCounter;
    }

    void checkLeadership(RatisMember member) throws InterruptedException {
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
        int ownCount = clientCounter.getAsInt();
        Successor successor = findSuccessor(member.createReport(), ownCount);
        deficitCount = successor == null ? 0 : deficitCount + 1;
        if (successor != null
                && deficitCount >= (isNewLeader ? NEW_LEADER_DEFICIT_LIMIT : ESTABLISHED_LEADER_DEFICIT_LIMIT)) {
            LOG.warn(
                    "This controller offers its leadership to peerId={}, because {} brokers and readers are connected there, and {} here. Check their controllers setting",
                    successor.peerId(),
                    successor.clientCount(),
                    ownCount);
            deficitCount = 0;
            termSampleCount = 0;
            member.transferLeadership(successor.peerId());
        }
    }

    private @Nullable Successor findSuccessor(MemberReport ownReport, int ownCount) throws InterruptedException {
        List<QuorumMember> voters = ownReport.members().stream()
                .filter(voter -> !voter.peerId().equals(ownReport.peerId()))
                .toList();
        return findSuccessor(voters, this::fetchClientCount, ownCount, CALL_TIMEOUT);
    }

    /** Returns the first voter that reports more than {@code ownCount} clients, without waiting for silent ones. */
    static @Nullable Successor findSuccessor(
            List<QuorumMember> voters, ToIntFunction<QuorumMember> clientCountQuery, int ownCount, Duration timeout)
            throws InterruptedException {
        BlockingQueue<Successor> replies = new LinkedBlockingQueue<>();
        voters.forEach(voter -> Thread.startVirtualThread(
                () -> replies.add(new Successor(voter.peerId(), clientCountQuery.applyAsInt(voter)))));
        for (int replyCount = 0; replyCount < voters.size(); replyCount++) {
            Successor reply = replies.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
            if (reply == null || reply.clientCount() > ownCount) {
                return reply;
            }
        }
        return null;
    }

    private int fetchClientCount(QuorumMember voter) {
        try {
            return client.callPeer(
                            voter.raftAddress(),
                            new PeerMessage.GetClientCount(),
                            PeerMessage.ClientCount.class,
                            CALL_TIMEOUT)
                    .count();
        } catch (IOException e) {
            return 0;
        }
    }
}
