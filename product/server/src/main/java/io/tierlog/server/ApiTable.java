package io.tierlog.server;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.server.admin.AlterConfigsHandler;
import io.tierlog.server.admin.AlterPartitionReassignmentsHandler;
import io.tierlog.server.admin.CreatePartitionsHandler;
import io.tierlog.server.admin.CreateTopicsHandler;
import io.tierlog.server.admin.DeleteRecordsHandler;
import io.tierlog.server.admin.DeleteTopicsHandler;
import io.tierlog.server.admin.DescribeConfigsHandler;
import io.tierlog.server.admin.DescribeLogDirsHandler;
import io.tierlog.server.admin.ElectLeadersHandler;
import io.tierlog.server.admin.ListPartitionReassignmentsHandler;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardServices;
import io.tierlog.server.cluster.ApiVersionsHandler;
import io.tierlog.server.cluster.DescribeClusterHandler;
import io.tierlog.server.cluster.DescribeTopicPartitionsHandler;
import io.tierlog.server.cluster.FindCoordinatorHandler;
import io.tierlog.server.cluster.MetadataHandler;
import io.tierlog.server.fetch.FetchHandler;
import io.tierlog.server.fetch.ListOffsetsHandler;
import io.tierlog.server.fetch.OffsetForLeaderEpochHandler;
import io.tierlog.server.group.CoordinatorLocator;
import io.tierlog.server.group.GroupAccess;
import io.tierlog.server.group.GroupAdminHandlers;
import io.tierlog.server.group.MembershipHandlers;
import io.tierlog.server.group.OffsetHandlers;
import io.tierlog.server.produce.InitProducerIdHandler;
import io.tierlog.server.produce.ProduceExchange;
import io.tierlog.server.security.AccessRules;
import io.tierlog.server.security.AclHandlers;
import io.tierlog.server.security.CredentialHandlers;
import io.tierlog.server.security.QuotaHandlers;
import io.tierlog.server.security.SaslHandlers;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** The request types of one shard and their handlers. What is registered here is advertised, in all stable versions. */
final class ApiTable {
    private final Map<ApiKeys, ApiHandler<AbstractRequest>> handlers = new EnumMap<>(ApiKeys.class);
    private final ApiVersionsHandler apiVersionsHandler;
    private final SaslHandlers saslHandlers;
    private final InitProducerIdHandler producerIds;
    private final boolean requiresAuthentication;

    ApiTable(ShardServices services, GroupCoordinator coordinator) {
        requiresAuthentication = services.requiresAuthentication();
        saslHandlers = new SaslHandlers(services);
        apiVersionsHandler = new ApiVersionsHandler(services, this::listVersions);
        registerHandler(ApiKeys.API_VERSIONS, apiVersionsHandler);
        registerHandler(ApiKeys.METADATA, new MetadataHandler(services));
        registerHandler(ApiKeys.DESCRIBE_CLUSTER, new DescribeClusterHandler(services));
        registerHandler(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, new DescribeTopicPartitionsHandler(services));
        registerGroupHandlers(services, new GroupAccess(coordinator));
        registerSecurityHandlers(services);

        producerIds = new InitProducerIdHandler(services);
        registerHandler(ApiKeys.INIT_PRODUCER_ID, producerIds);
        registerHandler(ApiKeys.FETCH, new FetchHandler(services));
        registerHandler(ApiKeys.LIST_OFFSETS, new ListOffsetsHandler(services));
        registerHandler(ApiKeys.OFFSET_FOR_LEADER_EPOCH, new OffsetForLeaderEpochHandler(services));

        AlterConfigsHandler alterConfigs = new AlterConfigsHandler(services);
        registerHandler(ApiKeys.CREATE_TOPICS, new CreateTopicsHandler(services));
        registerHandler(ApiKeys.DELETE_TOPICS, new DeleteTopicsHandler(services));
        registerHandler(ApiKeys.CREATE_PARTITIONS, new CreatePartitionsHandler(services));
        registerHandler(ApiKeys.DESCRIBE_CONFIGS, new DescribeConfigsHandler(services));
        registerHandler(ApiKeys.INCREMENTAL_ALTER_CONFIGS, alterConfigs::handleIncrementalRequest);
        registerHandler(ApiKeys.ALTER_CONFIGS, alterConfigs::handleReplacingRequest);
        registerHandler(ApiKeys.DELETE_RECORDS, new DeleteRecordsHandler(services));
        registerHandler(ApiKeys.ELECT_LEADERS, new ElectLeadersHandler(services));
        registerHandler(ApiKeys.ALTER_PARTITION_REASSIGNMENTS, new AlterPartitionReassignmentsHandler(services));
        registerHandler(ApiKeys.LIST_PARTITION_REASSIGNMENTS, new ListPartitionReassignmentsHandler(services));
        registerHandler(ApiKeys.DESCRIBE_LOG_DIRS, new DescribeLogDirsHandler(services));
    }

    /** Returns the handler of a request type, or null if the type or the version is not supported. */
    @Nullable
    ApiHandler<AbstractRequest> findHandler(ApiKeys apiKey, short version) {
        return version <= apiKey.latestVersion(false) ? handlers.get(apiKey) : null;
    }

