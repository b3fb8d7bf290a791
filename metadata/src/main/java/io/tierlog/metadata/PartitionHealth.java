package io.tierlog.metadata;

/** How well a partition is replicated. A partition has the first value that applies. */
public enum PartitionHealth {
    /** It has no leader. */
    OFFLINE,
    /** Every copy of its tail is lost, and its leader serves only the remote history. */
    READ_ONLY,
    /** Its ISR is below {@code min.insync.replicas}, so writes are refused. */
    UNDER_MIN_ISR,
    /** A replica is outside the ISR. One that a reassignment is still adding does not count. */
    UNDER_REPLICATED,
    HEALTHY;

    public static PartitionHealth classifyState(PartitionState state) {
        if (state.leaderId() < 0) {
            return OFFLINE;
        } else if (state.readOnly()) {
            return READ_ONLY;
        } else if (state.isr().size() < state.minIsrSize()) {
            return UNDER_MIN_ISR;
        }
        return state.isr().size()
                        < state.replicas().size() - state.addingReplicas().size()
                ? UNDER_REPLICATED
                : HEALTHY;
    }
}
