package io.tierlog.coordinator;

import io.tierlog.common.Metrics;
import io.tierlog.coordinator.membership.StateBudget;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The metrics of the coordinators of one broker. Thread-safe. */
public final class CoordinatorMetrics {
    /** The gauge of the fullest {@link StateBudget}. */
    public static final String USAGE_RATIO = "group_state_usage_ratio";

    private final LongAdder requestCount;
    private final LongAdder failureCount;
    private final LongAdder capacityRefusalCount;
    private final Set<StateBudget> budgets = ConcurrentHashMap.newKeySet();

    CoordinatorMetrics(Metrics metrics) {
        requestCount = metrics.createCounter("group_requests_total", "Requests that a group coordinator has executed");
        failureCount = metrics.createCounter(
                "group_coordinator_failures_total", "Times that a coordinator discarded its state to load it again");
        capacityRefusalCount = metrics.createCounter(
                "group_capacity_refusals_total", "Requests that a full group coordinator has refused");
        metrics.registerGauge(
                USAGE_RATIO,
                "The used part of the memory for consumer groups; new groups are refused from 1 on",
                () -> budgets.stream()
                        .mapToDouble(StateBudget::getUsageRatio)
                        .max()
                        .orElse(0));
    }

    void recordRequest() {
        requestCount.increment();
    }

    void recordFailure() {
        failureCount.increment();
    }

    void recordCapacityRefusal() {
        capacityRefusalCount.increment();
    }

    void addBudget(StateBudget budget) {
        budgets.add(budget);
    }

    void removeBudget(StateBudget budget) {
        budgets.remove(budget);
    }
}
