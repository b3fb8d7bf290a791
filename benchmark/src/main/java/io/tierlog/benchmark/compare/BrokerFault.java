package io.tierlog.benchmark.compare;

/** What happens to one broker during the measurement. */
enum BrokerFault {
    NONE,
    KILL,
    TERM,
    /** SIGSTOP. The broker stays frozen until the run ends. */
    STOP,
    /** SIGKILL, and then a start with an erased disk. */
    REBUILD
}
