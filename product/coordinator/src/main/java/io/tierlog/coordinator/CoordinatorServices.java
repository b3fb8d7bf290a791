package io.tierlog.coordinator;

import io.tierlog.common.io.NodeEnvironment;
import java.util.concurrent.atomic.LongAdder;

/** What the coordinators of all partitions of a broker share. */
record CoordinatorServices(
        NodeEnvironment environment,
        CoordinatorConfig config,
        int brokerId,
        LongAdder requestCount,
        LongAdder failureCount) {
    CoordinatorServices(NodeEnvironment environment, CoordinatorConfig config, int brokerId) {
        this(
                environment,
                config,
                brokerId,
                environment
                        .metrics()
                        .createCounter("group_requests_total", "Requests that a group coordinator has executed"),
                environment
                        .metrics()
                        .createCounter(
                                "group_coordinator_failures_total",
                                "Times that a coordinator discarded its state to load it again"));
    }
}
