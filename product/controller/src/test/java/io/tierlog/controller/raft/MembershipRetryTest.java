package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A membership command that meets a transient state of the quorum waits for its end. */
class MembershipRetryTest extends QuorumFixture {
    @Test
    void addsAMemberWhoseOwnJoinIsInProgress() throws Exception {
        RaftTestNode joiningNode = startHeldJoin();

        client.addMember(joiningNode.config.nodeId(), toRpcAddress(joiningNode.config.listenAddress()));

        assertThat(joiningNode.getLog().createReport().members())
                .extracting(QuorumMember::peerId)
                .contains(joiningNode.getLog().createReport().peerId());
    }

    @Test
    void addsAMemberThatHasNotStartedYet() throws Exception {
        startQuorum();
        RaftTestNode addedNode = findFollower();
        addedNode.stop();
        addedNode.eraseDisk();
        CompletableFuture<Boolean> addition = CompletableFuture.supplyAsync(
                () -> succeeds(() ->
                        client.addMember(addedNode.config.nodeId(), toRpcAddress(addedNode.config.listenAddress()))),
                Thread::startVirtualThread);
        Thread.sleep(Duration.ofSeconds(1));

        addedNode.start();

        assertThat(addition.join()).isTrue();
    }

    @Test
    void removesAMemberOnceTheQuorumHasALeader() throws Exception {
        startQuorum();
        RaftTestNode removedNode = nodes.getFirst();
        removedNode.stop();
        nodes.get(1).stop();
        nodes.get(1).start();
        CompletableFuture<Boolean> removal = CompletableFuture.supplyAsync(
                () -> succeeds(() -> client.removeMember(removedNode.config.nodeId())), Thread::startVirtualThread);
        Thread.sleep(Duration.ofSeconds(1));

        client.overrideVoteGate(2);

        assertThat(removal.join()).isTrue();
        assertThat(client.describeQuorum()).hasSize(2);
        assertThatThrownBy(() -> client.removeMember(removedNode.config.nodeId()))
                .hasMessageContaining("is not a member of the quorum");
    }

    /** Starts an erased member, whose snapshot the leader holds back for the next two seconds. */
    private RaftTestNode startHeldJoin() throws Exception {
        startQuorum();
        appendEntries(150);
        RaftTestNode joiningNode = findFollower();
        waitUntilAllNodesAgree();
        joiningNode.stop();
        joiningNode.eraseDisk();
        nodes.forEach(node -> node.holdCondition = "installSnapshot"::equals);
        joiningNode.start();
        waitUntil(() -> nodes.stream().anyMatch(node -> node.hasHeldCall));
        CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS).execute(() -> nodes.forEach(RaftTestNode::releaseCalls));
        return joiningNode;
    }
}
