package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Uploads and eviction that must proceed without writes, without ISR membership, or after an outage. */
class UnattendedTieringScenariosTest extends ScenarioFixture {
    UnattendedTieringScenariosTest() {
        cluster.useLocalAcknowledgements();
        cluster.setNodeSetting("deletion.delay.ms", "0");
    }

    @Test
    void toleratesUnavailableMetadataAtStartUp() throws Exception {
        startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 60 * SEGMENT_RECORD_COUNT);
        flushAndEvict(TOPIC);
        waitUntil(
                "the oldest entries are in a manifest page",
                () -> bucket.listKeys(TOPIC).stream().anyMatch(key -> key.endsWith(".page")));
        long remoteEndOffset = history.getEndOffset(PARTITION);
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 5 * SEGMENT_RECORD_COUNT);
        List<String> segmentKeys = bucket.listSegmentKeys(TOPIC);

        // Remote metadata is in the metadata log and in manifest pages. The brokers start without either.
        bucket.setRules(FaultRule.injectFault(Fault.RESET).withUriPattern("\\.(segment|page)"));
        view.killNodes(NodeName.nameController(1));
        view.killNodes(view.listBrokers());
        cluster.launchNodes(view.listBrokers());
        BackgroundTask consumer = traffic.startConsumer(List.of(PARTITION));
        consumer.waitForSteps(40);
        restoreCluster();

        int maxWaitMs = 500;
        waitUntil("a cold fetch waits instead of failing", () -> {
            RawClient client = view.createRawClient(view.findLeader(PARTITION));
            long startNanos = System.nanoTime();
            var response = client.fetchPartition(PARTITION, 0, maxWaitMs);
            if (!RawClient.checkSuccessOrRetriable(response.errorCode())) {
                return false;
            }
            assertThat(RawClient.listBatches(response)).isEmpty();
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThanOrEqualTo(Duration.ofMillis(maxWaitMs));
            return true;
        });
        assertThat(bucket.listSegmentKeys(TOPIC)).isEqualTo(segmentKeys);
        for (NodeName broker : view.listBrokers()) {
            assertThat(view.describeReplica(broker, PARTITION).localStartOffset())
                    .isEqualTo(remoteEndOffset);
        }

        bucket.clearRules();
        view.waitForPartition(
                PARTITION, "no backlog", state -> state.remoteEndOffset() == history.getEndOffset(PARTITION));
        consumer.stop();
        verifyHistory();
    }

    @Test
    void uploadsAcksOneWritesAndIdlePartitions() throws Exception {
        List<TopicPartition> partitions = startWithTopic(1, Map.of("segment.ms", "1000"));
        int recordCount = SEGMENT_RECORD_COUNT + 10;
        traffic.produceRecords(
                traffic.createProducer(Map.of("acks", "1", "enable.idempotence", false)), partitions, recordCount);

        view.waitForPartition(PARTITION, "uploaded its last record", state -> state.remoteEndOffset() == recordCount);
        view.waitForEviction(TOPIC);
        readHistory(TOPIC);

        // The limit follows the read, so that the read does not race with it.
        history.allowDeletionBelow(PARTITION, recordCount);
        setTopicSetting(TOPIC, "retention.ms", 5000);
        view.waitForPartition(PARTITION, "expired its last record", state -> state.logStartOffset() == recordCount);
        waitUntil("the objects are deleted", () -> bucket.listKeys(TOPIC).isEmpty());
        assertThat(view.findOffset(PARTITION, EARLIEST_TIMESTAMP)).isEqualTo(recordCount);
        assertThat(view.findOffset(PARTITION, LATEST_TIMESTAMP)).isEqualTo(recordCount);
        verifyHistory();
    }

    @Test
    void toleratesAReplicaOutsideTheIsr() throws Exception {
        cluster.setNodeSetting("advertised.host", "localhost");
        startWithTopic(1, Map.of());
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 10 * SEGMENT_RECORD_COUNT);
        NodeName follower = killLeader(PARTITION);
        startWithoutReplication(follower);
        traffic.produceRecords(PARTITION, 10);
        long followerEndOffset = view.describeReplica(follower, PARTITION).endOffset();
        assertThat(followerEndOffset).isEqualTo(10 * SEGMENT_RECORD_COUNT);
        assertThat(view.describeReplica(follower, PARTITION).localStartOffset()).isZero();

        bucket.clearRules();
        waitUntil(
                "the follower has freed its uploaded segments",
                () -> view.describeReplica(follower, PARTITION).localStartOffset() >= followerEndOffset
                        && view.listSegmentFiles(follower, PARTITION).isEmpty());
        assertThat(view.describePartition(PARTITION).isr()).doesNotContain(follower.id());

        view.killNodes(follower);
        verifyHistory();
    }

    /** Starts a broker for which the advertised host resolves to sockets of this test that never answer. */
    private void startWithoutReplication(NodeName broker) throws Exception {
        InetAddress silentAddress = InetAddress.ofLiteral("127.0.0.2");
        for (NodeName peer : view.listOtherBrokers(broker)) {
            for (int port : cluster.getLayout().listPorts(peer)) {
                cluster.addResource(new ServerSocket(port, 50, silentAddress));
            }
        }
        Path hostsFile = Files.writeString(
                cluster.getDirectory().getPath().resolve("hosts"), silentAddress.getHostAddress() + " localhost\n");
        // This variable accepts quotes, which a path with a space needs.
        cluster.setEnvironmentVariable("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=\"" + hostsFile + "\"");
        cluster.startNodes(broker);
        cluster.setEnvironmentVariable("JAVA_TOOL_OPTIONS", "");
    }
}
