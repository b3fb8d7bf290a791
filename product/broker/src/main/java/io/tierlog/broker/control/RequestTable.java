package io.tierlog.broker.control;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerMessage;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The requests that wait for a session or for their reply. Only a {@code ReadBarrier} is ever sent twice. Owned by the metadata client's loop. */
final class RequestTable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_SENT_REQUESTS = 1024;
    private static final int MAX_WAITING_REQUESTS = 65_536;

    private record PendingRequest(ControllerRequest<?> request, CompletableFuture<Object> result, Timer timer) {}

    private final EventLoop loop;
    private final LinkedHashMap<Long, PendingRequest> waitingRequests = new LinkedHashMap<>();
    private final Map<Long, PendingRequest> sentRequests = new LinkedHashMap<>();
    private @Nullable ControllerLink link;
    private long nextRequestId;

    RequestTable(EventLoop loop) {
        this.loop = loop;
    }

    void addRequest(ControllerRequest<?> request, CompletableFuture<Object> result) {
        if (waitingRequests.size() >= MAX_WAITING_REQUESTS) {
            result.completeExceptionally(
                    new TimeoutException(MAX_WAITING_REQUESTS + " requests are already waiting for the controller"));
            return;
        }
        long requestId = nextRequestId++;
        waitingRequests.put(
                requestId,
                new PendingRequest(request, result, loop.schedule(REQUEST_TIMEOUT, () -> handleTimeout(requestId))));
        sendWaitingRequests();
    }

    /** Starts to send requests on {@code sessionLink}. */
    void attachSession(ControllerLink sessionLink) {
        link = sessionLink;
        sendWaitingRequests();
    }

    /** Fails the sent requests whose outcome is now unknown. Barriers and unsent requests wait for the next session. */
    void detachSession() {
        link = null;
        for (long requestId : List.copyOf(sentRequests.keySet())) {
            if (Objects.requireNonNull(sentRequests.get(requestId)).request()
                    instanceof ControllerRequest.ReadBarrier) {
                waitingRequests.put(requestId, sentRequests.remove(requestId));
                continue;
            }
            failRequest(
                    requestId,
                    new TimeoutException(
                            "The session with the controller ended; the outcome of the request is unknown"));
        }
    }

    void completeRequest(long requestId, Object result) {
        removeRequest(requestId).ifPresent(pending -> pending.result().complete(result));
    }

    void failRequest(long requestId, Exception error) {
        removeRequest(requestId).ifPresent(pending -> pending.result().completeExceptionally(error));
    }

    private void handleTimeout(long requestId) {
        PendingRequest sent = sentRequests.get(requestId);
        if (sent != null && ControllerRequest.mayAwaitFencedBrokers(sent.request())) {
            Timer timer = loop.schedule(
                    ControllerRequest.ISOLATION_TIMEOUT,
                    () -> expireRequest(requestId, REQUEST_TIMEOUT.plus(ControllerRequest.ISOLATION_TIMEOUT)));
            sentRequests.put(requestId, new PendingRequest(sent.request(), sent.result(), timer));
        } else {
            expireRequest(requestId, REQUEST_TIMEOUT);
        }
    }

    private void expireRequest(long requestId, Duration timeout) {
        String cause = sentRequests.containsKey(requestId)
                ? "The controller did not answer"
                : "No active controller was available";
        failRequest(requestId, new TimeoutException(cause + " within " + timeout.toMillis() + " ms"));
    }

    private Optional<PendingRequest> removeRequest(long requestId) {
        Optional<PendingRequest> pending = Optional.ofNullable(sentRequests.remove(requestId))
                .or(() -> Optional.ofNullable(waitingRequests.remove(requestId)));
        pending.ifPresent(request -> request.timer().cancel());
        sendWaitingRequests();
        return pending;
    }

    private void sendWaitingRequests() {
        while (link != null && sentRequests.size() < MAX_SENT_REQUESTS && !waitingRequests.isEmpty()) {
            Map.Entry<Long, PendingRequest> next = waitingRequests.pollFirstEntry();
            sentRequests.put(next.getKey(), next.getValue());
            try {
                link.sendMessage(
                        new BrokerMessage.Request(next.getKey(), next.getValue().request()));
            } catch (UncheckedIOException e) {
                sentRequests.remove(next.getKey());
                next.getValue().timer().cancel();
                next.getValue()
                        .result()
                        .completeExceptionally(new RequestException(
                                Errors.INVALID_REQUEST, "The request cannot be encoded: " + e.getCause()));
            }
        }
    }
}
