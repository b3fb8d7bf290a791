package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeDirectory;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.Processes;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.common.Endpoint;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One broker at the limits of its memory and of its file descriptors. */
class ProcessLimitsTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final int VERSION = 12;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1).setControllerCount(1);

    @Test
    void staysWithinItsMemoryWhenEightShardsAreRequested() throws Exception {
        TestClients clients = cluster.setEnvironmentVariable(JvmOptions.BROKER_MEMORY_VARIABLE, "614")
                .setNodeSetting("shard.count", "8")
                .start();
        RawTopic topic = createTopic(clients, 32);
        MemoryRecords batch = RawTopic.createBatch("x".repeat(1_000_000));

        // This is enough to fill eight tail caches.
        try (RawConnection connection = new RawConnection(cluster.getLayout().getAddress(BROKER))) {
            for (int count = 0; count < 800; count++) {
                produceBatch(connection, topic, count % 32, batch.slice(0, batch.sizeInBytes()));
            }
        }

        long pid = cluster.getDirectory()
                .getNode(BROKER)
                .findProcess()
                .orElseThrow()
                .pid();
        long peakResidentKib = Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
        assertThat(peakResidentKib >> 10).isBetween(1L, 614L);
    }

    @Test
    void servesManyPartitionsWhileClientsHoldAllTheirDescriptors() throws Exception {
        TestClients clients = cluster.start();
        Endpoint address = cluster.getLayout().getAddress(BROKER);
        cluster.stopNodes(BROKER);
        Process broker = startBrokerWithOpenFileLimit(4096);
        RawTopic topic = createTopic(clients, 1500);
        List<RawConnection> connections = new ArrayList<>();

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 4096; count++) {
                        RawConnection connection = cluster.addResource(new RawConnection(address));
                        connection.call(new ApiVersionsRequestData(), 0);
                        connections.add(connection);
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(connections.size()).isBetween(3194, 3276);
        for (int index = 0; index < 1500; index++) {
            // A batch of this size goes directly to its segment file.
            produceBatch(connections.get(index), topic, index, RawTopic.createBatch("x".repeat(140_000)));
        }

        for (int index = 0; index < 1500; index++) {
            FetchResponseData response =
                    connections.get(index).call(topic.createFetch(0, index).setMaxWaitMs(60_000), VERSION);
            assertThat(RawTopic.readValues(RawTopic.listPartitions(response).getFirst()))
                    .hasSize(1);
        }
        assertThat(broker.isAlive()).isTrue();
        assertThat(cluster.getDirectory().getNode(BROKER).getLogFile())
                .content()
                .doesNotContain("Too many open files");
    }

    private Process startBrokerWithOpenFileLimit(int openFileLimit) throws Exception {
        NodeDirectory node = cluster.getDirectory().getNode(BROKER);
        ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(Processes.createTierlogCommand(
                new JvmOptions(TestCluster.NODE_ENVIRONMENT).getBrokerOptions(1),
                List.of("server", "--config=" + node.getConfigFile()))));
        builder.environment().putAll(TestCluster.NODE_ENVIRONMENT);
        builder.environment().putAll(Map.of("AWS_ACCESS_KEY_ID", "local", "AWS_SECRET_ACCESS_KEY", "local"));
        builder.command().addAll(0, List.of("prlimit", "--nofile=" + openFileLimit));
        Process process = cluster.addResource(new ServiceProcess(builder, node.getLogFile()))
                .getProcess();
        Conditions.waitUntil(
                "the broker has the lowered limit",
                () -> cluster.getClients()
                                .getOperatorClient()
                                .sendRequest(
                                        cluster.getLayout().getAddress(BROKER), new OperatorRequest.DescribeBroker())
                                .metrics()
                                .get("process_max_files")
                        == openFileLimit);
        return process;
    }

    private static RawTopic createTopic(TestClients clients, int partitionCount) throws Exception {
        clients.createTopic(
                new NewTopic("events", partitionCount, (short) 1).configs(Map.of("min.insync.replicas", "1")));
        return new RawTopic("events", Uuid.ZERO_UUID);
    }

    private static void produceBatch(RawConnection connection, RawTopic topic, int index, MemoryRecords batch)
            throws IOException {
        assertThat(RawTopic.getResult(connection.call(topic.createProduce(index, batch), VERSION))
                        .errorCode())
                .isZero();
    }
}
