package io.tierlog.metadata;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * What the earlier topics of a name have used. Clients keep positions and leader epochs by name, so the next topic continues above both.
 *
 * @param nextLeaderEpoch above the leader epochs of all their partitions
 * @param nextOffset above the offsets of all their partitions
 * @param clusterTimeMs when the last of them was purged or renamed
 */
public record RetiredName(String name, int nextLeaderEpoch, long nextOffset, long clusterTimeMs) {
    /** The metadata keeps at least this many names: those that were retired last. */
    public static final int MIN_KEPT_COUNT = 10_000;

    /** Names are evicted in groups, so that an addition rarely sorts them. */
    private static final int MAX_KEPT_COUNT = MIN_KEPT_COUNT + 1_000;

    /** Returns what the name of {@code topic} needs if the topic gives it up at {@code clusterTimeMs}. */
    public static RetiredName fromTopic(Topic topic, long clusterTimeMs) {
        int nextLeaderEpoch = 0;
        long nextOffset = 0;
        for (Partition partition : topic.partitions()) {
            RemoteLog log = partition.remoteLog();
            nextLeaderEpoch = Math.max(nextLeaderEpoch, partition.state().leaderEpoch() + 1);
            // A gap can end above the reservation.
            nextOffset = Math.max(nextOffset, Math.max(log.computeOffsetCeiling(), log.endOffset()));
        }
        return new RetiredName(topic.getOriginalName(), nextLeaderEpoch, nextOffset, clusterTimeMs);
    }

    /** Combines the deleted, purged and renamed topics that had {@code name}. It visits every topic. */
    public static Optional<RetiredName> findPredecessors(MetadataImage image, String name) {
        return Stream.concat(
                        Stream.ofNullable(image.retiredNames().get(name)),
                        image.topics().values().stream()
                                .filter(topic -> topic.isDeleted()
                                        && topic.getOriginalName().equals(name))
                                .map(topic -> fromTopic(topic, image.clusterTimeMs())))
                .reduce(RetiredName::mergeBounds);
    }

    /** Returns {@code names} with this one, and without the oldest if they are too many. */
    TreePMap<String, RetiredName> addToNames(TreePMap<String, RetiredName> names) {
        TreePMap<String, RetiredName> newNames = names.plus(name, mergeBounds(names.getOrDefault(name, this)));
        return newNames.size() <= MAX_KEPT_COUNT
                ? newNames
                : newNames.values().stream()
                        .sorted(Comparator.comparingLong(RetiredName::clusterTimeMs)
                                .reversed())
                        .limit(MIN_KEPT_COUNT)
                        .collect(TreePMap.toTreePMap(RetiredName::name, retired -> retired));
    }

    private RetiredName mergeBounds(RetiredName other) {
        return new RetiredName(
                name,
                Math.max(nextLeaderEpoch, other.nextLeaderEpoch),
                Math.max(nextOffset, other.nextOffset),
                Math.max(clusterTimeMs, other.clusterTimeMs));
    }
}
