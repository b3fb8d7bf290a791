package io.tierlog.systemtests.recovery;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.support.Polling;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug of the controller on which {@code restore} has run. */
class RestoredControllerIssuesTest {
    private static final NodeName RESTORED = NodeName.nameController(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1);

    /** The old copy must elect itself in a term above that of the others, which an extra election among them prevents. */
    @Test
    @ExpectedFailure(
            value = "A disk from when the restored controller ran alone makes the other two discard their logs",
            timingDependent = true)
    void keepsTheLogsOfIntactControllersWhenOneDiskIsOld() throws Exception {
        cluster.start().createTopic(new NewTopic("events", 1, (short) 1));
        cluster.flushAndStop();
        NodeName[] controllers = cluster.listNodes(NodeName.Kind.CONTROLLER);
        cluster.eraseNodes(controllers);
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes(NodeName.STORE, RESTORED);
        Path oldDisk = getDataDirectory(RESTORED).resolveSibling("backup");
        cluster.pauseNodes(RESTORED);
        Programs.runProgram("", "cp", "-a", getDataDirectory(RESTORED).toString(), oldDisk.toString())
                .requireSuccess();
        cluster.resumeNodes(RESTORED);
        cluster.startNodes();
        cluster.getClients().createTopic(new NewTopic("later", 1, (short) 1));
        cluster.killNodes();
        cluster.eraseNodes(RESTORED);
        Files.move(oldDisk, getDataDirectory(RESTORED));

        cluster.launchNodes(NodeName.STORE, RESTORED);
        // A correct controller shows no change while it waits for the others.
        Thread.sleep(Duration.ofSeconds(8));
        cluster.launchNodes(controllers);
        boolean discarded = Polling.waitUntil(
                Duration.ofSeconds(30),
                () -> Stream.of(2, 3)
                        .anyMatch(nodeId -> Files.exists(getDataDirectory(NodeName.nameController(nodeId))
                                .resolve("quorum.discarded"))));

        assertPromise(() -> assertThat(discarded)
                .as("an intact controller has discarded its log")
                .isFalse());
    }

    private Path getDataDirectory(NodeName node) {
        return cluster.getDirectory().getNode(node).getDataDirectory();
    }
}
