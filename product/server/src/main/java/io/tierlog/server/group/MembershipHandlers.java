package io.tierlog.server.group;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.server.api.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;

/** Answers the requests with which members join, stay in and leave a group. */
public final class MembershipHandlers {
    private final GroupAccess access;

    public MembershipHandlers(GroupAccess access) {
        this.access = access;
    }

    public CompletableFuture<JoinGroupResponseData> joinGroup(RequestContext context, JoinGroupRequest request) {
        return accessGroup(context, request.data().groupId()).joinGroup(describeOrigin(context), request.data());
    }

    public CompletableFuture<SyncGroupResponseData> syncGroup(RequestContext context, SyncGroupRequest request) {
        return accessGroup(context, request.data().groupId()).syncGroup(request.data());
    }

    public CompletableFuture<HeartbeatResponseData> handleHeartbeat(RequestContext context, HeartbeatRequest request) {
        return accessGroup(context, request.data().groupId()).handleHeartbeat(request.data());
    }

    public CompletableFuture<LeaveGroupResponseData> leaveGroup(RequestContext context, LeaveGroupRequest request) {
        return accessGroup(context, request.data().groupId())
                .leaveGroup(request.normalizedData())
                .thenApply(response -> new LeaveGroupResponse(response, request.version()).data());
    }

    public CompletableFuture<ConsumerGroupHeartbeatResponseData> handleConsumerHeartbeat(
            RequestContext context, ConsumerGroupHeartbeatRequest request) {
        // A reader does not forward the name of the client's software.
        boolean mayBeLibrdkafka = context.clientConnection() == null
                || context.connection().getSession().isLibrdkafka();
        // The request's own error response omits the message, which the consumer shows to its user.
        CompletableFuture<ConsumerGroupHeartbeatResponseData> outcome = GroupRequests.runForEach(
                        context,
                        List.of(request.data()),
                        data -> {
                            GroupCoordinator coordinator = accessGroup(context, data.groupId());
                            if (data.subscribedTopicNames() != null) {
                                data.subscribedTopicNames()
                                        .forEach(name ->
                                                context.getPermissions().requireTopic(name, AclOperation.DESCRIBE));
                            }
                            return coordinator.handleConsumerHeartbeat(describeOrigin(context), data, mayBeLibrdkafka);
                        },
                        (_, code, message) -> new ConsumerGroupHeartbeatResponseData()
                                .setErrorCode(code)
                                .setErrorMessage(message))
                .thenApply(List::getFirst);
        return context.closeIfAbandoned(outcome.thenApply(response -> {
            if (response.errorCode() == Errors.NETWORK_EXCEPTION.code()) {
                throw new RequestException(Errors.NETWORK_EXCEPTION, response.errorMessage());
            }
            return response;
        }));
    }

    private GroupCoordinator accessGroup(RequestContext context, String groupId) {
        return access.accessGroup(context, groupId, AclOperation.READ);
    }

    private static RequestOrigin describeOrigin(RequestContext context) {
        // Kafka's tools expect the leading slash.
        return new RequestOrigin(
                context.header().clientId(),
                "/" + context.getRequester().address(),
                context.getVersion(),
                name -> context.getPermissions().allowsTopic(name, AclOperation.DESCRIBE),
                context.connectionNanos());
    }
}
