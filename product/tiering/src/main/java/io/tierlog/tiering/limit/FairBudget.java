package io.tierlog.tiering.limit;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous semaphore that is shared fairly among owners. Thread-safe. The waiting owner that has been granted
 * the least weight goes first (self-clocked fair queueing), and each owner's requests are granted in order. A request
 * above a limit is granted when it is alone. The callers bound the number of waiting requests.
 */
public final class FairBudget {
    /** A granted weight, which the holder releases exactly once. */
    public interface Permit {
        void release();
    }

    private record Request(long weight, CompletableFuture<Permit> permit) {}

    private static final class Owner {
        final Object key;
        final long sequence;
        final ArrayDeque<Request> requests = new ArrayDeque<>();
        long heldWeight;
        long virtualTime;

        Owner(Object key, long sequence) {
            this.key = key;
            this.sequence = sequence;
        }
    }

    private final long capacity;
    private final long ownerCapacity;
    private final Map<Object, Owner> owners = new HashMap<>();
    private final TreeSet<Owner> eligibleOwners = new TreeSet<>(
            Comparator.<Owner>comparingLong(owner -> owner.virtualTime).thenComparingLong(owner -> owner.sequence));
    private long heldWeight;
    private long virtualTime;
    private long nextSequence;
    private int waitingCount;

    /** Creates a budget of which one owner holds at most {@code ownerCapacity}, so that a stalled one blocks no other. */
    public FairBudget(long capacity, long ownerCapacity) {
        this.capacity = capacity;
        this.ownerCapacity = ownerCapacity;
    }

    /** Returns a future that completes, on any thread, when {@code weight} is granted. It must not be cancelled. */
    public CompletableFuture<Permit> acquirePermit(Object ownerKey, long weight) {
        Request request = new Request(weight, new CompletableFuture<>());
        synchronized (this) {
            Owner owner = owners.computeIfAbsent(ownerKey, key -> new Owner(key, nextSequence++));
            owner.requests.add(request);
            waitingCount++;
            updateEligibility(owner);
        }
        grantRequests();
        return request.permit();
    }

    /** Starts {@code operation} on {@code loop} when {@code weight} is granted, and holds it until the outcome. */
    public <T> CompletableFuture<T> runWithPermit(
            EventLoop loop, Object ownerKey, long weight, Supplier<CompletableFuture<T>> operation) {
        return acquirePermit(ownerKey, weight)
                .thenCompose(permit -> Futures.startOn(loop, operation).whenComplete((_, _) -> permit.release()));
    }

    public synchronized int getWaitingCount() {
        return waitingCount;
    }

    private void grantRequests() {
        for (Runnable grant = pollGrant(); grant != null; grant = pollGrant()) {
            grant.run();
        }
    }

    /** Returns the completion of the next request that fits, which must run outside the lock. */
    private synchronized @Nullable Runnable pollGrant() {
        if (eligibleOwners.isEmpty()) {
            return null;
        }
        Owner owner = eligibleOwners.first();
        Request request = owner.requests.getFirst();
        if (heldWeight > 0 && heldWeight + request.weight() > capacity) {
            return null;
        }
        eligibleOwners.pollFirst();
        owner.requests.removeFirst();
        waitingCount--;
        heldWeight += request.weight();
        owner.heldWeight += request.weight();
        virtualTime = owner.virtualTime;

        updateEligibility(owner);
        return () -> request.permit().complete(() -> releaseWeight(owner, request.weight()));
    }

    private void releaseWeight(Owner owner, long weight) {
        synchronized (this) {
            heldWeight -= weight;
            owner.heldWeight -= weight;

            updateEligibility(owner);
        }
        grantRequests();
    }

    private void updateEligibility(Owner owner) {
        Request next = owner.requests.peekFirst();
        if (next == null) {
            if (owner.heldWeight == 0) {
                owners.remove(owner.key);
            }
        } else if ((owner.heldWeight == 0 || owner.heldWeight + next.weight() <= ownerCapacity)
                && !eligibleOwners.contains(owner)) {
            // The virtual finish time of the next request. An owner earns no credit while it does not wait.
            owner.virtualTime = Math.max(owner.virtualTime, virtualTime) + next.weight();
            eligibleOwners.add(owner);
        }
    }
}
