package io.tierlog.metadata.decision;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creates and deletes holds, and checks removals against them. */
final class HoldDecisions {
    private static final Pattern NAME_PATTERN = Pattern.compile("[a-zA-Z0-9._-]{1,249}");
    private static final int MAX_HOLD_COUNT = 10_000;

    /** The limit for the per-partition offsets of all holds together. */
    private static final int MAX_OFFSET_COUNT = 300_000;

    private final PendingEntry entry;

    HoldDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    /** Throws if a hold covers an offset of the partition below {@code endOffset}. */
    static void requireNoHoldBelow(Topic topic, int partitionIndex, long endOffset) {
        TopicLink link = topic.link();
        if (link != null && link.findHoldOffset(partitionIndex) < endOffset) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The link '%s' keeps the records of %s-%d until it has copied them to its source"
                            .formatted(link.linkName(), topic.name(), partitionIndex));
        }
        for (Hold hold : topic.holds()) {
            if (hold.getStartOffset(partitionIndex) < endOffset) {
                throw new RequestException(
                        Errors.POLICY_VIOLATION,
                        "The hold '%s' keeps the records of %s-%d from offset %d on; see 'tierlog hold list'"
                                .formatted(
                                        hold.name(),
                                        topic.name(),
                                        partitionIndex,
                                        hold.getStartOffset(partitionIndex)));
            }
        }
    }

    static void requireNoHold(Topic topic) {
        TopicLink link = topic.link();
        if (link != null && link.isReversing()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The link '%s' keeps the records of topic '%s' until it has copied them to its source; see 'tierlog link reverse' and 'tierlog link delete'"
                            .formatted(link.linkName(), topic.name()));
        }
        if (!topic.holds().isEmpty()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The hold '%s' keeps the records of topic '%s'; see 'tierlog hold list'"
                            .formatted(topic.holds().getFirst().name(), topic.name()));
        }
    }

    void createHold(UUID topicId, Hold hold) {
        Topic topic = entry.requireVisibleTopic(topicId);
        if (topic.holds().contains(hold)) {
            return;
        }
        validateHold(topic, hold);
        Topic owner = findOwner(hold.name());
        if (owner != null) {
            throw new RequestException(
                    Errors.DUPLICATE_RESOURCE,
                    "The hold '%s' already exists, on topic '%s'".formatted(hold.name(), owner.name()));
        }
        List<Hold> holds = entry.getImage().topics().values().stream()
                .flatMap(other -> other.holds().stream())
                .toList();
        int offsetCount = hold.startOffsets().size()
                + holds.stream().mapToInt(other -> other.startOffsets().size()).sum();
        if (holds.size() >= MAX_HOLD_COUNT || offsetCount > MAX_OFFSET_COUNT) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "The cluster would have %d holds with %d partition offsets; the limits are %d and %d"
                            .formatted(holds.size() + 1, offsetCount, MAX_HOLD_COUNT, MAX_OFFSET_COUNT));
        }
        entry.addRecord(new MetadataRecord.HoldCreated(topicId, hold));
    }

    void deleteHold(String name) {
        Topic owner = findOwner(name);
        if (owner == null) {
            throw new RequestException(Errors.RESOURCE_NOT_FOUND, "The hold '%s' does not exist".formatted(name));
        }
        entry.addRecord(new MetadataRecord.HoldDeleted(owner.topicId(), name));
    }

    private @Nullable Topic findOwner(String holdName) {
        return entry.getImage().topics().values().stream()
                .filter(topic -> topic.findHold(holdName) != null)
                .findFirst()
                .orElse(null);
    }

    private static void validateHold(Topic topic, Hold hold) {
        if (topic.getPolicy().internal()) {
            throw new RequestException(
                    Errors.INVALID_TOPIC_EXCEPTION, "The internal topic %s cannot have a hold".formatted(topic.name()));
        }
        if (!NAME_PATTERN.matcher(hold.name()).matches()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST, "A hold's name must have 1 to 249 ASCII letters, digits, '.', '_' or '-'");
        }
        if (hold.position().length() > MetadataLimits.MAX_NAME_LENGTH
                || hold.startOffsets().size() > topic.partitions().size()
                || hold.defaultStartOffset() < 0
                || hold.startOffsets().stream().anyMatch(offset -> offset < 0)) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The hold '%s' needs a position of at most %d characters, and at most %d offsets, none of them negative"
                            .formatted(
                                    hold.name(),
                                    MetadataLimits.MAX_NAME_LENGTH,
                                    topic.partitions().size()));
        }
    }
}
