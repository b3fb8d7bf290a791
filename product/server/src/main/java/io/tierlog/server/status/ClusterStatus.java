package io.tierlog.server.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tierlog.broker.ReplicaStatus;
import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.CoordinatorMetrics;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.PartitionHealth;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.diagnosis.Slowdown;
import io.tierlog.server.lag.GroupLag;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.BrokerEntry;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PendingDeletionSummary;
import io.tierlog.tiering.TieringStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controller's metadata joined with each broker's local state. This is the document of {@code status --json}.
 *
 * @param slowdowns the causes of slow writes that are not severe enough to be among the {@code problems}
 */
public record ClusterStatus(
        UUID clusterId,
        int generation,
        boolean healthy,
        boolean controllerReachable,
        List<Problem> problems,
        List<Problem> slowdowns,
        List<ControllerStatus> controllers,
        ClockStatus clocks,
        List<GroupLag> groupLags,
        List<Broker> brokers,
        List<Reader> readers,
        List<Topic> topics) {

    private static final int MAX_LAG_COUNT = 1000;

    /** Something that needs attention, and what to do about it. */
    public record Problem(String description, String action) {}

    /** One broker; {@code usage} is null if it did not answer. */
    public record Broker(
            int brokerId,
            String address,
            @Nullable String rack,
            BrokerRegistration.Status status,
            @Nullable DemotionCause demotionCause,
            @Nullable Usage usage) {}

    /**
     * The local state of a broker.
     *
     * @param uploadLagMs how long its oldest closed segment has been waiting for an upload
     * @param timeUntilFullMs -1 while uploads keep up
     * @param groupUsageRatio the used part of the memory for consumer groups; new groups are refused from 1 on
     */
    public record Usage(
            int leaderCount,
            int replicaCount,
            long uploadLagMs,
            long timeUntilFullMs,
            long diskUsableBytes,
            int damagedSegmentCount,
            long storeErrorCount,
            double groupUsageRatio,
            TieringStatus tiering,
            Counters counters) {}

    /** Totals since the start of a broker; {@code uploadedBytes} counts batches as produced. */
    public record Counters(
            long producedBytes,
            long sentBytes,
            long uploadedBytes,
            long scrubbedObjectCount,
            long repairedObjectCount) {}

    /** One running reader; {@code storeFailure} is null unless its recent reads have failed. */
    public record Reader(
            int readerId,
            String address,
            @Nullable String rack,
            @Nullable String storeFailure) {}

    /** One topic. */
    public record Topic(
            String name,
            boolean internal,
            List<Partition> partitions,
            @Nullable PendingDeletionSummary pendingDeletion) {}

    /** One partition; {@code leaderReplica} is null if there is no leader or it did not answer. */
    public record Partition(
            @JsonUnwrapped PartitionEntry metadata,
            @Nullable ReplicaStatus leaderReplica) {
        @JsonProperty
        public PartitionHealth getHealth() {
            return PartitionHealth.classifyReplicas(
                    metadata.leaderId(),
                    metadata.readOnly(),
                    metadata.isr().size(),
                    metadata.minIsrSize(),
                    metadata.replicas().size() - metadata.addingReplicas().size());
        }
    }

    /** Queries the cluster. A broker that does not answer is reported as a problem. */
    public static ClusterStatus fetchStatus(OperatorClient client) throws IOException, InterruptedException {
        ClusterDescription cluster = client.sendRequest(new OperatorRequest.DescribeCluster());
        Map<Integer, BrokerDescription> descriptions = new ConcurrentHashMap<>();
        Map<Integer, String> errors = new ConcurrentHashMap<>();
        // A fenced broker is usually dead or frozen, and a request to it would only wait for its timeout.
        List<BrokerEntry> liveBrokers = cluster.brokers().stream()
                .filter(broker -> broker.status() != BrokerRegistration.Status.FENCED)
                .toList();
        ParallelCalls.applyToAll(liveBrokers, broker -> {
            try {
                descriptions.put(
                        broker.brokerId(), client.sendRequest(broker.address(), new OperatorRequest.DescribeBroker()));
            } catch (IOException | RequestException failure) {
                errors.put(broker.brokerId(), String.valueOf(failure.getMessage()));
            }
            return broker;
        });
        return joinDescriptions(cluster, descriptions, errors);
    }

    /** Derives the status from {@code descriptions}, which lacks the brokers that did not answer; {@code errors} has the known causes. */
    public static ClusterStatus joinDescriptions(
            ClusterDescription cluster, Map<Integer, BrokerDescription> descriptions, Map<Integer, String> errors) {
        List<Broker> brokers = cluster.brokers().stream()
                .map(entry -> {
                    BrokerDescription description = descriptions.get(entry.brokerId());
                    return new Broker(
                            entry.brokerId(),
                            entry.address().toString(),
                            entry.rack(),
                            entry.status(),
                            entry.demotionCause(),
                            description == null ? null : summarizeUsage(description));
                })
                .toList();
        Map<ReplicaKey, ReplicaStatus> replicas = new HashMap<>();
        descriptions.forEach((brokerId, description) -> description
                .replicas()
                .forEach(replica -> replicas.put(new ReplicaKey(brokerId, replica.partitionId()), replica)));
        List<Topic> topics = cluster.topics().stream()
                .map(entry -> joinTopic(entry, replicas))
                .toList();
        ClockStatus clocks = ClockStatus.fromDescriptions(cluster, descriptions);
        List<Problem> problems = Stream.of(
                        HealthCheck.findProblems(cluster, brokers, errors, topics),
                        listSlowdowns(descriptions, true),
                        PeerReachability.findProblems(descriptions),
                        clocks.findProblems())
                .flatMap(List::stream)
                .toList();
        return new ClusterStatus(
                cluster.clusterId(),
                cluster.generation(),
                problems.isEmpty(),
                cluster.controllerReachable(),
                problems,
                listSlowdowns(descriptions, false),
                cluster.controllers(),
                clocks,
                descriptions.values().stream()
                        .flatMap(description -> description.groupLags().stream())
                        .sorted(Comparator.comparingLong(GroupLag::recordCount).reversed())
                        .limit(MAX_LAG_COUNT)
                        .toList(),
                brokers,
                cluster.readers().stream()
                        .map(reader -> new Reader(
                                reader.readerId(),
                                reader.clientAddress().toString(),
                                reader.rack(),
                                reader.storeFailure()))
                        .toList(),
                topics);
    }

    /** Returns the partitions of the topic {@code name} in index order; none if it does not exist. */
    public List<Partition> listPartitions(String name) {
        return topics.stream()
                .filter(topic -> topic.name().equals(name))
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    private static List<Problem> listSlowdowns(Map<Integer, BrokerDescription> descriptions, boolean isSevere) {
        return new TreeMap<>(descriptions)
                .values().stream()
                        .flatMap(description -> description.slowdowns().stream())
                        .filter(slowdown -> slowdown.severe() == isSevere)
                        .sorted(Comparator.comparing(Slowdown::cause))
                        .map(slowdown -> new Problem(slowdown.description(), slowdown.action()))
                        .toList();
    }

    private record ReplicaKey(int brokerId, PartitionId partitionId) {}

    private static Topic joinTopic(TopicEntry topic, Map<ReplicaKey, ReplicaStatus> replicas) {
        return new Topic(
                topic.name(),
                topic.internal(),
                topic.partitions().stream()
                        .map(partition -> new Partition(
                                partition,
                                replicas.get(new ReplicaKey(
                                        partition.leaderId(), new PartitionId(topic.topicId(), partition.index())))))
                        .toList(),
                topic.pendingDeletion());
    }

    private static Usage summarizeUsage(BrokerDescription broker) {
        List<ReplicaStatus> replicas = broker.replicas();
        long uploadLagMs = ReplicaStatus.computeUploadLagMs(replicas);
        return new Usage(
                (int) replicas.stream().filter(ReplicaStatus::leader).count(),
                replicas.size(),
                uploadLagMs,
                broker.tiering().estimateTimeUntilFullMs(uploadLagMs),
                broker.diskUsableBytes(),
                replicas.stream().mapToInt(ReplicaStatus::damagedSegmentCount).sum(),
                getCounter(broker, "store_errors_total"),
                broker.metrics().getOrDefault(CoordinatorMetrics.USAGE_RATIO, 0.0),
                broker.tiering(),
                new Counters(
                        getCounter(broker, "produced_bytes_total"),
                        getCounter(broker, "client_sent_bytes_total"),
                        getCounter(broker, "tiering_uploaded_bytes_total"),
                        getCounter(broker, "scrub_intact_objects_total"),
                        getCounter(broker, "scrub_repaired_objects_total")));
    }

    private static long getCounter(BrokerDescription broker, String name) {
        return broker.metrics().getOrDefault(name, 0.0).longValue();
    }
}
