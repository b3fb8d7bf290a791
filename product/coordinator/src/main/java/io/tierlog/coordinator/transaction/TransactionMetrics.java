package io.tierlog.coordinator.transaction;

import io.tierlog.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of a broker's transaction coordinators. */
public record TransactionMetrics(LongAdder commits, LongAdder aborts, LongAdder timeouts, LongAdder unknownOutcomes) {
    public static TransactionMetrics create(Metrics metrics) {
        return new TransactionMetrics(
                metrics.createCounter(
                        "transactions_committed_total", "Transactions that this broker's coordinators committed"),
                metrics.createCounter(
                        "transactions_aborted_total", "Transactions that this broker's coordinators aborted"),
                metrics.createCounter(
                        "transactions_timed_out_total", "Transactions aborted after transaction.timeout.ms"),
                metrics.createCounter(
                        "transaction_outcomes_lost_total",
                        "Aborts of transactions whose outcome may have been in a lost tail"));
    }
}
