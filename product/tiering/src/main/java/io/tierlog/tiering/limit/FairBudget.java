package io.tierlog.tiering.limit;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous semaphore that is shared fairly among owners. Thread-safe. Each kind of work takes its permits from a
 * {@link Share}, which limits what it can hold of the whole. Within a share, the waiting owner that has been granted the
 * least weight goes first (self-clocked fair queueing), and each owner's requests are granted in order; among shares,
 * the older request goes first. A request above a limit is granted when it is alone. The callers bound the number of
 * waiting requests.
 */
public final class FairBudget {
    /** A granted weight, which the holder releases exactly once. */
    public final class Permit {
        private final Share share;
        private final Owner owner;
        private long weight;

        private Permit(Share share, Owner owner, long weight) {
            this.share = share;
            this.owner = owner;
            this.weight = weight;
        }

        public Share getShare() {
            return share;
        }

        /** Replaces an estimated weight by the actual one, without waiting; {@code newWeight} is positive. */
        public void resize(long newWeight) {
            changeWeight(Math.min(newWeight, share.capacity));
        }

        public void release() {
            changeWeight(0);
        }

        private void changeWeight(long newWeight) {
            synchronized (FairBudget.this) {
                share.addHeldWeight(owner, newWeight - weight);
                weight = newWeight;
            }
            grantRequests();
        }
    }

    /** The part of the budget that one kind of work may hold, so that it blocks no other kind while it stalls. */
    public final class Share {
        private final long capacity;
        private final long ownerCapacity;
        private final Map<Object, Owner> owners = new HashMap<>();
        private final TreeSet<Owner> eligibleOwners = new TreeSet<>(
                Comparator.<Owner>comparingLong(owner -> owner.virtualTime).thenComparingLong(owner -> owner.sequence));
        private long heldWeight;
        private long virtualTime;
        private int waitingCount;

        private Share(long capacity, long ownerCapacity) {
            this.capacity = capacity;
            this.ownerCapacity = ownerCapacity;
        }

        /** Returns a future that completes, on any thread, when {@code weight} is granted. It must not be cancelled. */
        public CompletableFuture<Permit> acquirePermit(Object ownerKey, long weight) {
            CompletableFuture<Permit> permit = new CompletableFuture<>();
            synchronized (FairBudget.this) {
                Owner owner = owners.computeIfAbsent(ownerKey, key -> new Owner(key, nextSequence++));
                owner.requests.add(new Request(Math.clamp(weight, 1, capacity), nextSequence++, permit));
                waitingCount++;
                updateEligibility(owner);
            }
            grantRequests();
            return permit;
        }

        /** Starts {@code operation} on {@code loop} when {@code weight} is granted, and holds it until the outcome. */
        public <T> CompletableFuture<T> runWithPermit(
                EventLoop loop, Object ownerKey, long weight, Supplier<CompletableFuture<T>> operation) {
            return acquirePermit(ownerKey, weight)
                    .thenCompose(permit -> Futures.startOn(loop, operation).whenComplete((_, _) -> permit.release()));
        }

        public int getWaitingCount() {
            synchronized (FairBudget.this) {
                return waitingCount;
            }
        }

        /** Returns the held part of this share's capacity. */
        public double computeUtilization() {
            synchronized (FairBudget.this) {
                return heldWeight / (double) capacity;
            }
        }

        /** Returns the next request if it fits into this share. */
        private @Nullable Request findNextRequest() {
            Request request = eligibleOwners.isEmpty()
                    ? null
                    : eligibleOwners.first().requests.getFirst();
            return request != null && heldWeight + request.weight() <= capacity ? request : null;
        }

        private Permit grantNextRequest() {
            Owner owner = eligibleOwners.removeFirst();
            long weight = owner.requests.removeFirst().weight();
            waitingCount--;
            virtualTime = owner.virtualTime;
            addHeldWeight(owner, weight);
            return new Permit(this, owner, weight);
        }

        private void addHeldWeight(Owner owner, long difference) {
            totalHeldWeight += difference;
            heldWeight += difference;
            owner.heldWeight += difference;
            updateEligibility(owner);
        }

        private void updateEligibility(Owner owner) {
            Request next = owner.requests.peekFirst();
            if (next == null) {
                if (owner.heldWeight == 0) {
                    owners.remove(owner.key);
                }
            } else if ((owner.heldWeight == 0 || owner.heldWeight + next.weight() <= ownerCapacity)
                    && !eligibleOwners.contains(owner)) {
                // The virtual finish time of the next request. An owner accumulates no credit while it does not wait.
                owner.virtualTime = Math.max(owner.virtualTime, virtualTime) + next.weight();
                eligibleOwners.add(owner);
            }
        }
    }

    private record Request(long weight, long sequence, CompletableFuture<Permit> permit) {}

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

    private final long totalCapacity;
    private final List<Share> shares = new ArrayList<>();
    private long totalHeldWeight;
    private long nextSequence;

    public FairBudget(long totalCapacity) {
        this.totalCapacity = totalCapacity;
    }

    /** Returns the only share of a new budget. */
    public static Share createUndivided(long capacity, long ownerCapacity) {
        return new FairBudget(capacity).addShare(capacity, ownerCapacity);
    }

    /** Adds a share of which one owner holds at most {@code ownerCapacity}, so that a stalled owner blocks no other. */
    public synchronized Share addShare(long capacity, long ownerCapacity) {
        Share share = new Share(Math.min(capacity, totalCapacity), ownerCapacity);
        shares.add(share);
        return share;
    }

    private void grantRequests() {
        for (Runnable grant = pollGrant(); grant != null; grant = pollGrant()) {
            grant.run();
        }
    }

    /** Returns the completion of the next request if it fits, which must run outside the lock. */
    private synchronized @Nullable Runnable pollGrant() {
        Share oldestShare = null;
        Request oldest = null;
        for (Share share : shares) {
            Request request = share.findNextRequest();
            if (request != null && (oldest == null || request.sequence() < oldest.sequence())) {
                oldestShare = share;
                oldest = request;
            }
        }
        if (oldestShare == null || oldest == null || totalHeldWeight + oldest.weight() > totalCapacity) {
            return null;
        }
        Permit permit = oldestShare.grantNextRequest();
        CompletableFuture<Permit> future = oldest.permit();
        return () -> future.complete(permit);
    }
}
