package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Damage to the two files of Ratis that have no checksum. */
class RaftFileIssuesTest extends QuorumFixture {
    /** An election after the snapshot puts the voters into the log again, which hides the damage. */
    @Test
    void detectsADamagedListOfVoters() throws Exception {
        startQuorum();
        appendEntries(100);
        waitUntilAllNodesAgree();
        RaftTestNode node = findFollower();
        node.stop();
        int otherNodeId = node.config.nodeId() % 3 + 1;
        replaceText(node, "raft-meta.conf", otherNodeId + "-initial", otherNodeId + "-hnitial");

        node.start();

        assertThat(node.getLog().createReport().hasVoter(otherNodeId + "-hnitial"))
                .isFalse();
        waitUntilAllNodesVote();
    }

    /** An earlier release wrote no copy. */
    @Test
    void keepsALogWhoseCopyOfTheVotersIsMissingOrDamaged() throws Exception {
        startQuorum();
        appendEntries(100);
        waitUntilAllNodesAgree();
        RaftTestNode node = findFollower();
        String peerId = node.getLog().createReport().peerId();
        node.stop();
        Files.delete(listFiles(node, "voters").getFirst());
        node.start();
        node.stop();
        replaceText(node, "voters", "-initial", "-hnitial");

        node.start();

        assertThat(node.getLog().createReport().peerId()).isEqualTo(peerId);
        waitUntilAllNodesVote();
    }

    @Test
    void rejoinsWithADamagedTermFile() throws Exception {
        startQuorum();
        RaftTestNode node = findFollower();
        node.stop();
        replaceText(node, "raft-meta", "term=", "uerm=");

        node.start();

        waitUntilAllNodesVote();
    }

    private static void replaceText(RaftTestNode node, String fileName, String text, String replacement)
            throws IOException {
        Path file = listFiles(node, fileName).stream()
                .filter(path -> path.endsWith(fileName))
                .findFirst()
                .orElseThrow();
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(content).contains(text);
        Files.writeString(file, content.replace(text, replacement), StandardCharsets.ISO_8859_1);
    }
}
