package io.tierlog.server.session;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.QuotaEntity;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the byte rates of one broker. All connections that match a quota with the same names share it. A request is
 * never refused: its connection pauses for the time that its excess bytes take at the quota rate. Thread-safe.
 */
public final class ClientQuotas {
    /** Unused quota accumulates for this long. */
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Below the idle timeout of a connection. */
    private static final long MAX_THROTTLE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Further accounts, which only default quotas can create, share one. */
    private static final int MAX_ACCOUNT_COUNT = 200_000;

    /** One quota as it applies to the clients that share it. A changed rate starts a new account. */
    public record Account(String quotaName, QuotaEntity owner, double bytesPerSecond) {}

    /** The quotas of one connection; an account is null if no quota applies. */
    public record Selection(
            AccessControl source,
            String clientId,
            @Nullable Account produce,
            @Nullable Account fetch) {
        @SuppressWarnings("ReferenceEquality")
        boolean isCurrent(AccessControl access, String currentClientId) {
            return access == source && clientId.equals(currentClientId);
        }
    }

    private final Clock clock;
    private final LongAdder throttledRequests;
    /** The time at which each account has no excess bytes left. */
    private final ConcurrentHashMap<Account, Long> throttleEndNanos = new ConcurrentHashMap<>();

    private final AtomicLong nextSweepNanos;

    public ClientQuotas(Clock clock, Metrics metrics) {
        this.clock = clock;
        this.throttledRequests =
                metrics.createCounter("client_quota_throttles_total", "Requests that exceeded a quota");
        this.nextSweepNanos = new AtomicLong(clock.getMonotonicNanos());
    }

    static Selection selectQuotas(AccessControl access, String userName, String clientId) {
        String boundedId = clientId.substring(0, Math.min(clientId.length(), MetadataLimits.MAX_NAME_LENGTH));
        return new Selection(
                access,
                clientId,
                findAccount(access, "producer_byte_rate", userName, boundedId),
                findAccount(access, "consumer_byte_rate", userName, boundedId));
    }

    /** Charges {@code bytes} and returns for how many milliseconds the client must pause. */
    public int chargeBytes(@Nullable Account account, long bytes) {
        if (account == null) {
            return 0;
        }
        long nowNanos = clock.getMonotonicNanos();
        long sweepNanos = nextSweepNanos.get();
        if (nowNanos - sweepNanos >= 0 && nextSweepNanos.compareAndSet(sweepNanos, nowNanos + SWEEP_INTERVAL_NANOS)) {
            throttleEndNanos.values().removeIf(timeNanos -> nowNanos - timeNanos > BURST_NANOS);
        }
        Account key = throttleEndNanos.size() < MAX_ACCOUNT_COUNT || throttleEndNanos.containsKey(account)
                ? account
                : new Account(account.quotaName(), new QuotaEntity(null, null), account.bytesPerSecond());
        long costNanos = (long) Math.min(bytes * 1e9 / account.bytesPerSecond(), 2.0 * MAX_THROTTLE_NANOS);
        long throttleNanos = throttleEndNanos.compute(key, (_, timeNanos) -> {
                    long previousThrottleNanos =
                            timeNanos == null ? -BURST_NANOS : Math.max(timeNanos - nowNanos, -BURST_NANOS);
                    return nowNanos + Math.min(previousThrottleNanos + costNanos, MAX_THROTTLE_NANOS);
                })
                - nowNanos;
        int throttleTimeMs = (int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, throttleNanos));
        if (throttleTimeMs > 0) {
            throttledRequests.increment();
        }
        return throttleTimeMs;
    }

    /** Finds the most specific quota in Kafka's order: the user before the client id, a name before the default. */
    private static @Nullable Account findAccount(
            AccessControl access, String quotaName, String userName, String clientId) {
        for (String user : Arrays.asList(userName, QuotaEntity.DEFAULT_NAME, null)) {
            for (String client : Arrays.asList(clientId, QuotaEntity.DEFAULT_NAME, null)) {
                SortedMap<String, Double> quotas = access.quotas().get(new QuotaEntity(user, client));
                Double rate = quotas == null ? null : quotas.get(quotaName);
                if (rate != null) {
                    return new Account(
                            quotaName,
                            new QuotaEntity(user == null ? null : userName, client == null ? null : clientId),
                            rate);
                }
            }
        }
        return null;
    }
}
