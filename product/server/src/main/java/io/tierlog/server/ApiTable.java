package io.tierlog.server;

import io.tierlog.common.RequestException;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.cluster.ApiVersionsHandler;
import io.tierlog.server.produce.ProduceExchange;
import io.tierlog.server.security.AccessRules;
import io.tierlog.server.security.SaslHandlers;
import io.tierlog.server.transaction.TransactionHandlers;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** The request types of one shard and their handlers. What is registered here is advertised, in all stable versions. */
final class ApiTable {
    /** These have no sequence number, so one that its client has abandoned could undo later changes. */
    private static final Set<ApiKeys> ADMINISTRATIVE_CHANGES = EnumSet.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ELECT_LEADERS,
            ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
            ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS,
            ApiKeys.ALTER_CLIENT_QUOTAS,
            ApiKeys.WRITE_TXN_MARKERS,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.DELETE_GROUPS);

    private final Map<ApiKeys, ApiHandler<AbstractRequest>> handlers = new EnumMap<>(ApiKeys.class);
    private final ShardMetadata metadata;
    private final ApiVersionsHandler apiVersionsHandler;
    private final SaslHandlers saslHandlers;

    private final boolean requiresAuthentication;

    /** Creates a table with the handlers that {@link RequestDispatcher} calls directly. */
    ApiTable(ShardMetadata metadata, SaslHandlers saslHandlers, boolean requiresAuthentication) {
        this.metadata = metadata;
        this.saslHandlers = saslHandlers;
        this.requiresAuthentication = requiresAuthentication;
        apiVersionsHandler = new ApiVersionsHandler(metadata, this::listVersions);

        registerHandler(ApiKeys.API_VERSIONS, apiVersionsHandler);
        registerHandler(ApiKeys.SASL_HANDSHAKE, saslHandlers::handleHandshake);
        registerHandler(ApiKeys.SASL_AUTHENTICATE, saslHandlers::handleAuthenticate);
    }

    /** Returns the handler of a request type, or null if the type or the version is not supported. */
    @Nullable
    ApiHandler<AbstractRequest> findHandler(ApiKeys apiKey, short version) {
        return version <= getMaxVersion(apiKey) ? handlers.get(apiKey) : null;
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
            if (isAdministrativeChange(request) && context.clientConnection() != null) {
                return metadata.probeClient(context.connection())
                        .thenCompose(arrival -> handler.handleRequest(context.withArrival(arrival), request));
            }
            return handler.handleRequest(context, request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** A commit outside the membership may be a reset, which no epoch orders against the commits of other clients. */
    private static boolean isAdministrativeChange(AbstractRequest request) {
        return request instanceof OffsetCommitRequest commit
                ? commit.data().generationIdOrMemberEpoch() < 0
                : ADMINISTRATIVE_CHANGES.contains(request.apiKey());
    }

    static RequestException createUnsupportedRefusal(AbstractRequest request) {
        return new RequestException(
                Errors.UNSUPPORTED_VERSION,
                "Tierlog does not support %s version=%d".formatted(request.apiKey().name, request.version()));
    }

    /** Returns the failure for an unsupported request that is not parsed, which closes the connection. */
    static InvalidRequestException createVersionRefusal(RequestHeader header) {
        return new InvalidRequestException(
                "%s version=%d is not supported".formatted(header.apiKey().name, header.apiVersion()));
    }

    /** Where the library would repeat each topic of {@code request} in a keyed array, only the first ones get the error. */
    static ApiMessage createErrorResponse(AbstractRequest request, RequestException refusal) {
        switch (request.data()) {
            case MetadataRequestData data when data.topics() != null -> data.setTopics(limitTopics(data.topics()));
            case DescribeTopicPartitionsRequestData data -> data.setTopics(limitTopics(data.topics()));
            default -> {}
        }
        return request.getErrorResponse(0, refusal.getError().exception(Failures.formatMessage(refusal)))
                .data();
    }

    private static <T> List<T> limitTopics(List<T> topics) {
        return topics.subList(0, Math.min(topics.size(), RequestCosts.MAX_INLINE_KEYED_ENTRY_COUNT));
    }

    SaslHandlers getSaslHandlers() {
        return saslHandlers;
    }

    ApiVersionsHandler getApiVersionsHandler() {
        return apiVersionsHandler;
    }

    @SuppressWarnings("unchecked") // The parser returns the request class of the API key.
    <Q extends AbstractRequest> void registerHandler(ApiKeys apiKey, ApiHandler<Q> handler) {
        handlers.put(apiKey, (ApiHandler<AbstractRequest>) handler);
    }

    private List<ApiVersion> listVersions() {
        List<ApiVersion> versions = new ArrayList<>();
        versions.add(
                createVersion(ApiKeys.PRODUCE, ProduceExchange.MIN_ADVERTISED_VERSION, ProduceExchange.MAX_VERSION));
        handlers.keySet()
                .forEach(apiKey -> versions.add(createVersion(apiKey, apiKey.oldestVersion(), getMaxVersion(apiKey))));
        return versions;
    }

    private static ApiVersion createVersion(ApiKeys apiKey, short minVersion, short maxVersion) {
        return new ApiVersion().setApiKey(apiKey.id).setMinVersion(minVersion).setMaxVersion(maxVersion);
    }

    private static short getMaxVersion(ApiKeys apiKey) {
        return apiKey == ApiKeys.ADD_PARTITIONS_TO_TXN
                ? TransactionHandlers.LAST_ADD_PARTITIONS_VERSION
                : apiKey.latestVersion(false);
    }
}
