package io.tierlog.common;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats quantities for people. */
public final class Units {
    private static final List<String> BYTE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

    private Units() {}

    public static String formatBytes(long byteCount) {
        if (byteCount < 1024) {
            return byteCount + " B";
        }
        int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
        return String.format(Locale.ROOT, "%.1f %s", byteCount / Math.pow(1024, exponent), BYTE_UNITS.get(exponent));
    }

    public static String formatDuration(long durationMs) {
        Duration duration = Duration.ofMillis(durationMs);
        if (duration.toMinutes() < 2) {
            return duration.toSeconds() + " s";
        }
        if (duration.toHours() < 2) {
            return duration.toMinutes() + " min";
        }
        return duration.toDays() < 2 ? duration.toHours() + " h" : duration.toDays() + " days";
    }

    /** Formats the offsets {@code [startOffset, endOffset)}. */
    public static String formatOffsets(long startOffset, long endOffset) {
        return endOffset <= startOffset ? "none" : "[" + startOffset + ", " + endOffset + ")";
    }
}
