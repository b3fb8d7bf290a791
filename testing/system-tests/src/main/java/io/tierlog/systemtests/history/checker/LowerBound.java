package io.tierlog.systemtests.history.checker;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** A lower bound, as a function of time, on a value that decreases only at a reset. */
final class LowerBound {
    private final LongArrayList timesNanos = LongArrayList.of(Long.MIN_VALUE);
    private final LongArrayList values = LongArrayList.of(0);

    /**
     * Records that the value was at least {@code value} at {@code timeNanos}. Calls come in almost the order of their
     * times; one that is late takes effect after its predecessor, which only weakens the bound.
     */
    void addObservation(long timeNanos, long value) {
        if (value > getFinalValue()) {
            appendValue(timeNanos, value);
        }
    }

    /** Records that the value may have fallen to 0 at {@code timeNanos}. */
    void resetValue(long timeNanos) {
        appendValue(timeNanos, 0);
    }

    long getValueBefore(long timeNanos) {
        int index = Arrays.binarySearch(timesNanos.elements(), 0, timesNanos.size(), timeNanos);
        return values.getLong((index >= 0 ? index : -index - 1) - 1);
    }

    long getFinalValue() {
        return values.getLong(values.size() - 1);
    }

    private void appendValue(long timeNanos, long value) {
        timesNanos.add(Math.max(timeNanos, timesNanos.getLong(timesNanos.size() - 1) + 1));
        values.add(value);
    }
}
