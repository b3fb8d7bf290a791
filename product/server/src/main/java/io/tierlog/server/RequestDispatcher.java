package io.tierlog.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.FutureExchange;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.RequestProcessor;
import io.tierlog.server.network.ResponseWriter;
import io.tierlog.server.operator.OperatorDispatcher;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.server.produce.BatchAppender;
import io.tierlog.server.produce.ProduceExchange;
import io.tierlog.server.security.AccessRules;
import io.tierlog.server.session.ClientQuotas;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** Passes each request of one shard to its handler. Every request of every connection goes through {@link #parseRequest}. */
final class RequestDispatcher implements RequestProcessor {
    private final ShardMetadata metadata;
    private final ApiTable apiTable;
    private final OperatorDispatcher operatorDispatcher;
    private final BatchAppender appender;
    private final ClientQuotas quotas;
    private final BackgroundRequests largeRequests;
    private final BackgroundRequests scanningRequests;

    /** Creates a dispatcher. The two queues are separate so that a large request does not delay a small administrative one. */
    RequestDispatcher(
            ShardMetadata metadata,
            ApiTable apiTable,
            OperatorDispatcher operatorDispatcher,
            BatchAppender appender,
            ClientQuotas quotas,
            BackgroundRequests largeRequests,
            BackgroundRequests scanningRequests) {
        this.metadata = metadata;
        this.apiTable = apiTable;
        this.operatorDispatcher = operatorDispatcher;
        this.appender = appender;
        this.quotas = quotas;
        this.largeRequests = largeRequests;
        this.scanningRequests = scanningRequests;
    }

    @Override
    public Exchange parseRequest(ClientConnection connection, ByteBuf frame) {
        if (connection.getSession().expectsRawMessage()) {
            return apiTable.getSaslHandlers().parseRawMessage(connection, ByteBufUtil.getBytes(frame));
        }
        short apiKeyId = frame.getShort(frame.readerIndex());
        // This throws for an unauthenticated client, before anything else of its request is parsed.
        Permissions permissions = AccessRules.isLoginRequest(apiKeyId)
                ? null
                : connection.getSession().getPermissions(metadata.getImage().accessControl());
        if (apiKeyId == ApiKeys.PRODUCE.id) {
            return new ProduceExchange(
                    metadata, appender, quotas, connection, Objects.requireNonNull(permissions), frame);
        }
        // Parsed messages may refer to their buffer, and outlive the frame.
        ByteBuffer request = ByteBuffer.wrap(ByteBufUtil.getBytes(frame));
        return apiKeyId == OperatorProtocol.API_KEY
                ? operatorDispatcher.parseRequest(connection, Objects.requireNonNull(permissions), request)
                : parseKafkaRequest(connection, permissions, request);
    }

    private Exchange parseKafkaRequest(
            ClientConnection connection, @Nullable Permissions permissions, ByteBuffer buffer) {
        short apiKeyId = buffer.getShort(0);
        boolean isMovable = !RequestCosts.isBoundToConnection(apiKeyId);
        if (isMovable && RequestCosts.isLargeFrame(buffer.capacity())) {
            return submitRequest(largeRequests, connection, permissions, buffer);
        }
        RequestReader reader = new RequestReader(buffer.duplicate(), RequestCosts.getMaxInlineEntryCount(apiKeyId));
        RequestHeader header;
        AbstractRequest request;
        try {
            header = reader.readHeader();
            if (!header.isApiVersionSupported()) {
                return refuseVersion(connection, header);
            }
            request = reader.readBody(header);
        } catch (RequestReader.EntryLimitException e) {
            if (!isMovable) {
                throw e;
            }
            return submitRequest(largeRequests, connection, permissions, buffer);
        }
        return RequestCosts.scansCluster(request, metadata.getImage())
                ? submitRequest(scanningRequests, connection, permissions, buffer)
                : createExchange(
                        new RequestContext(
                                header,
                                connection,
                                permissions,
                                metadata.getEventLoop(),
                                connection.createOrderListener()),
                        request);
    }

    private Exchange submitRequest(
            BackgroundRequests queue,
            ClientConnection connection,
            @Nullable Permissions permissions,
            ByteBuffer frame) {
        return new BackgroundExchange(
                connection,
                metadata.getEventLoop(),
                queue.submitRequest(
                        connection, Objects.requireNonNull(permissions), frame, connection.createOrderListener()));
    }

    private Exchange createExchange(RequestContext context, AbstractRequest request) {
        ClientConnection connection = context.connection();
        RequestHeader header = context.header();
        ApiKeys apiKey = header.apiKey();
        short version = header.apiVersion();
        if (apiTable.findHandler(apiKey, version) == null) {
            return createFixedExchange(
                    connection,
                    header,
                    ApiTable.createErrorResponse(request, ApiTable.createUnsupportedRefusal(request)),
                    version);
        }
        return new FutureExchange(
                connection,
                metadata.getEventLoop(),
                header.correlationId(),
                apiKey.responseHeaderVersion(version) >= 1,
                () -> apiTable.handleRequest(context, request).thenApply(response -> createBody(response, version)),
                refusal -> createBody(ApiTable.createErrorResponse(request, refusal), version));
    }

    /** Only ApiVersions has a response that a client of an unknown version can read. */
    private Exchange refuseVersion(ClientConnection connection, RequestHeader header) {
        if (header.apiKey() != ApiKeys.API_VERSIONS) {
            throw ApiTable.createVersionRefusal(header);
        }
        return createFixedExchange(
                connection, header, apiTable.getApiVersionsHandler().createResponse(Errors.UNSUPPORTED_VERSION), (short)
                        0);
    }

    /** Encodes at once, so that a request from which the library derives no valid response counts as malformed. */
    private Exchange createFixedExchange(
            ClientConnection connection, RequestHeader header, ApiMessage response, short version) {
        ByteBuffer encoded = MessageUtil.toByteBufferAccessor(response, version).buffer();
        Consumer<ResponseWriter> body = writer -> writer.writeByteBuffer(encoded);
        return new FutureExchange(
                connection,
                metadata.getEventLoop(),
                header.correlationId(),
                header.apiKey().responseHeaderVersion(version) >= 1,
                () -> CompletableFuture.completedFuture(body),
                _ -> body);
    }

    private static Consumer<ResponseWriter> createBody(ApiMessage response, short version) {
        return writer -> writer.writeMessage(response, version);
    }
}
