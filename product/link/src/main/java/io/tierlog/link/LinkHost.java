package io.tierlog.link;

import io.tierlog.broker.LogService;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.rpc.ControllerClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * What links use of their broker. Thread-safe.
 *
 * @param shards in shard order
 * @param localSettings the client settings with which a link connects to its own cluster
 */
public record LinkHost(
        int brokerId,
        Supplier<MetadataImage> imageSupplier,
        List<LogService> shards,
        ControllerClient controller,
        Map<String, String> localSettings) {
    MetadataImage getImage() {
        return imageSupplier.get();
    }

    LogService getShard(PartitionId partitionId) {
        return shards.get(partitionId.getShardIndex(shards.size()));
    }

    List<Topic> listTopics(String linkName) {
        return getImage().topics().values().stream()
                .filter(topic -> !topic.isDeleted() && topic.hasLink(linkName))
                .toList();
    }

    /** Returns whether this broker does the work that belongs to no partition. That is the active broker with the lowest id. */
    boolean isCoordinator() {
        MetadataImage image = getImage();
        return image.brokers().keySet().stream()
                .filter(image::isBrokerActive)
                .findFirst()
                .equals(Optional.of(brokerId));
    }

    static List<TopicPartition> listPartitions(List<Topic> topics) {
        return topics.stream()
                .flatMap(topic -> IntStream.range(0, topic.partitions().size())
                        .mapToObj(index -> new TopicPartition(topic.name(), index)))
                .toList();
    }

    static TopicLink getLink(Topic topic) {
        return Objects.requireNonNull(topic.link());
    }

    @Override
    public String toString() {
        return "brokerId=" + brokerId;
    }
}
