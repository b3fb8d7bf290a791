package io.tierlog.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.network.ClientConnection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Parses, handles and encodes expensive requests on an event loop that has no partitions and no connections. Queued frames,
 * parsed entries and unwritten responses are bounded. Only {@link #submitRequest} is called on the shard of a connection.
 */
final class BackgroundRequests {
    /** No further request starts while the running ones have this many entries. */
    private static final int MAX_RUNNING_ENTRY_COUNT = 100_000;

    /** Limits the number of small requests whose results can be large. */
    private static final int MIN_CHARGED_ENTRY_COUNT = MAX_RUNNING_ENTRY_COUNT / 32;

    /** A request can wait for a rebalance or the controller, which must not hold back the others for as long. */
    private static final Duration MAX_CHARGE_DURATION = Duration.ofSeconds(2);

    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    /** Above the largest Metadata response of usual topic names, which many slow clients may read at once. */
    private static final int MIN_TRACKED_RESPONSE_BYTES = 4 << 20;

    private static final Duration RESPONSE_POLL_INTERVAL = Duration.ofMillis(100);

    /** The response to a request with {@code header}; the receiver releases {@code body}. */
    record Response(RequestHeader header, ByteBuf body) {}

    private record QueuedRequest(
            ClientConnection connection,
            Permissions permissions,
            ByteBuffer frame,
            Runnable orderListener,
            CompletableFuture<Response> response) {}

    private final EventLoop loop;
    private final ApiTable apiTable;
    private final ByteBufAllocator allocator;
    private final long maxQueuedBytes;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final ArrayDeque<QueuedRequest> queue = new ArrayDeque<>();

    /** Each has one reference of this class, so that the other one shows whether the socket has taken it. */
    private final List<ByteBuf> largeResponses = new ArrayList<>();

    private int runningEntryCount;
    private boolean pollScheduled;

    BackgroundRequests(EventLoop loop, ApiTable apiTable, ByteBufAllocator allocator, long maxQueuedBytes) {
        this.loop = loop;
        this.apiTable = apiTable;
        this.allocator = allocator;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /** Returns the response to the heap buffer {@code frame}. A failure means that the connection must be closed. */
    CompletableFuture<Response> submitRequest(
            ClientConnection connection, Permissions permissions, ByteBuffer frame, Runnable orderListener) {
        if (queuedBytes.addAndGet(frame.capacity()) > maxQueuedBytes) {
            queuedBytes.addAndGet(-frame.capacity());
            return CompletableFuture.failedFuture(new InvalidRequestException(
                    "The large requests that wait would exceed maxQueuedBytes=" + maxQueuedBytes));
        }
        QueuedRequest request =
                new QueuedRequest(connection, permissions, frame, orderListener, new CompletableFuture<>());
        loop.execute(() -> {
            queue.add(request);
            startRequests();
        });
        return request.response();
    }

    private void startRequests() {
        while (runningEntryCount < MAX_RUNNING_ENTRY_COUNT && !queue.isEmpty()) {
            QueuedRequest request = queue.remove();
            queuedBytes.addAndGet(-request.frame().capacity());
            try {
                startRequest(request);
            } catch (RuntimeException e) {
                request.response().completeExceptionally(e);
            }
        }
    }

    private void startRequest(QueuedRequest queued) {
        RequestReader reader = new RequestReader(
                queued.frame(),
                RequestCosts.getMaxEntryCount(ApiKeys.forId(queued.frame().getShort(0))));
        RequestHeader header = reader.readHeader();
        if (!header.isApiVersionSupported() || apiTable.findHandler(header.apiKey(), header.apiVersion()) == null) {
            throw ApiTable.createVersionRefusal(header);
        }
        AbstractRequest request = new LargeRequestReader(reader).readBody(header);
        Runnable releaseEntries = chargeEntries(Math.max(reader.getEntryCount(), MIN_CHARGED_ENTRY_COUNT));
        CompletableFuture<Response> response = queued.response();
        RequestContext context =
                new RequestContext(header, queued.connection(), queued.permissions(), loop, queued.orderListener());
        loop.handleCompletion(
                apiTable.handleRequest(context, request),
                message -> {
                    completeRequest(header, () -> message, response);
                    releaseEntries.run();
                },
                failure -> {
                    completeRequest(
                            header,
                            () -> ApiTable.createErrorResponse(request, Failures.convertToRefusal(failure)),
                            response);
                    releaseEntries.run();
                });
    }

    /** Returns the action that ends the charge, unless {@link #MAX_CHARGE_DURATION} has ended it before. */
    private Runnable chargeEntries(int entryCount) {
        runningEntryCount += entryCount;
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        Runnable release = () -> {
            if (released.complete(true)) {
                runningEntryCount -= entryCount;
                startRequests();
            }
        };
        Timer timer = loop.schedule(MAX_CHARGE_DURATION, release);
        return () -> {
            timer.cancel();
            release.run();
        };
    }

    private void completeRequest(
            RequestHeader header, Supplier<ApiMessage> message, CompletableFuture<Response> response) {
        try {
            response.complete(new Response(header, encodeResponse(message.get(), header.apiVersion())));
        } catch (RuntimeException e) {
            response.completeExceptionally(e);
        }
    }

    private ByteBuf encodeResponse(ApiMessage message, short version) {
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int sizeBytes = message.size(cache, version);
        boolean tracked = sizeBytes >= MIN_TRACKED_RESPONSE_BYTES;
        if (tracked) {
            long unwrittenBytes = releaseWrittenResponses();
            if (sizeBytes + unwrittenBytes > MAX_RESPONSE_BYTES) {
                throw new InvalidRequestException(
                        "A response with sizeBytes=%d, beside unwrittenBytes=%d, exceeds the limit of %d"
                                .formatted(sizeBytes, unwrittenBytes, MAX_RESPONSE_BYTES));
            }
        }
        ByteBuf body = allocator.directBuffer(sizeBytes, sizeBytes).writerIndex(sizeBytes);
        try {
            message.write(new ByteBufferAccessor(body.nioBuffer()), cache, version);
        } catch (RuntimeException e) {
            body.release();
            throw e;
        }
        if (tracked) {
            largeResponses.add(body.retain());
            schedulePoll();
        }
        return body;
    }

    /** Returns the size of the large responses that remain. */
    private long releaseWrittenResponses() {
        largeResponses.removeIf(body -> body.refCnt() == 1 && body.release());
        return largeResponses.stream().mapToLong(ByteBuf::capacity).sum();
    }

    private void schedulePoll() {
        if (!pollScheduled) {
            pollScheduled = true;
            loop.schedule(RESPONSE_POLL_INTERVAL, () -> {
                pollScheduled = false;
                if (releaseWrittenResponses() > 0) {
                    schedulePoll();
                }
            });
        }
    }
}
