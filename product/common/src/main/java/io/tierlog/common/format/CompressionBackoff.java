package io.tierlog.common.format;

/**
 * Skips compression after an input that did not shrink. Each further failure in a row doubles the number of skipped inputs,
 * from {@code minSkipCount} up to {@code maxSkipCount}. Not thread-safe.
 */
public final class CompressionBackoff {
    private final int minSkipCount;
    private final int maxSkipCount;
    private int skipCount;
    private int remainingSkipCount;

    public CompressionBackoff(int minSkipCount, int maxSkipCount) {
        this.minSkipCount = minSkipCount;
        this.maxSkipCount = maxSkipCount;
    }

    /** Counts one input, and returns true if it is to be left uncompressed without an attempt. */
    public boolean skipInput() {
        if (remainingSkipCount == 0) {
            return false;
        }
        remainingSkipCount--;
        return true;
    }

    public void recordAttempt(boolean hasShrunk) {
        skipCount = hasShrunk ? 0 : Math.clamp(2L * skipCount, minSkipCount, maxSkipCount);
        remainingSkipCount = skipCount;
    }
}
