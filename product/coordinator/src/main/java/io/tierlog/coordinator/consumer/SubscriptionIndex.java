package io.tierlog.coordinator.consumer;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.assignor.Assignor;
import io.tierlog.coordinator.log.GroupRecord.Subscription;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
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
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The distinct subscriptions of a group, and the topics that they select. Members with equal ones share an entry. */
final class SubscriptionIndex {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriptionIndex.class);
    private static final int NAME_OVERHEAD_BYTES = 64;

    /** Each expression can select every topic, and a heartbeat after a change of topics visits all selected ones. */
    private static final int MAX_PATTERN_COUNT = 16;

    /** Limits the same cost for the topic names of all distinct subscriptions. */
    private static final int MAX_NAME_COUNT = 200_000;

    /** One distinct subscription. */
    static final class Entry {
        final Subscription subscription;
        Set<UUID> topicIds = Set.of();
        private final @Nullable PatternResolver resolver;
        private @Nullable Map<String, UUID> resolvedNames;
        private @Nullable PatternResolution resolution;
        private final long sizeBytes;
        private int memberCount;

        /** Why a stored regular expression is no longer accepted. */
        private @Nullable RequestException restoreRefusal;

        private Entry(Subscription subscription, @Nullable PatternResolver resolver, long patternBytes) {
            this.subscription = subscription;
            this.resolver = resolver;
            this.sizeBytes = estimateBytes(subscription) + patternBytes;
        }

        /** Throws if the regular expression exceeds the current limits, or if the budget could not hold its matches. */
        void checkResolution() {
            if (restoreRefusal != null) {
                throw restoreRefusal;
            }
            if (resolver != null) {
                resolver.reportRefusal();
            }
        }
    }

    private final StateBudget budget;
    private final Function<TopicPattern, PatternResolver> resolverFactory;
    private final Map<Subscription, Entry> entries = new LinkedHashMap<>();
    private final Set<Entry> patternEntries = new LinkedHashSet<>();
    private int nameCount;
    private SortedMap<UUID, Integer> partitionCounts = new TreeMap<>();

    /** The topics from which {@link #partitionCounts} was computed, or null if a subscription has changed since. */
    private @Nullable Map<UUID, Topic> resolvedTopics;

    SubscriptionIndex(StateBudget budget, Function<TopicPattern, PatternResolver> resolverFactory) {
        this.budget = budget;
        this.resolverFactory = resolverFactory;
    }

    static long estimateBytes(Subscription subscription) {
        return subscription.topicNames().stream()
                        .mapToLong(name -> NAME_OVERHEAD_BYTES + StateBudget.estimateStringBytes(name))
                        .sum()
                + subscription.regex().length();
    }

    /**
     * Returns the entry for {@code subscription} without adding it; throws if it is invalid or exceeds a limit.
     *
     * @param replaced the member's previous entry
     */
    Entry prepareEntry(Subscription subscription, @Nullable Entry replaced) {
        Entry existing = entries.get(subscription);
        if (existing != null) {
            return existing;
        }
        Entry entry = createEntry(subscription);
        Entry released = replaced != null && replaced.memberCount == 1 ? replaced : null;
        int otherPatternCount = patternEntries.size() - (patternEntries.contains(released) ? 1 : 0);
        int otherNameCount = nameCount
                - (released == null ? 0 : released.subscription.topicNames().size());
        if ((entry.resolver != null && otherPatternCount >= MAX_PATTERN_COUNT)
                || otherNameCount + subscription.topicNames().size() > MAX_NAME_COUNT) {
            throw new RequestException(
                    Errors.GROUP_MAX_SIZE_REACHED,
                    "The distinct subscriptions of a group can have at most %d regular expressions and %d topic names"
                            .formatted(MAX_PATTERN_COUNT, MAX_NAME_COUNT));
        }
        return entry;
    }

    /** Returns the entry for a stored subscription, which an earlier release may have accepted under other limits. */
    Entry restoreEntry(Subscription subscription) {
        Entry existing = entries.get(subscription);
        try {
            return existing != null ? existing : createEntry(subscription);
        } catch (RequestException refusal) {
            LOG.warn("The members of a stored subscription will be refused: {}", refusal.getMessage());
            Entry entry = new Entry(subscription, null, 0);
            entry.restoreRefusal = refusal;
            return entry;
        }
    }

    /** Returns by how much {@link #retainEntry} would grow the state. */
    long estimateGrowthBytes(Entry entry) {
        return entry.memberCount == 0 ? entry.sizeBytes : 0;
    }

    void retainEntry(Entry entry) {
        if (entry.memberCount++ == 0) {
            entries.put(entry.subscription, entry);
            if (entry.resolver != null) {
                patternEntries.add(entry);
            }
            nameCount += entry.subscription.topicNames().size();
            budget.addMemberBytes(entry.sizeBytes);
            resolvedTopics = null;
        }
    }

    void releaseEntry(Entry entry) {
        if (--entry.memberCount == 0) {
            entries.remove(entry.subscription);
            if (entry.resolver != null) {
                patternEntries.remove(entry);
                entry.resolver.cancelResolution();
            }
            nameCount -= entry.subscription.topicNames().size();
            budget.addMemberBytes(-entry.sizeBytes);
            resolvedTopics = null;
        }
    }

    /**
     * Updates every entry from {@code image}, and returns the partition counts of all subscribed topics, or null while the
     * first matches of a regular expression are unknown.
     *
     * @param topicFilter restricts the matches of regular expressions, if topics or ACLs have changed
     */
    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity from one image to the next.
    @Nullable
    SortedMap<UUID, Integer> resolvePartitionCounts(MetadataImage image, Predicate<String> topicFilter) {
        patternEntries.forEach(entry -> updateMatches(entry, image, topicFilter));
        if (patternEntries.stream().anyMatch(entry -> entry.resolution == null)) {
            return null;
        }
        if (resolvedTopics != image.topics()) {
            boolean selectionChanged = resolvedTopics == null;
            for (Entry entry : entries.values()) {
                if (entry.resolvedNames != image.topicIdsByName()) {
                    selectionChanged |= selectTopics(entry, image);
                }
            }
            Set<UUID> topicIds = selectionChanged
                    ? entries.values().stream()
                            .flatMap(entry -> entry.topicIds.stream())
                            .collect(Collectors.toSet())
                    : partitionCounts.keySet();
            SortedMap<UUID, Integer> counts = new TreeMap<>();
            topicIds.forEach(topicId -> counts.put(
                    topicId,
                    Objects.requireNonNull(image.getTopic(topicId)).partitions().size()));
            partitionCounts = counts;
            resolvedTopics = image.topics();
        }
        return partitionCounts;
    }

    /** Returns the names that the subscriptions list explicitly. */
    Set<String> listTopicNames() {
        return entries.keySet().stream()
                .flatMap(subscription -> subscription.topicNames().stream())
                .collect(Collectors.toSet());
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

    private Entry createEntry(Subscription subscription) {
        if (subscription.regex().isEmpty()) {
            return new Entry(subscription, null, 0);
        }
        TopicPattern pattern = new TopicPattern(subscription.regex());
        return new Entry(subscription, resolverFactory.apply(pattern), pattern.estimateBytes());
    }

    private void updateMatches(Entry entry, MetadataImage image, Predicate<String> topicFilter) {
        PatternResolution resolution = Objects.requireNonNull(entry.resolver).resolvePattern(image, topicFilter);
        if (resolution != null && resolution != entry.resolution) {
            entry.resolution = resolution;
            entry.resolvedNames = null;
            resolvedTopics = null;
        }
    }

    /** Returns whether the topics of {@code entry} have changed. Its matches may be from an earlier image. */
    private static boolean selectTopics(Entry entry, MetadataImage image) {
        Set<UUID> topicIds = entry.subscription.topicNames().stream()
                .map(image.topicIdsByName()::get)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        if (entry.resolution != null) {
            entry.resolution.getTopicIds().stream()
                    .filter(topicId -> image.getVisibleTopic(topicId) != null)
                    .forEach(topicIds::add);
        }
        boolean changed = !topicIds.equals(entry.topicIds);
        entry.topicIds = topicIds;
        entry.resolvedNames = image.topicIdsByName();
        return changed;
    }
}
