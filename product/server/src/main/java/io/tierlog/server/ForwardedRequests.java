package io.tierlog.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.access.Requester;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.group.ForwardedRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the group and ListOffsets requests that readers forward, with the permissions of their clients. Owned by its own event loop. */
final class ForwardedRequests {
    private static final Logger LOG = LoggerFactory.getLogger(ForwardedRequests.class);

    private record Handlers(ApiTable apiTable, Supplier<MetadataImage> imageSupplier) {}

    private final EventLoop loop;
    private final Clock clock;
    private final @Nullable AccessPolicy policy;

    /** Null until the broker serves clients. */
    private volatile @Nullable Handlers handlers;

    ForwardedRequests(EventLoop loop, Clock clock, @Nullable AccessPolicy policy) {
        this.clock = clock;
        this.loop = loop;
        this.policy = policy;
    }

    /** Returns the service, the second extra one of the broker's replication port. Thread-safe. */
    Network.Service getService() {
        return new Network.Service(loop, connection -> new ConnectionHandler() {
            private final long startNanos = clock.getMonotonicNanos();

            @Override
            public void onFrame(ByteBuf frame) {
                try {
                    ForwardedRequest request = ForwardedRequest.decodeFrame(frame);
                    loop.handleCompletion(
                            handleRequest(
                                    request,
                                    Math.min(startNanos + request.connectionOffsetNanos(), clock.getMonotonicNanos()),
                                    () -> loop.execute(() -> connection.send(Unpooled.copyLong(~request.requestId())))),
                            body -> sendResponse(connection, request, Unpooled.wrappedBuffer(body)),
                            _ -> sendResponse(connection, request, Unpooled.EMPTY_BUFFER));
                } catch (IOException | RuntimeException e) {
                    LOG.warn(
                            "Closing the connection of the reader at {}: {}", connection.getRemoteHost(), e.toString());
                    connection.close();
                }
            }

            @Override
            public void onClosed() {}
        });
    }

    /** Starts to answer requests. Thread-safe. */
    void setHandlers(Function<EventLoop, ApiTable> createApiTable, Supplier<MetadataImage> imageSupplier) {
        handlers = new Handlers(createApiTable.apply(loop), imageSupplier);
    }

    private CompletableFuture<ByteBuffer> handleRequest(
            ForwardedRequest forwarded, long connectionNanos, Runnable orderListener) throws IOException {
        Handlers current = handlers;
        if (current == null) {
            return CompletableFuture.failedFuture(new IOException("The broker is starting"));
        }
        ApiKeys apiKey = ApiKeys.forId(forwarded.request().getShort(0));
        if (!ForwardedRequest.API_KEYS.contains(apiKey) && apiKey != ApiKeys.LIST_OFFSETS) {
            throw new IOException(apiKey.name + " is not forwarded by readers");
        }
        RequestReader reader = new RequestReader(forwarded.request(), RequestCosts.getMaxEntryCount(apiKey));
        RequestHeader header = reader.readHeader();
        AbstractRequest request = new LargeRequestReader(reader).readBody(header);
        Requester requester = forwarded.requester();
        Permissions permissions = policy == null
                ? Permissions.createUnrestricted(requester.principal(), requester.address())
                : policy.createPermissions(
                        current.imageSupplier().get().accessControl(),
                        requester.principal().substring(AccessPolicy.PRINCIPAL_PREFIX.length()),
                        requester.address());
        return current.apiTable()
                .handleRequest(
                        new RequestContext(header, null, permissions, loop, connectionNanos, orderListener, null),
                        request)
                .handleAsync(
                        (response, failure) -> RequestContext.requiresNewConnection(failure)
                                ? ByteBuffer.allocate(0)
                                : MessageUtil.toByteBufferAccessor(
                                                failure == null
                                                        ? response
                                                        : ApiTable.createErrorResponse(
                                                                request, Failures.convertToRefusal(failure)),
                                                header.apiVersion())
                                        .buffer(),
                        loop);
    }

    private static void sendResponse(Connection connection, ForwardedRequest request, ByteBuf body) {
        connection.send(Unpooled.buffer(Long.BYTES + body.readableBytes())
                .writeLong(request.requestId())
                .writeBytes(body));
    }
}
