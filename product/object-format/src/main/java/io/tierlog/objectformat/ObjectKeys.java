package io.tierlog.objectformat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of segment objects and manifest pages: {@code
 * data/<clusterId>/<hash>/<topicId>_<partition>_<startOffset>_<uploaderEpoch>_<objectId>.<segment|page|compacted>}. The hash
 * spreads requests over 256 prefixes, and the high bits of the uploader's epoch are the generation.
 */
public final class ObjectKeys {
    private static final String ID_PATTERN = "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})";
    private static final Pattern KEY_PATTERN = Pattern.compile("data/" + ID_PATTERN + "/[0-9a-f]{2}/" + ID_PATTERN
            + "_(\\d{1,10})_(\\d{19})_(\\d{1,10})_" + ID_PATTERN + "\\.(segment|page|compacted)");

    /** The fields of a key. */
    public record ParsedKey(UUID clusterId, PartitionId partitionId, OpenUpload upload) {}

    private ObjectKeys() {}

    /** Returns the prefix of every segment and page key of a cluster. */
    public static String formatClusterPrefix(UUID clusterId) {
        return "data/" + clusterId + "/";
    }

    /** Returns the prefixes that together cover the keys of a cluster, for a parallel listing. */
    public static List<String> listHashPrefixes(UUID clusterId) {
        return IntStream.range(0, 256)
                .mapToObj(hash -> String.format(Locale.ROOT, "%s%02x/", formatClusterPrefix(clusterId), hash))
                .toList();
    }

    /** Returns the prefixes that together cover the keys of a partition's objects that start at {@code startOffset}. */
    public static List<String> listOffsetPrefixes(UUID clusterId, PartitionId partitionId, long startOffset) {
        return listHashPrefixes(clusterId).stream()
                .map(prefix -> prefix + formatPosition(partitionId, startOffset))
                .toList();
    }

    public static String formatKey(UUID clusterId, PartitionId partitionId, OpenUpload upload) {
        return String.format(
                Locale.ROOT,
                "%s%02x/%s%d_%s.%s",
                formatClusterPrefix(clusterId),
                upload.objectId().getLeastSignificantBits() & 0xff,
                formatPosition(partitionId, upload.startOffset()),
                upload.uploaderEpoch(),
                upload.objectId(),
                formatSuffix(upload.kind()));
    }

    public static String formatSegmentKey(UUID clusterId, PartitionId partitionId, RemoteSegment segment) {
        return formatKey(clusterId, partitionId, segment.toUpload());
    }

    public static String formatPageKey(UUID clusterId, PartitionId partitionId, PageReference page) {
        return formatKey(
                clusterId,
                partitionId,
                new OpenUpload(OpenUpload.Kind.MANIFEST_PAGE, page.pageId(), page.uploaderEpoch(), page.startOffset()));
    }

    /** Returns the fields of {@code key}, or null if {@link #formatKey} cannot have produced it. */
    public static @Nullable ParsedKey parseKey(String key) {
        Matcher matcher = KEY_PATTERN.matcher(key);
        if (!matcher.matches()) {
            return null;
        }
        try {
            ParsedKey parsed = new ParsedKey(
                    UUID.fromString(matcher.group(1)),
                    new PartitionId(UUID.fromString(matcher.group(2)), Integer.parseInt(matcher.group(3))),
                    new OpenUpload(
                            parseSuffix(matcher.group(7)),
                            UUID.fromString(matcher.group(6)),
                            Integer.parseInt(matcher.group(5)),
                            Long.parseLong(matcher.group(4))));
            return formatKey(parsed.clusterId(), parsed.partitionId(), parsed.upload())
                            .equals(key)
                    ? parsed
                    : null;
        } catch (NumberFormatException e) {
            return null;
        }
    }

    private static String formatPosition(PartitionId partitionId, long startOffset) {
        return String.format(Locale.ROOT, "%s_%d_%019d_", partitionId.topicId(), partitionId.index(), startOffset);
    }

    private static String formatSuffix(OpenUpload.Kind kind) {
        return switch (kind) {
            case SEGMENT -> "segment";
            case MANIFEST_PAGE -> "page";
            case COMPACTED_SEGMENT -> "compacted";
        };
    }

    private static OpenUpload.Kind parseSuffix(String suffix) {
        return Stream.of(OpenUpload.Kind.values())
                .filter(kind -> formatSuffix(kind).equals(suffix))
                .findFirst()
                .orElseThrow();
    }
}
