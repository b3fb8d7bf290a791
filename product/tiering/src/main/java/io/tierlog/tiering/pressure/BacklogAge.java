package io.tierlog.tiering.pressure;

import java.time.Duration;
import java.util.ArrayDeque;

/** Records since when the closed segments of one replica have been waiting, in logarithmic space. Not thread-safe. */
public final class BacklogAge {
    private static final long MIN_RESOLUTION_NANOS = Duration.ofMillis(100).toNanos();

    /** The segments up to {@code endOffset} were closed at about {@code closedNanos}. */
    private record Sample(long endOffset, long closedNanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** Records that the segments between the two offsets are closed and not uploaded. */
    public void recordBacklog(long remoteEndOffset, long closedEndOffset, long nowNanos) {
        while (!samples.isEmpty()
                && (samples.getFirst().endOffset() <= remoteEndOffset || closedEndOffset <= remoteEndOffset)) {
            samples.removeFirst();
        }
        Sample last = samples.peekLast();
        if (closedEndOffset <= (last == null ? remoteEndOffset : last.endOffset())) {
            return;
        }
        long closedNanos = nowNanos;
        if (last != null
                && nowNanos - last.closedNanos() < Math.max(MIN_RESOLUTION_NANOS, computeAgeNanos(nowNanos) / 32)) {
            closedNanos = samples.removeLast().closedNanos();
        }
        samples.add(new Sample(closedEndOffset, closedNanos));
    }

    public long computeAgeNanos(long nowNanos) {
        return samples.isEmpty() ? 0 : nowNanos - samples.getFirst().closedNanos();
    }
}
