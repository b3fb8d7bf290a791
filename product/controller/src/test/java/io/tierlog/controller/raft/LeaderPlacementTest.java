package io.tierlog.controller.raft;

import java.time.Duration;
import org.junit.jupiter.api.Test;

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
}
