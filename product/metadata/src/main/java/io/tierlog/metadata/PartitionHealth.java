package io.tierlog.metadata;

/** How well a partition is replicated. A partition has the first value that applies. */
public enum PartitionHealth {
    /** It has no leader. */
    OFFLINE,
    /** No log is proven to hold its whole tail, and its leader serves only the remote history. */
    READ_ONLY,
    /** Its ISR is below {@code min.insync.replicas}, so writes are refused. */
    UNDER_MIN_ISR,
    /** A replica is outside the ISR. One that a reassignment is still adding does not count. */
    UNDER_REPLICATED,
    HEALTHY;

    public static PartitionHealth classifyState(PartitionState state) {
        return classifyReplicas(
                state.leaderId(),
                state.readOnly(),
                state.isr().size(),
                state.minIsrSize(),
                state.replicas().size() - state.addingReplicas().size());
    }

    /** {@code replicaCount} excludes the replicas that a reassignment is adding. */
    public static PartitionHealth classifyReplicas(
            int leaderId, boolean readOnly, int isrSize, int minIsrSize, int replicaCount) {
        if (leaderId < 0) {
            return OFFLINE;
        } else if (readOnly) {
            return READ_ONLY;
        } else if (isrSize < minIsrSize) {
            return UNDER_MIN_ISR;
        }
        return isrSize < replicaCount ? UNDER_REPLICATED : HEALTHY;
    }
}
