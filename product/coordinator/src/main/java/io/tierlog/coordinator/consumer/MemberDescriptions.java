package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.common.TopicIds;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Assignment;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Member;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.TopicPartitions;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.utils.Utils;

/** Describes KIP-848 members to administrators. */
final class MemberDescriptions {
    private static final byte CONSUMER_MEMBER_TYPE = 1;

    private MemberDescriptions() {}

    static Member describeMember(ConsumerMember member, MetadataImage image) {
        GroupRecord.Subscription subscription = member.subscriptionEntry.subscription;
        return new Member()
                .setMemberId(member.getMemberId())
                .setInstanceId(member.identity.instanceId())
                .setRackId(member.rackId)
                .setMemberEpoch(member.epoch)
                .setClientId(member.identity.clientId())
                .setClientHost(member.identity.clientHost())
                .setSubscribedTopicNames(subscription.topicNames())
                .setSubscribedTopicRegex(subscription.regex())
                .setAssignment(describePartitions(member.assigned.keySet(), image))
                .setTargetAssignment(describePartitions(member.target, image))
                .setMemberType(CONSUMER_MEMBER_TYPE);
    }

    /** Describes the member in the classic protocol's terms, for tools that support only DescribeGroups. */
    static DescribedGroupMember describeAsClassic(ConsumerMember member, MetadataImage image) {
        List<TopicPartition> partitions = describePartitions(member.assigned.keySet(), image).topicPartitions().stream()
                .flatMap(
                        topic -> topic.partitions().stream().map(index -> new TopicPartition(topic.topicName(), index)))
                .toList();
        var subscription =
                new ConsumerPartitionAssignor.Subscription(member.subscriptionEntry.subscription.topicNames());
        return new DescribedGroupMember()
                .setMemberId(member.getMemberId())
                .setGroupInstanceId(member.identity.instanceId())
                .setClientId(member.identity.clientId())
                .setClientHost(member.identity.clientHost())
                .setMemberMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription, (short) 0)))
                .setMemberAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(
                        new ConsumerPartitionAssignor.Assignment(partitions), (short) 0)));
    }

    private static Assignment describePartitions(Collection<PartitionId> partitionIds, MetadataImage image) {
        Assignment assignment = new Assignment();
        TopicIds.groupByTopic(partitionIds).forEach((topicId, indexes) -> {
            Topic topic = image.getVisibleTopic(topicId);
            if (topic != null) {
                assignment
                        .topicPartitions()
                        .add(new TopicPartitions()
                                .setTopicId(TopicIds.convertToKafkaId(topic.getClientTopicId()))
                                .setTopicName(topic.name())
                                .setPartitions(indexes));
            }
        });
        return assignment;
    }
}
