package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code partition recover} with a missing tail object. */
class UnreadableTailRecoveryTest {
    private static final TopicPartition PARTITION = new TopicPartition("invoices", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void givesUpOnlyTheOffsetsThatItHasShownAndReportsTheRecordedGap() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3).configs(Map.of("remote.ack.enable", "true")));
        for (String value : List.of("first", "second", "third")) {
            clients.produceValues(PARTITION, List.of(value));
        }
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        List<ObjectStore.ObjectSummary> objects = cluster.listObjects("tail/").stream()
                .filter(object -> object.sizeBytes() > 0)
                .toList();
        assertThat(objects).hasSize(3);
        Files.delete(cluster.getObjectFile(objects.get(1).key()));
        cluster.startNodes();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());

        CommandResult refusal = cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireExitCode(1);
        assertThat(refusal.stderr()).contains("To give up the offsets 1 to 2");
        assertThat(clients.describePartition(PARTITION).gaps()).isEmpty();

        CommandResult recovery = cluster.runCommand(
                        "partition", "recover", "--all", "--accept-data-loss", "--skip-unreadable")
                .requireSuccess();
        assertThat(recovery.stdout()).contains("Partition invoices-0 skips the offsets from 1 to");
        assertThat(clients.readValues(PARTITION)).containsExactly("first");
    }
}