    /** Authorizes and handles {@code request}. A failure stands for the request type's error response. */
    CompletableFuture<? extends ApiMessage> handleRequest(RequestContext context, AbstractRequest request) {
        try {
            ApiHandler<AbstractRequest> handler = findHandler(request.apiKey(), request.version());
            if (handler == null) {
                throw createUnsupportedRefusal(request);
            }
            if (requiresAuthentication && context.grantedPermissions() != null) {
                AccessRules.authorizeRequest(context.getPermissions(), request.apiKey());
            }
            return handler.handleRequest(context, request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    static RequestException createUnsupportedRefusal(AbstractRequest request) {
        return new RequestException(
                Errors.UNSUPPORTED_VERSION,
                "Tierlog does not support %s version=%d".formatted(request.apiKey().name, request.version()));
    }

    /** Returns the failure for a version that the library cannot parse, which closes the connection. */
    static InvalidRequestException createVersionRefusal(RequestHeader header) {
        return new InvalidRequestException(
                "%s version=%d is not supported".formatted(header.apiKey().name, header.apiVersion()));
    }

    static ApiMessage createErrorResponse(AbstractRequest request, RequestException refusal) {
        return request.getErrorResponse(0, refusal.getError().exception(Failures.formatMessage(refusal)))
                .data();
    }

    /** Requests the first producer ids, before a producer needs them. */
    void prepareProducerIds() {
        producerIds.allocateSpareBlock();
    }

    SaslHandlers getSaslHandlers() {
        return saslHandlers;
    }

    ApiVersionsHandler getApiVersionsHandler() {
        return apiVersionsHandler;
    }

    private void registerSecurityHandlers(ShardServices services) {

        registerHandler(ApiKeys.SASL_HANDSHAKE, saslHandlers::handleHandshake);
        registerHandler(ApiKeys.SASL_AUTHENTICATE, saslHandlers::handleAuthenticate);
        CredentialHandlers credentials = new CredentialHandlers(services);
        registerHandler(ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS, credentials::describeCredentials);
        registerHandler(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, credentials::alterCredentials);
        AclHandlers acls = new AclHandlers(services);
        registerHandler(ApiKeys.DESCRIBE_ACLS, acls::describeAcls);
        registerHandler(ApiKeys.CREATE_ACLS, acls::createAcls);
        registerHandler(ApiKeys.DELETE_ACLS, acls::deleteAcls);
        QuotaHandlers quotas = new QuotaHandlers(services);
        registerHandler(ApiKeys.DESCRIBE_CLIENT_QUOTAS, quotas::describeQuotas);
        registerHandler(ApiKeys.ALTER_CLIENT_QUOTAS, quotas::alterQuotas);
    }

    private void registerGroupHandlers(ShardServices services, GroupAccess access) {
        registerHandler(ApiKeys.FIND_COORDINATOR, new FindCoordinatorHandler(new CoordinatorLocator(services)));

        MembershipHandlers membership = new MembershipHandlers(access);
        registerHandler(ApiKeys.JOIN_GROUP, membership::joinGroup);
        registerHandler(ApiKeys.SYNC_GROUP, membership::syncGroup);
        registerHandler(ApiKeys.HEARTBEAT, membership::handleHeartbeat);
        registerHandler(ApiKeys.LEAVE_GROUP, membership::leaveGroup);
        registerHandler(ApiKeys.CONSUMER_GROUP_HEARTBEAT, membership::handleConsumerHeartbeat);

        OffsetHandlers offsets = new OffsetHandlers(services, access);
        registerHandler(ApiKeys.OFFSET_COMMIT, offsets::commitOffsets);
        registerHandler(ApiKeys.OFFSET_FETCH, offsets::fetchOffsets);
        registerHandler(ApiKeys.OFFSET_DELETE, offsets::deleteOffsets);

        GroupAdminHandlers administration = new GroupAdminHandlers(access);
        registerHandler(ApiKeys.LIST_GROUPS, administration::listGroups);
        registerHandler(ApiKeys.DESCRIBE_GROUPS, administration::describeGroups);
        registerHandler(ApiKeys.CONSUMER_GROUP_DESCRIBE, administration::describeConsumerGroups);
        registerHandler(ApiKeys.DELETE_GROUPS, administration::deleteGroups);
    }

    @SuppressWarnings("unchecked") // The parser returns the request class of the API key.
    private <Q extends AbstractRequest> void registerHandler(ApiKeys apiKey, ApiHandler<Q> handler) {
        handlers.put(apiKey, (ApiHandler<AbstractRequest>) handler);
    }

    private List<ApiVersion> listVersions() {
        List<ApiVersion> versions = new ArrayList<>();
        versions.add(
                createVersion(ApiKeys.PRODUCE, ProduceExchange.MIN_ADVERTISED_VERSION, ProduceExchange.MAX_VERSION));
        handlers.keySet()
                .forEach(apiKey ->
                        versions.add(createVersion(apiKey, apiKey.oldestVersion(), apiKey.latestVersion(false))));
        return versions;
    }

    private static ApiVersion createVersion(ApiKeys apiKey, short minVersion, short maxVersion) {
        return new ApiVersion().setApiKey(apiKey.id).setMinVersion(minVersion).setMaxVersion(maxVersion);
    }
}
