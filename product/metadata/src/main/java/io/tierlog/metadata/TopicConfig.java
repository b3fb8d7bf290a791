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
 * @param remoteAckDefault the value of {@code remoteAckEnabled} without an explicit setting; see {@link #applyDefaults}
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
        @AddedField boolean remoteAckEnabled,
        @AddedField boolean remoteAckDefault) {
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

    /**
     * Returns these settings under the cluster's {@link MetadataImage#remoteAckDefault}, as every topic of an image has them. It does not
     * apply to the internal topic, whose coordinators choose which answers wait for the bucket.
     */
    public TopicConfig applyDefaults(String topicName, boolean clusterRemoteAckDefault) {
        boolean newDefault =
                clusterRemoteAckDefault && !TopicPolicy.selectPolicy(topicName).internal();
        return newDefault == remoteAckDefault
                ? this
                : new TopicConfig(
                        explicitSettings,
                        minIsrSize,
                        segmentBytes,
                        segmentMs,
                        segmentJitterMs,
                        retentionMs,
                        retentionBytes,
                        localRetentionMs,
                        localRetentionBytes,
                        maxMessageBytes,
                        useLogAppendTime,
                        timestampBeforeMaxMs,
                        timestampAfterMaxMs,
                        compaction,
                        compression,
                        explicitSettings.containsKey(TopicSettings.REMOTE_ACK) ? remoteAckEnabled : newDefault,
                        newDefault);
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
