package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.PartitionId;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Reads the state of a cluster in which some brokers are stopped or paused, without waiting for those. */
final class ClusterView {
    private final TestCluster cluster;
    private final OperatorClient operator;
    private final Set<NodeName> pausedNodes = ConcurrentHashMap.newKeySet();
    private final Map<String, UUID> topicIds = new ConcurrentHashMap<>();

    ClusterView(TestCluster cluster) throws IOException {
        this.cluster = cluster;
        this.operator = cluster.getClients().getOperatorClient();
    }

    void pauseNodes(NodeName... nodes) throws Exception {
        pausedNodes.addAll(List.of(nodes));
        cluster.pauseNodes(nodes);
    }

    void resumeNodes(NodeName... nodes) throws Exception {
        cluster.resumeNodes(nodes);
        pausedNodes.removeAll(List.of(nodes));
    }

    void killNodes(NodeName... nodes) throws Exception {
        cluster.killNodes(nodes);
        pausedNodes.removeAll(List.of(nodes));
    }

    NodeName[] listBrokers() throws IOException {
        return cluster.listNodes(NodeName.Kind.BROKER);
    }

    NodeName[] listOtherBrokers(NodeName... excludedBrokers) throws IOException {
        return Stream.of(listBrokers())
                .filter(broker -> !List.of(excludedBrokers).contains(broker))
                .toArray(NodeName[]::new);
    }

    List<NodeName> listResponsiveBrokers() throws IOException {
        return Stream.of(listBrokers())
                .filter(broker -> !pausedNodes.contains(broker)
                        && cluster.getDirectory().getNode(broker).isRunning())
                .toList();
    }

    RawClient createRawClient(NodeName broker) throws IOException {
        return new RawClient(cluster.getLayout().getAddress(broker));
    }

    /** Returns the topic as the first responsive broker knows it. */
    TopicEntry describeTopic(String topic) throws IOException {
        IOException failure = new IOException("No broker describes topic=" + topic);
        for (NodeName broker : listResponsiveBrokers()) {
            try {
                return describeTopic(broker, topic);
            } catch (IOException brokerFailure) {
                failure.addSuppressed(brokerFailure);
            }
        }
        throw failure;
    }

    TopicEntry describeTopic(NodeName broker, String topic) throws IOException {
        TopicEntry entry = operator
                .sendRequest(cluster.getLayout().getAddress(broker), new OperatorRequest.DescribeCluster())
                .topics()
                .stream()
                .filter(candidate -> candidate.name().equals(topic))
                .findFirst()
                .orElseThrow(() -> new IOException(broker + " does not know topic=" + topic));
        topicIds.put(topic, entry.topicId());
        return entry;
    }

    /** Returns the id of a topic, also after its deletion. */
    UUID getTopicId(String topic) throws IOException {
        UUID topicId = topicIds.get(topic);
        return topicId != null ? topicId : describeTopic(topic).topicId();
    }

    PartitionEntry describePartition(TopicPartition partition) throws IOException {
        return describeTopic(partition.topic()).partitions().get(partition.partition());
    }

    BrokerDescription describeBroker(NodeName broker) throws IOException {
        return operator.sendRequest(cluster.getLayout().getAddress(broker), new OperatorRequest.DescribeBroker());
    }

    List<ReplicaStatus> listReplicas(NodeName broker, String topic) throws IOException {
        UUID topicId = getTopicId(topic);
        return describeBroker(broker).replicas().stream()
                .filter(replica -> replica.partitionId().topicId().equals(topicId))
                .toList();
    }

    ReplicaStatus describeReplica(NodeName broker, TopicPartition partition) throws IOException {
        return listReplicas(broker, partition.topic()).stream()
                .filter(replica -> replica.partitionId().index() == partition.partition())
                .findFirst()
                .orElseThrow();
    }

    double getMetric(NodeName broker, String name) throws IOException {
        return Objects.requireNonNull(describeBroker(broker).metrics().get(name), name);
    }

    /** Returns the sum of a metric over the responsive brokers. */
    double sumMetric(String name) throws IOException {
        double sum = 0;
        for (NodeName broker : listResponsiveBrokers()) {
            sum += getMetric(broker, name);
        }
        return sum;
    }

    long measureDataBytes(NodeName broker) {
        return measureBytes(
                cluster.getDirectory().getNode(broker).getDataDirectory().toFile());
    }

    /** Returns the size of a file or directory tree. A file that disappears meanwhile counts as empty. */
    private static long measureBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(ClusterView::measureBytes).sum();
    }

    /** Returns the files of a replica's segments, in offset order. */
    List<Path> listSegmentFiles(NodeName broker, TopicPartition partition) throws IOException {
        Path directory = cluster.getDirectory()
                .getNode(broker)
                .getDataDirectory()
                .resolve("logs")
                .resolve(new PartitionId(getTopicId(partition.topic()), partition.partition()).toString());
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
    }

    /** Waits until exactly one responsive broker leads the partition, and returns it. It needs no controller. */
    NodeName findLeader(TopicPartition partition) throws IOException, InterruptedException {
        return waitForValue(partition + " has a responsive leader", () -> {
            List<NodeName> leaders = new ArrayList<>();
            for (NodeName broker : listResponsiveBrokers()) {
                if (isLeader(broker, partition)) {
                    leaders.add(broker);
                }
            }
            return leaders.size() == 1 ? leaders.getFirst() : null;
        });
    }

    /** Returns the first offset that a leader reports for {@code timestamp}; any error on the way must be retriable. */
    long findOffset(TopicPartition partition, long timestamp) throws IOException, InterruptedException {
        return waitForValue("the leader of %s answers timestamp=%d".formatted(partition, timestamp), () -> {
            var response = createRawClient(findLeader(partition)).listOffset(partition, timestamp);
            return RawClient.checkSuccessOrRetriable(response.errorCode()) ? response.offset() : null;
        });
    }

    PartitionEntry waitForPartition(TopicPartition partition, String description, Predicate<PartitionEntry> condition)
            throws IOException, InterruptedException {
        return waitForValue(partition + " has " + description, () -> {
            PartitionEntry state = describePartition(partition);
            if (!condition.test(state)) {
                throw new IllegalStateException("state=" + state);
            }
            return state;
        });
    }

    /** Waits until each responsive broker has evicted every record of the topic. */
    void waitForEviction(String topic) throws IOException, InterruptedException {
        for (NodeName broker : listResponsiveBrokers()) {
            waitUntil(broker + " has evicted topic=" + topic, () -> {
                for (ReplicaStatus replica : listReplicas(broker, topic)) {
                    if (replica.localStartOffset() < replica.endOffset()) {
                        throw new IllegalStateException("replica=" + replica);
                    }
                }
                return true;
            });
        }
    }

    private boolean isLeader(NodeName broker, TopicPartition partition) {
        try {
            return describeReplica(broker, partition).leader();
        } catch (IOException _) {
            // The broker is starting or stopping.
            return false;
        }
    }

    /** Polls {@code query} until it returns a value other than null. */
    static <T> T waitForValue(String description, Callable<T> query) throws IOException, InterruptedException {
        AtomicReference<T> value = new AtomicReference<>();
        waitUntil(description, () -> {
            value.set(query.call());
            return value.get() != null;
        });
        return value.get();
    }
}
