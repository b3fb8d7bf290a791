package io.tierlog.simulation.fault;

/** The short faults and administrative changes that overlap at random throughout a seed. */
public enum FaultKind {
    CRASH,
    POWER_LOSS,
    POWER_LOSS_IN_DISK_OPERATION,
    POWER_LOSS_EVERYWHERE,
    GRACEFUL_STOP,
    PAUSE,
    BLOCKED_SHARD,
    STALLED_DISK,
    SLOW_DISK,
    /** One broker has a {@link Slowdown} that lasts long enough for a demotion. */
    SLOW_BROKER,
    ERASED_DISK,
    ROLLED_BACK_DISK,
    DAMAGED_SEGMENT,
    DAMAGED_FILE,
    FAILED_SYNC,
    /** Some files cannot be opened, on one broker or on all, often across a restart. That is no damage. */
    INACCESSIBLE_FILES,
    ISOLATION,
    PARTITION,
    ONE_WAY_PARTITION,
    CONNECTION_RESET,
    /** The wall clock of one node, the same throughout the seed, jumps. */
    CLOCK_JUMP,
    /** The wall clocks of any set of nodes jump, often across a restart, and may be corrected later. */
    WRONG_CLOCKS,
    CONTROLLER_FAULT,
    STORE_OUTAGE,
    STORE_ERRORS,
    PREFERRED_ELECTION,
    REASSIGNMENT,
    DRAIN,
    /** A running or dead broker's replicas move to another broker, it is unregistered, and it returns with its disk. */
    REPLACE,
    REBALANCE,
    CREATE_PARTITIONS,
    MIN_ISR_CHANGE,
    /** A retention limit changes, often while the leader receives no metadata. */
    RETENTION_CHANGE,
    DELETE_RECORDS,
    /** The topic is deleted, and undeleted within a second. Only in seeds with a long deletion delay. */
    DELETE_TOPIC,
    /** This and the next two kinds follow a DeleteRecords request or a change of the retention. */
    UNDELETE,
    PURGE,
    HOLD,
    FLUSH
}
