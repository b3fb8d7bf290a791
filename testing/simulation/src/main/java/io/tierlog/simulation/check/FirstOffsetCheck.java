package io.tierlog.simulation.check;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Checks the first offsets that the other checks take from the metadata: a topic begins above 0 only under a used name, and never moves. */
final class FirstOffsetCheck {
    private final Map<UUID, Long> firstOffsetsByTopicId = new HashMap<>();
    private final Set<String> usedNames = new HashSet<>();

    void checkImage(MetadataImage image) {
        for (Topic topic : image.topics().values()) {
            long expectedOffset = firstOffsetsByTopicId.computeIfAbsent(
                    topic.topicId(),
                    _ -> usedNames.contains(topic.name())
                            ? topic.partitions().getFirst().remoteLog().firstOffset()
                            : 0L);
            usedNames.add(topic.name());
            for (Partition partition : topic.partitions()) {
                long firstOffset = partition.remoteLog().firstOffset();
                // A partition that the snapshot of a restore lacks begins at 0 until a broker reports its first offset.
                if (firstOffset != expectedOffset && (firstOffset != 0 || image.generation() == 0)) {
                    throw new AssertionError("First offset: topic=%s has firstOffset=%d instead of %d"
                            .formatted(topic.name(), firstOffset, expectedOffset));
                }
            }
        }
    }
}
