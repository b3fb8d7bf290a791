package io.tierlog.objectformat;

import io.tierlog.metadata.TailStream;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The key of a tail object, {@code tail/<clusterId>/<slot>/<streamId>/<sequence>}. An empty object under such a key is a seal.
 *
 * @param slot see {@link TailStream#keySlot}; if it is null, the key is {@code tail/<clusterId>/<streamId>_<sequence>}
 */
public record TailKey(UUID clusterId, @Nullable Integer slot, long streamId, long sequence) {
    private static final Pattern KEY_PATTERN = Pattern.compile(
            "tail/([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/(?:([0-9a-f])/(\\d{16})/|(\\d{16})_)(\\d{12})");

    public TailKey(UUID clusterId, TailStream stream, long sequence) {
        this(clusterId, stream.keySlot(), stream.streamId(), sequence);
    }

    public static String formatClusterPrefix(UUID clusterId) {
        return "tail/" + clusterId + "/";
    }

    public static String formatStreamPrefix(UUID clusterId, TailStream stream) {
        return new TailKey(clusterId, stream, 0).formatStreamPrefix();
    }

    /** Returns the key of the empty object with which brokers check that the store enforces conditional writes. */
    public static String formatProbeKey(UUID clusterId) {
        return formatClusterPrefix(clusterId) + "probe";
    }

    /** Returns the fields of {@code key}, or null if {@link #formatKey} cannot have produced it. */
    public static @Nullable TailKey parseKey(String key) {
        Matcher matcher = KEY_PATTERN.matcher(key);
        if (!matcher.matches()) {
            return null;
        }
        String slot = matcher.group(2);
        return new TailKey(
                UUID.fromString(matcher.group(1)),
                slot == null ? null : Integer.valueOf(slot, 16),
                Long.parseLong(matcher.group(slot == null ? 4 : 3)),
                Long.parseLong(matcher.group(5)));
    }

    /** Returns the sequence of {@code key}, or -1 if it is not the key of a tail object. */
    public static long parseSequence(String key) {
        TailKey parsed = parseKey(key);
        return parsed == null ? -1 : parsed.sequence;
    }

    public TailKey withSequence(long newSequence) {
        return new TailKey(clusterId, slot, streamId, newSequence);
    }

    /** Returns the key after which a listing starts with this one, or null for a stream's first key. */
    public @Nullable String formatPreviousKey() {
        return sequence == 0 ? null : withSequence(sequence - 1).formatKey();
    }

    public String formatKey() {
        return String.format(Locale.ROOT, "%s%012d", formatStreamPrefix(), sequence);
    }

    public String formatStreamPrefix() {
        return slot == null
                ? String.format(Locale.ROOT, "%s%016d_", formatClusterPrefix(clusterId), streamId)
                : String.format(Locale.ROOT, "%s%016d/", formatSlotPrefix(), streamId);
    }

    /** Returns the prefix of all streams in the slot of this key, which must have one. */
    public String formatSlotPrefix() {
        return String.format(Locale.ROOT, "%s%x/", formatClusterPrefix(clusterId), Objects.requireNonNull(slot));
    }
}
