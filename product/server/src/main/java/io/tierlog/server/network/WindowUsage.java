package io.tierlog.server.network;

/** Detects a connection whose window of Produce requests is nearly always full, by sampling it at each sweep. Owned by its shard. */
final class WindowUsage {
    private static final int SWEEP_COUNT = 10;
    private static final int MIN_FULL_SWEEP_COUNT = 7;

    private int windowSize;

    /** Bit n is set if the window was full n sweeps ago. */
    private int fullBits;

    private boolean isInspectionDue;

    /** Records a Produce request, and returns whether its records should be inspected; {@code inFlightCount} includes it. */
    boolean recordRequest(int inFlightCount) {
        windowSize = Math.max(windowSize, inFlightCount);
        boolean isDue = isInspectionDue;
        isInspectionDue = false;
        return isDue;
    }

    /** {@code inFlightCount} is 0 unless the connection waits for the response to a Produce request. */
    void recordSweep(int inFlightCount) {
        boolean isFull =
                inFlightCount > 0 && inFlightCount >= getWindowSize() && windowSize <= LimitedProducer.MAX_WINDOW_SIZE;
        fullBits = (fullBits << 1 | (isFull ? 1 : 0)) & ((1 << SWEEP_COUNT) - 1);
        isInspectionDue = Integer.bitCount(fullBits) >= MIN_FULL_SWEEP_COUNT;
    }

    int getWindowSize() {
        return windowSize;
    }
}
