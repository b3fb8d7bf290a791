package io.tierlog.server.network;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests of one connection in arrival order, and the rules for adding the next one. It does no I/O, and is owned by
 * the connection's shard. See journal/reply-pacing.md.
 */
final class RequestQueue {
    /** Commits and heartbeats up to these limits are not charged, so that they never depend on the producers' budget. */
    private static final int MAX_UNCHARGED_REQUEST_COUNT = 128;

    private static final int MAX_UNCHARGED_FRAME_BYTES = 64 << 10;

    /** The heap of a waiting commit and its response: a fixed part, and a factor for each byte of its frame. */
    private static final int COMMIT_OVERHEAD_BYTES = 2048;

    private static final int COMMIT_CHARGE_FACTOR = 4;

    private final ListenerConfig.ConnectionLimits limits;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);
    private final ResponsePacer pacer = new ResponsePacer();

    /** The kind of the last request that is not INDEPENDENT, among those since the queue was last empty. */
    private RequestKind lastDependentKind = RequestKind.INDEPENDENT;

    private long frameBytes;

    RequestQueue(ListenerConfig.ConnectionLimits limits) {
        this.limits = limits;
    }

    boolean isEmpty() {
        return exchanges.isEmpty();
    }

    int getSize() {
        return exchanges.size();
    }

    @Nullable
    Exchange peekFirst() {
        return exchanges.peekFirst();
    }

    Exchange getLast() {
        return exchanges.getLast();
    }

    /** Returns whether a request may be added, while the connection has charged {@code chargedBytes} to {@code budget}. */
    boolean canAddRequest(RequestKind kind, int requestBytes, long chargedBytes, MemoryBudget budget) {
        if (exchanges.isEmpty()) {
            return true;
        }
        Exchange last = exchanges.getLast();
        if (lastDependentKind == RequestKind.EXCLUSIVE || !(last.allowsPipelining() || last.isComplete())) {
            return false;
        }
        boolean hasBytes = chargedBytes < limits.maxRequestBytes();
        return switch (kind) {
            case PRODUCE -> hasBytes && exchanges.size() < limits.maxRequestCount();
            case INDEPENDENT -> hasBytes && exchanges.size() < limits.maxRequestCount() && budget.hasCapacity();
            // A commit may claim that earlier writes are durable, and relies on the probe of the first request.
            case GROUP_PROGRESS ->
                lastDependentKind == RequestKind.GROUP_PROGRESS
                        && exchanges.getFirst().kind == RequestKind.GROUP_PROGRESS
                        && exchanges.getFirst().isOrdered
                        && (computeChargeBytes(kind, requestBytes) == 0 || (hasBytes && budget.isBelowHalf()));
            case EXCLUSIVE -> false;
        };
    }

    /** Returns what the next request takes of the request budget. One that can wait as long as its client chooses takes nothing. */
    int computeChargeBytes(RequestKind kind, int requestBytes) {
        return switch (kind) {
            case PRODUCE -> requestBytes + ConnectionMemory.TRACKING_BYTES;
            case INDEPENDENT -> exchanges.isEmpty() ? 0 : requestBytes + ConnectionMemory.TRACKING_BYTES;
            case GROUP_PROGRESS ->
                exchanges.isEmpty()
                                || (exchanges.size() < MAX_UNCHARGED_REQUEST_COUNT
                                        && frameBytes + requestBytes <= MAX_UNCHARGED_FRAME_BYTES)
                        ? 0
                        : COMMIT_OVERHEAD_BYTES + COMMIT_CHARGE_FACTOR * requestBytes;
            case EXCLUSIVE -> 0;
        };
    }

    void addLast(Exchange exchange, RequestKind kind, int requestBytes) {
        if (kind != RequestKind.INDEPENDENT || exchanges.isEmpty()) {
            lastDependentKind = kind;
        }
        trackExchange(exchange, kind, requestBytes);
        exchanges.addLast(exchange);
    }

    /** Replaces the first request, a {@link DeferredRequest}, with its parsed form. */
    void replaceFirst(Exchange exchange) {
        Exchange deferred = removeFirst();
        trackExchange(exchange, deferred.kind, deferred.frameBytes);
        exchanges.addFirst(exchange);
    }

    Exchange removeFirst() {
        Exchange exchange = exchanges.removeFirst();
        frameBytes -= exchange.frameBytes;
        return exchange;
    }

    ResponsePacer getPacer() {
        return pacer;
    }

    /** See {@link ResponsePacer#admitResponse}. */
    long admitResponse(long nowNanos) {
        return pacer.admitResponse(exchanges, nowNanos);
    }

    private void trackExchange(Exchange exchange, RequestKind kind, int requestBytes) {
        exchange.kind = kind;
        exchange.frameBytes = requestBytes;
        exchange.isOrdered = kind == RequestKind.INDEPENDENT;
        frameBytes += requestBytes;
    }
}
