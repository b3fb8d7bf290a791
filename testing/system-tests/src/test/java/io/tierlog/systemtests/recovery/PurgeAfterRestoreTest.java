package io.tierlog.systemtests.recovery;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A broker is stopped from before a restore until after a purge. */
class PurgeAfterRestoreTest {
    private static final TopicPartition PARTITION = new TopicPartition("personal", 0);
    private static final NodeName STOPPED_BROKER = NodeName.nameBroker(3);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void brokerErasesThePurgedTopicWhenItStarts() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        clients.produceValues(PARTITION, RecoveryData.createValues(0, 100));
        clients.flushTopic(PARTITION.topic());
        Conditions.waitUntil(STOPPED_BROKER + " has a segment file", this::hasSegmentFile);
        cluster.stopNodes(STOPPED_BROKER);
        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.eraseNodes(NodeName.nameController(1));
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes(NodeName.nameController(1), NodeName.nameBroker(1), NodeName.nameBroker(2));
        cluster.runCommand("enable-deletion").requireSuccess();
        cluster.runCommand("topic", "delete", "--topic=personal").requireSuccess();
        cluster.runCommand("topic", "purge", "--topic=personal", "--timeout-seconds=120")
                .requireSuccess();
        cluster.startNodes(STOPPED_BROKER);

        Conditions.waitUntil(STOPPED_BROKER + " has no segment file", Duration.ofSeconds(30), () -> !hasSegmentFile());
    }

    private boolean hasSegmentFile() throws IOException {
        try (Stream<Path> paths =
                Files.walk(cluster.getDirectory().getNode(STOPPED_BROKER).getDataDirectory())) {
            return paths.anyMatch(path -> path.toString().endsWith(".log"));
        }
    }
}
