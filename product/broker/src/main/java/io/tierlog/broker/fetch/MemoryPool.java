package io.tierlog.broker.fetch;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A number of bytes that are reserved before they are allocated. Requests that wait are granted in arrival order, and one
 * that exceeds the limit is granted while nothing else is reserved. Thread-safe.
 */
final class MemoryPool {
    private record Request(int sizeBytes, CompletableFuture<Void> grant) {}

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    /** Guarded by itself. */
    private final Set<Request> requests = new LinkedHashSet<>();

    private volatile boolean hasRequests;

    MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    long getReservedBytes() {
        return reservedBytes.get();
    }

    long getAvailableBytes() {
        return hasRequests ? 0 : Math.max(limitBytes - reservedBytes.get(), 0);
    }

    /** Reserves {@code sizeBytes} if they are available and no request waits. */
    boolean tryReserve(int sizeBytes) {
        return !hasRequests && addIfAvailable(sizeBytes);
    }

    /** Returns a future that completes, on any thread, when {@code sizeBytes} are reserved. Cancelling it withdraws the request. */
    CompletableFuture<Void> requestBytes(int sizeBytes) {
        Request request = new Request(sizeBytes, new CompletableFuture<>());
        synchronized (requests) {
            requests.add(request);
            hasRequests = true;
        }
        request.grant().whenComplete((_, failure) -> {
            if (failure != null) {
                synchronized (requests) {
                    requests.remove(request);
                }
                grantRequests();
            }
        });
        grantRequests();
        return request.grant();
    }

    void releaseBytes(int sizeBytes) {
        reservedBytes.addAndGet(-sizeBytes);
        if (hasRequests) {
            grantRequests();
        }
    }

    private void grantRequests() {
        synchronized (requests) {
            while (!requests.isEmpty()) {
                Request first = requests.iterator().next();
                if (!addIfAvailable(first.sizeBytes())) {
                    return;
                }
                requests.remove(first);
                if (!first.grant().complete(null)) {
                    reservedBytes.addAndGet(-first.sizeBytes());
                }
            }
            hasRequests = false;
        }
    }

    private boolean addIfAvailable(int sizeBytes) {
        while (true) {
            long previousBytes = reservedBytes.get();
            if (previousBytes > 0 && previousBytes + sizeBytes > limitBytes) {
                return false;
            }
            if (reservedBytes.compareAndSet(previousBytes, previousBytes + sizeBytes)) {
                return true;
            }
        }
    }
}
