package io.tierlog.server.api;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.common.TopicNames;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicPolicy;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Look-ups in the metadata image, in the terms of the Kafka protocol. */
public final class ImageQueries {
    private ImageQueries() {}

    public static Uuid convertToKafkaId(UUID id) {
        return TopicIds.convertToKafkaId(id);
    }

    public static UUID convertFromKafkaId(Uuid id) {
        return TopicIds.convertFromKafkaId(id);
    }

    public static String formatClusterId(MetadataImage image) {
        return convertToKafkaId(image.clusterId()).toString();
    }

    public static boolean hasTopics(MetadataImage image, Stream<String> names) {
        return names.allMatch(name -> image.getTopic(name) != null);
    }

    public static Topic requireTopic(MetadataImage image, String name) {
        Topic topic = image.getTopic(name);
        if (topic == null) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION,
                    "Topic %s does not exist".formatted(TopicNames.abbreviateName(name)));
        }
        return topic;
    }

    /** For operations on the replicas and the history, which a deleted topic keeps until it is purged. */
    public static Topic requireVisibleOrDeletedTopic(MetadataImage image, String name) {
        Topic topic = image.getVisibleOrDeletedTopic(name);
        return topic != null ? topic : requireTopic(image, name);
    }

    public static Topic requireTopic(MetadataImage image, UUID clientTopicId) {
        Topic topic = image.getTopicByClientId(clientTopicId);
        if (topic == null) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_ID, "No topic has topicId=" + convertToKafkaId(clientTopicId));
        }
        return topic;
    }

    public static PartitionId requirePartition(Topic topic, int index) {
        if (!hasPartition(topic, index)) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION,
                    "Topic %s has no partition=%d: partitionCount=%d"
                            .formatted(topic.name(), index, topic.partitions().size()));
        }
        return new PartitionId(topic.topicId(), index);
    }

    public static PartitionId requirePartition(MetadataImage image, String topicName, int index) {
        return requirePartition(requireTopic(image, topicName), index);
    }

    public static boolean hasPartition(Topic topic, int index) {
        return index >= 0 && index < topic.partitions().size();
    }

    /** Refuses {@code operation}, a phrase such as "delete", on the topic that only brokers change. */
    public static void requireUserTopic(String topicName, String operation) {
        if (TopicPolicy.selectPolicy(topicName).internal()) {
            throw new RequestException(
                    Errors.INVALID_TOPIC_EXCEPTION,
                    "Clients cannot %s the internal topic %s".formatted(operation, topicName));
        }
    }

    /** Returns whether responses list the broker. A stopping one still answers them. */
    public static boolean isListed(@Nullable BrokerRegistration broker) {
        return broker != null && broker.status() != BrokerRegistration.Status.FENCED;
    }

    /** Returns the leader if responses list it, and otherwise {@link PartitionState#NO_LEADER}. */
    public static int getListedLeaderId(MetadataImage image, PartitionState state) {
        return isListed(image.getBroker(state.leaderId())) ? state.leaderId() : PartitionState.NO_LEADER;
    }

    public static List<Integer> getOfflineReplicas(MetadataImage image, PartitionState state) {
        return state.replicas().stream()
                .filter(brokerId -> !isListed(image.getBroker(brokerId)))
                .toList();
    }

    /**
     * Returns the broker to which clients send administrative requests, or -1. Every broker forwards them, and the one
     * that answers is certainly alive.
     */
    public static int selectControllerId(MetadataImage image, int localBrokerId) {
        return image.brokers().values().stream()
                .filter(ImageQueries::isListed)
                .min(Comparator.comparing(
                                (BrokerRegistration broker) -> broker.status() != BrokerRegistration.Status.ACTIVE)
                        .thenComparing(broker -> broker.brokerId() != localBrokerId))
                .map(BrokerRegistration::brokerId)
                .orElse(-1);
    }
}
