package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The snapshots in the bucket are what a restore needs, so commands report success only while they are intact. */
class SnapshotProtectionTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final NodeName CONTROLLER = NodeName.nameController(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().useLocalAcknowledgements().setControllerCount(1);

    private final List<String> values = RecoveryData.createValues(0, 200);

    @Test
    void reportsReplacesAndSurvivesADamagedSnapshot() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        RecoveryData.stopSnapshotsAfterTopic(cluster, PARTITION.topic());
        clients.produceValues(PARTITION, values);
        clients.flushTopic(PARTITION.topic());
        String damagedKey = damageNewestSnapshot();

        assertThat(cluster.runCommand("verify").requireExitCode(1).stdout()).contains("CORRUPT", damagedKey);
        cluster.getStoreFaults().setRules();
        Conditions.waitUntil("verify passes", () -> cluster.runCommand("verify").exitCode() == 0);

        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.eraseNodes(CONTROLLER);
        damagedKey = damageNewestSnapshot();
        assertThat(RecoveryData.restoreCluster(cluster)
                        .requireSuccess()
                        .parseJson()
                        .get("damageByKey")
                        .has(damagedKey))
                .isTrue();
        cluster.startNodes();
        clients.waitForFullIsr(PARTITION.topic());
        assertThat(clients.readValues(PARTITION)).isEqualTo(values);
    }

    @Test
    void failsFlushAndStatusWhileTheStoreRefusesTheControllers() throws Exception {
        TestClients clients = cluster.start();
        FaultProxy controllerProxy =
                cluster.addResource(FaultProxy.start(0, List.of(cluster.getDirectStoreEndpoint())));
        cluster.stopNodes(CONTROLLER);
        NodeSettings.changeSetting(cluster, "store.endpoint", controllerProxy.getEndpoint(), CONTROLLER);
        cluster.startNodes();
        cluster.runCommand("flush").requireSuccess();

        controllerProxy.setRules(FaultRule.injectFault(Fault.ACCESS_DENIED));
        clients.createTieredTopic(PARTITION.topic(), 1);
        clients.produceValues(PARTITION, values);

        assertThat(cluster.runCommand("flush", "--timeout-seconds=10")
                        .requireExitCode(1)
                        .stderr())
                .contains("snapshot", "403");
        assertThat(clients.fetchStatus().problems())
                .extracting(ClusterStatus.Problem::description)
                .anyMatch(description -> description.contains("controller") && description.contains("403"));

        controllerProxy.setRules();
        cluster.runCommand("flush").requireSuccess();
        cluster.eraseNodes();
        assertThat(RecoveryData.restoreCluster(cluster)
                        .requireSuccess()
                        .parseJson()
                        .get("topicCount")
                        .asInt())
                .isEqualTo(1);
    }

    private String damageNewestSnapshot() throws IOException {
        String key = RecoveryData.listSnapshotKeys(cluster).getLast();
        RecoveryData.changeByte(cluster.getObjectFile(key));
        return key;
    }
}
