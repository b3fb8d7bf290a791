package io.tierlog.server.cluster;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.UnsupportedFeatures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Answers FindCoordinator. Older librdkafka releases need it advertised from version 0 to enable lz4. */
public final class FindCoordinatorHandler implements ApiHandler<FindCoordinatorRequest> {
    /** Finds the coordinator of a consumer group; fails with {@link RequestException}, usually COORDINATOR_NOT_AVAILABLE. */
    @FunctionalInterface
    public interface GroupLocator {
        CompletableFuture<BrokerRegistration> findCoordinator(String groupId);
    }

    private final GroupLocator groupLocator;

    public FindCoordinatorHandler(GroupLocator groupLocator) {
        this.groupLocator = groupLocator;
    }

    @Override
    public CompletableFuture<FindCoordinatorResponseData> handleRequest(
            RequestContext context, FindCoordinatorRequest request) {
        FindCoordinatorRequestData data = request.data();
        boolean batched = request.version() >= FindCoordinatorRequest.MIN_BATCHED_VERSION;
        List<FindCoordinatorResponseData.Coordinator> results = new ArrayList<>();
        ResponseCollector collector = new ResponseCollector(context.loop());
        for (String key : batched ? data.coordinatorKeys() : List.of(data.key())) {
            FindCoordinatorResponseData.Coordinator result = new FindCoordinatorResponseData.Coordinator().setKey(key);
            results.add(result);
            collector.addOperation(
                    () -> findCoordinator(context.getPermissions(), data.keyType(), key),
                    broker -> result.setNodeId(broker.brokerId())
                            .setHost(context.selectAddress(broker).host())
                            .setPort(context.selectAddress(broker).port())
                            .setErrorMessage(null),
                    (code, message) ->
                            result.setNodeId(-1).setPort(-1).setErrorCode(code).setErrorMessage(message));
        }
        return collector
                .completeWith(results)
                .thenApply(_ -> batched
                        ? new FindCoordinatorResponseData().setCoordinators(results)
                        : createSingleResponse(results.getFirst()));
    }

    private CompletableFuture<BrokerRegistration> findCoordinator(Permissions permissions, byte keyType, String key) {
        if (keyType == CoordinatorType.GROUP.id()) {
            permissions.requireGroup(key, AclOperation.DESCRIBE);
            return groupLocator.findCoordinator(key);
        }
        if (keyType == CoordinatorType.TRANSACTION.id()) {
            permissions.requireTransactionalId(key, AclOperation.DESCRIBE);
            TransactionalWrite.validateId(key);
            return groupLocator.findCoordinator(key);
        }
        throw keyType == CoordinatorType.SHARE.id()
                ? UnsupportedFeatures.createShareGroupRefusal()
                : new RequestException(Errors.INVALID_REQUEST, "Unknown keyType=" + keyType);
    }

    private static FindCoordinatorResponseData createSingleResponse(FindCoordinatorResponseData.Coordinator result) {
        return new FindCoordinatorResponseData()
                .setErrorCode(result.errorCode())
                .setErrorMessage(result.errorMessage())
                .setNodeId(result.nodeId())
                .setHost(result.host())
                .setPort(result.port());
    }
}
