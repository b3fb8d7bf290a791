package io.tierlog.systemtests.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PlacementDescription;
import io.tierlog.server.operator.PlacementDescription.BrokerPlacement;
import io.tierlog.server.operator.PlacementDescription.PartitionPlacement;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.operations.Monitoring;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Drain, replace and rebalance while every record that is written is read back and verified. */
class BrokerMoveTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 24;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private TestClients clients;
    private LoadGenerator load;

    @Test
    void drainsABrokerAfterAnInterruptedAttempt() throws Exception {
        startLoad(4);
        int replicaCount = countReplicas(4);
        JsonNode plan = runJsonCommand("broker", "drain", "--broker=4", "--dry-run");
        assertThat(plan.get("copiedReplicaCount").asInt()).isEqualTo(replicaCount);
        assertThat(countReplicas(4)).isEqualTo(replicaCount);
        assertThat(describePlacement().brokers()).noneMatch(BrokerPlacement::drained);

        Process firstAttempt = Programs.createTierlogProcess(
                        "broker",
                        "drain",
                        "--broker=4",
                        "--max-moves-per-broker=1",
                        "--bootstrap-server=" + cluster.getBootstrapServers())
                .start();
        try {
            Conditions.waitUntil("the first replica has moved", () -> countReplicas(4) < replicaCount);
        } finally {
            firstAttempt.destroyForcibly().waitFor();
        }
        CommandResult drain =
                cluster.runCommand("broker", "drain", "--broker=4").requireSuccess();

        assertThat(drain.stderr()).containsPattern("Copied .*B of .*B");
        clients.createTieredTopic("later", 8);
        assertThat(countReplicas(4)).isZero();
        assertThat(runJsonCommand("broker", "drain", "--broker=4").get("moves")).isEmpty();
        assertThat(cluster.runCommand("broker", "drain", "--broker=3")
                        .requireExitCode(1)
                        .stderr())
                .contains("start another broker");
        assertThat(cluster.runCommand("broker", "unregister", "--broker=4")
                        .requireExitCode(1)
                        .stderr())
                .contains("stop its process");
        cluster.stopNodes(NodeName.nameBroker(4));
        Conditions.waitUntil(
                "broker 4 is unregistered",
                () -> cluster.runCommand("broker", "unregister", "--broker=4").exitCode() == 0);
        assertThat(runJsonCommand("broker", "list").get("brokers"))
                .hasSize(3)
                .noneMatch(entry -> entry.at("/broker/drained").asBoolean());
        verifyLoad();
    }

    @Test
    void replacesADestroyedBroker() throws Exception {
        startLoad(3);
        int replicaCount = countReplicas(3);
        addBroker(4);
        cluster.eraseNodes(NodeName.nameBroker(3));
        Conditions.waitUntil(
                "broker 3 is fenced",
                () -> describePlacement().brokers().get(2).status() == BrokerRegistration.Status.FENCED);

        JsonNode result = runJsonCommand("broker", "replace", "--broker=3", "--with=4");

        assertThat(result.get("copiedReplicaCount").asInt()).isEqualTo(replicaCount);
        assertThat(countReplicas(4)).isEqualTo(replicaCount);
        assertThat(describePlacement().brokers())
                .extracting(BrokerPlacement::brokerId)
                .containsExactly(1, 2, 4);
        assertThat(runJsonCommand("broker", "replace", "--broker=3", "--with=4").get("moves"))
                .isEmpty();
        // From here on, every acknowledgement needs the replacement.
        cluster.eraseNodes(NodeName.nameBroker(2));
        verifyLoad();
    }

    @Test
    void replacesADestroyedBrokerWithoutACommand() throws Exception {
        cluster.setNodeSetting("replica.replace.delay.ms", "3000");
        startLoad(4);
        int replicaCount = countReplicas(3);

        cluster.eraseNodes(NodeName.nameBroker(3));
        Conditions.waitUntil("broker 3 has no replica", () -> countReplicas(3) == 0);

        assertThat(cluster.runCommand("audit").requireSuccess().stdout().lines())
                .filteredOn(line -> line.contains("ReplaceReplicas"))
                .hasSize(replicaCount);
        assertThat(Monitoring.getPath(cluster, NodeName.nameController(1), "/metrics")
                        .body())
                .contains("tierlog_controller_replica_moves_total{reason=\"replacement\"} " + replicaCount);
        assertThat(cluster.runCommand("status").stdout()).contains("0 under-replicated", "tierlog broker unregister");

        // From here on, every acknowledgement needs the new replicas.
        cluster.eraseNodes(NodeName.nameBroker(2));
        Conditions.waitUntil(
                "broker 2 is lost",
                () -> clients.getOperatorClient()
                        .sendRequest(new OperatorRequest.DescribeCluster())
                        .controllers()
                        .toString()
                        .contains("lost brokers [2]"));
        assertThat(cluster.runCommand("status").stdout())
                .contains("Replica moves: 0 running, 0 planned; the lost brokers [2] have");
        verifyLoad();
    }

    @Test
    void givesANewBrokerItsShare() throws Exception {
        startLoad(3);
        addBroker(4);
        runJsonCommand("broker", "drain", "--broker=4");
        assertThat(runJsonCommand("partition", "rebalance", "--dry-run")
                        .get("copiedReplicaCount")
                        .asInt())
                .isZero();
        Conditions.waitUntil(
                "the controller has measured the load",
                () -> !clients.getOperatorClient()
                        .sendRequest(new OperatorRequest.DescribeRates())
                        .partitions()
                        .isEmpty());
        runJsonCommand("broker", "undrain", "--broker=4");

        JsonNode result = runJsonCommand("partition", "rebalance");

        long previousRate = result.at("/before/0/replicaBytesPerSecond").asLong();
        assertThat(previousRate).isPositive();
        assertThat(result.at("/after/3/replicaBytesPerSecond").asLong()).isGreaterThan(previousRate / 2);
        assertThat(countReplicas(4))
                .isEqualTo(result.at("/after/3/replicaCount").asInt());
        Conditions.waitUntil(
                "broker 4 leads a partition",
                () -> describePlacement().partitions().stream()
                        .anyMatch(partition -> partition.writableLeaderId() == 4));
        verifyLoad();
    }

    private void startLoad(int brokerCount) throws Exception {
        clients = cluster.setBrokerCount(brokerCount).start();
        load = cluster.addResource(LoadGenerator.start(new LoadConfig(cluster.getBootstrapServers(), Workload.GATEWAY)
                .setTopic(TOPIC)
                .setPartitionCount(PARTITION_COUNT)
                .setProducerCount(2)
                .setRate(1000)
                .setTopicConfig("segment.bytes", "131072")));
        load.waitForDeliveries(3000, Conditions.TIMEOUT);
        clients.flushTopic(TOPIC);
    }

    private void addBroker(int brokerId) throws Exception {
        ClusterLayout layout = cluster.getLayout();
        cluster.getDirectory()
                .configureCluster(
                        new ClusterLayout(brokerId, 1, layout.basePort(), null, layout.bucket(), List.of()), Map.of());
        cluster.startNodes(NodeName.nameBroker(brokerId));
    }

    private void verifyLoad() throws Exception {
        load.waitForDeliveries(2000, Conditions.TIMEOUT);
        load.stop().requireVerified();
        assertThat(describePlacement().partitions()).noneMatch(PartitionPlacement::reassigning);
    }

    private JsonNode runJsonCommand(String... arguments) throws Exception {
        return cluster.runCommand(
                        Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
                .requireSuccess()
                .parseJson();
    }

    private PlacementDescription describePlacement() throws IOException {
        return clients.getOperatorClient().sendRequest(new OperatorRequest.DescribePlacement());
    }

    private int countReplicas(int brokerId) throws IOException {
        return (int) describePlacement().partitions().stream()
                .filter(partition -> partition.originalReplicas().contains(brokerId)
                        || partition.targetReplicas().contains(brokerId))
                .count();
    }
}
