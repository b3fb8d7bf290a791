package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicNames;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.ReplicaDirectory;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;

/** The records decided so far for one entry, and the image as it will be if that entry commits. */
final class PendingEntry {
    private final DecisionInputs inputs;
    private final MetadataPosition position;
    private final List<MetadataRecord> records = new ArrayList<>();
    private MetadataImage image;

    PendingEntry(MetadataImage image, DecisionInputs inputs) {
        this.image = image;
        this.inputs = inputs;
        position =
                new MetadataPosition(image.position().term(), image.position().index() + 1);
    }

    void addRecord(MetadataRecord record) {
        image = image.applyEntry(position, List.of(record));
        records.add(record);
    }

    List<MetadataRecord> getRecords() {
        return Collections.unmodifiableList(records);
    }

    MetadataImage getImage() {
        return image;
    }

    DecisionInputs getInputs() {
        return inputs;
    }

    /** Returns the index of the image after the records so far. It takes time for each topic, so a decision calls it once. */
    PartitionIndex updatePartitionIndex() {
        inputs.partitionIndex().followImage(image);
        return inputs.partitionIndex();
    }

    Topic requireTopic(UUID topicId) {
        Topic topic = image.getTopic(topicId);
        if (topic == null) {
            throw new RequestException(Errors.UNKNOWN_TOPIC_ID, "No topic has topicId=" + topicId);
        }
        return topic;
    }

    Topic requireVisibleTopic(UUID topicId) {
        Topic topic = requireTopic(topicId);
        if (topic.isDeleted()) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_ID, "The topic with topicId=%s is deleted".formatted(topicId));
        }
        return topic;
    }

    void requireFreeTopicName(String name) {
        TopicNames.validateName(name);
        if (image.getTopic(name) != null) {
            throw new RequestException(Errors.TOPIC_ALREADY_EXISTS, "Topic '%s' already exists.".formatted(name));
        }
    }

    /** Returns the cluster time that a tick would set now. */
    long getCurrentTimeMs() {
        return Math.max(image.clusterTimeMs(), inputs.currentTimeMs().getAsLong());
    }

    Partition requirePartition(PartitionId partitionId) {
        Partition partition = image.getPartition(partitionId);
        if (partition == null) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION, "Partition %s does not exist".formatted(partitionId));
        }
        return partition;
    }

    Partition requireLeaderEpoch(PartitionId partitionId, int leaderEpoch) {
        Partition partition = requirePartition(partitionId);
        int currentEpoch = partition.state().leaderEpoch();
        if (leaderEpoch != currentEpoch) {
            throw new RequestException(
                    leaderEpoch < currentEpoch ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH,
                    "leaderEpoch=%d is not the current leaderEpoch=%d of partition %s"
                            .formatted(leaderEpoch, currentEpoch, partitionId));
        }
        return partition;
    }

    Partition requireWritableLeader(PartitionId partitionId, int leaderEpoch) {
        Partition partition = requireLeaderEpoch(partitionId, leaderEpoch);
        if (!partition.state().hasWritableLeader()) {
            throw new RequestException(
                    Errors.NOT_LEADER_OR_FOLLOWER,
                    "Partition %s has no writable leader in leaderEpoch=%d".formatted(partitionId, leaderEpoch));
        }
        return partition;
    }

    /** Requires the leader that may extend the remote chain: a writable one, or the one that a recovery has chosen. */
    Partition requireUploader(PartitionId partitionId, int leaderEpoch) {
        Partition partition = requireLeaderEpoch(partitionId, leaderEpoch);
        return partition.state().isUploadingForRecovery(partition.state().leaderId())
                ? partition
                : requireWritableLeader(partitionId, leaderEpoch);
    }

    boolean isRegisteredDirectory(ReplicaDirectory directory) {
        BrokerRegistration broker = image.getBroker(directory.brokerId());
        return broker != null && broker.directoryId().equals(directory.directoryId());
    }

    /** Returns the reports of active brokers, from their current processes, since the last writable leader. */
    List<ReportLog> listReports(PartitionId partitionId) {
        return inputs.logReports().getReports(partitionId).stream()
                .filter(report -> isActiveInEpoch(report.brokerId(), report.brokerEpoch()))
                .toList();
    }

    BrokerRegistration requireBroker(int brokerId) {
        BrokerRegistration broker = image.getBroker(brokerId);
        if (broker == null) {
            throw new RequestException(
                    Errors.BROKER_ID_NOT_REGISTERED, "Broker %d is not registered".formatted(brokerId));
        }
        return broker;
    }

    BrokerRegistration requireBrokerEpoch(int brokerId, long brokerEpoch) {
        BrokerRegistration broker = requireBroker(brokerId);
        if (broker.brokerEpoch() != brokerEpoch) {
            throw new RequestException(
                    Errors.STALE_BROKER_EPOCH,
                    "brokerEpoch=%d is not the current brokerEpoch=%d of broker %d"
                            .formatted(brokerEpoch, broker.brokerEpoch(), brokerId));
        }
        return broker;
    }

    boolean isActiveInEpoch(int brokerId, long brokerEpoch) {
        BrokerRegistration broker = image.getBroker(brokerId);
        return broker != null
                && broker.brokerEpoch() == brokerEpoch
                && broker.status() == BrokerRegistration.Status.ACTIVE;
    }

    List<Integer> filterActiveBrokers(List<Integer> brokerIds) {
        return brokerIds.stream().filter(image::isBrokerActive).toList();
    }

    /** Requires a non-empty list of distinct, registered brokers, of which only {@code currentReplicas} may be drained. */
    void validateReplicas(List<Integer> replicas, List<Integer> currentReplicas) {
        if (replicas.isEmpty()) {
            throw new RequestException(Errors.INVALID_REPLICA_ASSIGNMENT, "The replica assignment is empty");
        }
        Set<Integer> brokerIds = new HashSet<>();
        for (Integer brokerId : replicas) {
            if (brokerId == null || image.getBroker(brokerId) == null) {
                throw new RequestException(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "The replica assignment includes broker %s, which is not registered".formatted(brokerId));
            }
            if (requireBroker(brokerId).drained() && !currentReplicas.contains(brokerId)) {
                throw new RequestException(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "The replica assignment includes broker %d, which is drained; see 'tierlog broker undrain'"
                                .formatted(brokerId));
            }
            if (!brokerIds.add(brokerId)) {
                throw new RequestException(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "The replica assignment includes broker %d more than once".formatted(brokerId));
            }
        }
    }
}
