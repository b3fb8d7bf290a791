package io.tierlog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Members that are interrupted while they join or catch up, or that have a damaged file. */
class MemberRecoveryTest extends QuorumFixture {
    @Test
    void firstLeaderCatchesUpAfterItsFirstEntryIsReplaced() throws Exception {
        AtomicReference<RaftTestNode> firstLeader = new AtomicReference<>();
        for (RaftTestNode node : nodes) {
            node.format();
            node.holdCondition = method -> (method.equals("appendEntries") && firstLeader.compareAndSet(null, node))
                    || node.equals(firstLeader.get());
        }
        startNodes();
        waitUntil(() -> firstLeader.get() != null);
        firstLeader.get().stop();
        nodes.forEach(RaftTestNode::releaseCalls);
        // The other two may still wait for its report.
        for (RaftTestNode node : nodes) {
            succeeds(() -> client.overrideVoteGate(node.config.nodeId()));
        }
        appendEntries(3);
        // After its first call has failed for 3 s, the new leader sends a heartbeat with its commit index.
        Thread.sleep(Duration.ofSeconds(4));

        firstLeader.get().start();

        // Further entries would make the leader send a snapshot.
        waitUntilAllNodesAgree();
    }

    @Test
    void erasedMemberRejoinsAfterARestartDuringItsJoin() throws Exception {
        startQuorum();
        appendEntries(150);
        RaftTestNode joiningNode = findFollower();
        waitUntilAllNodesAgree();
        joiningNode.stop();
        joiningNode.eraseDisk();
        nodes.forEach(node -> node.holdCondition = "installSnapshot"::equals);
        joiningNode.start();
        waitUntil(() -> nodes.stream().anyMatch(node -> node.hasHeldCall));

        joiningNode.stop();
        nodes.forEach(RaftTestNode::releaseCalls);
        joiningNode.start();

        waitForCatchUp(joiningNode);
    }

