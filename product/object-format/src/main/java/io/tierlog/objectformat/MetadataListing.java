package io.tierlog.objectformat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects under {@code metadata/<clusterId>/}. The key alone orders snapshots, so a late PUT cannot make an older one
 * look newest. Of the other objects only the keys are read.
 *
 * @param generation the highest that has a claim, {@code generation_<generation>}, or a snapshot; generation 0 has no claim
 * @param snapshots oldest first
 * @param bucketIds those of the markers, {@code bucket_<bucketId>}; see {@link MetadataImage#bucketId}
 * @param probeKeys the objects {@code probe_<id>}, which a restore writes and a running controller deletes
 */
public record MetadataListing(
        int generation, List<SnapshotId> snapshots, List<UUID> bucketIds, List<String> probeKeys) {
    /** The prefix of the metadata of every cluster. */
    public static final String KEY_PREFIX = "metadata/";

    /** The number of snapshots from which a restore reaches a change before anything relies on it, so that one of them may be damaged. */
    public static final int REDUNDANT_SNAPSHOT_COUNT = 2;

    static final String ID_PATTERN = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";
    private static final Pattern KEY_PATTERN = Pattern.compile(KEY_PREFIX + "(?<cluster>" + ID_PATTERN
            + ")/(?:generation_(?<claim>\\d{9})|snapshot_(?<generation>\\d{9})_(?<index>\\d{18})|bucket_(?<bucket>"
            + ID_PATTERN + ")|probe_" + ID_PATTERN + ")");

    public static String formatPrefix(UUID clusterId) {
        return KEY_PREFIX + clusterId + "/";
    }

    public static String formatClaimKey(UUID clusterId, int generation) {
        return String.format(Locale.ROOT, "%sgeneration_%09d", formatPrefix(clusterId), generation);
    }

    public static String formatMarkerKey(UUID clusterId, UUID bucketId) {
        return formatPrefix(clusterId) + "bucket_" + bucketId;
    }

    /** Returns the key of the object that names a recent snapshot, for a controller that cannot wait for a listing. */
    public static String formatPointerKey(UUID clusterId) {
        return formatPrefix(clusterId) + "pointer";
    }

    public static String formatProbeKey(UUID clusterId, UUID probeId) {
        return formatPrefix(clusterId) + "probe_" + probeId;
    }

    /** Returns the clusters that have a snapshot or a claim among {@code keys}. */
    public static List<UUID> parseClusterIds(List<String> keys) {
        return matchKeys(keys).stream()
                .filter(key -> key.group("index") != null || key.group("claim") != null)
                .map(key -> UUID.fromString(key.group("cluster")))
                .distinct()
                .toList();
    }

    /** Parses the keys of one cluster, which are in key order. Unknown keys are ignored. */
    public static MetadataListing parseKeys(List<String> keys) {
        int generation = 0;
        List<SnapshotId> snapshots = new ArrayList<>();
        List<UUID> bucketIds = new ArrayList<>();
        List<String> probeKeys = new ArrayList<>();
        for (Matcher key : matchKeys(keys)) {
            if (key.group("claim") != null) {
                generation = Math.max(generation, Integer.parseInt(key.group("claim")));
            } else if (key.group("index") != null) {
                snapshots.add(new SnapshotId(
                        UUID.fromString(key.group("cluster")),
                        Integer.parseInt(key.group("generation")),
                        Long.parseLong(key.group("index"))));
                generation = Math.max(generation, snapshots.getLast().generation());
            } else if (key.group("bucket") != null) {
                bucketIds.add(UUID.fromString(key.group("bucket")));
            } else {
                probeKeys.add(key.group());
            }
        }
        return new MetadataListing(generation, List.copyOf(snapshots), List.copyOf(bucketIds), List.copyOf(probeKeys));
    }

    /** Returns the message for a bucket that lacks the marker {@code bucketId}. */
    public static String describeMissingMarker(UUID clusterId, UUID bucketId) {
        return "store.bucket is not the bucket of clusterId=%s: it lacks the object %s. Check store.bucket and store.endpoint"
                .formatted(clusterId, formatMarkerKey(clusterId, bucketId));
    }

    /** Returns the snapshots that a restore can use, newest first. An older one lacks its increments, and may refer to deleted objects. */
    public List<SnapshotId> listUsableSnapshots() {
        return snapshots.reversed().stream().limit(REDUNDANT_SNAPSHOT_COUNT).toList();
    }

    private static List<Matcher> matchKeys(List<String> keys) {
        return keys.stream().map(KEY_PATTERN::matcher).filter(Matcher::matches).toList();
    }
}
