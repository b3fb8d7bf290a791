package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One {@code partition recover --all} of partitions that each had an open upload, which the controller must look for in the bucket. */
class ManyPartitionsRecoveryTest {
    private static final int PARTITION_COUNT = 48;
    private static final String SEARCH_PATTERN = "prefix=(data|metadata)";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private TestClients clients;

    @BeforeEach
    void eraseBrokersDuringUploads() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic("scans", PARTITION_COUNT, (short) 3)
                .configs(Map.of("remote.ack.enable", "true", "segment.ms", "1000")));
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.RESET).withMethod("PUT").withUriPattern("/data/"));
        try (var producer = clients.createProducer(Map.of())) {
            IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> producer.send(new ProducerRecord<>("scans", index, null, "scan-" + index)))
                    .toList()
                    .forEach(send -> assertThat(send).succeedsWithin(Duration.ofMinutes(1)));
        }
        // The segments close, and their uploads begin.
        Thread.sleep(4000);
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        Conditions.waitUntil(
                "every partition is read-only",
                () -> clients.fetchStatus().topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition -> partition.metadata().readOnly()));
    }

    @Test
    void completesDespiteOccasionalStoreErrors() throws Exception {
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.THROTTLE)
                        .withUriPattern("prefix=metadata")
                        .withInterval(5));

        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();

        assertRecordsSurvive();
    }

    @Test
    void overlapsTheStoreCallsOfPartitions() throws Exception {
        Duration latency = Duration.ofMillis(500);
        cluster.getStoreFaults().setRules(FaultRule.addLatency(latency).withUriPattern(SEARCH_PATTERN));
        long startNanos = System.nanoTime();

        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();

        // Each partition takes two requests, and each request two listings.
        Duration sequentialDuration = latency.multipliedBy(4 * PARTITION_COUNT);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(sequentialDuration);
        assertRecordsSurvive();
    }

    private void assertRecordsSurvive() throws Exception {
        for (int index : List.of(0, PARTITION_COUNT / 2, PARTITION_COUNT - 1)) {
            assertThat(clients.readPartition(new TopicPartition("scans", index)))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("scan-" + index);
        }
    }
}
