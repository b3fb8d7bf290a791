package io.tierlog.objectstore.s3;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The timeouts of the uploads or of the downloads. A repeated transfer starts again at its first byte. So the timeouts grow while
 * transfers exceed them although the store answers, and shrink with the next faster transfer. Bodies of different magnitude are
 * tracked separately. Thread-safe.
 */
final class TransferTimeouts {
    private static final int GROWTH_FACTOR = 3;
    private static final int MAX_FACTOR = 81;
    private static final int BITS_PER_SIZE_CLASS = 2;

    private final S3Config config;
    private final Map<Integer, Integer> factorsBySizeClass = new ConcurrentHashMap<>();

    TransferTimeouts(S3Config config) {
        this.config = config;
    }

    Duration getTimeout(int bodyBytes) {
        return config.computeTimeout(bodyBytes)
                .multipliedBy(factorsBySizeClass.getOrDefault(getSizeClass(bodyBytes), 1));
    }

    /** Records that a transfer has exceeded {@code timeout}, and whether the store was answering. */
    void recordTimeout(int bodyBytes, Duration timeout, boolean isStoreAnswering) {
        if (isStoreAnswering) {
            factorsBySizeClass.merge(getSizeClass(bodyBytes), computeFactor(bodyBytes, timeout), Math::max);
        } else {
            factorsBySizeClass.clear();
        }
    }

    void recordSuccess(int bodyBytes, Duration duration) {
        factorsBySizeClass.computeIfPresent(
                getSizeClass(bodyBytes), (_, factor) -> Math.min(factor, computeFactor(bodyBytes, duration)));
    }

    private int computeFactor(int bodyBytes, Duration duration) {
        long defaultMs = config.computeTimeout(bodyBytes).toMillis();
        return Math.clamp(Math.ceilDiv(GROWTH_FACTOR * duration.toMillis(), defaultMs), 1, MAX_FACTOR);
    }

    private static int getSizeClass(int bodyBytes) {
        return Integer.numberOfLeadingZeros(bodyBytes) / BITS_PER_SIZE_CLASS;
    }
}
