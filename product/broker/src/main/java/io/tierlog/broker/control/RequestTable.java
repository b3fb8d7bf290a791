package io.tierlog.broker.control;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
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

    /** Requests that are sent in order, with at most {@link #MAX_SENT_REQUESTS} unanswered ones. */
    private static final class Window {
        final LinkedHashMap<Long, PendingRequest> waitingRequests = new LinkedHashMap<>();
        final Map<Long, PendingRequest> sentRequests = new LinkedHashMap<>();

        boolean containsRequest(long requestId) {
            return sentRequests.containsKey(requestId) || waitingRequests.containsKey(requestId);
        }
    }

    private final EventLoop loop;
    private final Clock clock;
    private final Window promptWindow = new Window();

    /** For the requests whose replies can wait for fenced brokers, which must not delay the others. */
    private final Window delayedWindow = new Window();

    private @Nullable ControllerLink link;
    private long nextRequestId;

    RequestTable(EventLoop loop, Clock clock) {
        this.clock = clock;
        this.loop = loop;
    }

    void addRequest(ControllerRequest<?> request, CompletableFuture<Object> result) {
        Window window = request.getTraits().barrier().mayAwaitFencedBrokers() ? delayedWindow : promptWindow;
        if (window.waitingRequests.size() >= MAX_WAITING_REQUESTS) {
            result.completeExceptionally(
                    new TimeoutException(MAX_WAITING_REQUESTS + " requests are already waiting for the controller"));
            return;
        }
        long requestId = nextRequestId++;
        window.waitingRequests.put(
                requestId,
                new PendingRequest(request, result, loop.schedule(REQUEST_TIMEOUT, () -> handleTimeout(requestId))));
        sendWaitingRequests(window);
    }

    /** Starts to send requests on {@code sessionLink}. */
    void attachSession(ControllerLink sessionLink) {
        link = sessionLink;
        sendWaitingRequests(promptWindow);
        sendWaitingRequests(delayedWindow);
    }

    /** Fails the sent requests whose outcome is now unknown. Barriers and unsent requests wait for the next session. */
    void detachSession() {
        link = null;
        for (Window window : List.of(promptWindow, delayedWindow)) {
            for (long requestId : List.copyOf(window.sentRequests.keySet())) {
                if (Objects.requireNonNull(window.sentRequests.get(requestId)).request()
                        instanceof ControllerRequest.ReadBarrier) {
                    window.waitingRequests.put(requestId, window.sentRequests.remove(requestId));
                    continue;
                }
                failRequest(
                        requestId,
                        new TimeoutException(
                                "The session with the controller ended; the outcome of the request is unknown"));
            }
        }
    }

    void completeRequest(long requestId, Object result) {
        removeRequest(requestId).ifPresent(pending -> pending.result().complete(result));
    }

    void failRequest(long requestId, Exception error) {
        removeRequest(requestId).ifPresent(pending -> pending.result().completeExceptionally(error));
    }

    private void handleTimeout(long requestId) {
        if (link == null || !delayedWindow.containsRequest(requestId)) {
            expireRequest(requestId, REQUEST_TIMEOUT);
            return;
        }
        Timer timer = loop.schedule(
                ControllerRequest.ISOLATION_TIMEOUT,
                () -> expireRequest(requestId, REQUEST_TIMEOUT.plus(ControllerRequest.ISOLATION_TIMEOUT)));
        for (Map<Long, PendingRequest> requests : List.of(delayedWindow.sentRequests, delayedWindow.waitingRequests)) {
            requests.computeIfPresent(
                    requestId, (_, pending) -> new PendingRequest(pending.request(), pending.result(), timer));
        }
    }

    private void expireRequest(long requestId, Duration timeout) {
        String cause = findWindow(requestId).sentRequests.containsKey(requestId)
                ? "The controller did not answer"
                : "No active controller was available";
        failRequest(requestId, new TimeoutException(cause + " within " + timeout.toMillis() + " ms"));
    }

    private Window findWindow(long requestId) {
        return delayedWindow.containsRequest(requestId) ? delayedWindow : promptWindow;
    }

    private Optional<PendingRequest> removeRequest(long requestId) {
        Window window = findWindow(requestId);
        Optional<PendingRequest> pending = Optional.ofNullable(window.sentRequests.remove(requestId))
                .or(() -> Optional.ofNullable(window.waitingRequests.remove(requestId)));
        pending.ifPresent(request -> request.timer().cancel());
        sendWaitingRequests(window);
        return pending;
    }

    private void sendWaitingRequests(Window window) {
        while (link != null && window.sentRequests.size() < MAX_SENT_REQUESTS && !window.waitingRequests.isEmpty()) {
            Map.Entry<Long, PendingRequest> next = window.waitingRequests.pollFirstEntry();
            window.sentRequests.put(next.getKey(), next.getValue());
            try {
                link.sendMessage(
                        new BrokerMessage.Request(next.getKey(), next.getValue().request(), clock.getMonotonicNanos()));
            } catch (UncheckedIOException | RequestException e) {
                // A RequestException names a feature that the controller lacks.
                window.sentRequests.remove(next.getKey());
                next.getValue().timer().cancel();
                next.getValue()
                        .result()
                        .completeExceptionally(
                                e instanceof RequestException
                                        ? e
                                        : new RequestException(
                                                Errors.INVALID_REQUEST,
                                                "The request cannot be encoded: " + e.getCause()));
            }
        }
    }
}
