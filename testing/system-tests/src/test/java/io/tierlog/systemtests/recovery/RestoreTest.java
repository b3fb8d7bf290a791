package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.controller.bucket.BucketConfig;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.BucketSnapshots;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RestoreTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setNodeSetting("deletion.delay.ms", "0");

    private final List<String> expectedValues = new ArrayList<>();
    private TestClients clients;

    @BeforeEach
    void writeHistory() throws Exception {
        clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        BucketSnapshots.waitForTopic(cluster, PARTITION.topic());
        produceValues(4000);
        clients.flushAndEvict(PARTITION.topic());
    }

    private List<Long> produceValues(int count) throws Exception {
        List<String> values = RecoveryData.createValues(expectedValues.size(), count);
        expectedValues.addAll(values);
        return clients.produceValues(PARTITION, values);
    }

    private String getClusterPath() {
        return cluster.getDirectory().getPath().toString();
    }

    private void resumeAfterDataLoss() throws Exception {
        clients.getOperatorClient().sendRequest(new OperatorRequest.RecoverPartition(PARTITION.topic(), 0));
        clients.waitForFullIsr(PARTITION.topic());
    }

    @Test
    void restoresTopicsSettingsAndHistoryFromTheBucketAlone() throws Exception {
        cluster.eraseNodes();
        JsonNode report = Programs.runTierlog("restore", "--directory", getClusterPath(), "--json")
                .requireSuccess()
                .parseJson();
        assertThat(report.get("generation").asInt()).isEqualTo(1);
        assertThat(report.get("damageByKey")).isEmpty();
        assertThat(Programs.runTierlog("restore", "--directory", getClusterPath())
                        .requireExitCode(1)
                        .stderr())
                .contains("holds data");
        cluster.startNodes();

        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());
        assertThat(clients.describePartition(PARTITION).remoteEndOffset()).isEqualTo(4000);
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, PARTITION.topic());
        assertThat(clients.getAdmin()
                        .describeConfigs(List.of(topic))
                        .all()
                        .get()
                        .get(topic)
                        .get("segment.bytes")
                        .value())
                .isEqualTo("65536");
        resumeAfterDataLoss();
        assertThat(produceValues(200).getFirst()).isEqualTo(4000 + (1L << 40));
        clients.flushAndEvict(PARTITION.topic());
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedValues);
        JsonNode verification =
                cluster.runCommand("verify", "--json").requireSuccess().parseJson();
        assertThat(verification.get("gaps").findValuesAsText("startOffset")).containsExactly("4000");
    }

    @Test
    void keepsTheTailsOfSurvivingBrokersAndDeletesNothingUntilEnabled() throws Exception {
        produceValues(10);
        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        NodeName restoredController = cluster.listNodes(NodeName.Kind.CONTROLLER)[1];
        Programs.runTierlog(
                        "restore",
                        "--config",
                        cluster.getDirectory()
                                .getNode(restoredController)
                                .getConfigFile()
                                .toString())
                .requireSuccess();
        cluster.startNodes();
        clients.waitForFullIsr(PARTITION.topic());
        assertThat(produceValues(10).getFirst()).isEqualTo(4010 + ReadAhead.MARGIN);
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedValues);

        String firstKey = RecoveryData.listSegmentKeys(cluster).getFirst();
        clients.getAdmin()
                .deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(1000)))
                .all()
                .get();
        Thread.sleep(BucketConfig.DEFAULT.gracePeriod().multipliedBy(2));
        assertThat(cluster.getObjectFile(firstKey)).exists();

        // The other two controllers have joined, so the restored one may fail.
        cluster.killNodes(restoredController);
        Conditions.waitUntil(
                "deletion is enabled",
                () -> cluster.runCommand("enable-deletion").exitCode() == 0);
        Conditions.waitUntil("the expired segment is deleted", () -> !Files.exists(cluster.getObjectFile(firstKey)));
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void keepsADamagedSegmentInTheChainAndReportsIt() throws Exception {
        List<String> keys = RecoveryData.listSegmentKeys(cluster);
        cluster.eraseNodes();
        String damagedKey = keys.get(keys.size() - 2);
        RecoveryData.changeByte(cluster.getObjectFile(damagedKey));
        JsonNode report = Programs.runTierlog("restore", "--directory", getClusterPath(), "--json")
                .requireSuccess()
                .parseJson();
        cluster.startNodes();

        // The report names the object unless a periodic snapshot had recorded it before the disaster.
        assertThat(report.get("damageByKey").fieldNames()).toIterable().isSubsetOf(damagedKey);
        assertThat(report.get("unreachableSegmentCount").asInt()).isZero();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());
        assertThat(clients.describePartition(PARTITION).remoteEndOffset()).isEqualTo(4000);
        assertThat(cluster.runCommand("verify").requireExitCode(1).stdout()).contains(damagedKey);
    }
}
