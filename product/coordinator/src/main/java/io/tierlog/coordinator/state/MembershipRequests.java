package io.tierlog.coordinator.state;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.classic.ClassicGroup;
import io.tierlog.coordinator.consumer.ConsumerGroup;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.RequestOrigin;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Passes the requests of members to the protocol of their group. A group without members can change its protocol. */
public final class MembershipRequests {
    private MembershipRequests() {}

    public static CompletableFuture<JoinGroupResponseData> joinGroup(
            GroupTable table, RequestOrigin origin, JoinGroupRequestData request) {
        if (table.findMembership(request.groupId()) instanceof ClassicGroup group) {
            return group.joinGroup(origin, request);
        }
        return startMembership(
                table,
                request.groupId(),
                Errors.INCONSISTENT_GROUP_PROTOCOL,
                table::createClassicGroup,
                group -> group.joinGroup(origin, request));
    }

    public static CompletableFuture<SyncGroupResponseData> syncGroup(GroupTable table, SyncGroupRequestData request) {
        return requireClassicGroup(table, request.groupId()).syncGroup(request);
    }

    public static HeartbeatResponseData handleHeartbeat(GroupTable table, HeartbeatRequestData request) {
        return requireClassicGroup(table, request.groupId()).handleHeartbeat(request);
    }

    public static LeaveGroupResponseData leaveGroup(GroupTable table, LeaveGroupRequestData request) {
        LeaveGroupResponseData response = new LeaveGroupResponseData();
        for (LeaveGroupRequestData.MemberIdentity member : request.members()) {
            Errors error = switch (table.findMembership(request.groupId())) {
                case ClassicGroup group -> group.leaveGroup(member.memberId(), member.groupInstanceId());
                case ConsumerGroup group -> group.removeMemberForAdmin(member.memberId(), member.groupInstanceId());
                case null, default -> Errors.UNKNOWN_MEMBER_ID;
            };
            response.members()
                    .add(new LeaveGroupResponseData.MemberResponse()
                            .setMemberId(member.memberId())
                            .setGroupInstanceId(member.groupInstanceId())
                            .setErrorCode(error.code()));
        }
        return response;
    }

    public static ConsumerGroupHeartbeatResponseData handleConsumerHeartbeat(
            GroupTable table, RequestOrigin origin, ConsumerGroupHeartbeatRequestData request) {
        if (table.findMembership(request.groupId()) instanceof ConsumerGroup group) {
            return group.handleHeartbeat(origin, request);
        }
        return startMembership(
                table,
                request.groupId(),
                Errors.GROUP_ID_NOT_FOUND,
                table::createConsumerGroup,
                group -> group.handleHeartbeat(origin, request));
    }

    /** Sends the first request to a new membership, which replaces an empty one only if it accepts the request. */
    private static <M extends Membership, R> R startMembership(
            GroupTable table,
            String groupId,
            Errors conflictError,
            Function<String, M> factory,
            Function<M, R> firstRequest) {
        if (groupId.isEmpty()) {
            throw new RequestException(Errors.INVALID_GROUP_ID, "groupId is empty");
        }
        Membership previous = table.findMembership(groupId);
        if (previous != null && previous.getMemberCount() > 0) {
            throw new RequestException(
                    conflictError,
                    "groupId=%s has memberCount=%d with group.protocol=%s; stop these members before others join with another protocol"
                            .formatted(
                                    groupId,
                                    previous.getMemberCount(),
                                    previous.getType().toString().toLowerCase(Locale.ROOT)));
        }
        table.checkGroupCapacity(groupId);
        M membership = factory.apply(groupId);
        R response = firstRequest.apply(membership);
        table.obtainGroup(groupId).replaceMembership(membership);
        membership.writeState();
        return response;
    }

    private static ClassicGroup requireClassicGroup(GroupTable table, String groupId) {
        if (table.findMembership(groupId) instanceof ClassicGroup group) {
            return group;
        }
        throw new RequestException(
                Errors.UNKNOWN_MEMBER_ID, "groupId=%s has no member of the classic protocol".formatted(groupId));
    }
}
