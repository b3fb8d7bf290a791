package io.tierlog.coordinator.membership;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;

/** The members of one group under one rebalance protocol. Refusals are thrown before any change. Owned by the shard. */
public interface Membership {
    GroupType getType();

    GroupState getState();

    /** Returns the kind of application, such as {@code consumer} or {@code connect}; empty if no member has ever joined. */
    String getProtocolType();

    int getMemberCount();

    /** Returns the cluster time of the last change; for an empty group, when its last member left. */
    long getChangeTimeMs();

    /** Returns the topics that the members read, or nothing if their metadata is opaque. */
    Optional<Set<String>> findSubscribedTopics();

    /** Throws unless the member may commit offsets of {@code partitionIds}. */
    void validateCommit(OffsetCommitRequestData request, List<PartitionId> partitionIds);

    /** Returns whether the member exists, and must rejoin or apply a changed assignment. */
    boolean isRebalancing(String memberId);

    /** See {@link MemberIndex#getCommitConnections}. */
    Map<String, Long> getCommitConnections();

    DescribeGroupsResponseData.DescribedGroup describeMembers();

    /** Applies the removal of a member during a load. */
    void replayRemoval(String memberId);

    /** Applies an idle time during a load. The member is missing if its record was deleted; the checkpoint that follows then has both. */
    void replayIdleTime(GroupRecord.ConsumerMemberIdle record);

    /** Starts the timeouts after a load; see {@link MemberSession#resumeSession}. */
    void resumeMembers(boolean followsLoss);

    /** Writes the complete state. */
    void writeState();

    /** Releases the resources of a membership that has no members and is being discarded. */
    void close();
}
