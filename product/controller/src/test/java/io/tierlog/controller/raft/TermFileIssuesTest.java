package io.tierlog.controller.raft;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.ExpectedFailure;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.junit.jupiter.api.Test;

/** A failed write of the file in which Ratis stores the term and the vote. */
class TermFileIssuesTest extends QuorumFixture {
    @Test
    @ExpectedFailure("A member that has failed to store a term acknowledges entries of that term")
    void acceptsNoEntryOfATermThatItHasNotStored() throws Exception {
        RaftTestNode node = createNode(3, addresses, Duration.ofHours(1));
        nodes.set(2, node);
        startQuorum();
        appendEntries(1);
        waitUntilAllNodesAgree();
        RaftTestNode leader = waitForLeader();
        Path termFile = listFiles(node, "raft-meta").stream()
                .filter(path -> path.endsWith("raft-meta"))
                .findFirst()
                .orElseThrow();
        // Ratis writes the term into this file, and then renames it.
        Files.createDirectories(termFile.resolveSibling("raft-meta.tmp").resolve("child"));
        long storedTerm = readTerm(termFile);

        leader.stop();
        leader.start();
        appendEntries(1);
        waitUntil(() -> node.entries.contains(acknowledgedEntries.getLast()) || !node.fatalErrors.isEmpty());

        assertThat(readTerm(termFile)).isEqualTo(storedTerm);
        assertPromise(() -> assertThat(node.entries).doesNotContain(acknowledgedEntries.getLast()));
    }

    private static long readTerm(Path termFile) throws IOException {
        Properties properties = new Properties();
        properties.load(new StringReader(Files.readString(termFile)));
        return Long.parseLong(properties.getProperty("term"));
    }
}
