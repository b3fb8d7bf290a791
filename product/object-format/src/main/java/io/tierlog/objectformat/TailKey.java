package io.tierlog.objectformat;

import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The key of a tail object, {@code tail/<clusterId>/<streamId>_<sequence>}. An empty object under such a key is a seal. */
public record TailKey(UUID clusterId, long streamId, long sequence) {
    private static final Pattern KEY_PATTERN =
            Pattern.compile("tail/([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/(\\d{16})_(\\d{12})");

    public static String formatClusterPrefix(UUID clusterId) {
        return "tail/" + clusterId + "/";
    }

    public static String formatStreamPrefix(UUID clusterId, long streamId) {
        return String.format(Locale.ROOT, "%s%016d_", formatClusterPrefix(clusterId), streamId);
    }

    /** Returns the key of the empty object with which brokers check that the store enforces conditional writes. */
    public static String formatProbeKey(UUID clusterId) {
        return formatClusterPrefix(clusterId) + "probe";
    }

    /** Returns the fields of {@code key}, or null if {@link #formatKey} cannot have produced it. */
    public static @Nullable TailKey parseKey(String key) {
        Matcher matcher = KEY_PATTERN.matcher(key);
        return matcher.matches()
                ? new TailKey(
                        UUID.fromString(matcher.group(1)),
                        Long.parseLong(matcher.group(2)),
                        Long.parseLong(matcher.group(3)))
                : null;
    }

    /** Returns the sequence of {@code key}, or -1 if it is not the key of a tail object. */
    public static long parseSequence(String key) {
        TailKey parsed = parseKey(key);
        return parsed == null ? -1 : parsed.sequence;
    }

    public String formatKey() {
        return String.format(Locale.ROOT, "%s%012d", formatStreamPrefix(clusterId, streamId), sequence);
    }
}
