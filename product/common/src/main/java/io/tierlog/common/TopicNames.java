package io.tierlog.common;

import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;

/** Kafka's rules for topic names. This is the only use of the internal class that implements them. */
public final class TopicNames {
    private TopicNames() {}

    public static boolean isValidName(String name) {
        return Topic.isValid(name);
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