    @Test
    void restoredQuorumElectsALeaderAfterAnInterruptedJoin() throws Exception {
        RaftTestNode restoredNode = startRestoredNode();
        RaftTestNode joiningNode = nodes.get(1);
        // Holds the configuration that follows the joint one.
        restoredNode.holdCondition = method -> method.equals("appendEntries")
                && fetchReport(restoredNode).getVoters().size() == 2;
        joiningNode.start();
        waitUntil(() -> restoredNode.hasHeldCall);

        joiningNode.stop();
        restoredNode.releaseCalls();
        restoredNode.stop();
        startNodes();

        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    /** A new Ratis leader completes a joint configuration in its log without having committed it. */
    @Test
    void restoredQuorumElectsALeaderWithAJoinerThatLacksItsAddition() throws Exception {
        RaftTestNode restoredNode = startRestoredNode();
        RaftTestNode joiningNode = nodes.get(1);
        restoredNode.holdCondition = method -> method.equals("appendEntries")
                && fetchReport(restoredNode).getVoters().size() > 1;
        joiningNode.start();
        waitUntil(() -> restoredNode.hasHeldCall);
        joiningNode.stop();
        restoredNode.releaseCalls();
        waitUntil(() -> restoredNode.getLog().createReport().getVoters().size() == 2
                && restoredNode.getLog().createReport().role() != MemberReport.Role.LEADER);

        joiningNode.start();
        nodes.get(2).start();

        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    /** The leader sends an entry before it has written it. */
    @Test
    void quorumRecoversWhenOnlyTheJoinerHasItsAddition() throws Exception {
        startQuorum();
        appendEntries(3);
        waitUntilAllNodesAgree();
        RaftTestNode joiningNode = nodes.getLast();
        List<RaftTestNode> voters = nodes.subList(0, 2);
        joiningNode.stop();
        joiningNode.eraseDisk();
        appendEntries(1);
        for (RaftTestNode voter : voters) {
            voter.copyRunningDiskTo(directory.resolve("copy-" + voter.config.nodeId()));
            voter.holdCondition = method -> method.equals("handleCall")
                    && voters.stream()
                            .anyMatch(
                                    node -> !fetchReport(node).previousMembers().isEmpty());
        }
        joiningNode.start();
        // On a slow machine, the leader can lose its majority before the joiner has received the entry.
        waitUntil(() -> joiningNode.getLog().createReport().members().stream()
                        .anyMatch(member ->
                                member.getNodeId() == 3 && !member.peerId().endsWith("initial"))
                || (voters.stream().anyMatch(node -> node.hasHeldCall)
                        && voters.stream().noneMatch(RaftTestNode::isLeader)));

        for (RaftTestNode voter : voters) {
            voter.holdCondition = "handleCall"::equals;
        }
        for (RaftTestNode voter : voters) {
            voter.stop();
        }
        boolean isUncommitted = joiningNode.getLog().createReport().isBeingAdded();
        for (RaftTestNode voter : voters) {
            voter.releaseCalls();
            if (isUncommitted) {
                voter.restoreDiskFrom(directory.resolve("copy-" + voter.config.nodeId()));
            }
            voter.start();
        }

        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    /** A kill between the installation of a snapshot and the deletion of the old log leaves the same files. */
    @Test
    void memberCatchesUpWithALogThatEndsBelowItsSnapshot() throws Exception {
        startQuorum();
        appendEntries(3);
        waitUntilAllNodesAgree();
        RaftTestNode laggingNode = findFollower();
        laggingNode.stop();
        Path oldCopy = directory.resolve("copy");
        laggingNode.copyDiskTo(oldCopy);
        appendEntries(150);
        laggingNode.start();
        waitUntilAllNodesAgree();
        laggingNode.stop();
        for (Path snapshot : listFiles(laggingNode, "snapshot.")) {
            if (snapshot.getParent().endsWith("sm")) {
                Files.copy(
                        snapshot,
                        oldCopy.resolve(laggingNode.config.dataDirectory().relativize(snapshot)));
            }
        }

        laggingNode.restoreDiskFrom(oldCopy);
        appendEntries(1);
        laggingNode.start();

        waitForCatchUp(laggingNode);
    }

    @Test
    void memberStartsWithoutTheSnapshotBelowItsLog() throws Exception {
        startQuorum();
        appendEntries(150);
        RaftTestNode damagedNode = findFollower();
        // A member that lags would receive a snapshot, which can leave its log empty.
        for (int index = 0; index < 20; index++) {
            waitUntilAllNodesAgree();
            appendEntries(1);
        }
        damagedNode.stop();
        for (Path snapshot : listFiles(damagedNode, "snapshot.")) {
            Files.delete(snapshot);
        }

        // A member whose start hangs cannot be stopped.
        nodes.remove(damagedNode);
        assertTimeoutPreemptively(Duration.ofSeconds(60), damagedNode::start);
        nodes.add(damagedNode);

        waitUntilAllNodesAgree();
    }

    @Test
    void erasedMemberRejoinsAlthoughTheSnapshotOfTheLeaderIsDamaged() throws Exception {
        startQuorum();
        appendEntries(150);
        waitUntilAllNodesAgree();
        RaftTestNode joiningNode = findFollower();
        joiningNode.stop();
        joiningNode.eraseDisk();
        for (Path snapshot : listFiles(waitForLeader(), "snapshot.")) {
            if (snapshot.getFileName().toString().matches("snapshot\\.\\d+_\\d+")) {
                byte[] content = Files.readAllBytes(snapshot);
                content[content.length / 2] ^= 1;
                Files.write(snapshot, content);
            }
        }

        joiningNode.start();

        // Further entries would cause the next snapshot.
        waitUntilAllNodesAgree();
    }

    @Test
    void memberRejoinsWithAnEmptyTermFile() throws Exception {
        startQuorum();
        appendEntries(3);
        RaftTestNode damagedNode = findFollower();
        damagedNode.stop();
        for (Path file : listFiles(damagedNode, "raft-meta")) {
            if (file.endsWith("raft-meta")) {
                Files.write(file, new byte[0]);
            }
        }

        damagedNode.start();

        waitForCatchUp(damagedNode);
    }

    @Test
    void leaderThatAppliesNothingIsReplacedAndReportsItsStall() throws Exception {
        startQuorum();
        appendEntries(3);
        RaftTestNode stalledNode = waitForLeader();
        stalledNode.applyPermission = new CompletableFuture<>();

        waitUnderLoad(() -> nodes.stream().anyMatch(node -> !node.equals(stalledNode) && node.isLeader()));

        appendEntries(3);
        waitUntil(() -> String.valueOf(stalledNode.getLog().findWaitReason()).contains("disk"));
        stalledNode.applyPermission.complete(null);
        waitUntilAllNodesAgree();
        waitUntil(() -> stalledNode.getLog().findWaitReason() == null);
    }

    @Test
    void leaderThatIsSlowWithinTheAppendTimeoutIsReplaced() throws Exception {
        startQuorum();
        appendEntries(1);
        RaftTestNode slowNode = waitForLeader();
        byte[] entry = acknowledgedEntries.getFirst().getBytes(StandardCharsets.UTF_8);
        slowNode.setLogWriteDelay(Duration.ofMillis(700));

        waitUntil(() -> {
            slowNode.getLog().appendEntry(entry).exceptionally(_ -> null).join();
            return nodes.stream().anyMatch(node -> !node.equals(slowNode) && node.isLeader());
        });

        slowNode.setLogWriteDelay(Duration.ZERO);
        appendEntries(1);
        waitUntilAllNodesAgree();
    }

    @Test
    void leaderThatAdvancesButLetsAppendsTimeOutIsReplaced() throws Exception {
        startQuorum();
        appendEntries(1);
        RaftTestNode slowNode = waitForLeader();
        slowNode.applyDelay = Duration.ofMillis(500);

        waitUntil(() -> {
            byte[] entry = acknowledgedEntries.getFirst().getBytes(StandardCharsets.UTF_8);
            CompletableFuture.allOf(Stream.generate(() -> slowNode.getLog().appendEntry(entry))
                            .limit(14)
                            .toArray(CompletableFuture<?>[]::new))
                    .exceptionally(_ -> null)
                    .join();
            return nodes.stream().anyMatch(node -> !node.equals(slowNode) && node.isLeader());
        });

        slowNode.applyDelay = Duration.ZERO;
        appendEntries(1);
        waitUntilAllNodesAgree();
    }

    /** A report reads the lineage too, so a hold condition needs a thread without a transport call on its stack. */
    private static MemberReport fetchReport(RaftTestNode node) {
        RatisConsensusLog log = node.getLog();
        return CompletableFuture.supplyAsync(log::createReport, Thread::startVirtualThread)
                .join();
    }

    private void waitForCatchUp(RaftTestNode node) throws InterruptedException {
        waitUnderLoad(() -> node.entries.containsAll(acknowledgedEntries));
    }
}
