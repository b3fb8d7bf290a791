package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeDirectory;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BucketIdentityTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final String OTHER_BUCKET = "other";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void nodesWithAnotherBucketWriteAndDeleteNothing() throws Exception {
        TestClients clients = cluster.start();
        Path otherBucket = Files.createDirectory(
                cluster.getDirectory().getObjectStoreDirectory().resolve(OTHER_BUCKET));
        clients.createTieredTopic(PARTITION.topic(), 1);
        List<String> values = RecoveryData.createValues(0, 600);
        clients.produceValues(PARTITION, values.subList(0, 300));
        clients.flushAndEvict(PARTITION.topic());

        NodeName broker = clients.findLeader(PARTITION);
        launchWithOtherBucket(broker);
        NodeDirectory brokerDirectory = cluster.getDirectory().getNode(broker);
        Conditions.waitUntil(
                "the broker stops",
                () -> !brokerDirectory.isRunning()
                        && Files.readString(brokerDirectory.getLogFile()).contains("is not the bucket of clusterId"));
        clients.produceValues(PARTITION, values.subList(300, 600));
        clients.flushAndEvict(PARTITION.topic());
        assertThat(clients.readValues(PARTITION)).isEqualTo(values);

        NodeName controller = NodeName.nameController(1);
        launchWithOtherBucket(controller);
        Conditions.waitUntil(
                "status names the controller's bucket",
                () -> clients.fetchStatus().problems().stream()
                        .anyMatch(problem -> problem.description().contains("is not the bucket of clusterId")));
        assertThat(otherBucket.resolve("data")).doesNotExist();
        assertThat(otherBucket.resolve("metadata")).doesNotExist();
    }

    private void launchWithOtherBucket(NodeName node) throws Exception {
        cluster.stopNodes(node);
        NodeSettings.changeSetting(cluster, "store.bucket", OTHER_BUCKET, node);
        cluster.launchNodes(node);
    }
}
