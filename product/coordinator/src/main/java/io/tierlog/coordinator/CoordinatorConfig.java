package io.tierlog.coordinator;

import io.tierlog.coordinator.log.GroupCheckpointer;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.transaction.TransactionConfig;
import java.time.Duration;

/**
 * The settings of a broker's group coordinator.
 *
 * @param maxFragmentBytes the largest payload of one batch; below the offsets topic's {@code max.message.bytes}
 * @param maxPendingRequestCount the requests that may await a response from one partition; further ones must retry
 * @param maxBrokerStateBytes limits the estimated heap of the groups of all partitions that the broker leads
 */
public record CoordinatorConfig(
        GroupConfig groups,
        GroupCheckpointer.Policy checkpoints,
        int maxFragmentBytes,
        int maxPendingRequestCount,
        long maxBrokerStateBytes,
        TransactionConfig transactions) {
    /** Creates settings with the default limits of transactions. */
    public CoordinatorConfig(
            GroupConfig groups,
            GroupCheckpointer.Policy checkpoints,
            int maxFragmentBytes,
            int maxPendingRequestCount,
            long maxBrokerStateBytes) {
        this(
                groups,
                checkpoints,
                maxFragmentBytes,
                maxPendingRequestCount,
                maxBrokerStateBytes,
                TransactionConfig.createDefault(Duration.ofMinutes(15)));
    }

    public CoordinatorConfig withTransactions(TransactionConfig newTransactions) {
        return new CoordinatorConfig(
                groups, checkpoints, maxFragmentBytes, maxPendingRequestCount, maxBrokerStateBytes, newTransactions);
    }

    public static CoordinatorConfig createDefault(Duration offsetRetention, long maxBrokerStateBytes) {
        return new CoordinatorConfig(
                GroupConfig.createDefault(offsetRetention),
                new GroupCheckpointer.Policy(4 << 20, Duration.ofHours(1), 2_000),
                512 << 10,
                100_000,
                maxBrokerStateBytes);
    }
}
