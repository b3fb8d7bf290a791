package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A change that protects records or removes access is acknowledged only when a restore would have it. */
class ProtectiveChangeTest {
    private static final List<String> CHANGES = List.of(
            "topic alter --topic=scans --config=retention.ms=999000999",
            "acl remove --user=revoked --topic=scans --operation=read",
            "acl add --user=denied --topic=scans --operation=read --deny",
            "user delete --user=former");

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().useLocalAcknowledgements().setControllerCount(1).setBrokerCount(1);

    @BeforeEach
    void startCluster() throws Exception {
        SecuredCluster.start(cluster).createUser("former");
        cluster.addCommandOption("--node-config="
                + cluster.getDirectory().getNode(NodeName.nameBroker(1)).getConfigFile());
        runCommand("topic create --replication-factor=1 --topic=scans --config=retention.ms=600000");
        runCommand("acl add --user=revoked --topic=scans --operation=read");
    }

    @Test
    void appliesButDoesNotAcknowledgeChangesDuringAStoreOutage() throws Exception {
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.SERVER_ERROR));

        for (String change : CHANGES) {
            assertNotDurable(change);
        }
        assertNotDurable(CHANGES.getFirst());

        assertChangesInForce();
        runCommand("topic alter --topic=scans --config=retention.ms=600000");
    }

    @Test
    void restoresAcknowledgedChanges() throws Exception {
        for (String change : CHANGES) {
            runCommand(change);
        }

        cluster.killNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        cluster.killNodes();
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        Programs.runTierlog("restore", "--directory=" + cluster.getDirectory().getPath())
                .requireSuccess();
        cluster.startNodes();

        assertChangesInForce();
    }

    private void assertNotDurable(String change) throws Exception {
        var result = cluster.runCommand(change.split(" ", -1));
        assertThat(result.exitCode()).as(change).isOne();
        assertThat(result.stderr()).contains("in force, but not durable yet");
    }

    private void assertChangesInForce() throws Exception {
        assertThat(runCommand("topic describe --topic=scans")).contains("999000999");
        assertThat(runCommand("acl list")).contains("denied").doesNotContain("revoked");
        assertThat(runCommand("user list")).doesNotContain("former");
    }

    private String runCommand(String commandLine) throws Exception {
        return cluster.runCommand(commandLine.split(" ", -1)).requireSuccess().stdout();
    }
}
