package io.tierlog.benchmark.measure;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Measures the delivery gaps of one partition. Owned by the partition's consumer thread. */
public final class GapTracker {
    private static final long MIN_RETAINED_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAX_RETAINED_SILENCE_COUNT = 64;

    private record Silence(long startNanos, long endNanos) {}

    // Newest first. The oldest record that waited through a silence may be delivered after that silence has ended.
    private final Deque<Silence> silences = new ArrayDeque<>();
    private long lastDeliveryNanos;
    private long previousDeliveryNanos;

    /** Returns the longest time without a delivery between the record's scheduled time and its delivery. */
    public long recordDelivery(long scheduledNanos, long deliveryNanos) {
        if (deliveryNanos != lastDeliveryNanos) {
            previousDeliveryNanos = lastDeliveryNanos;
            lastDeliveryNanos = deliveryNanos;
            if (deliveryNanos - previousDeliveryNanos >= MIN_RETAINED_SILENCE_NANOS) {
                silences.addFirst(new Silence(previousDeliveryNanos, deliveryNanos));
                if (silences.size() > MAX_RETAINED_SILENCE_COUNT) {
                    silences.removeLast();
                }
            }
        }
        long gapNanos = deliveryNanos - Math.max(scheduledNanos, previousDeliveryNanos);
        for (Silence silence : silences) {
            if (silence.endNanos() <= scheduledNanos) {
                break;
            }
            gapNanos = Math.max(gapNanos, silence.endNanos() - Math.max(scheduledNanos, silence.startNanos()));
        }
        return gapNanos;
    }
}
