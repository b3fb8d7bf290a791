package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.BrokerIds.removeIds;

import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RetiredName;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ControllerRequest.AlterTopicSettings;
import io.tierlog.metadata.rpc.ControllerRequest.CreatePartitions;
import io.tierlog.metadata.rpc.ControllerRequest.CreateTopic;
import io.tierlog.metadata.rpc.ControllerRequest.CreatedTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creation, growth, settings and deletion of topics. */
final class TopicDecisions {
    private static final int USE_DEFAULT = -1;
    private static final int DEFAULT_PARTITION_COUNT = 1;
    private static final int DEFAULT_REPLICATION_FACTOR = 3;

    private final PendingEntry entry;
    private final DeletionDecisions deletions;
    private final TopicSettingsBudget settingsBudget;
    private @Nullable ClusterLoad cachedLoad;

    /** The topics that {@link #cachedLoad} describes. */
    private @Nullable Map<UUID, Topic> cachedTopics;

    TopicDecisions(PendingEntry entry, DeletionDecisions deletions) {
        this.deletions = deletions;
        this.entry = entry;
        this.settingsBudget = new TopicSettingsBudget(entry);
    }

    /** {@code firstOffsets} is empty unless the source of a link determines where each partition starts. */
    CreatedTopic createTopic(CreateTopic request, List<Long> firstOffsets) {
        entry.requireFreeTopicName(request.name());
        TopicConfig config = TopicConfig.parseSettings(request.settings());
        List<List<Integer>> assignments = request.assignments();
        int partitionCount = request.partitionCount();
        int replicationFactor = request.replicationFactor();
        if (assignments.isEmpty()) {
            partitionCount = partitionCount == USE_DEFAULT ? DEFAULT_PARTITION_COUNT : partitionCount;
            replicationFactor = replicationFactor == USE_DEFAULT ? DEFAULT_REPLICATION_FACTOR : replicationFactor;
        } else if (partitionCount == USE_DEFAULT && replicationFactor == USE_DEFAULT) {
            partitionCount = assignments.size();
            replicationFactor = assignments.getFirst().size();
        } else {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "With explicit assignments, partitionCount=%d and replicationFactor=%d must be -1"
                            .formatted(partitionCount, replicationFactor));
        }
        if (partitionCount < 1) {
            throw new RequestException(
                    Errors.INVALID_PARTITIONS, "The number of partitions must be positive, but is " + partitionCount);
        }
        Topic topic = new Topic(createTopicId(), request.name(), config, List.of());
        MetadataRecord.PartitionsAdded partitions =
                planPartitions(topic, partitionCount, replicationFactor, assignments);
        UUID topicId = topic.topicId();
        settingsBudget.applyChange(null, config, request.validateOnly(), () -> {
            deletions.recordNameReuse(request.name());
            entry.addRecord(new MetadataRecord.TopicChanged(topicId, request.name(), config));
            addPartitions(partitions, firstOffsets);
        });
        return new CreatedTopic(topicId, partitionCount, replicationFactor, config.explicitSettings());
    }

    /** {@code firstOffsets} belongs to the added partitions, as in {@link #createTopic}. */
    void createPartitions(CreatePartitions request, List<Long> firstOffsets) {
        Topic topic = entry.requireVisibleTopic(request.topicId());
        if (topic.getPolicy().internal()) {
            throw new RequestException(
                    Errors.INVALID_TOPIC_EXCEPTION,
                    "The partition count of %s cannot change, since it maps groups to coordinators"
                            .formatted(topic.name()));
        }
        int currentCount = topic.partitions().size();
        if (request.partitionCount() <= currentCount) {
            throw new RequestException(
                    Errors.INVALID_PARTITIONS,
                    "Topic '%s' has %d partitions, so %d would not be an increase"
                            .formatted(topic.name(), currentCount, request.partitionCount()));
        }
        MetadataRecord.PartitionsAdded partitions = planPartitions(
                topic, request.partitionCount() - currentCount, topic.getReplicationFactor(), request.assignments());
        if (!request.validateOnly()) {
            addPartitions(partitions, firstOffsets);
        }
    }

    void alterSettings(AlterTopicSettings request) {
        Topic topic = entry.requireVisibleTopic(request.topicId());
        Map<String, String> settings = new TreeMap<>();
        if (!request.replaceAll()) {
            settings.putAll(topic.config().explicitSettings());
        }
        request.removedSettings().forEach(settings::remove);
        settings.putAll(request.changedSettings());
        TopicConfig config = TopicConfig.parseSettings(settings)
                .applyDefaults(topic.name(), entry.getImage().remoteAckDefault());
        if (topic.getPolicy().internal() && (config.compaction() != null || config.compression() != null)) {
            throw new RequestException(
                    Errors.INVALID_CONFIG,
                    "cleanup.policy=compact and compression.type do not apply to the internal topic " + topic.name());
        }
        if (!config.equals(topic.config())) {
            settingsBudget.applyChange(topic.config(), config, request.validateOnly(), () -> {
                entry.addRecord(new MetadataRecord.TopicChanged(topic.topicId(), topic.name(), config));
                deletions.recordRetentionChange(topic, config);
                if (topic.config().remoteAckEnabled() && !config.remoteAckEnabled()) {
                    new TailDecisions(entry).requireSeals();
                }
            });
        }
    }

    void deleteTopic(UUID topicId) {
        Topic topic = entry.requireVisibleTopic(topicId);
        if (topic.getPolicy().internal()) {
            throw new RequestException(
                    Errors.INVALID_TOPIC_EXCEPTION,
                    "Cannot delete %s, which holds the committed offsets of all groups".formatted(topic.name()));
        }
        HoldDecisions.requireNoHold(topic);
        deletions.deleteTopic(topic);
    }

    private MetadataRecord.PartitionsAdded planPartitions(
            Topic topic, int addedCount, int replicationFactor, List<List<Integer>> assignments) {
        if (assignments.isEmpty()) {
            validateReplicationFactor(replicationFactor);
        } else {
            validateAssignments(assignments, addedCount, replicationFactor);
        }
        ClusterLoad load = obtainLoad();
        long partitionCount = (long) load.getPartitionCount() + addedCount;
        long replicaCount = load.getReplicaCount() + (long) addedCount * replicationFactor;
        int maxPartitionCount = MetadataLimits.computeMaxPartitionCount(entry.getImage());
        int maxReplicaCount = MetadataLimits.computeMaxReplicaCount(entry.getImage());
        // Otherwise a cluster at its limit could have no consumer group.
        if (!topic.getPolicy().internal() && (partitionCount > maxPartitionCount || replicaCount > maxReplicaCount)) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "With %d more partitions the cluster would have %d partitions and %d replicas; the limits are %d and %d. Deleted topics count until they are purged%s"
                            .formatted(
                                    addedCount,
                                    partitionCount,
                                    replicaCount,
                                    maxPartitionCount,
                                    maxReplicaCount,
                                    MetadataLimits.describePartitionLimit(entry.getImage())));
        }
        Optional<RetiredName> predecessors = RetiredName.findPredecessors(entry.getImage(), topic.name());
        int leaderEpoch = deletions.selectLeaderEpoch(predecessors);
        long firstOffset = predecessors.map(RetiredName::nextOffset).orElse(0L);
        // An empty log is complete until its leader has moved it to firstOffset.
        int resetEpoch = firstOffset == 0 ? LogPosition.NO_EPOCH : leaderEpoch;
        List<PartitionState> states = (assignments.isEmpty()
                        ? new ReplicaPlacer(entry.getImage(), load, topic.partitions())
                                .placeReplicas(addedCount, replicationFactor)
                        : assignments)
                .stream()
                        .map(replicas ->
                                createState(replicas, topic.config(), leaderEpoch, resetEpoch, !assignments.isEmpty()))
                        .toList();
        return new MetadataRecord.PartitionsAdded(
                topic.topicId(), states, firstOffset, Math.addExact(firstOffset, RemoteLog.MIN_RESERVED_OFFSET_COUNT));
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private ClusterLoad obtainLoad() {
        if (cachedLoad == null || cachedTopics != entry.getImage().topics()) {
            cachedLoad = new ClusterLoad(entry.getImage());
            cachedTopics = entry.getImage().topics();
        }
        return cachedLoad;
    }

    /** Requires that no partition has changed since {@link #obtainLoad}. */
    private void addPartitions(MetadataRecord.PartitionsAdded partitions, List<Long> firstOffsets) {
        if (firstOffsets.isEmpty()) {
            entry.addRecord(partitions);
        } else {
            addImportedPartitions(partitions, firstOffsets);
        }
        ClusterLoad load = Objects.requireNonNull(cachedLoad);
        partitions.states().forEach(state -> load.addPartition(state.replicas()));
        cachedTopics = entry.getImage().topics();
    }

    /** Adds one record for each run of partitions with the same first offset. */
    private void addImportedPartitions(MetadataRecord.PartitionsAdded partitions, List<Long> firstOffsets) {
        TopicConfig config = entry.requireTopic(partitions.topicId()).config();
        List<PartitionState> states = new ArrayList<>();
        for (int index = 0; index < firstOffsets.size(); index++) {
            long firstOffset = firstOffsets.get(index);
            PartitionState planned = partitions.states().get(index);
            int resetEpoch = firstOffset == 0 ? LogPosition.NO_EPOCH : planned.leaderEpoch();
            states.add(createState(planned.replicas(), config, planned.leaderEpoch(), resetEpoch, planned.pinned()));
            if (index + 1 == firstOffsets.size() || firstOffsets.get(index + 1) != firstOffset) {
                entry.addRecord(new MetadataRecord.PartitionsAdded(
                        partitions.topicId(),
                        List.copyOf(states),
                        firstOffset,
                        firstOffset + RemoteLog.MIN_RESERVED_OFFSET_COUNT));
                states.clear();
            }
        }
    }

    private void validateReplicationFactor(int replicationFactor) {
        MetadataImage image = entry.getImage();
        List<BrokerRegistration> assignableBrokers = image.listAssignableBrokers();
        if (replicationFactor < 1 || replicationFactor > assignableBrokers.size()) {
            throw new RequestException(
                    Errors.INVALID_REPLICATION_FACTOR,
                    "The replication factor %d must be between 1 and the number of registered brokers that are not drained, %d"
                            .formatted(replicationFactor, assignableBrokers.size()));
        }
        if (assignableBrokers.stream().map(BrokerRegistration::brokerId).noneMatch(image::isBrokerActive)) {
            throw new RequestException(
                    Errors.INVALID_REPLICATION_FACTOR,
                    "Cannot place %d replicas: no broker is active".formatted(replicationFactor));
        }
    }

    private void validateAssignments(List<List<Integer>> assignments, int addedCount, int replicationFactor) {
        if (assignments.size() != addedCount) {
            throw new RequestException(
                    Errors.INVALID_REPLICA_ASSIGNMENT,
                    "%d partitions are added, but %d assignments are given".formatted(addedCount, assignments.size()));
        }
        for (List<Integer> replicas : assignments) {
            entry.validateReplicas(replicas, List.of());
            if (replicas.size() != replicationFactor) {
                throw new RequestException(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "The assignment %s does not have the topic's replication factor %d"
                                .formatted(replicas, replicationFactor));
            }
            if (entry.filterActiveBrokers(replicas).isEmpty()) {
                throw new RequestException(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "No broker of the assignment %s is active".formatted(replicas));
            }
        }
    }

    private PartitionState createState(
            List<Integer> replicas, TopicConfig config, int leaderEpoch, int resetEpoch, boolean pinned) {
        List<Integer> isr = entry.filterActiveBrokers(replicas);
        int minIsrSize = Math.min(config.minIsrSize(), replicas.size());
        // Nothing is committed below the minimum, so an empty replica holds every committed record.
        List<Integer> eligibleReplicas = isr.size() < minIsrSize ? removeIds(replicas, isr) : List.of();
        return new PartitionState(
                List.copyOf(replicas),
                isr,
                eligibleReplicas,
                List.of(),
                List.of(),
                List.of(),
                isr.getFirst(),
                leaderEpoch,
                0,
                minIsrSize,
                false,
                false,
                resetEpoch,
                0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                pinned);
    }

    /** Returns an unused id. Kafka reserves ids with zero high bits, and its tools read a leading dash as an option. */
    private UUID createTopicId() {
        RandomGenerator random = entry.getInputs().random();
        while (true) {
            UUID topicId = new UUID(random.nextLong(1, Long.MAX_VALUE), random.nextLong());
            if (entry.getImage().getTopic(topicId) == null) {
                return topicId;
            }
        }
    }
}
