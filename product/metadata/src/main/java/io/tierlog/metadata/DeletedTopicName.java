package io.tierlog.metadata;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The name by which operators address a deleted topic until it is purged. No valid topic name contains the separator, so
 * {@code originalName} is free for a new topic.
 */
public record DeletedTopicName(String originalName, UUID topicId) {
    private static final char SEPARATOR = '~';

    /** Returns null unless {@code name} is a result of {@link #formatName}. */
    public static @Nullable DeletedTopicName parseName(String name) {
        int index = name.indexOf(SEPARATOR);
        try {
            return index < 0
                    ? null
                    : new DeletedTopicName(name.substring(0, index), UUID.fromString(name.substring(index + 1)));
        } catch (IllegalArgumentException e) {
            return null;
        }
    }

    /** Returns the name that clients use for the topic {@code name}, or used before its deletion. */
    public static String getOriginalName(String name) {
        DeletedTopicName parsed = parseName(name);
        return parsed == null ? name : parsed.originalName;
    }

    public String formatName() {
        return originalName + SEPARATOR + topicId;
    }
}
