package io.tierlog.objectformat;

import io.tierlog.common.format.BlobFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the {@link MetadataIncrement} that leads from the image at {@code baseIndex} to the one at {@code endIndex}. It is stored
 * under {@link #COPY_COUNT} keys.
 *
 * @param leadershipId that of its last entry, by which a listing shows whether a metadata log has these entries
 */
public record IncrementId(UUID clusterId, int generation, long baseIndex, long endIndex, long leadershipId) {
    /** Nothing relies on an increment before it has this many copies, so that one of them may be damaged. */
    public static final int COPY_COUNT = 2;

    private static final BlobFormat POINTER_FORMAT = new BlobFormat("Increment pointer", 0x544C4950, 1);

    private static final Pattern KEY_PATTERN = Pattern.compile(MetadataListing.KEY_PREFIX
            + "log/(?<cluster>" + MetadataListing.ID_PATTERN
            + ")/increment_(?<generation>\\d{9})_(?<end>\\d{18})_(?<base>\\d{18})_(?<leadership>[0-9a-f]{16})_[01]");

    /** The increments are outside {@link MetadataListing#formatPrefix}, which is listed before every write and deletion. */
    public static String formatPrefix(UUID clusterId) {
        return MetadataListing.KEY_PREFIX + "log/" + clusterId + "/";
    }

    /** Returns null if {@code key} is not that of an increment. */
    public static @Nullable IncrementId parseKey(String key) {
        Matcher parts = KEY_PATTERN.matcher(key);
        return parts.matches()
                ? new IncrementId(
                        UUID.fromString(parts.group("cluster")),
                        Integer.parseInt(parts.group("generation")),
                        Long.parseLong(parts.group("base")),
                        Long.parseLong(parts.group("end")),
                        Long.parseUnsignedLong(parts.group("leadership"), 16))
                : null;
    }

    /** Returns the key of the object that names a recent increment, for a controller that cannot wait for a listing. */
    public static String formatPointerKey(UUID clusterId) {
        return formatPrefix(clusterId) + "pointer";
    }

    /** Returns the key in the object under {@link #formatPointerKey}. */
    public static String decodePointer(UUID clusterId, byte[] content) throws IOException {
        return new String(
                POINTER_FORMAT.decode(content, formatPointerKey(clusterId)).payload(), StandardCharsets.US_ASCII);
    }

    /** Returns a key below those of the increments that end at or after {@code snapshot}, and above those of the others. */
    public static String formatStartKey(SnapshotId snapshot) {
        return String.format(
                Locale.ROOT,
                "%sincrement_%09d_%018d",
                formatPrefix(snapshot.clusterId()),
                snapshot.generation(),
                snapshot.index());
    }

    public byte[] encodePointer() {
        return POINTER_FORMAT.encode(formatKeys().getFirst().getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns the keys of all copies. */
    public List<String> formatKeys() {
        return IntStream.range(0, COPY_COUNT)
                .mapToObj(copyIndex -> String.format(
                        Locale.ROOT,
                        "%sincrement_%09d_%018d_%018d_%016x_%d",
                        formatPrefix(clusterId),
                        generation,
                        endIndex,
                        baseIndex,
                        leadershipId,
                        copyIndex))
                .toList();
    }

    /** Returns whether {@code snapshot} has every entry of this increment, or is of a later generation. */
    public boolean precedes(SnapshotId snapshot) {
        return generation < snapshot.generation()
                || (generation == snapshot.generation() && endIndex <= snapshot.index());
    }
}
