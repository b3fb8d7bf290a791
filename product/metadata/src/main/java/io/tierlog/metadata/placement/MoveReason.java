package io.tierlog.metadata.placement;

import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import java.util.function.IntFunction;

/** Why the controller moves a replica, and which partitions it may move for that reason. */
public enum MoveReason {
    /** The replica's broker is {@link BrokerState#LOST}. */
    REPLACEMENT("ReplaceReplicas"),
    /** Another broker is new or underused. */
    BALANCE("BalanceReplicas");

    private final String auditOperation;

    MoveReason(String auditOperation) {
        this.auditOperation = auditOperation;
    }

    public String getAuditOperation() {
        return auditOperation;
    }

    /**
     * Returns whether {@code partition} may be reassigned. A new replica copies from a writable leader, and only what is not uploaded,
     * so an old replica may have the last copy of a partition without such a leader or with a damaged object.
     */
    public boolean allowsMove(Partition partition, IntFunction<BrokerState> getBrokerState) {
        PartitionState state = partition.state();
        if (!state.hasWritableLeader() || !partition.remoteLog().damagedRanges().isEmpty()) {
            return false;
        }
        return switch (this) {
            // An operator's reassignment that only waits for a lost broker lacks no copy.
            case REPLACEMENT ->
                !state.pinned()
                        || state.getOriginalReplicas().stream()
                                .anyMatch(brokerId -> getBrokerState.apply(brokerId) == BrokerState.LOST);
            case BALANCE ->
                !state.pinned()
                        && !state.isReassigning()
                        && state.replicas().stream()
                                .allMatch(brokerId -> getBrokerState.apply(brokerId) == BrokerState.AVAILABLE);
        };
    }
}
