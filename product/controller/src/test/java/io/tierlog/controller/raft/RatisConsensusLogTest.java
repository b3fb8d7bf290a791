package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.Endpoint;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.controller.raft.MemberReport.Role;
import io.tierlog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;

class RatisConsensusLogTest extends QuorumFixture {
    @Test
    void keepsEntriesThroughSnapshotsPurgesAndRestarts() throws Exception {
        startQuorum();
        RaftTestNode laggingNode = findFollower();
        laggingNode.stop();
        appendEntries(150);
        laggingNode.start();
        waitUntilAllNodesAgree();
        waitForLeader().getLog().resignLeadership();
        appendEntries(5);
        for (RaftTestNode node : nodes) {
            node.stop();
        }
        assertThat(listFiles(laggingNode, "log_0-")).isEmpty();
        assertThat(listFiles(laggingNode, "snapshot.")).isNotEmpty();
        startNodes();
        appendEntries(1);
        waitUntilAllNodesAgree();
    }

    @Test
    void transfersLeadershipOnRequest() throws Exception {
        startQuorum();
        appendEntries(1);
        RaftTestNode formerLeader = waitForLeader();

        waitUntil(() -> {
            formerLeader.getLog().requestLeadershipTransfer();
            return nodes.stream().anyMatch(node -> !node.equals(formerLeader) && node.isLeader());
        });

        appendEntries(1);
        waitUntilAllNodesAgree();
    }

    @Test
    void appliesEntriesWhileItWritesASnapshot() throws Exception {
        SortedMap<Integer, Endpoint> soleAddress = addresses.headMap(2);
        RaftTestNode node = new RaftTestNode(new RaftConfig(
                1, directory.resolve("sole"), soleAddress.get(1), soleAddress, ELECTION_TIMEOUT, 128, 1 << 20));
        nodes.set(0, node);
        node.snapshotPermission = new CompletableFuture<>();
        node.format();
        node.start();
        try {
            while (node.capturedSnapshotCount.get() == 0) {
                appendEntries(1);
            }
            appendEntries(3);
            assertThat(listFiles(node, "snapshot.")).isEmpty();
        } finally {
            node.snapshotPermission.complete(null);
        }
        appendEntries(40);
        node.stop();

        assertThat(listFiles(node, "snapshot.")).isNotEmpty();
        node.start();
        appendEntries(1);
        assertThat(node.entries.stream().distinct()).containsExactlyElementsOf(acknowledgedEntries);
    }

    @Test
    void syncsSnapshotFromLeaderBeforeItReplacesTheLog() throws Exception {
        startQuorum();
        RaftTestNode laggingNode = findFollower();
        laggingNode.stop();
        appendEntries(150);
        try (RecordingStream syncEvents = new RecordingStream()) {
            Set<String> syncedPaths = ConcurrentHashMap.newKeySet();
            syncEvents.enable("jdk.FileForce").withoutThreshold();
            syncEvents.onEvent(event -> syncedPaths.add(event.getString("path")));
            syncEvents.startAsync();
            laggingNode.start();
            waitUntilAllNodesAgree();
            syncEvents.stop();
            // Ratis receives a snapshot under tmp, and moves it only afterwards.
            assertThat(syncedPaths).anyMatch(path -> path.matches(".*/tmp/snapshot-[^/]+/snapshot\\.\\d+_\\d+"));
        }
    }

    @Test
    void formsNoQuorumWithoutFormatAndRefusesSecondFormat() throws Exception {
        startNodes();
        assertNoLeaderIsElected();
        assertThat(client.describeQuorum())
                .hasSize(3)
                .allMatch(status -> status.report().role() == Role.UNFORMATTED);
        nodes.getFirst().stop();
        nodes.getFirst().format();
        assertThatThrownBy(nodes.getFirst()::format).hasMessageContaining("already holds");
    }

    @Test
    void erasedMemberRejoinsUnderNewPeerIdAndVotes() throws Exception {
        startQuorum();
        appendEntries(100);
        RaftTestNode erasedNode = findFollower();
        erasedNode.stop();
        erasedNode.eraseDisk();
        erasedNode.start();
        waitUntilAllNodesVote();
        assertThat(erasedNode.getLog().createReport().peerId()).doesNotContain("initial");
        nodes.stream()
                .filter(node -> !node.equals(erasedNode))
                .findFirst()
                .orElseThrow()
                .stop();
        appendEntries(3);
        waitUntil(() -> erasedNode.entries.containsAll(acknowledgedEntries));
    }

