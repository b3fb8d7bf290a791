package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every broker disk is lost, and the bucket lacks the last segment object of a partition. */
class MissingNewestObjectTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void acceptsWritesAfterTheOperatorHasDiscardedTheObject() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        for (String value : List.of("first", "second")) {
            clients.produceValues(PARTITION, List.of(value));
            clients.flushTopic(PARTITION.topic());
        }
        String newestKey = RecoveryData.listSegmentKeys(cluster).getLast();
        cluster.flushAndStop();
        Files.delete(cluster.getObjectFile(newestKey));
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.launchNodes();
        Conditions.waitUntil(
                "status names key=" + newestKey,
                () -> cluster.runCommand("status").stdout().contains(newestKey));

        RecoveryData.discardObject(cluster, PARTITION, 0, true).requireExitCode(1);
        assertThat(RecoveryData.discardObject(cluster, PARTITION, 1, false)
                        .requireExitCode(2)
                        .stderr())
                .contains(newestKey, "offsets 1 to 1");
        RecoveryData.discardObject(cluster, PARTITION, 1, true).requireSuccess();

        assertThat(clients.produceValues(PARTITION, List.of("third"))).containsExactly(2L);
        assertThat(cluster.runCommand("consume", "--topic=events")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("first", "third");
        cluster.runCommand("verify", "--topic=events").requireSuccess();
        Conditions.waitUntil(
                "status no longer names key=" + newestKey,
                () -> !cluster.runCommand("status").stdout().contains(newestKey));
    }

    @Test
    void refusesTheDiscardOfRecordsThatABrokerStillHas() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        clients.produceValues(PARTITION, List.of("first"));
        clients.flushTopic(PARTITION.topic());
        // The scrubber must not rewrite the object.
        RecoveryData.refuseUploads(cluster, "/data/");
        Files.delete(cluster.getObjectFile(RecoveryData.listSegmentKeys(cluster).getFirst()));

        assertThat(RecoveryData.discardObject(cluster, PARTITION, 0, true)
                        .requireExitCode(1)
                        .stderr())
                .contains("still has");
        assertThat(clients.readValues(PARTITION)).containsExactly("first");
    }
}
