package io.tierlog.coordinator.consumer;

import io.tierlog.coordinator.assignor.Assignor;
import io.tierlog.coordinator.log.GroupRecord.Subscription;
import io.tierlog.coordinator.membership.GroupContext;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.AclEntry;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The distinct subscriptions of a group, and the topics that they select. Members with equal ones share an entry. */
final class SubscriptionIndex {
    private static final int NAME_OVERHEAD_BYTES = 64;

    /** One distinct subscription. */
    static final class Entry {
        final Subscription subscription;
        Set<UUID> topicIds = Set.of();
        private final @Nullable TopicPattern pattern;
        private @Nullable Map<String, UUID> resolvedNames;
        /** The ACLs under which the matches were filtered, or null if they were not. */
        private @Nullable Set<AclEntry> resolvedAcls;

        private final long sizeBytes;
        private int memberCount;

        private Entry(Subscription subscription) {
            this.subscription = subscription;
            this.pattern = subscription.regex().isEmpty() ? null : new TopicPattern(subscription.regex());
            this.sizeBytes = estimateBytes(subscription) + (pattern == null ? 0 : pattern.estimateBytes());
        }

        @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity from one image to the next.
        private void resolveTopics(MetadataImage image, @Nullable Predicate<String> topicFilter) {
            Map<String, UUID> topicIdsByName = image.topicIdsByName();
            if (resolvedNames != topicIdsByName || needsFiltering(image, topicFilter)) {
                resolvedNames = topicIdsByName;
                resolvedAcls =
                        topicFilter == null ? null : image.accessControl().acls();
                Stream<String> matches = pattern == null
                        ? Stream.empty()
                        : pattern.findMatches(topicIdsByName.keySet()).stream()
                                .filter(name -> topicFilter == null || topicFilter.test(name));
                topicIds = Stream.concat(subscription.topicNames().stream(), matches)
                        .map(topicIdsByName::get)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toCollection(LinkedHashSet::new));
            }
        }

        @SuppressWarnings("ReferenceEquality")
        private boolean needsFiltering(MetadataImage image, @Nullable Predicate<String> topicFilter) {
            return pattern != null
                    && topicFilter != null
                    && resolvedAcls != image.accessControl().acls();
        }
    }

    private final GroupContext context;
    private final Map<Subscription, Entry> entries = new LinkedHashMap<>();
    private SortedMap<UUID, Integer> partitionCounts = new TreeMap<>();
    private @Nullable Map<UUID, Topic> resolvedTopics;
    private @Nullable Set<AclEntry> filteredAcls;

    SubscriptionIndex(GroupContext context) {
        this.context = context;
    }

    static long estimateBytes(Subscription subscription) {
        return subscription.topicNames().stream()
                        .mapToLong(name -> NAME_OVERHEAD_BYTES + (long) name.length())
                        .sum()
                + subscription.regex().length();
    }

    /** Returns the entry for {@code subscription} without adding it; throws if its regular expression is invalid. */
    Entry prepareEntry(Subscription subscription) {
        Entry entry = entries.get(subscription);
        return entry != null ? entry : new Entry(subscription);
    }

    /** Returns by how much {@link #retainEntry} would grow the state. */
    long estimateGrowthBytes(Entry entry) {
        return entry.memberCount == 0 ? entry.sizeBytes : 0;
    }

    void retainEntry(Entry entry) {
        if (entry.memberCount++ == 0) {
            entries.put(entry.subscription, entry);
            context.addStateBytes(entry.sizeBytes);
            resolvedTopics = null;
        }
    }

    void releaseEntry(Entry entry) {
        if (--entry.memberCount == 0) {
            entries.remove(entry.subscription);
            context.addStateBytes(-entry.sizeBytes);
            resolvedTopics = null;
        }
    }

    /**
     * Updates every entry from the current image, and returns the partition counts of all subscribed topics.
     *
     * @param topicFilter restricts the matches of regular expressions, if topics or ACLs have changed since the last call
     *     with a filter; null if the caller is not a member
     */
    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity from one image to the next.
    SortedMap<UUID, Integer> resolvePartitionCounts(@Nullable Predicate<String> topicFilter) {
        MetadataImage image = context.getImage();
        if (resolvedTopics != image.topics()
                || (topicFilter != null && filteredAcls != image.accessControl().acls())) {
            filteredAcls = topicFilter == null ? null : image.accessControl().acls();
            resolvedTopics = image.topics();
            SortedMap<UUID, Integer> counts = new TreeMap<>();
            for (Entry entry : entries.values()) {
                entry.resolveTopics(image, topicFilter);
                entry.topicIds.forEach(topicId -> counts.computeIfAbsent(
                        topicId,
                        _ -> Objects.requireNonNull(image.getTopic(topicId))
                                .partitions()
                                .size()));
            }
            partitionCounts = counts;
        }
        return partitionCounts;
    }

    /** Returns the assignor that most members name, or the default. */
    Assignor selectAssignor() {
        return Collections.max(
                Assignor.ALL,
                Comparator.comparingInt(assignor -> entries.values().stream()
                        .filter(entry -> assignor.getName().equals(entry.subscription.assignorName()))
                        .mapToInt(entry -> entry.memberCount)
                        .sum()));
    }
}
