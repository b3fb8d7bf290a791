package io.tierlog.coordinator.consumer;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicPolicy;
import io.tierlog.metadata.access.AclEntry;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the topics of one image that match a pattern as a whole and that a member may describe, in steps of bounded cost.
 * Internal topics never match. Used by one thread at a time.
 */
final class PatternResolution {
    /** The cost of one step, in instructions times characters; at most about 20 ms. */
    private static final long STEP_COST = 2_000_000;

    private final TopicPattern pattern;
    private final Map<String, UUID> topicIdsByName;
    private final Set<AclEntry> acls;
    private final Iterator<Map.Entry<String, UUID>> remainingTopics;
    private final Predicate<String> topicFilter;
    private final Set<String> matchingNames = new HashSet<>();
    private final Set<UUID> topicIds = new LinkedHashSet<>();

    /** A completed resolution of the same pattern, whose names are not matched again. Null after the last step. */
    private @Nullable PatternResolution previous;

    PatternResolution(
            TopicPattern pattern,
            MetadataImage image,
            Predicate<String> topicFilter,
            @Nullable PatternResolution previous) {
        this.pattern = pattern;
        this.topicIdsByName = image.topicIdsByName();
        this.acls = image.accessControl().acls();
        this.remainingTopics = topicIdsByName.entrySet().iterator();
        this.topicFilter = topicFilter;
        this.previous = previous;
    }

    /** Returns whether {@code image} has the same topic names and ACLs. Thread-safe. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    boolean isCurrent(MetadataImage image) {
        return topicIdsByName == image.topicIdsByName()
                && acls == image.accessControl().acls();
    }

    /** Matches further names, and returns whether none remains. */
    boolean runStep() {
        for (long cost = 0; cost < STEP_COST && remainingTopics.hasNext(); ) {
            Map.Entry<String, UUID> topic = remainingTopics.next();
            String name = topic.getKey();
            boolean matches;
            if (previous != null && previous.topicIdsByName.containsKey(name)) {
                matches = previous.matchingNames.contains(name);
            } else {
                matches = pattern.matchesName(name);
                cost += (long) pattern.getInstructionCount() * name.length();
            }
            if (matches) {
                matchingNames.add(name);
                if (!TopicPolicy.selectPolicy(name).internal() && topicFilter.test(name)) {
                    topicIds.add(topic.getValue());
                }
            }
        }
        if (remainingTopics.hasNext()) {
            return false;
        }
        previous = null;
        return true;
    }

    Set<UUID> getTopicIds() {
        return topicIds;
    }

    int getMatchCount() {
        return matchingNames.size();
    }
}
