package io.tierlog.metadata;

import io.tierlog.common.format.AddedField;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The validated settings of one topic. A retention limit of -1 means unlimited; Kafka's -2 for a local limit is already
 * resolved.
 *
 * @param explicitSettings the settings that a user set, as text
 * @param compaction null unless {@code cleanup.policy} includes {@code compact}. Without {@code delete} in it, the total
 *     retention limits are -1
 * @param compression null for {@code compression.type=producer}
 */
public record TopicConfig(
        SortedMap<String, String> explicitSettings,
        int minIsrSize,
        int segmentBytes,
        long segmentMs,
        long segmentJitterMs,
        long retentionMs,
        long retentionBytes,
        long localRetentionMs,
        long localRetentionBytes,
        int maxMessageBytes,
        boolean useLogAppendTime,
        long timestampBeforeMaxMs,
        long timestampAfterMaxMs,
        @AddedField @Nullable CompactionConfig compaction,
        @AddedField @Nullable CompressionConfig compression,
        @AddedField boolean remoteAckEnabled) {
    /** The upper limit of {@code max.message.bytes}: the largest batch that a broker stores. */
    public static final int MAX_MESSAGE_BYTES_LIMIT = 16 << 20;

    /**
     * Validates {@code settings} and applies the defaults.
     *
     * @throws io.tierlog.common.RequestException with {@code INVALID_CONFIG} and a message that names the value
     */
    public static TopicConfig parseSettings(Map<String, String> settings) {
        return TopicSettings.parseSettings(settings);
    }

    /** Returns a short value of the setting {@code name} that has the same effect as the valid {@code value}. */
    public static String shortenValue(String name, String value) {
        return TopicSettings.shortenValue(name, value);
    }

    /** Returns every setting with its value, in the order of the names, for a topic with {@code replicationFactor}. */
    public List<SettingDescription> describeSettings(int replicationFactor) {
        return TopicSettings.describeSettings(this, replicationFactor);
    }
}
