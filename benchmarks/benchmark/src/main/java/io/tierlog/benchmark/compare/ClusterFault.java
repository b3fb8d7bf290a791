package io.tierlog.benchmark.compare;

/** What happens to one broker, or to the store, during the measurement. */
enum ClusterFault {
    NONE,
    KILL,
    TERM,
    /** SIGSTOP. The broker stays frozen until the run ends. */
    STOP,
    /** SIGKILL, and then a start with the same disk. */
    RESTART,
    /** SIGKILL, and then a start with an erased disk. */
    REBUILD,
    /** SIGTERM and a start for every broker in turn, each when every ISR is complete. */
    ROLLING,
    /** The store resets every request until the run ends. */
    OUTAGE
}
