package io.tierlog.metadata;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One topic in two images; {@code previous} is null if it was created, and {@code current} if it was deleted. */
public record TopicChange(
        @Nullable Topic previous, @Nullable Topic current) {
    /** Returns those of {@code topicIds} whose topics differ in the two images, in their order. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public static List<TopicChange> listChanges(
            MetadataImage previousImage, MetadataImage image, Collection<UUID> topicIds) {
        return topicIds.stream()
                .map(topicId -> new TopicChange(previousImage.getTopic(topicId), image.getTopic(topicId)))
                .filter(change -> change.previous != change.current)
                .toList();
    }
}
