package io.tierlog.systemtests.history.checker;

/** The interval {@code [startNanos, endNanos)} on the clock of a history. */
public record TimeInterval(long startNanos, long endNanos) {
    long computeOverlapNanos(TimeInterval other) {
        return Math.max(0, Math.min(endNanos, other.endNanos) - Math.max(startNanos, other.startNanos));
    }
}
