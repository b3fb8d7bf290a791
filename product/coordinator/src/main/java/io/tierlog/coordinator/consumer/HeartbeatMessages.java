package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.coordinator.assignor.Assignor;
import io.tierlog.coordinator.log.GroupRecord.Subscription;
import io.tierlog.coordinator.membership.MemberIds;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;

/** Reads and builds ConsumerGroupHeartbeat messages, in which a null field means that it is unchanged. */
final class HeartbeatMessages {
    static final Subscription NO_SUBSCRIPTION = new Subscription(List.of(), "", null);

    private HeartbeatMessages() {}

    static void validateRequest(ConsumerGroupHeartbeatRequestData request, short version) {
        MemberIds.checkIdLength("memberId", request.memberId());
        MemberIds.checkIdLength("instanceId", request.instanceId());
        MemberIds.checkIdLength("rackId", request.rackId());
        boolean joining = request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        boolean generatesId =
                joining && version < ConsumerGroupHeartbeatRequest.CONSUMER_GENERATED_MEMBER_ID_REQUIRED_VERSION;
        checkCondition(generatesId || !request.memberId().isEmpty(), "memberId is empty");
        checkCondition(!"".equals(request.instanceId()), "instanceId is empty");
        checkCondition(
                request.memberEpoch() >= ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH,
                "memberEpoch is below -2");
        if (joining) {
            checkCondition(request.rebalanceTimeoutMs() >= 0, "A joining member must send rebalanceTimeoutMs");
            checkCondition(
                    request.subscribedTopicNames() != null || request.subscribedTopicRegex() != null,
                    "A joining member must send subscribedTopicNames or subscribedTopicRegex");
        }
        if (request.serverAssignor() != null
                && Assignor.findAssignor(request.serverAssignor()).isEmpty()) {
            throw new RequestException(
                    Errors.UNSUPPORTED_ASSIGNOR,
                    "serverAssignor=%s is not one of %s"
                            .formatted(
                                    request.serverAssignor(),
                                    Assignor.ALL.stream().map(Assignor::getName).toList()));
        }
    }

    /** Returns {@code previous} with the changes of {@code request}, or null if it has none of the fields. */
    static @Nullable Subscription readSubscription(ConsumerGroupHeartbeatRequestData request, Subscription previous) {
        if (request.subscribedTopicNames() == null
                && request.subscribedTopicRegex() == null
                && request.serverAssignor() == null) {
            return null;
        }
        return new Subscription(
                request.subscribedTopicNames() == null
                        ? previous.topicNames()
                        : List.copyOf(new TreeSet<>(request.subscribedTopicNames())),
                Objects.requireNonNullElse(request.subscribedTopicRegex(), previous.regex()),
                request.serverAssignor() == null ? previous.assignorName() : request.serverAssignor());
    }

    /** Returns the partitions that the member owns, or null if they are unchanged. A joining member owns none. */
    static @Nullable Set<PartitionId> readOwnedPartitions(
            ConsumerGroupHeartbeatRequestData request, MetadataImage image) {
        if (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
            return Set.of();
        }
        if (request.topicPartitions() == null) {
            return null;
        }
        Set<PartitionId> partitionIds = new HashSet<>();
        for (ConsumerGroupHeartbeatRequestData.TopicPartitions topic : request.topicPartitions()) {
            UUID topicId = image.resolveClientTopicId(TopicIds.convertFromKafkaId(topic.topicId()));
            topic.partitions().forEach(index -> partitionIds.add(new PartitionId(topicId, index)));
        }
        return partitionIds;
    }

    static ConsumerGroupHeartbeatResponseData.Assignment createAssignment(
            Collection<PartitionId> partitionIds, MetadataImage image) {
        return new ConsumerGroupHeartbeatResponseData.Assignment()
                .setTopicPartitions(TopicIds.groupByTopic(partitionIds).entrySet().stream()
                        .map(entry -> new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                                .setTopicId(TopicIds.convertToKafkaId(getClientTopicId(image, entry.getKey())))
                                .setPartitions(entry.getValue()))
                        .toList());
    }

    private static UUID getClientTopicId(MetadataImage image, UUID topicId) {
        Topic topic = image.getTopic(topicId);
        return topic == null ? topicId : topic.getClientTopicId();
    }

    private static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new RequestException(Errors.INVALID_REQUEST, message);
        }
    }
}
