package io.tierlog.common;

import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;

/** Kafka's rules for topic names. This is the only use of the internal class that implements them. */
public final class TopicNames {
    private static final int MAX_NAME_LENGTH = 249;
    private static final int QUOTED_PREFIX_LENGTH = 20;

    private TopicNames() {}

    public static boolean isValidName(String name) {
        return Topic.isValid(name);
    }

    /** Returns {@code name}, or its start if no topic can have that length. A request has one message for each partition. */
    public static String abbreviateName(String name) {
        return name.length() <= MAX_NAME_LENGTH
                ? name
                : name.substring(0, name.offsetByCodePoints(0, QUOTED_PREFIX_LENGTH)) + "...";
    }

    /** Throws {@link RequestException} with Kafka's message if {@code name} is invalid. */
    public static void validateName(String name) {
        try {
            Topic.validate(name);
        } catch (InvalidTopicException e) {
            throw new RequestException(Errors.INVALID_TOPIC_EXCEPTION, String.valueOf(e.getMessage()));
        }
    }
}
