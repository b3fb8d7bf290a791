package io.tierlog.metadata.placement;

/** A broker as the controller's own replica moves treat it. Only an available one gets replicas. */
public enum BrokerState {
    AVAILABLE,
    DEMOTED,
    /** Not lost, and drained by an operator, whose command moves its replicas. */
    DRAINED,
    /** Not active, and expected to return. */
    DOWN,
    /** Fenced for {@code replica.replace.delay.ms}. */
    LOST
}
