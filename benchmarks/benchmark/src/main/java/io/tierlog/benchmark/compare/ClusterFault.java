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
    /** Each synced write takes 50 ms longer. */
    DISK,
    /** Each sent packet is delayed by 30 ms. */
    NETWORK,
    /** SIGSTOP for 150 ms in every second. */
    PAUSES,
    /** SIGSTOP for 200 ms in every 4 s, for each broker in turn. */
    MOVING_PAUSE,
    /** The store resets every request until the run ends. */
    OUTAGE
}
