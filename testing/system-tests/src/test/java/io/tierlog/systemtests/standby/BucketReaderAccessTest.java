package io.tierlog.systemtests.standby;

import static io.tierlog.systemtests.standby.ReplicaReaderFixture.READER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.operations.Monitoring;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Whom a reader with {@code metadata.source=bucket} serves, and for how long. */
class BucketReaderAccessTest {
    private static final TopicPartition PARTITION = new TopicPartition("billing", 0);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().setControllerCount(1).setBrokerCount(1).setReaderCount(1);

    @Test
    void hasItsOwnUsersAndAcls() throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        writeHistory(secured.clients());
        secured.createUser("dispatch");
        secured.allowOperation("dispatch", AclOperation.READ, ResourceType.TOPIC, "billing");
        secured.allowOperation("auditor", AclOperation.READ, ResourceType.TOPIC, "billing");
        cluster.killNodes(READER);
        NodeSettings.changeSetting(cluster, "metadata.source", "bucket", READER);
        NodeSettings.changeSetting(cluster, "super.users", "", READER);
        NodeSettings.changeSetting(
                cluster, "cluster.secret.file", secured.authority().replaceFile("own", "7".repeat(32)), READER);
        cluster.launchNodes(READER);

        Path passwordFile = secured.authority().replaceFile("password", SecuredCluster.PASSWORD);
        Conditions.waitUntil(
                "the reader has created the user",
                () -> runOnReader("user", "set", "--user=auditor", "--password-file=" + passwordFile)
                                .exitCode()
                        == 0);
        for (Map<String, ?> clusterLogin : List.of(
                secured.createSettings("dispatch", SecuredCluster.PASSWORD),
                cluster.getDirectory().createClientProperties())) {
            assertThatThrownBy(() -> connectToReader(clusterLogin).readValues(PARTITION))
                    .hasRootCauseInstanceOf(SaslAuthenticationException.class);
        }
        TestClients auditor = connectToReader(secured.createSettings("auditor", SecuredCluster.PASSWORD));
        assertThatThrownBy(() -> auditor.readValues(PARTITION))
                .hasRootCauseInstanceOf(TopicAuthorizationException.class);

        runOnReader("acl", "add", "--user=auditor", "--topic=billing", "--operation=read")
                .requireSuccess();
        cluster.killNodes(READER);
        cluster.launchNodes(READER);
        Conditions.waitUntil(
                "the auditor reads the history",
                () -> auditor.readValues(PARTITION).equals(List.of("invoice")));
        assertThat(secured.clients()
                        .getAdmin()
                        .describeUserScramCredentials()
                        .users()
                        .get())
                .doesNotContain("auditor");

        runOnReader("acl", "remove", "--user=auditor", "--topic=billing", "--operation=read")
                .requireSuccess();
        assertThatThrownBy(() -> auditor.readValues(PARTITION))
                .hasRootCauseInstanceOf(TopicAuthorizationException.class);
    }

    @Test
    void servesOldMetadataOnlyIfThePrimaryIsLost() throws Exception {
        writeHistory(cluster.setNodeSetting("metadata.max.age.ms", "10000").start());
        ReplicaReaderFixture replica = ReplicaReaderFixture.start(cluster, Duration.ZERO, 1);
        TestClients readerClients = cluster.createReaderClients();
        Conditions.waitUntil(
                "the reader has the history",
                () -> readerClients.readValues(PARTITION).equals(List.of("invoice")));

        cluster.killNodes(NodeName.nameBroker(1), NodeName.nameController(1), NodeName.STORE);
        Conditions.waitUntil("the metadata is too old", () -> replica.getMetric("reader_metadata_age_seconds") > 11);
        assertThat(Monitoring.getPath(cluster, READER, "/ready").body()).contains("metadata.max.age.ms=10000");
        try (var consumer = readerClients.createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            assertThat(consumer.poll(Duration.ofSeconds(2))).isEmpty();

            cluster.killNodes(READER);
            NodeSettings.changeSetting(cluster, "metadata.primary.lost", true, READER);
            cluster.launchNodes(READER);
            assertThat(consumer.poll(Conditions.TIMEOUT))
                    .extracting(record -> record.value())
                    .containsExactly("invoice");
        }
        replica.assertNoWriteAndNoDamage();
    }

    private static void writeHistory(TestClients clients) throws Exception {
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, List.of("invoice"));
        clients.flushTopic(PARTITION.topic());
    }

    private TestClients connectToReader(Map<String, ?> settings) throws Exception {
        return cluster.addResource(new TestClients(cluster.getLayout().getReaderServers(), settings));
    }

    private CommandResult runOnReader(String... arguments) throws Exception {
        ProcessBuilder builder = Programs.createTierlogProcess(arguments);
        builder.command().add("--bootstrap-server=" + cluster.getLayout().getReaderServers());
        builder.command()
                .add("--node-config=" + cluster.getDirectory().getNode(READER).getConfigFile());
        return Programs.runProgram(builder, "");
    }
}
