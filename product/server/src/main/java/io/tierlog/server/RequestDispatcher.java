package io.tierlog.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.FutureExchange;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardServices;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.RequestProcessor;
import io.tierlog.server.network.ResponseWriter;
import io.tierlog.server.operator.OperatorHandler;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.server.produce.ProduceExchange;
import io.tierlog.server.security.AccessRules;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** Passes each request of one shard to its handler. Every request of every connection goes through {@link #parseRequest}. */
final class RequestDispatcher implements RequestProcessor {
    private final ShardServices services;
    private final ApiTable apiTable;
    private final OperatorHandler operatorHandler;

    RequestDispatcher(ShardServices services, GroupCoordinator coordinator) {
        this.services = services;
        this.apiTable = new ApiTable(services, coordinator);
        this.operatorHandler = new OperatorHandler(services);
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
                : connection.getSession().getPermissions(services.getImage().accessControl());
        if (apiKeyId == ApiKeys.PRODUCE.id) {
            return new ProduceExchange(services, connection, Objects.requireNonNull(permissions), frame);
        }
        // Parsed messages may refer to their buffer, and outlive the frame.
        ByteBuffer request = ByteBuffer.wrap(ByteBufUtil.getBytes(frame));
        return apiKeyId == OperatorProtocol.API_KEY
                ? operatorHandler.parseRequest(connection, Objects.requireNonNull(permissions), request)
                : parseKafkaRequest(connection, permissions, request);
    }

    private Exchange parseKafkaRequest(
            ClientConnection connection, @Nullable Permissions permissions, ByteBuffer buffer) {
        RequestHeader header = RequestHeader.parse(buffer);
        ApiKeys apiKey = header.apiKey();
        short version = header.apiVersion();
        if (!header.isApiVersionSupported()) {
            return refuseVersion(connection, header);
        }
        AbstractRequest request = AbstractRequest.parseRequest(apiKey, version, new RequestReader(buffer)).request;
        ApiHandler<AbstractRequest> handler = apiTable.findHandler(apiKey, version);
        if (handler == null) {
            RequestException refusal = new RequestException(
                    Errors.UNSUPPORTED_VERSION,
                    "Tierlog does not support %s version=%d".formatted(apiKey.name, version));
            return createFixedExchange(connection, header, createErrorResponse(request, refusal), version);
        }
        return new FutureExchange(
                connection,
                services.getEventLoop(),
                header.correlationId(),
                apiKey.responseHeaderVersion(version) >= 1,
                () -> {
                    if (permissions != null && services.requiresAuthentication()) {
                        AccessRules.authorizeRequest(permissions, apiKey);
                    }
                    return handler.handleRequest(new RequestContext(header, connection, permissions), request)
                            .thenApply(response -> createBody(response, version));
                },
                refusal -> createBody(createErrorResponse(request, refusal), version));
    }

    /** Only ApiVersions has a response that a client of an unknown version can read. */
    private Exchange refuseVersion(ClientConnection connection, RequestHeader header) {
        if (header.apiKey() != ApiKeys.API_VERSIONS) {
            throw new InvalidRequestException(
                    "%s version=%d is not supported".formatted(header.apiKey().name, header.apiVersion()));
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
                services.getEventLoop(),
                header.correlationId(),
                header.apiKey().responseHeaderVersion(version) >= 1,
                () -> CompletableFuture.completedFuture(body),
                _ -> body);
    }

    private static ApiMessage createErrorResponse(AbstractRequest request, RequestException refusal) {
        return request.getErrorResponse(0, refusal.getError().exception(Failures.formatMessage(refusal)))
                .data();
    }

    private static Consumer<ResponseWriter> createBody(ApiMessage response, short version) {
        return writer -> writer.writeMessage(response, version);
    }

    /** Refuses a string that a response could not repeat, because decoding expanded its invalid bytes. */
    private static final class RequestReader extends ByteBufferAccessor {
        RequestReader(ByteBuffer buffer) {
            super(buffer);
        }

        @Override
        public String readString(int length) {
            String value = super.readString(length);
            if (ByteBufUtil.utf8Bytes(value) > Short.MAX_VALUE) {
                throw new InvalidRequestException("A string with length=%d is not valid UTF-8".formatted(length));
            }
            return value;
        }
    }
}
