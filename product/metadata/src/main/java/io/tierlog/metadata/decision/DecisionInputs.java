package io.tierlog.metadata.decision;

import io.tierlog.common.StoreAccess;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What decisions need besides the image.
 *
 * @param hasRecentHeartbeat tests a broker id; false for a broker that is disconnected, or that has sent no heartbeat
 *     to this controller leader. It affects availability, never whether a leader holds the committed records
 * @param cannotReach tests whether the first broker reports that the second one's replication port does not answer. It too
 *     affects only availability
 * @param storeAccess returns what the probes of a broker id show
 * @param currentTimeMs the cluster time that a tick would set now; the image's is only that of the last tick
 * @param wallClockMs the time of audit events; no other decision depends on it
 * @param deletionDelayMs how long a deletion by an operator can be undone
 */
public record DecisionInputs(
        RandomGenerator random,
        IntPredicate hasRecentHeartbeat,
        BiPredicate<Integer, Integer> cannotReach,
        IntFunction<StoreAccess> storeAccess,
        LogReports logReports,
        ProgressTable progress,
        PartitionRates rates,
        PartitionIndex partitionIndex,
        LongSupplier currentTimeMs,
        LongSupplier wallClockMs,
        long deletionDelayMs) {
    /** Creates inputs for a caller whose cluster time stands still between its ticks, and that deletes without a delay. */
    public DecisionInputs(RandomGenerator random, IntPredicate hasRecentHeartbeat, LogReports logReports) {
        this(
                random,
                hasRecentHeartbeat,
                (_, _) -> false,
                _ -> StoreAccess.UNKNOWN,
                logReports,
                new ProgressTable(),
                new PartitionRates(),
                new PartitionIndex(),
                () -> Long.MIN_VALUE,
                () -> 0,
                0);
    }
}
