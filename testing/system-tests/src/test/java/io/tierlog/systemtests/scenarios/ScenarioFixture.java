package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.broker.ReplicaStatus;
import io.tierlog.cli.client.PartitionOffsets;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ElectionNotNeededException;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster of three brokers for each test, clients that record their history, and the check that ends a scenario. */
abstract class ScenarioFixture {
    static final String TOPIC = "events";
    static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    static final int SEGMENT_BYTES = 65_536;

    /** A full segment holds slightly fewer records than this. */
    static final int SEGMENT_RECORD_COUNT = SEGMENT_BYTES / RecordHistory.VALUE_BYTES;

    /** Makes each leader serve the history from its own files until the final check evicts them. */
    static final Map<String, String> LONG_LOCAL_RETENTION = Map.of("local.retention.ms", "3600000");

    /** One controller starts faster; a scenario that needs a quorum sets its own count. */
    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    final RecordHistory history = new RecordHistory();
    TestClients clients;
    ClusterView view;
    BucketView bucket;
    RecordingClients traffic;

    void startCluster() throws Exception {
        clients = cluster.start();
        view = new ClusterView(cluster);
        bucket = new BucketView(cluster, view);
        traffic = new RecordingClients(cluster, view, history);
    }

    /** Starts the cluster and creates {@link #TOPIC}. */
    List<TopicPartition> startWithTopic(int partitionCount, Map<String, String> overrides) throws Exception {
        startCluster();
        return createTopic(TOPIC, partitionCount, overrides);
    }

    /** Creates a topic with the smallest segments and a short local retention, unless {@code overrides} say otherwise. */
    List<TopicPartition> createTopic(String topic, int partitionCount, Map<String, String> overrides) throws Exception {
        Map<String, String> settings =
                new HashMap<>(Map.of("segment.bytes", String.valueOf(SEGMENT_BYTES), "local.retention.ms", "1"));
        settings.putAll(overrides);
        clients.createTopic(new NewTopic(topic, partitionCount, (short) 3).configs(settings));
        return listPartitions(topic);
    }

    void setTopicSetting(String topic, String name, long value) throws Exception {
        var change = new AlterConfigOp(new ConfigEntry(name, String.valueOf(value)), AlterConfigOp.OpType.SET);
        waitUntil("topic=%s has %s=%d".formatted(topic, name, value), () -> {
            clients.getAdmin()
                    .incrementalAlterConfigs(
                            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                    .all()
                    .get();
            return true;
        });
    }

    void deleteRecords(TopicPartition partition, long endOffset) throws Exception {
        history.allowDeletionBelow(partition, endOffset);
        clients.getAdmin()
                .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(endOffset)))
                .all()
                .get();
    }

    /** Uploads the whole topic and deletes its local copies. */
    void flushAndEvict(String topic) throws Exception {
        setTopicSetting(topic, "local.retention.ms", 1);
        clients.flushTopic(topic);
        view.waitForEviction(topic);
    }

    /** Makes {@code broker} the preferred and the actual leader of every partition of the topic. */
    void moveLeadership(String topic, NodeName broker) throws Exception {
        List<Integer> replicas = Stream.concat(Stream.of(broker), Stream.of(view.listOtherBrokers(broker)))
                .map(NodeName::id)
                .toList();
        Set<TopicPartition> partitions = Set.copyOf(listPartitions(topic));
        waitUntil(broker + " leads topic=" + topic, () -> {
            clients.getAdmin()
                    .alterPartitionReassignments(partitions.stream()
                            .collect(Collectors.toMap(
                                    partition -> partition, _ -> Optional.of(new NewPartitionReassignment(replicas)))))
                    .all()
                    .get();
            for (var failure : clients.getAdmin()
                    .electLeaders(ElectionType.PREFERRED, partitions)
                    .partitions()
                    .get()
                    .values()) {
                if (failure.isPresent() && !(failure.get() instanceof ElectionNotNeededException)) {
                    throw new ExecutionException(failure.get());
                }
            }
            return view.listReplicas(broker, topic).stream()
                            .filter(ReplicaStatus::leader)
                            .count()
                    == partitions.size();
        });
    }

    /** Kills the leader of {@code partition}, and returns it when another broker leads. */
    NodeName killLeader(TopicPartition partition) throws Exception {
        NodeName leader = view.findLeader(partition);
        view.killNodes(leader);
        view.findLeader(partition);
        return leader;
    }

    /** Starts the stopped nodes, and waits until {@link #TOPIC} has its full ISR. */
    void restoreCluster() throws Exception {
        cluster.startNodes();
        clients.waitForFullIsr(TOPIC);
    }

    void verifyHistory() throws Exception {
        verifyHistory(TOPIC);
    }

    /**
     * Ends the faults, and checks that each acknowledged record within retention is read exactly once at its offset:
     * with each broker as the leader, and then from the store alone. The bucket must pass {@code verify}.
     */
    void verifyHistory(String topic) throws Exception {
        cluster.startNodes();
        bucket.clearRules();
        clients.waitForFullIsr(topic);
        for (NodeName broker : view.listBrokers()) {
            moveLeadership(topic, broker);
            readHistory(topic);
        }
        flushAndEvict(topic);
        readHistory(topic);
        assertThat(runVerify(0).get("unknownObjects")).isEmpty();
    }

    /** Runs {@code tierlog verify}, and returns its result. */
    JsonNode runVerify(int expectedExitCode) throws IOException, InterruptedException {
        return cluster.runCommand("verify", "--json")
                .requireExitCode(expectedExitCode)
                .parseJson();
    }

    /** Reads the topic from its earliest offsets, which must not exceed what the test has allowed to be deleted. */
    void readHistory(String topic) throws Exception {
        List<TopicPartition> partitions = listPartitions(topic);
        Map<TopicPartition, Long> earliestOffsets =
                PartitionOffsets.listOffsets(clients.getAdmin(), partitions, OffsetSpec.earliest());
        earliestOffsets.forEach((partition, offset) -> assertThat(offset)
                .as("earliest offset of %s", partition)
                .isBetween(0L, history.getDeletableEndOffset(partition)));
        traffic.readRecords(earliestOffsets);
    }

    private List<TopicPartition> listPartitions(String topic) throws IOException {
        return view.describeTopic(topic).partitions().stream()
                .map(entry -> new TopicPartition(topic, entry.index()))
                .toList();
    }
}
