package io.tierlog.replication.leader;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted broker out of the ISRs of a busy shard while its JVM loads and compiles code, because every commit would
 * wait for that. It replicates meanwhile, and joins one canary partition, whose leadership the controller then returns to it.
 * Owned by the shard's event loop. See {@code journal/warm-up.md}.
 */
final class FollowerWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerWarmUp.class);

    /** The controller's 10 s before it returns a leadership, and 3 s for the first requests of the canary partition. */
    static final int DURATION_TICKS = 130;

    private static final class BrokerState {
        long brokerEpoch;
        int remainingTicks;

        @Nullable
        PartitionId canaryId;

        BrokerState(long brokerEpoch) {
            this.brokerEpoch = brokerEpoch;
        }
    }

    private final BooleanSupplier isShardBusy;
    private final Map<Integer, BrokerState> statesByBrokerId = new HashMap<>();

    FollowerWarmUp(BooleanSupplier isShardBusy) {
        this.isShardBusy = isShardBusy;
    }

    void onTick(Collection<BrokerRegistration> brokers) {
        for (BrokerRegistration broker : brokers) {
            BrokerState state = updateState(broker);
            state.remainingTicks = Math.max(0, state.remainingTicks - 1);
        }
    }

    /** Returns whether {@code broker} should join the ISR of {@code partitionId} only if that ISR needs it. */
    boolean defersAdmission(BrokerRegistration broker, PartitionId partitionId) {
        BrokerState state = updateState(broker);
        return state.remainingTicks > 0 && !partitionId.equals(state.canaryId);
    }

    /** Offers a partition that has traffic and prefers {@code brokerId} as its leader. The first offer after a start counts. */
    void offerCanary(int brokerId, PartitionId partitionId) {
        BrokerState state = statesByBrokerId.get(brokerId);
        if (state != null && state.canaryId == null) {
            state.canaryId = partitionId;
        }
    }

    /** A broker that this shard sees for the first time has no warm-up, since its start time is unknown. */
    private BrokerState updateState(BrokerRegistration broker) {
        BrokerState state =
                statesByBrokerId.computeIfAbsent(broker.brokerId(), _ -> new BrokerState(broker.brokerEpoch()));
        if (state.brokerEpoch != broker.brokerEpoch()) {
            state.brokerEpoch = broker.brokerEpoch();
            state.remainingTicks = isShardBusy.getAsBoolean() ? DURATION_TICKS : 0;
            state.canaryId = null;
            if (state.remainingTicks > 0) {
                LOG.info("The restarted brokerId={} warms up before it joins this shard's ISRs", broker.brokerId());
            }
        }
        return state;
    }
}
