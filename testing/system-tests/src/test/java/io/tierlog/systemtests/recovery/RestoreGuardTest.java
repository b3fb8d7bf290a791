package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RestoreGuardTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @TempDir
    Path directory;

    private final List<String> values = RecoveryData.createValues(0, 200);
    private TestClients clients;

    @BeforeEach
    void writeHistory() throws Exception {
        clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        clients.produceValues(PARTITION, values);
        clients.flushTopic(PARTITION.topic());
    }

    @Test
    void refusesARunningClusterAndRehearsesWithoutAChange() throws Exception {
        // As on another site, the configuration names none of the running controllers.
        String configFile = writeConfig("1@127.0.0.1:" + (cluster.getBasePort() + 170));

        assertThat(Programs.runTierlog("restore", "--config", configFile)
                        .requireExitCode(1)
                        .stderr())
                .contains("is running");

        JsonNode report = Programs.runTierlog("restore", "--config", configFile, "--dry-run", "--json")
                .requireSuccess()
                .parseJson();
        assertThat(report.get("topicCount").asInt()).isEqualTo(1);
        assertThat(report.get("generation").asInt()).isEqualTo(1);
        Programs.runTierlog(
                        "restore",
                        "--directory",
                        cluster.getDirectory().getPath().toString(),
                        "--dry-run")
                .requireSuccess();
        assertThat(directory.resolve("data/quorum")).doesNotExist();
        assertThat(cluster.listObjects("metadata/"))
                .noneMatch(object -> object.key().matches(".*/(generation|probe)_.*"));
        clients.createTieredTopic("later", 1);
        clients.flushTopic("later");
    }

    /** Follows the runbook in docs/disasters.md. */
    @Test
    void restoresAfterTheLossOfTwoControllerDisksOnceTheThirdIsStopped() throws Exception {
        clients.produceValues(PARTITION, List.of("tail"));
        cluster.eraseNodes(NodeName.nameController(1), NodeName.nameController(2));
        NodeName survivor = NodeName.nameController(3);
        String configFile = writeConfig("1@%s,3@%s"
                .formatted(
                        cluster.getLayout().getAddress(NodeName.nameController(1)),
                        cluster.getLayout().getAddress(survivor)));
        assertThat(Programs.runTierlog("restore", "--config", configFile)
                        .requireExitCode(1)
                        .stderr())
                .contains("is running", "node.id=3");

        cluster.killNodes();
        Files.move(
                cluster.getDirectory().getNode(survivor).getDataDirectory(),
                cluster.getDirectory().getPath().resolve("controller-3.old"));
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes();

        clients.waitForFullIsr(PARTITION.topic());
        assertThat(clients.readValues(PARTITION))
                .hasSize(values.size() + 1)
                .startsWith(values.toArray(String[]::new))
                .endsWith("tail");
    }

    private String writeConfig(String controllers) throws IOException {
        return Files.write(
                        directory.resolve("controller.properties"),
                        List.of(
                                "role=controller",
                                "node.id=1",
                                "data.directory=" + directory.resolve("data"),
                                "controllers=" + controllers,
                                "store.bucket=" + TestCluster.BUCKET,
                                "store.endpoint=" + cluster.getDirectStoreEndpoint()))
                .toString();
    }
}
