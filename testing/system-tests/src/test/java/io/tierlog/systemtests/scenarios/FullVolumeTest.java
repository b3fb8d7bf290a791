package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tierlog.cli.cluster.NodeDirectory;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Programs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Another program fills the volume of one broker. The test mounts a small tmpfs, for which it needs root. */
@Tag("external")
class FullVolumeTest extends ScenarioFixture {
    private static final NodeName BROKER = NodeName.nameBroker(1);

    private NodeDirectory node;
    private Path foreignFile;
    private List<TopicPartition> partitions;

    FullVolumeTest() {
        cluster.useLocalAcknowledgements();
    }

    @BeforeEach
    void startWithSmallVolume() throws Exception {
        startCluster();
        node = cluster.getDirectory().getNode(BROKER);
        cluster.eraseNodes(BROKER);
        String mountPoint = Files.createDirectories(node.getDataDirectory()).toString();
        Programs.runProgram("", "mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", mountPoint)
                .requireSuccess();
        cluster.addResource(
                () -> Programs.runProgram("", "umount", "--lazy", mountPoint).requireSuccess());
        cluster.startNodes();
        foreignFile = node.getDataDirectory().resolve("foreign");
        partitions = createTopic(TOPIC, 3, LONG_LOCAL_RETENTION);
        traffic.produceRecords(partitions, 5_000);
        clients.flushTopic(TOPIC);
    }

    @Test
    void brokerLeavesItsIsrsAndRejoinsWhenItHasSpace() throws Exception {
        long processId = node.findProcess().orElseThrow().pid();
        fillVolume();

        traffic.produceRecords(partitions, 5_000);
        for (TopicPartition partition : partitions) {
            assertThat(view.describePartition(partition).isr()).doesNotContain(BROKER.id());
        }
        assertThat(cluster.runCommand("status").stdout()).contains("disk is full");
        assertThat(node.findProcess().orElseThrow().pid()).isEqualTo(processId);

        Files.delete(foreignFile);
        verifyHistory();
    }

    @Test
    void brokerStartsOnAFullVolumeAndEvicts() throws Exception {
        traffic.produceRecords(partitions, 500);
        view.killNodes(BROKER);
        fillVolume();

        cluster.startNodes(BROKER);
        waitUntil(
                "the uploaded segments are evicted",
                () -> view.listReplicas(BROKER, TOPIC).stream()
                        .allMatch(replica -> replica.localStartOffset() >= 5_000));
        traffic.produceRecords(partitions, 500);

        Files.delete(foreignFile);
        verifyHistory();
    }

    private void fillVolume() throws IOException {
        try (OutputStream output = Files.newOutputStream(foreignFile, StandardOpenOption.CREATE_NEW)) {
            byte[] block = new byte[4096];
            assertThatIOException().isThrownBy(() -> {
                for (int index = 0; index <= (256 << 20) / block.length; index++) {
                    output.write(block);
                }
            });
        }
    }
}
