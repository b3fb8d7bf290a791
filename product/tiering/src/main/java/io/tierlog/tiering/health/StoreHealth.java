package io.tierlog.tiering.health;

import io.tierlog.common.Metrics;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent failures of one broker's store calls, for the log, for operators and for the circuit breakers. Reads and writes
 * have one breaker each, since a store that is full or read-only fails only writes. Thread-safe.
 */
public final class StoreHealth {
    private static final Logger LOG = LoggerFactory.getLogger(StoreHealth.class);
    private static final int MAX_DAMAGED_LOCATIONS = 100;
    private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long DAMAGE_EXPIRY_NANOS = Duration.ofHours(1).toNanos();

    /** A failed call; {@code current} means that no call has succeeded since. */
    public record Failure(String message, long wallClockMs, boolean current) {}

    /** Where a read that failed verification began. */
    private record Location(String key, long position) {}

    /** A single failure may be a fault of the response; {@code repeated} means that the stored bytes are suspect. */
    private record Damage(boolean repeated, long detectedNanos) {}

    private final Clock clock;
    private final boolean mayBeReplica;
    private final CircuitBreaker readBreaker;
    private final CircuitBreaker writeBreaker;
    private final LongAdder rejectedCallCount;
    private final LongAdder damagedResponseCount;
    private final LinkedHashMap<Location, Damage> damageByLocation = new LinkedHashMap<>();
    private @Nullable Failure lastFailure;
    private long nextLogNanos;

    public StoreHealth(Clock clock, Metrics metrics) {
        this(clock, metrics, false);
    }

    /** @param mayBeReplica whether objects and deletions may arrive before or after their metadata, so that a missing object is no damage */
    public StoreHealth(Clock clock, Metrics metrics, boolean mayBeReplica) {
        this.mayBeReplica = mayBeReplica;
        this.clock = clock;
        this.nextLogNanos = clock.getMonotonicNanos();
        this.readBreaker = new CircuitBreaker(clock);
        this.writeBreaker = new CircuitBreaker(clock);
        this.rejectedCallCount = metrics.createCounter(
                "tiering_rejected_store_calls_total",
                "Store calls that were not sent, because the preceding ones failed.");
        this.damagedResponseCount = metrics.createCounter(
                "tiering_damaged_responses_total",
                "Reads of committed objects that were missing or failed verification.");
        metrics.registerGauge(
                "tiering_damaged_objects",
                "Committed objects that repeated reads found missing, short or corrupt.",
                () -> getDamagedObjects().size());
    }

    /** Returns whether {@code error} says that an object is missing, short or corrupt. */
    public static boolean indicatesDamage(Throwable error) {
        return switch (Futures.unwrapCause(error)) {
            case CorruptDataException _ -> true;
            case ObjectStoreException failure ->
                failure.getReason() == ObjectStoreException.Reason.NOT_FOUND
                        || failure.getReason() == ObjectStoreException.Reason.OBJECT_TOO_SHORT;
            default -> false;
        };
    }

    /** Starts {@code call}, which reads {@code key}, and records its outcome, or fails with the reason {@code NOT_SENT}. */
    public <T> CompletableFuture<T> sendRead(String key, Supplier<CompletableFuture<T>> call) {
        return sendCall(readBreaker, key, call);
    }

    /** Like {@link #sendRead}, for a {@code call} that writes {@code key}. */
    public <T> CompletableFuture<T> sendWrite(String key, Supplier<CompletableFuture<T>> call) {
        return sendCall(writeBreaker, key, call);
    }

    /** A tail object is only counted: it is deleted within minutes, and {@code verify} and a recovery report its damage themselves. */
    public synchronized void recordDamage(String key, long position, Throwable error) {
        if (mayBeReplica && ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND)) {
            return;
        }
        damagedResponseCount.increment();
        logFailure(key, error);
        if (TailKey.parseKey(key) != null) {
            return;
        }
        Location location = new Location(key, position);
        boolean repeated = damageByLocation.containsKey(location);
        damageByLocation.putLast(location, new Damage(repeated, clock.getMonotonicNanos()));
        if (damageByLocation.size() > MAX_DAMAGED_LOCATIONS) {
            damageByLocation.pollFirstEntry();
        }
    }

    /** Withdraws the damage of {@code key} if it was found in the verified bytes {@code [position, endPosition)}. */
    public synchronized void recordIntactRange(String key, long position, long endPosition) {
        damageByLocation
                .keySet()
                .removeIf(location -> position <= location.position()
                        && location.position() < endPosition
                        && location.key().equals(key));
    }

    /** Returns whether a read of {@code key} has failed verification, even once, and that is not withdrawn. */
    public synchronized boolean hasDamage(String key) {
        return damageByLocation.keySet().stream()
                .anyMatch(location -> location.key().equals(key));
    }

    /** Withdraws all damage of {@code key}, which the cluster no longer needs. */
    public synchronized void withdrawDamage(String key) {
        damageByLocation.keySet().removeIf(location -> location.key().equals(key));
    }

    public synchronized List<String> getDamagedObjects() {
        long nowNanos = clock.getMonotonicNanos();
        damageByLocation.values().removeIf(damage -> nowNanos - damage.detectedNanos() > DAMAGE_EXPIRY_NANOS);
        return damageByLocation.entrySet().stream()
                .filter(entry -> entry.getValue().repeated())
                .map(entry -> entry.getKey().key())
                .distinct()
                .sorted()
                .toList();
    }

    public synchronized @Nullable Failure getLastFailure() {
        return lastFailure;
    }

    private <T> CompletableFuture<T> sendCall(CircuitBreaker breaker, String key, Supplier<CompletableFuture<T>> call) {
        ObjectStoreException rejection = breaker.admitCall(key);
        if (rejection != null) {
            rejectedCallCount.increment();
            return CompletableFuture.failedFuture(rejection);
        }
        return call.get().whenComplete((_, error) -> {
            if (error != null && ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_SENT)) {
                // The broker itself has abandoned the call.
                return;
            }
            if (error == null || indicatesDamage(error)) {
                breaker.recordSuccess();
            } else {
                breaker.recordFailure(key, Futures.unwrapCause(error));
            }
            recordOutcome(key, error);
        });
    }

    private synchronized void recordOutcome(String key, @Nullable Throwable error) {
        if (error != null) {
            Throwable cause = Futures.unwrapCause(error);
            // A store that reports a missing object is working.
            lastFailure = new Failure(
                    String.valueOf(cause.getMessage()), clock.getWallClockMillis(), !indicatesDamage(cause));
            logFailure(key, cause);
        } else if (lastFailure != null && lastFailure.current()) {
            lastFailure = new Failure(lastFailure.message(), lastFailure.wallClockMs(), false);
        }
    }

    private void logFailure(String key, Throwable error) {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOG.warn(
                    "A store call for key={} failed and will be retried (logged at most every 10 s): {}",
                    key,
                    error.toString());
        }
    }
}
