package io.tierlog.metadata;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One topic in two images; {@code previous} is null if it was created, and {@code current} if it was deleted. */
public record TopicChange(
        @Nullable Topic previous, @Nullable Topic current) {
    /** Returns the topics that differ, in id order. It makes one pass over both sorted maps, and no lookup. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public static List<TopicChange> listChanges(MetadataImage previousImage, MetadataImage image) {
        if (previousImage.topics() == image.topics()) {
            return List.of();
        }
        List<TopicChange> changes = new ArrayList<>();
        Iterator<Map.Entry<UUID, Topic>> previousTopics =
                previousImage.topics().entrySet().iterator();
        Topic previous = takeNext(previousTopics);
        for (Topic topic : image.topics().values()) {
            while (previous != null && previous != topic && previous.topicId().compareTo(topic.topicId()) < 0) {
                changes.add(new TopicChange(previous, null));
                previous = takeNext(previousTopics);
            }
            if (previous == topic) {
                previous = takeNext(previousTopics);
            } else if (previous != null && previous.topicId().equals(topic.topicId())) {
                changes.add(new TopicChange(previous, topic));
                previous = takeNext(previousTopics);
            } else {
                changes.add(new TopicChange(null, topic));
            }
        }
        for (; previous != null; previous = takeNext(previousTopics)) {
            changes.add(new TopicChange(previous, null));
        }
        return changes;
    }

    private static @Nullable Topic takeNext(Iterator<Map.Entry<UUID, Topic>> topics) {
        return topics.hasNext() ? topics.next().getValue() : null;
    }
}
