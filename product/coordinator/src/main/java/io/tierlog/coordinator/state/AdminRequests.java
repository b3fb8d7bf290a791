package io.tierlog.coordinator.state;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.consumer.ConsumerGroup;
import io.tierlog.coordinator.membership.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Lists, describes and deletes groups. */
public final class AdminRequests {
    private AdminRequests() {}

    public static List<ListGroupsResponseData.ListedGroup> listGroups(GroupTable table) {
        List<ListGroupsResponseData.ListedGroup> listings = new ArrayList<>();
        for (String groupId : table.listGroupIds()) {
            Membership membership = table.requireGroup(groupId).getMembership();
            listings.add(new ListGroupsResponseData.ListedGroup()
                    .setGroupId(groupId)
                    .setProtocolType(membership.getProtocolType())
                    .setGroupState(membership.getState().toString())
                    .setGroupType(membership.getType().toString().toLowerCase(Locale.ROOT)));
        }
        return listings;
    }

    public static DescribeGroupsResponseData.DescribedGroup describeGroup(GroupTable table, String groupId) {
        return table.requireGroup(groupId).getMembership().describeMembers();
    }

    /** Describes a KIP-848 group. The refusal of a classic one makes clients fall back to DescribeGroups. */
    public static ConsumerGroupDescribeResponseData.DescribedGroup describeConsumerGroup(
            GroupTable table, String groupId) {
        if (table.requireGroup(groupId).getMembership() instanceof ConsumerGroup group) {
            return group.describeGroup();
        }
        throw new RequestException(
                Errors.GROUP_ID_NOT_FOUND, "groupId=%s uses the classic protocol".formatted(groupId));
    }

    /** Deletes an empty group with its committed offsets. */
    static void deleteGroup(GroupTable table, String groupId) {
        int memberCount = table.requireGroup(groupId).getMembership().getMemberCount();
        if (memberCount > 0) {
            throw new RequestException(
                    Errors.NON_EMPTY_GROUP, "groupId=%s has memberCount=%d".formatted(groupId, memberCount));
        }
        table.deleteGroup(groupId);
    }
}
