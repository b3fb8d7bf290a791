package io.tierlog.link;

import java.util.ArrayDeque;

/** The rates and the rate limit of one link on one broker. Owned by the importer's thread, except for {@link #getRates}. */
final class ImportMeter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double SAMPLE_SECONDS = 1;
    private static final int MAX_SAMPLE_COUNT = 10;
    /** An idle link saves at most this much of its rate. */
    private static final double BURST_SECONDS = 0.25;

    /** {@code netOffsetsPerSecond} is the rate at which the lag decreases. */
    record Rates(long bytesPerSecond, double netOffsetsPerSecond) {}

    private record Sample(long timeNanos, long copiedBytes, long netOffsetCount) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long copiedBytes;
    private long netOffsetCount;
    private long pendingBytes;
    private double limitBytesPerSecond;
    private double allowedBytes;
    private long refillNanos;
    private volatile Rates rates = new Rates(0, 0);

    ImportMeter(long nowNanos) {
        refillNanos = nowNanos;
        samples.add(new Sample(nowNanos, 0, 0));
    }

    Rates getRates() {
        return rates;
    }

    /** Sets the limit; 0 is none. */
    void setLimit(double bytesPerSecond) {
        limitBytesPerSecond = bytesPerSecond;
    }

    /** Returns how many bytes the next fetches may ask for, or 0 while earlier ones have exceeded the limit. */
    long getAllowedBytes() {
        if (limitBytesPerSecond == 0) {
            return Long.MAX_VALUE;
        }
        return allowedBytes < 0 ? 0 : (long) Math.ceil(limitBytesPerSecond * BURST_SECONDS);
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    void addPendingBytes(long changeBytes) {
        pendingBytes += changeBytes;
        if (changeBytes > 0 && limitBytesPerSecond > 0) {
            allowedBytes -= changeBytes;
        }
    }

    void addCopiedRecords(long offsetCount, long sizeBytes) {
        netOffsetCount += offsetCount;
        copiedBytes += sizeBytes;
    }

    void addSourceOffsets(long offsetCount) {
        netOffsetCount -= offsetCount;
    }

    void advanceTime(long nowNanos) {
        allowedBytes = Math.min(
                limitBytesPerSecond * BURST_SECONDS,
                allowedBytes + limitBytesPerSecond * (nowNanos - refillNanos) / NANOS_PER_SECOND);
        refillNanos = nowNanos;
        if ((nowNanos - samples.getLast().timeNanos()) / NANOS_PER_SECOND >= SAMPLE_SECONDS) {
            Sample oldest = samples.size() < MAX_SAMPLE_COUNT ? samples.getFirst() : samples.removeFirst();
            double seconds = (nowNanos - oldest.timeNanos()) / NANOS_PER_SECOND;
            rates = new Rates(
                    Math.round((copiedBytes - oldest.copiedBytes()) / seconds),
                    (netOffsetCount - oldest.netOffsetCount()) / seconds);
            samples.add(new Sample(nowNanos, copiedBytes, netOffsetCount));
        }
    }
}
