package io.tierlog.controller.raft;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.controller.raft.MemberReport.Role;
import io.tierlog.simulatedio.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;

/** One old or damaged directory costs no entry, also in a quorum that has grown from one member, or that has five. */
class OldDiskTest extends QuorumFixture {
    @Test
    void diskFromWhenTheRestoredMemberRanAloneElectsNobody() throws Exception {
        RaftTestNode restoredNode = startRestoredNode();
        restoredNode.copyRunningDiskTo(directory.resolve("copy"));
        growAndStopQuorum();

        restoredNode.restoreDiskFrom(directory.resolve("copy"));

        assertRecoveryWithFirstNodeStartedAlone();
    }

    @Test
    void restoredMemberWithoutItsLogElectsNobody() throws Exception {
        RaftTestNode restoredNode = startRestoredNode();
        growAndStopQuorum();

        FileUtils.deleteFully(restoredNode.config.dataDirectory().resolve("quorum/log"));

        assertRecoveryWithFirstNodeStartedAlone();
    }

    @Test
    void restoredMemberWithoutItsConfigurationElectsNobody() throws Exception {
        RaftTestNode restoredNode = startRestoredNode();
        growAndStopQuorum();

        Files.delete(listFiles(restoredNode, "raft-meta.conf").getFirst());

        assertRecoveryWithFirstNodeStartedAlone();
    }

    @Test
    @ExpectedFailure("A copy of a restored controller from before its first start leads a quorum of its own")
    void diskFromBeforeTheFirstStartElectsNobody() throws Exception {
        RaftTestNode restoredNode = formatRestoredNode();
        restoredNode.copyDiskTo(directory.resolve("copy"));
        restoredNode.start();
        growAndStopQuorum();
        restoredNode.restoreDiskFrom(directory.resolve("copy"));

        restoredNode.start();

        // Under load, the election can take longer than assertNoLeaderIsElected waits.
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        waitUntil(() -> restoredNode.isLeader() || System.nanoTime() - deadlineNanos > 0);
        assertPromise(
                () -> assertThat(restoredNode.isLeader()).as("the copy leads").isFalse());
    }

    /** Nothing distinguishes this copy from a new restore, so it leads a quorum of its own until the operator erases it. */
    @Test
    void diskFromBeforeTheFirstStartMakesNobodyDiscardALog() throws Exception {
        RaftTestNode restoredNode = formatRestoredNode();
        restoredNode.copyDiskTo(directory.resolve("copy"));
        restoredNode.start();
        long lastTerm = growAndStopQuorum();
        restoredNode.restoreDiskFrom(directory.resolve("copy"));
        restoredNode.start();
        waitForLeader();
        while (restoredNode.getLog().createReport().term() <= lastTerm) {
            restoredNode.stop();
            restoredNode.start();
            waitUntil(() -> restoredNode.isLeader() || succeeds(() -> client.overrideVoteGate(1)));
            waitForLeader();
        }

        nodes.get(1).start();
        nodes.get(2).start();
        Thread.sleep(ELECTION_TIMEOUT.multipliedBy(10));
        restoredNode.stop();
        restoredNode.eraseDisk();
        restoredNode.start();

        assertNoIntactLogIsDiscarded();
        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    /**
     * A suspended leader still counts what the restarted member has acknowledged and forgotten, so one more
     * acknowledgement in its term could commit an entry that only two of five logs have.
     */
    @Test
    void restartEndsTheTermOfALeaderThatHasNotReported() throws Exception {
        addresses.put(4, findFreeAddress());
        addresses.put(5, findFreeAddress());
        nodes.clear();
        for (int nodeId : addresses.keySet()) {
            nodes.add(createNode(nodeId, addresses, nodeId == 1 ? Duration.ofSeconds(1) : Duration.ofHours(1)));
        }
        startQuorum();
        appendEntries(3);
        waitUntilAllNodesAgree();
        nodes.getFirst().stop();
        long term = nodes.get(2).getLog().createReport().term();
        assertThat(sendHeartbeat(term).getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);

        nodes.get(1).stop();
        nodes.get(1).start();
        waitUntil(() -> nodes.get(1).getLog().createReport().role() != Role.GATED);

        assertThat(sendHeartbeat(term).getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
    }

    @Test
    void fourOfFiveMembersElectALeaderAfterAFullStop() throws Exception {
        addresses.put(4, findFreeAddress());
        addresses.put(5, findFreeAddress());
        nodes.clear();
        addresses.keySet().forEach(nodeId -> nodes.add(createNode(nodeId, addresses)));
        startQuorum();
        appendEntries(3);
        for (RaftTestNode node : nodes) {
            node.stop();
        }
        nodes.removeFirst();

        startNodes();

        appendEntries(1);
        waitUntilAllNodesAgree();
    }

    /** Sends a heartbeat of node 1 to node 3. */
    private AppendEntriesReplyProto sendHeartbeat(long term) throws IOException {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("1-initial"))
                        .setReplyId(ByteString.copyFromUtf8("3-initial"))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisMember.GROUP_ID.toByteString())))
                .setLeaderTerm(term)
                .build();
        Duration timeout = Duration.ofSeconds(30);
        PeerClient peerClient = new PeerClient(
                clientSystem.getEnvironment(),
                clientSystem.getEnvironment().threads().createEventLoop("former-leader"),
                timeout);
        PeerMessage.RaftCall call =
                new PeerMessage.RaftCall(PeerMessage.RaftMethod.APPEND_ENTRIES, "3-initial", "", request.toByteArray());
        return AppendEntriesReplyProto.parseFrom(peerClient
                .callPeer(addresses.get(3), call, PeerMessage.RaftReply.class, timeout)
                .reply());
    }

    /** Returns the last term. The entries purge the first configurations from the logs. */
    private long growAndStopQuorum() throws Exception {
        nodes.get(1).start();
        nodes.get(2).start();
        waitUntilAllNodesVote();
        appendEntries(100);
        waitUntilAllNodesAgree();
        long term = waitForLeader().getLog().createReport().term();
        // With the leader stopped last, the others elect no successor.
        RaftTestNode leader = waitForLeader();
        for (RaftTestNode node :
                nodes.stream().sorted(Comparator.comparing(leader::equals)).toList()) {
            node.stop();
            FileUtils.deleteFully(getDiscardedDirectory(node));
        }
        return term;
    }

    private void assertRecoveryWithFirstNodeStartedAlone() throws Exception {
        nodes.getFirst().start();
        assertNoLeaderIsElected();
        nodes.get(1).start();
        nodes.get(2).start();
        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
        assertNoIntactLogIsDiscarded();
    }

    private void assertNoIntactLogIsDiscarded() {
        assertThat(getDiscardedDirectory(nodes.get(1))).doesNotExist();
        assertThat(getDiscardedDirectory(nodes.get(2))).doesNotExist();
    }

    private static Path getDiscardedDirectory(RaftTestNode node) {
        return node.config.dataDirectory().resolve("quorum.discarded");
    }
}
