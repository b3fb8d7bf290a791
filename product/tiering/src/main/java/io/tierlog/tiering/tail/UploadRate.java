package io.tierlog.tiering.tail;

import java.time.Duration;

/**
 * What the latest tail objects have shown about the store's rate. An attempt cannot be cancelled or shortened, so an object that
 * is too large for the rate is hedged, and shares that rate with its own copies. Owned by the uploader's event loop.
 */
final class UploadRate {
    /** The size limit after an idle period, when the rate is unknown. */
    private static final long MIN_OBJECT_BYTES = 512 << 10;

    /** The duration of a smaller object is mostly latency, and so proves no low rate and raises no limit. */
    private static final long MIN_SAMPLE_BYTES = 64 << 10;

    /** Well below the clients' request timeouts, and so far above a store's latency that the limit grows quickly. */
    private static final long TARGET_DURATION_NANOS = Duration.ofSeconds(8).toNanos();

    /** A small object that is stored faster shows an idle store, whose rate may have changed. A slower one may wait behind hedges. */
    private static final long MAX_IDLE_DURATION_NANOS = Duration.ofMillis(500).toNanos();

    private final long maxObjectBytes;
    private long objectBytes;
    private double nanosPerByte;
    private double previousSampleNanosPerByte = Double.POSITIVE_INFINITY;

    UploadRate(long maxObjectBytes) {
        this.maxObjectBytes = maxObjectBytes;
        this.objectBytes = Math.min(MIN_OBJECT_BYTES, maxObjectBytes);
    }

    /** Records the attempt that has stored an object. */
    void recordUpload(int sizeBytes, long durationNanos) {
        double sampleNanosPerByte = (double) Math.max(1, durationNanos) / sizeBytes;
        boolean isSample = sizeBytes >= MIN_SAMPLE_BYTES;
        if (isSample) {
            // One slow object may have met a high latency, which the next and larger one does not multiply.
            nanosPerByte = Math.min(previousSampleNanosPerByte, sampleNanosPerByte);
            previousSampleNanosPerByte = sampleNanosPerByte;
        } else if (durationNanos < MAX_IDLE_DURATION_NANOS) {
            nanosPerByte = 0;
        }
        long targetBytes = isSample ? (long) (TARGET_DURATION_NANOS / sampleNanosPerByte) : 0;
        objectBytes = Math.min(Math.max(MIN_OBJECT_BYTES, targetBytes), maxObjectBytes);
    }

    /** Like {@link #recordUpload}, while other objects are in flight. A small, fast one then shows no idle period, and keeps the size limit. */
    void recordConcurrentUpload(int sizeBytes, long durationNanos) {
        long previousObjectBytes = objectBytes;
        recordUpload(sizeBytes, durationNanos);
        if (sizeBytes < MIN_SAMPLE_BYTES && durationNanos < MAX_IDLE_DURATION_NANOS) {
            objectBytes = previousObjectBytes;
        }
    }

    /** Returns the size from which the next object takes no further block. */
    long getObjectBytes() {
        return objectBytes;
    }

    /** Returns twice the expected duration of an attempt with {@code sizeBytes}, or 0 if the rate is unknown. */
    long computeTransferNanos(long sizeBytes) {
        return (long) (2 * nanosPerByte * sizeBytes);
    }
}
