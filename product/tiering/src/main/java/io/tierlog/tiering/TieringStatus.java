package io.tierlog.tiering;

import io.tierlog.tiering.pressure.DiskMonitor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one broker's tiering, for operators.
 *
 * @param backlogBytes the local batches, of leaders and followers, that are not yet uploaded
 * @param usedBytes all local batches
 * @param capacityBytes the capacity for batches
 * @param diskPressure the backlog's share of its capacity; from 1, producers are refused
 * @param diskFull whether the broker can store no further batch, so that it leaves its ISRs
 * @param timeUntilFullMs when writes will be refused at the backlog's recent growth rate; -1 if it does not grow
 * @param lastStoreError the last failed store call, or null
 * @param lastStoreErrorTimeMs its wall-clock time, or -1
 * @param storeFailing whether no store call has succeeded since
 * @param damagedObjects the keys, at most 100, of committed objects that repeated reads found missing, short or corrupt
 * @param recoveryPointMs the age of the oldest record that the broker has committed as a leader and that is not in the bucket
 */
public record TieringStatus(
        long backlogBytes,
        long usedBytes,
        long capacityBytes,
        float diskPressure,
        boolean diskFull,
        long timeUntilFullMs,
        @Nullable String lastStoreError,
        long lastStoreErrorTimeMs,
        boolean storeFailing,
        List<String> damagedObjects,
        long recoveryPointMs) {
    private static final long MIN_SIGNIFICANT_LAG_MS = 10_000;

    /** Returns {@link #timeUntilFullMs}, or -1 while uploads keep up: the backlog then grows only until segments close. */
    public long estimateTimeUntilFullMs(long uploadLagMs) {
        return Math.max(uploadLagMs, recoveryPointMs) >= MIN_SIGNIFICANT_LAG_MS
                        || diskPressure >= DiskMonitor.UPLOAD_PRIORITY_PRESSURE
                ? timeUntilFullMs
                : -1;
    }
}
