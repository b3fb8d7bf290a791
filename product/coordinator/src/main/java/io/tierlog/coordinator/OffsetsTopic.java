package io.tierlog.coordinator;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;

/** The internal topic whose partitions hold the groups. The leader of a partition coordinates its groups. */
public final class OffsetsTopic {
    private static final int PARTITION_COUNT = 16;

    private OffsetsTopic() {}

    /** Returns the request that creates the topic. Small segments bound both the load time and the age of the bucket's copy. */
    public static ControllerRequest.CreateTopic createRequest(MetadataImage image) {
        SortedMap<String, String> settings = new TreeMap<>();
        settings.put("segment.bytes", Integer.toString(4 << 20));
        settings.put("segment.ms", Long.toString(Duration.ofMinutes(1).toMillis()));
        settings.put("retention.ms", "-1");
        return new ControllerRequest.CreateTopic(
                Topic.OFFSETS_TOPIC_NAME,
                PARTITION_COUNT,
                Math.min(
                        Topic.OFFSETS_REPLICATION_FACTOR,
                        image.listAssignableBrokers().size()),
                List.of(),
                settings,
                false);
    }

    /** Returns the partition of {@code groupId}. The function is part of the stored format. */
    public static PartitionId findPartition(Topic offsetsTopic, String groupId) {
        if (groupId.length() > GroupConfig.MAX_ID_LENGTH) {
            throw new RequestException(
                    Errors.INVALID_GROUP_ID,
                    "groupId has length=%d, above the limit of %d"
                            .formatted(groupId.length(), GroupConfig.MAX_ID_LENGTH));
        }
        return new PartitionId(
                offsetsTopic.topicId(),
                Math.floorMod(groupId.hashCode(), offsetsTopic.partitions().size()));
    }

    /** Returns the coordinator of {@code groupId}, or throws COORDINATOR_NOT_AVAILABLE. */
    public static BrokerRegistration findCoordinator(MetadataImage image, String groupId) {
        Topic topic = image.getTopic(Topic.OFFSETS_TOPIC_NAME);
        if (topic == null) {
            throw new RequestException(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "Topic %s does not exist yet".formatted(Topic.OFFSETS_TOPIC_NAME));
        }
        int index = findPartition(topic, groupId).index();
        PartitionState state = topic.partitions().get(index).state();
        BrokerRegistration leader = image.getBroker(state.leaderId());
        if (leader == null || !state.hasWritableLeader()) {
            throw new RequestException(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "Partition %s-%d has no writable leader (readOnly=%b)"
                            .formatted(Topic.OFFSETS_TOPIC_NAME, index, state.readOnly()));
        }
        return leader;
    }
}
