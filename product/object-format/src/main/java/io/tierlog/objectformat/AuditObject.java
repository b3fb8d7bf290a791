package io.tierlog.objectformat;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.metadata.AuditEvent;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Consecutive events of one generation of the audit log. The key is {@code
 * audit/<clusterId>/<generation>_<firstSequence>_<eventCount>_<minTimestampMs>_<maxTimestampMs>}, so equal keys have equal
 * contents. After a change of the active controller or a restore, two objects may share events.
 */
public record AuditObject(List<AuditEvent> events) {
    private static final BlobFormat FORMAT = new BlobFormat("Audit object", 0x544C4155, 1);
    private static final Pattern NAME_PATTERN = Pattern.compile("\\d{9}_\\d{18}_\\d{1,9}_(\\d{1,18})_(\\d{1,18})");

    public static String formatPrefix(UUID clusterId) {
        return "audit/" + clusterId + "/";
    }

    /** Returns whether {@code name}, a key without its prefix, is valid and may have events in {@code [fromMs, toMs)}. */
    public static boolean overlapsInterval(String name, long fromMs, long toMs) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches()
                && Long.parseLong(matcher.group(1)) < toMs
                && Long.parseLong(matcher.group(2)) >= fromMs;
    }

    public static AuditObject decodeObject(String key, byte[] content) throws IOException {
        return MetadataCodec.decodeValue(FORMAT.decode(content, key).payload(), AuditObject.class);
    }

    public byte[] encodeObject() {
        return FORMAT.encode(MetadataCodec.encodeValue(this));
    }

    public String formatKey(UUID clusterId) {
        var timestamps = events.stream()
                .mapToLong(event -> Math.max(0, event.timestampMs()))
                .summaryStatistics();
        return String.format(
                Locale.ROOT,
                "%s%09d_%018d_%d_%d_%d",
                formatPrefix(clusterId),
                events.getFirst().generation(),
                events.getFirst().sequence(),
                events.size(),
                timestamps.getMin(),
                timestamps.getMax());
    }
}
