package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tiering on a replicated store of several nodes, behind injected latency, throttling and errors. */
@Tag("external")
class MultiNodeStoreTest extends ScenarioFixture {
    private static final String LARGE_TOPIC = "large";

    private SeaweedStore store;
    private List<TopicPartition> partitions;

    MultiNodeStoreTest() {
        cluster.useLocalAcknowledgements();
        cluster.setNodeSetting("deletion.delay.ms", "0");
    }

    @BeforeEach
    void startBehindFaults() throws Exception {
        store = cluster.addResource(
                new SeaweedStore(cluster.getDirectory().getPath().resolve("seaweedfs")));
        store.startService();
        cluster.setControllerCount(3).useStore(store.getEndpoints());
        partitions = startWithTopic(6, Map.of("segment.bytes", "262144"));
        bucket.setRules(
                FaultRule.addLatency(Duration.ofMillis(30)),
                FaultRule.addLatency(Duration.ofMillis(500)).withProbability(0.05),
                FaultRule.injectFault(Fault.THROTTLE).withProbability(0.05),
                FaultRule.injectFault(Fault.SERVER_ERROR).withProbability(0.03),
                FaultRule.injectFault(Fault.RESET).withProbability(0.02),
                FaultRule.injectFault(Fault.LOSE_RESPONSE).withProbability(0.02));
    }

    @Test
    void keepsTieringWhenAStoreNodeStopsUnderLoad() throws Exception {
        BackgroundTask producer = traffic.startProducer(partitions, 10);
        BackgroundTask consumer = traffic.startConsumer(partitions);
        BackgroundTask replay = traffic.startTask(() -> readHistory(TOPIC));
        waitForMoreUploads();

        assertThat(store.killLargestVolumeServer()).isGreaterThan(1 << 20);
        waitForMoreUploads();
        producer.stop();
        consumer.stop();
        replay.stop();

        // New processes have empty caches, so the objects that had a copy on the stopped node are read again.
        flushAndEvict(TOPIC);
        view.killNodes(view.listBrokers());
        restoreCluster();
        readHistory(TOPIC);
        for (Fault fault : List.of(Fault.THROTTLE, Fault.SERVER_ERROR, Fault.RESET, Fault.LOSE_RESPONSE)) {
            assertThat(bucket.getFaultCount(fault)).as("%s", fault).isPositive();
        }
        verifyHistory();
    }

    @Test
    void completesMultipartUploadsAndCleansUpAfterALeaderChange() throws Exception {
        TopicPartition largePartition = createTopic(LARGE_TOPIC, 1, Map.of("segment.bytes", String.valueOf(13 << 20)))
                .getFirst();
        BackgroundTask producer = traffic.startProducer(partitions, 10);
        BackgroundTask largeProducer = traffic.startProducer(List.of(largePartition), 1000);
        waitUntil(
                "a multipart upload is incomplete",
                () -> cluster.listIncompleteUploads().stream().anyMatch(key -> key.startsWith("data/")));
        killLeader(largePartition);
        largeProducer.stop();
        waitForMoreUploads();
        producer.stop();
        restoreCluster();

        flushAndEvict(LARGE_TOPIC);
        readHistory(LARGE_TOPIC);
        clients.getAdmin().deleteTopics(List.of(LARGE_TOPIC)).all().get();
        waitUntil(
                "the deleted topic has no objects",
                () -> bucket.listKeys(LARGE_TOPIC).isEmpty());
        bucket.waitForOrphanDeletion(TOPIC);
        verifyHistory();
    }

    private void waitForMoreUploads() throws Exception {
        long expectedOffset = history.getEndOffset(PARTITION) + 1500;
        for (TopicPartition partition : partitions) {
            view.waitForPartition(
                    partition, "remoteEndOffset=" + expectedOffset, state -> state.remoteEndOffset() >= expectedOffset);
        }
    }
}