    @Test
    void memberWithDamagedIdentityRejoinsAfterFullStop() throws Exception {
        startQuorum();
        appendEntries(10);
        for (RaftTestNode node : nodes) {
            node.stop();
        }
        Files.writeString(listFiles(nodes.getFirst(), "identity").getFirst(), "not the contents of an identity file");
        startNodes();
        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    @Test
    void memberWithDamagedLogSegmentCatchesUp() throws Exception {
        startQuorum();
        appendEntries(20);
        waitUntilAllNodesAgree();
        RaftTestNode damagedNode = findFollower();
        damagedNode.stop();
        Path segment = listFiles(damagedNode, "log_0-").getFirst();
        byte[] content = Files.readAllBytes(segment);
        content[content.length / 2] ^= 1;
        Files.write(segment, content);
        damagedNode.start();
        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    @Test
    void voteGateKeepsEntriesThatAnOldCopyHasForgotten() throws Exception {
        rollBackAcknowledgingMember(false);
        assertNoLeaderIsElected();
        assertThat(nodes.get(1).getLog().createReport().role()).isEqualTo(Role.GATED);
        nodes.getFirst().start();
        waitUntilAllNodesAgree();
    }

    @Test
    void voteGateKeepsEntriesWhenErasedMemberIsFormattedAgain() throws Exception {
        rollBackAcknowledgingMember(true);
        assertNoLeaderIsElected();
        nodes.getFirst().start();
        waitUntilAllNodesAgree();
    }

    @Test
    void losesEntriesOfOldCopyWithoutVoteGate() throws Exception {
        rollBackAcknowledgingMember(false);
        client.overrideVoteGate(2);
        client.overrideVoteGate(3);
        assertThat(waitForLeader().entries).doesNotContain(acknowledgedEntries.getLast());
    }

    @Test
    void openedGateStillRefusesVotesForShorterLogs() throws Exception {
        rollBackAcknowledgingMember(false);
        nodes.getFirst().start();
        waitUntil(() ->
                nodes.stream().noneMatch(node -> node.getLog().createReport().role() == Role.GATED));
        nodes.getFirst().stop();
        Thread.sleep(ELECTION_TIMEOUT.multipliedBy(10));
        nodes.getFirst().start();
        waitUntilAllNodesAgree();
    }

    @Test
    void oldCopyCatchesUpUnderRunningLeader() throws Exception {
        startQuorum();
        appendEntries(5);
        RaftTestNode follower = findFollower();
        follower.stop();
        follower.copyDiskTo(directory.resolve("copy"));
        follower.start();
        appendEntries(10);
        waitUntilAllNodesAgree();
        follower.stop();
        follower.restoreDiskFrom(directory.resolve("copy"));
        follower.start();
        waitUntilAllNodesAgree();
    }

    @Test
    void oldCopyOfReplacedPeerIdRejoins() throws Exception {
        startQuorum();
        appendEntries(5);
        RaftTestNode follower = findFollower();
        follower.stop();
        follower.copyDiskTo(directory.resolve("copy"));
        follower.eraseDisk();
        follower.start();
        waitUntilAllNodesVote();
        follower.stop();
        follower.restoreDiskFrom(directory.resolve("copy"));
        follower.start();
        appendEntries(5);
        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    @Test
    void addsAndRemovesMemberOnRequest() throws Exception {
        startQuorum();
        appendEntries(5);
        SortedMap<Integer, Endpoint> extendedAddresses = new TreeMap<>(addresses);
        extendedAddresses.put(4, findFreeAddress());
        RaftTestNode addedNode = createNode(4, extendedAddresses);
        nodes.add(addedNode);
        addedNode.start();
        waitUntil(() -> addedNode.getLog().createReport().role() == Role.JOINING);
        waitUntil(() -> succeeds(() -> client.addMember(4, toRpcAddress(extendedAddresses.get(4)))));
        waitUntilAllNodesAgree();

        RaftTestNode removedNode = nodes.getFirst();
        removedNode.stop();
        waitUntil(() -> succeeds(() -> client.removeMember(1)));
        removedNode.start();
        waitUntil(() -> removedNode.getLog().createReport().role() == Role.JOINING);
        appendEntries(5);
        assertThat(client.describeQuorum())
                .filteredOn(QuorumClient.MemberStatus::voter)
                .extracting(QuorumClient.MemberStatus::nodeId)
                .containsExactly(2, 3, 4);
    }

    /** The two old members commit the new configuration alone, before the slow new member has received it. */
    @Test
    void electsLeaderWithSlowNewMemberRightAfterItsAddition() throws Exception {
        startQuorum();
        appendEntries(5);
        RaftTestNode addedNode = findFollower();
        int nodeId = addedNode.config.nodeId();
        addedNode.stop();
        waitUntil(() -> succeeds(() -> client.removeMember(nodeId))
                || nodes.stream()
                        .filter(RaftTestNode::isLeader)
                        .anyMatch(
                                node -> node.getLog().createReport().getVoters().size() == 2));
        addedNode.start();
        waitUntil(() -> addedNode.getLog().createReport().role() == Role.JOINING);
        addedNode.callDelay = ELECTION_TIMEOUT.multipliedBy(3);
        waitUntil(() -> succeeds(() -> client.addMember(nodeId, toRpcAddress(addresses.get(nodeId)))));
        addedNode.callDelay = Duration.ZERO;
        MemberReport report = addedNode.getLog().createReport();
        assertThat(report.members()).hasSize(3);
        assertThat(report.previousMembers()).isEmpty();
        waitForLeader().stop();
        appendEntries(1);
    }

    @Test
    void removedLeaderAndRemovedFollowerStop() throws Exception {
        startQuorum();
        assertRemovalStopsNode(waitForLeader());
        assertRemovalStopsNode(findFollower());
        appendEntries(3);
    }

    @Test
    void removedLeaderDoesNotAskToRejoinAfterItsRestart() throws Exception {
        startQuorum();
        RaftTestNode removedNode = waitForLeader();
        String oldPeerId = removedNode.getLog().createReport().peerId();
        assertRemovalStopsNode(removedNode);
        appendEntries(3);

        RaftTestNode restartedNode = createNode(removedNode.config.nodeId(), addresses);
        nodes.add(restartedNode);
        restartedNode.start();
        waitUntil(() -> {
            MemberReport report = restartedNode.getLog().createReport();
            return report.role() != Role.UNFORMATTED && !report.peerId().equals(oldPeerId);
        });

        assertThat(new RaftDirectory(new FileSystemDisk(), restartedNode.config.dataDirectory())
                        .readIdentity()
                        .removed())
                .isTrue();
        assertThat(restartedNode.getLog().createReport().role()).isIn(Role.GATED, Role.JOINING);
    }

    @Test
    void removedLeaderKeepsTheFeatureLevelOfItsDirectory() throws Exception {
        startQuorum();
        RaftTestNode leader = waitForLeader();
        RaftDirectory directory = new RaftDirectory(new FileSystemDisk(), leader.config.dataDirectory());
        int finalizedLevel = FeatureLevels.SUPPORTED.maxLevel();
        leader.featureLevel = finalizedLevel;
        waitUntil(() -> {
            try {
                return directory.readFeatureLevel().orElseThrow() == finalizedLevel;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });

        assertRemovalStopsNode(leader);

        assertThat(directory.readFeatureLevel()).hasValue(finalizedLevel);
    }

    @Test
    void restoredMemberTakesInEmptyMembersAndIgnoresOtherLineage() throws Exception {
        startQuorum();
        appendEntries(5);
        for (RaftTestNode node : nodes) {
            node.stop();
        }
        nodes.get(0).eraseDisk();
        nodes.get(1).eraseDisk();
        nodes.get(0).lineage = "restored";
        nodes.get(2).lineage = "original";
        RatisConsensusLog.formatSoleMember(
                new FileSystemDisk(), nodes.getFirst().config, "from the bucket".getBytes(StandardCharsets.UTF_8));
        acknowledgedEntries.clear();
        acknowledgedEntries.add("from the bucket");
        startNodes();
        appendEntries(3);
        waitUntil(() -> nodes.get(1).entries.containsAll(acknowledgedEntries));
        assertThat(nodes.get(2).entries).doesNotContain("from the bucket");

        nodes.get(2).stop();
        nodes.get(2).eraseDisk();
        nodes.get(2).lineage = "";
        nodes.get(2).start();
        waitUntilAllNodesVote();
        waitUntilAllNodesAgree();
    }

    /** Leaves node 1 stopped as the only holder of entries that it committed with node 2, and starts nodes 2 and 3. */
    private void rollBackAcknowledgingMember(boolean formatAgain) throws Exception {
        startQuorum();
        appendEntries(5);
        waitUntilAllNodesAgree();
        RaftTestNode rolledBackNode = nodes.get(1);
        rolledBackNode.stop();
        rolledBackNode.copyDiskTo(directory.resolve("copy"));
        rolledBackNode.start();
        waitUntilAllNodesVote();
        nodes.get(2).stop();
        appendEntries(10);
        nodes.get(0).stop();
        rolledBackNode.stop();
        if (formatAgain) {
            rolledBackNode.eraseDisk();
            rolledBackNode.format();
        } else {
            rolledBackNode.restoreDiskFrom(directory.resolve("copy"));
        }
        rolledBackNode.start();
        nodes.get(2).start();
    }

    private void assertRemovalStopsNode(RaftTestNode node) throws Exception {
        // A removal whose reply is lost cannot be repeated, so the result of the call is not the condition.
        waitUntil(() -> succeeds(() -> client.removeMember(node.config.nodeId())) || !node.fatalErrors.isEmpty());
        waitUntil(() -> !node.fatalErrors.isEmpty());
        assertThat(node.fatalErrors.getFirst()).hasMessageContaining("has left the quorum");
        node.stop();
        nodes.remove(node);
    }
}
