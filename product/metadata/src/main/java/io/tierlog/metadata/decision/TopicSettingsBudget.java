package io.tierlog.metadata.decision;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Limits the heap that the settings of all topics take on every node. */
final class TopicSettingsBudget {
    /** The tree node, the string and its array. */
    private static final int ENTRY_BYTES = 96;

    /** About 14 short settings of each topic are not charged, so ordinary topics can be created at the limit. */
    private static final int ALLOWANCE_BYTES = 1536;

    private final PendingEntry entry;
    private long chargedBytes;

    /** The topics that {@link #chargedBytes} describes. */
    private @Nullable Map<UUID, Topic> chargedTopics;

    TopicSettingsBudget(PendingEntry entry) {
        this.entry = entry;
    }

    /** Runs {@code change}, which replaces {@code previous} by {@code config}, unless {@code validateOnly}. Throws at the limit. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    void applyChange(@Nullable TopicConfig previous, TopicConfig config, boolean validateOnly, Runnable change) {
        MetadataImage image = entry.getImage();
        long addedBytes = computeChargedBytes(config) - (previous == null ? 0 : computeChargedBytes(previous));
        if (addedBytes > 0) {
            if (chargedTopics != image.topics()) {
                chargedTopics = image.topics();
                chargedBytes = image.topics().values().stream()
                        .mapToLong(topic -> computeChargedBytes(topic.config()))
                        .sum();
            }
            long maxBytes = MetadataLimits.computeMaxTopicSettingsBytes(image);
            if (chargedBytes + addedBytes > maxBytes) {
                throw new RequestException(
                        Errors.POLICY_VIOLATION,
                        "The settings of all topics would take sizeBytes=%d; the limit is %d. Deleted topics count until they are purged%s"
                                .formatted(
                                        chargedBytes + addedBytes, maxBytes, MetadataLimits.describeHeapLimit(image)));
            }
        }
        if (!validateOnly) {
            change.run();
            chargedBytes += addedBytes;
            chargedTopics = chargedTopics == image.topics() ? entry.getImage().topics() : null;
        }
    }

    private static long computeChargedBytes(TopicConfig config) {
        long sizeBytes = config.explicitSettings().values().stream()
                .mapToLong(value -> ENTRY_BYTES + 2L * value.length())
                .sum();
        return Math.max(0, sizeBytes - ALLOWANCE_BYTES);
    }
}
