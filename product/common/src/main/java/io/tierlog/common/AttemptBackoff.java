package io.tierlog.common;

/**
 * Skips an optional step, such as a compression, after an attempt that gained nothing. Each further failure in a row doubles the
 * number of skipped attempts, from {@code minSkipCount} up to {@code maxSkipCount}. Not thread-safe.
 */
public final class AttemptBackoff {
    private final int minSkipCount;
    private final int maxSkipCount;
    private int skipCount;
    private int remainingSkipCount;

    public AttemptBackoff(int minSkipCount, int maxSkipCount) {
        this.minSkipCount = minSkipCount;
        this.maxSkipCount = maxSkipCount;
    }

    /** Counts one opportunity, and returns true if it gets no attempt. */
    public boolean skipAttempt() {
        if (remainingSkipCount == 0) {
            return false;
        }
        remainingSkipCount--;
        return true;
    }

    public void recordAttempt(boolean hasSucceeded) {
        skipCount = hasSucceeded ? 0 : Math.clamp(2L * skipCount, minSkipCount, maxSkipCount);
        remainingSkipCount = skipCount;
    }
}
