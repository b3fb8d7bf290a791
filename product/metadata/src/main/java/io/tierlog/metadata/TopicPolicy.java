package io.tierlog.metadata;

/**
 * The behavior of a topic that follows from its purpose and that no setting changes.
 *
 * @param internal whether brokers own the topic: clients see it as internal, and cannot create, write, resize or delete it
 * @param appliesRetention whether retention settings remove records; otherwise the owner advances the log start offset
 * @param keepsLocalCopy whether every replica holds all records from the log start offset on, uploaded or not
 * @param throttlesWrites whether disk pressure delays and refuses writes and pauses followers outside the ISR
 */
public record TopicPolicy(boolean internal, boolean appliesRetention, boolean keepsLocalCopy, boolean throttlesWrites) {
    private static final TopicPolicy USER_TOPIC = new TopicPolicy(false, true, false, true);
    private static final TopicPolicy OFFSETS_TOPIC = new TopicPolicy(true, false, true, false);

    /** Returns the policy of the topic {@code topicName}, which need not exist. */
    public static TopicPolicy selectPolicy(String topicName) {
        return topicName.equals(Topic.OFFSETS_TOPIC_NAME) ? OFFSETS_TOPIC : USER_TOPIC;
    }
}
