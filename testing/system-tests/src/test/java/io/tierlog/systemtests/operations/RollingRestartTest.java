package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The procedure of docs/operations.md: restart one node, wait for its readiness, and go on. */
class RollingRestartTest {
    private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private volatile boolean restarting = true;

    @Test
    void losesNothingAndCausesNoClientError() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        LoadConfig loadConfig = new LoadConfig(cluster.getBootstrapServers(), Workload.GATEWAY)
                .setPartitionCount(12)
                .setRate(2000)
                .setProducerCount(2)
                .setTopicConfig("segment.bytes", "262144")
                .setTopicConfig("local.retention.ms", "2000");
        try (LoadGenerator load = LoadGenerator.start(loadConfig);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> application = executor.submit(() -> runApplication(clients));
            try {
                for (NodeName.Kind kind : List.of(NodeName.Kind.CONTROLLER, NodeName.Kind.BROKER)) {
                    for (NodeName node : cluster.listNodes(kind)) {
                        load.waitForDeliveries(2000, Conditions.TIMEOUT);
                        cluster.stopNodes(node);
                        cluster.launchNodes(node);
                        Monitoring.waitUntilReady(cluster, node);
                    }
                }
                load.waitForDeliveries(2000, Conditions.TIMEOUT);
            } finally {
                restarting = false;
            }
            assertThat(clients.readValues(PARTITION)).hasSize(application.get()).isNotEmpty();
            System.out.println(
                    "Longest delivery gap: " + load.stop().requireVerified().gapMs() + " ms");
        }
        Conditions.waitUntil(
                "the cluster is healthy", () -> clients.fetchStatus().healthy());
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void reportsStoppedControllerAndReadinessOnlyAfterCatchingUp() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        NodeName broker = NodeName.nameBroker(1);
        NodeName controller = NodeName.nameController(1);
        cluster.stopNodes(controller);
        String expectedProblem = "The controller at %s does not answer"
                .formatted(cluster.getLayout().getAddress(controller));
        Conditions.waitUntil(
                "status names the controller",
                () -> cluster.runCommand("status").stdout().contains(expectedProblem));
        cluster.stopNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        cluster.killNodes(broker);

        cluster.launchNodes(broker, controller);
        Conditions.waitUntil(
                "the broker waits",
                () -> Monitoring.getPath(cluster, broker, "/ready").body().contains("waits for its registration"));
        Conditions.waitUntil(
                "the controller waits",
                () -> Monitoring.getPath(cluster, controller, "/ready")
                        .body()
                        .contains("is in no quorum: it waits at the vote gate"));
        assertThat(Monitoring.getPath(cluster, broker, "/ready").statusCode()).isEqualTo(503);
        assertThat(Monitoring.getPath(cluster, broker, "/health").statusCode()).isEqualTo(200);

        cluster.launchNodes();
        Monitoring.waitUntilReady(cluster, controller);
        Monitoring.waitUntilReady(cluster, broker);
        assertThat(clients.describePartition(PARTITION).isr()).contains(broker.id());
    }

    /**
     * The load generator retries without end, so this application shows what clients with default timeouts see: it writes,
     * reads and commits one record at a time, and any exception ends it. Returns the record count.
     */
    private int runApplication(TestClients clients) throws Exception {
        try (var producer = clients.createProducer(Map.of());
                var consumer = clients.createConsumer(Map.of(
                        "group.id", "application", "auto.offset.reset", "earliest", "enable.auto.commit", false))) {
            consumer.subscribe(List.of(PARTITION.topic()));
            int recordCount = 0;
            for (; restarting; recordCount++) {
                String value = "order-" + recordCount;
                assertThat(producer.send(new ProducerRecord<>(PARTITION.topic(), value))
                                .get()
                                .offset())
                        .isEqualTo(recordCount);
                assertThat(consumer.poll(Conditions.TIMEOUT))
                        .extracting(record -> record.value())
                        .containsExactly(value);
                consumer.commitSync();
            }
            return recordCount;
        }
    }
}
