package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.BucketSnapshots;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller on which {@code restore} has run. */
class RestoredControllerTest {
    private static final NodeName RESTORED = NodeName.nameController(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1);

    @Test
    void keepsTheLogsOfIntactControllersWhenOneDiskIsOld() throws Exception {
        cluster.start().createTopic(new NewTopic("events", 1, (short) 1));
        cluster.flushAndStop();
        NodeName[] controllers = cluster.listNodes(NodeName.Kind.CONTROLLER);
        cluster.eraseNodes(controllers);
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes(NodeName.STORE, RESTORED);
        Path logFile = cluster.getDirectory().getNode(RESTORED).getLogFile();
        Conditions.waitUntil(
                "the restored controller is active",
                () -> Files.readString(logFile).contains("generation=1 in term"));
        Path oldDisk = getDataDirectory(RESTORED).resolveSibling("backup");
        cluster.pauseNodes(RESTORED);
        Programs.runProgram("", "cp", "-a", getDataDirectory(RESTORED).toString(), oldDisk.toString())
                .requireSuccess();
        cluster.resumeNodes(RESTORED);
        cluster.startNodes();
        cluster.getClients().createTopic(new NewTopic("later", 1, (short) 1));
        Conditions.waitUntil(
                "the others have joined",
                () -> cluster.getClients().fetchStatus().healthy());
        cluster.killNodes();
        cluster.eraseNodes(RESTORED);
        Files.move(oldDisk, getDataDirectory(RESTORED));

        cluster.launchNodes(NodeName.STORE, RESTORED);
        // A correct controller shows no change while it waits for the others.
        Thread.sleep(Duration.ofSeconds(8));
        cluster.startNodes();
        Conditions.waitUntil(
                "every controller has caught up",
                () -> cluster.getClients().fetchStatus().healthy());

        assertThat(cluster.getClients().getAdmin().listTopics().names().get()).contains("events", "later");
        for (int nodeId = 2; nodeId <= 3; nodeId++) {
            assertThat(getDataDirectory(NodeName.nameController(nodeId)).resolve("quorum.discarded"))
                    .doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leadsNoQuorumWithACopyFromBeforeItsFirstStart(boolean startsInAStoreOutage) throws Exception {
        cluster.start().createTopic(new NewTopic("events", 1, (short) 1));
        cluster.flushAndStop();
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        RecoveryData.restoreCluster(cluster).requireSuccess();
        Path oldDisk = getDataDirectory(RESTORED).resolveSibling("backup");
        Programs.runProgram("", "cp", "-a", getDataDirectory(RESTORED).toString(), oldDisk.toString())
                .requireSuccess();
        cluster.startNodes();
        cluster.getClients().createTopic(new NewTopic("later", 1, (short) 1));
        BucketSnapshots.waitForTopic(cluster, "later");
        Conditions.waitUntil(
                "the others have joined",
                () -> cluster.getClients().fetchStatus().healthy());
        cluster.killNodes();
        cluster.eraseNodes(RESTORED);
        Files.move(oldDisk, getDataDirectory(RESTORED));
        Path logFile = cluster.getDirectory().getNode(RESTORED).getLogFile();
        int logLength = Files.readString(logFile).length();

        if (startsInAStoreOutage) {
            cluster.launchNodes(RESTORED);
            Pattern failedListing =
                    Pattern.compile("(?s)Cannot check whether.*(Cannot check whether|generation=1 in term)");
            Conditions.waitUntil(
                    "the controller leads or lists the bucket again",
                    () -> failedListing.matcher(Files.readString(logFile)).find(logLength));
            cluster.startNodes(NodeName.STORE);
        } else {
            cluster.startNodes(NodeName.STORE);
            cluster.launchNodes(RESTORED);
        }

        Pattern outcome = Pattern.compile("generation=1 in term|waits for a leader to join");
        Conditions.waitUntil(
                "the controller leads or waits",
                () -> outcome.matcher(Files.readString(logFile)).find(logLength));
        assertThat(Files.readString(logFile).substring(logLength)).doesNotContain("generation=1 in term");
        cluster.startNodes();
        Conditions.waitUntil(
                "every controller has caught up",
                () -> cluster.getClients().fetchStatus().healthy());
        assertThat(cluster.getClients().getAdmin().listTopics().names().get()).contains("events", "later");
    }

    private Path getDataDirectory(NodeName node) {
        return cluster.getDirectory().getNode(node).getDataDirectory();
    }
}
