package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leadership goes to a controller that the brokers are connected to. */
class LeaderPlacementTest extends QuorumFixture {
    @Test
    void newLeaderYieldsToAFollowerWithMoreClients() throws Exception {
        nodes.set(0, createNode(1, addresses, Duration.ofSeconds(1)));
        nodes.set(1, createNode(2, addresses, Duration.ofHours(1)));
        nodes.set(2, createNode(3, addresses, Duration.ofHours(1)));
        nodes.get(0).clientCount = 2;
        nodes.get(1).clientCount = 2;
        nodes.get(2).clientCount = 3;

        startQuorum();

        waitUntil(nodes.get(2)::isLeader);
        appendEntries(1);
    }

    @Test
    void leaderWithoutClientsYieldsToAFollowerWithOne() throws Exception {
        startQuorum();
        Thread.sleep(ELECTION_TIMEOUT.multipliedBy(15));
        RaftTestNode follower = findFollower();

        follower.clientCount = 1;

        waitUntil(follower::isLeader);
        appendEntries(1);
    }

    /** The voter hangs until the search has returned, or for a minute. */
    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void hangingVoterDoesNotDelayTheTransfer(String hangingPeerId) throws Exception {
        List<QuorumMember> voters =
                List.of(new QuorumMember("first", addresses.get(2)), new QuorumMember("second", addresses.get(3)));
        CompletableFuture<Integer> hangingReply =
                new CompletableFuture<Integer>().completeOnTimeout(0, 1, TimeUnit.MINUTES);

        LeaderPlacement.Successor successor = LeaderPlacement.findSuccessor(
                voters, voter -> voter.peerId().equals(hangingPeerId) ? hangingReply.join() : 1, 0, Duration.ofDays(1));

        assertThat(hangingReply.complete(0)).as("the voter was still hanging").isTrue();
        assertThat(successor.peerId()).isNotEqualTo(hangingPeerId);
    }

    @Test
    void transfersTheLeadershipWhileAVoterHangs() throws Exception {
        Duration callTimeout = Duration.ofSeconds(1);
        nodes.set(1, createNode(2, addresses, Duration.ofHours(1)));
        startQuorum();
        nodes.get(1).getLog().setClientCounter(() -> {
            LockSupport.parkNanos(callTimeout.multipliedBy(2).toNanos());
            return 0;
        });

        // Each leader counts fewer clients than its follower, so the transfer repeats until one is undisturbed by load.
        List<RaftTestNode> successors = new CopyOnWriteArrayList<>();
        for (RaftTestNode node : List.of(nodes.get(0), nodes.get(2))) {
            var previousCallNanos = new AtomicLong(System.nanoTime() - callTimeout.toNanos());
            node.getLog().setClientCounter(() -> {
                if (!Thread.currentThread().getName().startsWith("raft-call-")) {
                    return 0;
                }
                long nowNanos = System.nanoTime();
                if (nowNanos - previousCallNanos.getAndSet(nowNanos) < callTimeout.toNanos()) {
                    successors.add(node);
                }
                return 1;
            });
        }

        waitUntil(() -> successors.stream().anyMatch(RaftTestNode::isLeader));
    }
}
