package io.tierlog.metadata;

/** The measurement in which a demoted broker is persistently slower than its peers. See {@code journal/demotion.md}. */
public enum DemotionCause {
    /** The duration of a small synced write. */
    SLOW_DISK,
    /** The round trip to most other brokers. */
    SLOW_NETWORK,
    /** The time in which the process does not run. */
    PAUSES
}
